package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import org.junit.jupiter.api.Test;

class LiveCallsTest {
    private static final String NODE_ID = "gateway-1";

    @Test
    void restartedGatewayLoadsLiveCallsBeforeTheFirstQuery() {
        var cluster = new FeedCluster(1, FeedSettings.createDefault(), 1, 0);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine(NODE_ID).crash();

        cluster.startNodes();
        cluster.simulation.runFor(5_000_000);

        assertThat(cluster.getMetric(NODE_ID, "feed_checkpoints")).isZero();
        assertThat(cluster.getMetric(NODE_ID, "feed_live_calls_loaded")).isOne();
        assertSnapshot(cluster);
    }

    @Test
    void sequencerHoldsLiveCallsInMemoryOnlyAfterTheFirstQuery() {
        var cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS, 1, 0, /* servesSnapshots= */ false);
        cluster.setRetention(1_000_000, 1 << 30);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.getMetric(NODE_ID, "feed_checkpoints")).isPositive();
        assertThat(cluster.getMetric(NODE_ID, "feed_live_calls_loaded")).isZero();

        assertSnapshot(cluster);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(60_000_000);
        assertThat(cluster.getMetric(NODE_ID, "feed_live_calls_loaded")).isOne();
        assertSnapshot(cluster);

        cluster.simulation.runFor(601_000_000);
        assertThat(cluster.getMetric(NODE_ID, "feed_live_calls_loaded")).isOne();
        assertSnapshot(cluster);
    }

    @Test
    void copiesTheOldestCheckpointFromAnotherReplicaIfItIsDamaged() {
        var cluster = new FeedCluster(2, FeedCluster.SMALL_SETTINGS, 3, 1, /* servesSnapshots= */ false);
        cluster.setRetention(1_000_000, 1 << 30);
        cluster.publishRandomActions(500);
        cluster.simulation.runFor(5_000_000);
        var disk = cluster.getMachine(NODE_ID).getDisk();
        disk.listFiles().stream().filter(path -> path.endsWith(".calls")).forEach(path -> disk.flipBit(path, 20, 1));

        assertThat(cluster.<LiveCallsSnapshot>awaitError(
                        callback -> cluster.getFeed(NODE_ID).readLiveCalls(Filter.getDefaultInstance(), callback)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        cluster.waitUntilApplied();

        assertSnapshot(cluster);
        assertThat(cluster.getMetric(NODE_ID, "feed_copied_checkpoints")).isOne();
    }

    @Test
    void answersAQueryThatNeedsMoreSegmentsThanOneReplayOpens() {
        var cluster = new FeedCluster(
                1, FeedCluster.SMALL_SETTINGS.withSizes(1024, 256, 2048, 2048), 1, 0, /* servesSnapshots= */ false);
        var disk = cluster.getMachine(NODE_ID).getDisk();
        while (disk.listDirectory("events").size() < 700) {
            for (int index = 0; index < 500; index++) {
                cluster.script.endCall(cluster.script.createCall(0));
            }
            cluster.publishRandomActions(5);
        }
        cluster.getMachine(NODE_ID).crash();
        disk.listFiles().stream().filter(path -> path.endsWith(".calls")).forEach(disk::delete);
        cluster.startNodes();

        assertSnapshot(cluster);
    }

    @Test
    void firstSnapshotLeavesACoreForDelivery() {
        int gatewayCoreCount = 4;
        var cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS, 1, 0, /* servesSnapshots= */ false);
        cluster.publishRandomActions(1000);
        cluster.getMachine(NODE_ID).crash();
        var counter = new BusyWorkerCounter();
        cluster.environmentWrapper = counter::wrapEnvironment;
        cluster.startNodes();
        cluster.simulation.runFor(5_000_000);
        assertThat(counter.takeMaxBusyCount()).isLessThan(gatewayCoreCount);

        assertSnapshot(cluster);

        assertThat(counter.takeMaxBusyCount()).as("busy workers").isLessThan(gatewayCoreCount);
    }

    private static void assertSnapshot(FeedCluster cluster) {
        LiveCallsSnapshot snapshot = cluster.awaitValue(
                callback -> cluster.getFeed(NODE_ID).readLiveCalls(Filter.getDefaultInstance(), callback));
        assertThat(snapshot.offset()).isEqualTo(cluster.script.getEvents().size());
        assertThat(snapshot.calls())
                .map(call -> call.decodeState().getCallId())
                .containsExactlyInAnyOrderElementsOf(cluster.script.getLiveCallIds());
    }
}
