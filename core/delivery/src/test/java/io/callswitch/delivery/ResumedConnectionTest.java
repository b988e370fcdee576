package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.ALL;
import static io.callswitch.delivery.TestGateway.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.EventType;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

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

    @Test
    void acceptsTheLastMatchIfAHeartbeatIsAcknowledgedAfterALaterMatchWasSent() {
        RecordingSink consumer = connectSalesConsumer();
        node.publishEvents("support", 3);
        node.simulation.runFor(2 * TestGateway.SECOND_MICROS);
        node.publishEvents("sales", 1);
        consumer.disconnect();
        node.acknowledge(new Acknowledgment.ThroughOffset(consumer.consumerEpoch, 6));

        assertLowestAcceptedOffset(6, 3);
    }

    @ParameterizedTest
    @CsvSource({"support, 3", "sales, 7"})
    void checksTheEventsThatAReconnectSkips(String skippedQueue, long expectedOffset) {
        RecordingSink first = connectSalesConsumer();
        node.publishEvents("support", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(first.consumerEpoch, 6));
        node.publishEvents(skippedQueue, 1);
        RecordingSink second = node.connectConsumer(7);
        node.publishEvents("support", 2);
        node.acknowledge(new Acknowledgment.ThroughOffset(second.consumerEpoch, 9));

        assertLowestAcceptedOffset(9, expectedOffset);
    }

    @Test
    void refusesAnExpiredOffsetBeforeAMatchThatWasAcknowledgedByCall() {
        RecordingSink first = connectSalesConsumer();
        node.runOnCore(() -> node.feed.appendEvents(
                List.of(TestEvents.createEvent(TestEvents.createCall("c0-1", "sales"), 1, EventType.LEG_HELD))));
        node.publishEvents("support", 2);
        node.acknowledge(new Acknowledgment.OfCalls(first.consumerEpoch, Map.of("c0-1", 1L)));
        RecordingSink second = node.connectConsumer();
        node.acknowledge(new Acknowledgment.ThroughOffset(second.consumerEpoch, 6));

        assertLowestAcceptedOffset(6, 4);
    }

    @Test
    void refusesAnExpiredOffsetBeforeTheTargetOfASeek() {
        RecordingSink consumer = connectSalesConsumer();
        node.publishEvents("support", 3);
        node.acknowledge(new Acknowledgment.ThroughOffset(consumer.consumerEpoch, 6));
        node.publishEvents("sales", 1);
        node.runOnCore(() -> node.feed.seek(KEY, 7, _ -> {}));

        assertLowestAcceptedOffset(7, 7);
    }

    @Test
    void acceptsAStoredOffsetAfterAnAcknowledgmentAtAGatewayWithoutTheStream() {
        node.environment.network().getFormats().raiseActiveFormat(4);
        RecordingSink consumer = connectSalesConsumer();
        node.publishEvents("support", 3);
        node.simulation.runFor(2 * TestGateway.SECOND_MICROS);
        consumer.disconnect();
        node.simulation.runFor(10 * TestGateway.SECOND_MICROS);
        node.acknowledge(new Acknowledgment.ThroughOffset(consumer.consumerEpoch, 6, consumer.unmatchedEventCount));

        assertLowestAcceptedOffset(6, 3);
    }

    private RecordingSink connectSalesConsumer() {
        node.runOnCore(() -> node.feed.delete(KEY, _ -> {}));
        node.createSubscription(TestGateway.SALES);
        return node.connectConsumer();
    }

    private void assertLowestAcceptedOffset(long floorOffset, long expectedOffset) {
        node.feed.floorOffset = floorOffset;
        assertThat(node.connectConsumer(expectedOffset - 1).refusal)
                .extracting("code")
                .isEqualTo(ErrorCode.CURSOR_EXPIRED);
        assertThat(node.connectConsumer(expectedOffset).refusal).isNull();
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
