package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What one replica lacks, or knows only in part, must not expire the events of the others. */
class LocalDamageTest {
    private final FeedCluster cluster = new FeedCluster(5, FeedCluster.SMALL_SETTINGS).activateFormat4();
    private final List<String> nodeIds = cluster.nodes.getNodeIds();

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void leaderThatLostItsOldestSegmentExpiresNothing(boolean afterRetention) {
        if (afterRetention) {
            cluster.setRetention(1_000_000, 1 << 30);
            publishCalls();
            cluster.simulation.runFor(5_000_000);
            cluster.setRetention(3_600_000_000L, 1 << 30);
        }
        long floorOffset = cluster.appliedEvents.size();
        publishCalls();

        restartWithoutOldestSegment("gateway-2");
        electLeader("gateway-2");

        assertEventsRetainedAfter(floorOffset);
    }

    @Test
    void emptyReplicaTakesNoCheckpointFromOneThatLostItsOldestSegment() {
        publishCalls();
        MessageInterceptor otherSourceBlocker = envelope -> !(envelope.message() instanceof FeedMessage message
                && (message.hasSpaceLimit()
                        || (message.hasCopyReply() && !envelope.senderId().equals("gateway-4"))));
        cluster.simulation.getNetwork().addInterceptor(otherSourceBlocker);
        restartWithoutOldestSegment("gateway-4");
        cluster.getMachine("gateway-2").crash();
        cluster.getMachine("gateway-2").getDisk().wipe();
        cluster.nodes.startNodes();
        cluster.simulation.runFor(10_000_000);
        assertThat(cluster.getMetric("gateway-2", "feed_copied_checkpoints")).isZero();
        assertThat(cluster.getFeed("gateway-4").isAvailable()).isFalse();

        cluster.simulation.getNetwork().removeInterceptor(otherSourceBlocker);
        electLeader("gateway-2");
        assertEventsRetainedAfter(0);
    }

    @Test
    void oldestSegmentThatEveryReplicaLostExpires() {
        publishCalls();
        nodeIds.forEach(this::restartWithoutOldestSegment);

        cluster.publishRandomActions(10);
        cluster.simulation.runFor(3_000_000);
        assertThat(cluster.getFeed("gateway-1").getFloorOffset()).isBetween(1L, 1000L);
        nodeIds.forEach(cluster::assertRetainedEvents);
    }

    @Test
    void onlyMemberCopiesFromAGatewayThatIsNoMemberYet() {
        publishCalls();
        cluster.view.setGatewayIds(nodeIds);
        electLeader("gateway-1");
        getLog("gateway-1").setDesiredMembers(List.of("gateway-1"), List.of());
        cluster.runUntil(() -> getLog("gateway-1").getMembers().size() == 1);
        SimulatedDisk disk = cluster.getMachine("gateway-1").getDisk();
        String path = "events/" + disk.listDirectory("events").get(1);
        disk.flipBit(path, disk.findDataEnd(path) / 2, 3);

        cluster.assertRetainedEvents("gateway-1");
        assertThat(cluster.getMetric("gateway-1", "feed_damaged_segments")).isEqualTo(1);
        assertThat(cluster.getFeed("gateway-1").getFloorOffset()).isZero();
    }

    @Test
    void onlyVoterWithAGapLeadsAndAddsTheNodesThatHoldItsEvents() {
        publishCalls();
        cluster.view.setGatewayIds(nodeIds);
        electLeader("gateway-1");
        getLog("gateway-1").setDesiredMembers(List.of("gateway-1"), List.of());
        cluster.simulation.runFor(10_000_000);
        nodeIds.forEach(nodeId -> cluster.getMachine(nodeId).crash());
        SimulatedDisk disk = cluster.getMachine("gateway-1").getDisk();
        disk.delete("events/" + disk.listDirectory("events").get(1));

        cluster.nodes.startNodes();
        getLog(cluster.getLeaderId()).setDesiredMembers(nodeIds.subList(0, 3), List.of("gateway-4"));
        cluster.waitUntilApplied();
        assertEventsRetainedAfter(0);
    }

    @Test
    void unfinishedChangeOfVotersDoesNotLowerTheSizeCap() {
        electLeader("gateway-1");
        cluster.getMachine("gateway-2").getDisk().setTotalBytes(2_000_000);
        cluster.view.setValue(ClusterSetting.MAX_EVENT_DISK_PERCENT, 100);
        publishCalls();
        cluster.getMachine("gateway-3").crash();
        getLog("gateway-1").setDesiredMembers(nodeIds.subList(0, 2), List.of("gateway-4"));
        cluster.runUntil(() -> getLog("gateway-1").getMembers().size() == 3);

        // A disk's replacement passes through this state: two voters, and three desired ones.
        getLog("gateway-1").setDesiredMembers(nodeIds.subList(0, 3), List.of("gateway-4"));
        cluster.simulation.runFor(1_000_000);
        cluster.view.setValue(ClusterSetting.MAX_EVENT_DISK_PERCENT, 1);
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.getFeed("gateway-1").getFloorOffset()).isZero();

        getLog("gateway-1").setDesiredMembers(nodeIds.subList(0, 2), List.of("gateway-4"));
        cluster.runUntil(() -> cluster.getFeed("gateway-1").getFloorOffset() > 0);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100})
    void replicaCopiesTheEventsOfAnUnreadableSector(int positionPercent) {
        publishCalls();
        SimulatedDisk disk = cluster.getMachine("gateway-4").getDisk();
        List<String> paths = disk.listFiles().stream()
                .filter(path -> path.endsWith(".segment"))
                .toList();
        for (String path : List.of(paths.getLast(), paths.get(1))) {
            cluster.getMachine("gateway-4").crash();
            disk.setUnreadable(path, (disk.findDataEnd(path) - 1) * positionPercent / 100);

            cluster.startNodes();

            assertEventsRetainedAfter(0);
        }
    }

    private void publishCalls() {
        for (int count = 0; count < 2000; count++) {
            cluster.script.endCall(cluster.script.createCall(count % 4));
        }
        cluster.waitUntilApplied();
        cluster.simulation.runFor(1_000_000);
    }

    private void restartWithoutOldestSegment(String nodeId) {
        cluster.getMachine(nodeId).crash();
        SimulatedDisk disk = cluster.getMachine(nodeId).getDisk();
        disk.delete("events/" + disk.listDirectory("events").getFirst());
        cluster.nodes.startNodes();
    }

    private void electLeader(String nodeId) {
        for (int attempt = 0; attempt < 20; attempt++) {
            getLog(cluster.getLeaderId()).transferLeadership(nodeId);
            cluster.simulation.runFor(1_000_000);
        }
        assertThat(cluster.getLeaderId()).isEqualTo(nodeId);
    }

    private ReplicatedLog getLog(String nodeId) {
        return cluster.nodes.getNode(nodeId).replication().getLog(Groups.FEED);
    }

    private void assertEventsRetainedAfter(long floorOffset) {
        for (String nodeId : nodeIds) {
            assertThat(cluster.getFeed(nodeId).getFloorOffset()).isEqualTo(floorOffset);
            cluster.assertRetainedEvents(nodeId);
        }
    }
}
