package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.testing.ExpectedFailure;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class ResumedConnectionTest {
    private final TestGateway node = new TestGateway();
    private long attemptCount;
    private long firstEpoch;

    @BeforeEach
    void disconnectFirstInstance() {
        node.createSubscription(ALL);
        node.publishEvents("sales", 3);
        RecordingSink first = connectInstance("first", 0);
        firstEpoch = first.consumerEpoch;
        first.disconnect();
    }

    @Test
    void reportsALostOffsetIfTheRestoredSubscriptionHadNoConnection() {
        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));
        node.createSubscription(ALL);
        node.feed.lostOffset = 3;

        assertThat(connectInstance("first", firstEpoch).refusal.code()).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void resumesAfterAnAttemptWhoseReadyMessageWasLost() {
        connectInstance("first", firstEpoch).disconnect();

        assertThat(connectInstance("first", firstEpoch).ready).isTrue();
    }

    @Test
    void refusesTheConsumerOfADeletedSubscription() {
        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));
        node.createSubscription(ALL);
        assertFirstInstanceIsSuperseded();

        RecordingSink second = connectInstance("second", 0);
        assertFirstInstanceIsSuperseded();
        assertThat(second.hasEnded()).isFalse();
    }

    @Test
    void refusesAnInstanceAfterManyReplacements() {
        for (int index = 0; index < 20; index++) {
            connectInstance("replacement-" + index, 0);
        }

        assertFirstInstanceIsSuperseded();
    }

    @Test
    @ExpectedFailure(bug = "connectors-2", message = "has expired")
    void acceptsAStoredOffsetBelowTheFloorIfNoMatchingEventHasExpired() {
        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));
        node.createSubscription(TestGateway.SALES);
        RecordingSink previous = node.connectConsumer();
        node.publishEvents("support", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(previous.consumerEpoch, 6));
        previous.disconnect();
        node.simulation.runFor(10 * TestGateway.SECOND_MICROS);
        node.feed.floorOffset = 6;

        assertThat(node.connectConsumer(3).refusal).isNull();
    }

    private void assertFirstInstanceIsSuperseded() {
        assertThat(connectInstance("first", firstEpoch).refusal)
                .extracting("code")
                .isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
    }

    private RecordingSink connectInstance(String instanceId, long resumedEpoch) {
        var consumer = new ConsumerIdentity(
                instanceId, ++attemptCount, "", /* standby= */ false, /* balanced= */ false, resumedEpoch);
        return node.openStream(new StreamRequest.Durable(KEY, consumer), OptionalLong.of(3));
    }
}
