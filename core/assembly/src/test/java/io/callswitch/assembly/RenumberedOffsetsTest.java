package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.replication.ReplicationSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A consumer uses offsets from before a recovery of the feed, whose seed lacks the latest events. */
class RenumberedOffsetsTest {
    private static final SubscriptionKey KEY = new SubscriptionKey("test", "billing");

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private long consumerEpoch;
    private long seedOffset;

    @BeforeEach
    void recoverFeed() {
        var traffic = new TestTraffic(cluster);
        Subscription _ = cluster.waitForValue(callback -> cluster.getFeed("gateway-1")
                .getSubscriptions()
                .put(KEY, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        consumerEpoch = TestStream.openStream(cluster, new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty())
                .consumerEpoch;
        traffic.runActions(20);
        cluster.simulation.runFor(SECOND);
        seedOffset = cluster.getFeed("gateway-3").getEndOffset();
        cluster.simulation.getNetwork().isolate("gateway-3");
        cluster.simulation.runFor(5 * SECOND);
        traffic.runActions(20);
        cluster.simulation.runFor(SECOND);
        cluster.loseDisks(List.of("gateway-1", "gateway-2", "gateway-4"));
        cluster.simulation.getNetwork().heal();
        cluster.recoverGroups();
    }

    @Test
    void savesAnAcknowledgmentWithinTheSeedAndRefusesALaterOne() {
        assertThat(getValue(acknowledgeOffset(seedOffset)).ackedOffset())
                .isEqualTo(cluster.getFeed("gateway-1").translateOffset(seedOffset));
        assertThat(getErrorCode(acknowledgeOffset(seedOffset + 1))).isEqualTo(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    void refusesAStandbyWithALostOffset() {
        TestStream _ = TestStream.openStream(cluster, new StreamRequest.Durable(KEY, "", 0), OptionalLong.empty());
        var standby = new StreamRequest.Durable(
                KEY, new ConsumerIdentity("", 0, "", /* standby= */ true, /* balanced= */ false));

        assertThat(TestStream.openStream(cluster, standby, OptionalLong.of(seedOffset)).errors)
                .isEmpty();
        assertThat(TestStream.openStream(cluster, standby, OptionalLong.of(seedOffset + 1)).errors)
                .containsExactly(ErrorCode.CURSOR_EXPIRED);
    }

    private Result<Subscription> acknowledgeOffset(long offset) {
        DeliveryLoop loop = cluster.getNode("gateway-1").getGateway().getLoops().getFirst();
        List<Result<Subscription>> results = new ArrayList<>();
        loop.getScheduler()
                .execute(() ->
                        loop.acknowledge(KEY, new Acknowledgment.ThroughOffset(consumerEpoch, offset), results::add));
        cluster.simulation.runUntil(() -> !results.isEmpty(), 10 * SECOND);
        return results.getFirst();
    }
}
