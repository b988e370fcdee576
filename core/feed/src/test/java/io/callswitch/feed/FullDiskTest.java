package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.testkit.SimulatedDisk;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FullDiskTest {
    private static final long DISK_BYTES = 2_000_000;
    private static final long RESERVE_BYTES = DISK_BYTES / 8;

    private final FeedCluster cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS).activateFormat4();
    private final List<String> nodeIds = cluster.nodes.getNodeIds();

    @BeforeEach
    void allowEventsToFillTheDisks() {
        cluster.view.setValue(ClusterSetting.MAX_EVENT_DISK_PERCENT, 100);
    }

    @Test
    void refusesEventsBeforeTheDisksFillAndResumesUnderALowerCap() {
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, 2 * RESERVE_BYTES));
        double electionCount = cluster.simulation.getCounterTotals().get("elections");

        publishCalls(30_000);

        assertThat(cluster.getMetric(cluster.getLeaderId(), "feed_refusing_events"))
                .isEqualTo(1);
        assertThat(cluster.appliedEvents.size())
                .isLessThan(cluster.script.getEvents().size() / 2);
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isZero();
        nodeIds.forEach(cluster::assertRetainedEvents);

        cluster.view.setValue(ClusterSetting.MAX_EVENT_STORAGE, 20_000);
        int refusedAtCount = cluster.appliedEvents.size();
        cluster.runUntil(() -> cluster.appliedEvents.size() > refusedAtCount + 1000);

        assertThat(cluster.simulation.getCounterTotals()).containsEntry("elections", electionCount);
        assertThat(cluster.nodes.getActiveNodes()).hasSameSizeAs(nodeIds);
    }

    @ParameterizedTest
    @CsvSource({"MAX_EVENT_STORAGE, 20000", "MAX_EVENT_DISK_PERCENT, 1"})
    void lowerCapFreesDisksThatAreTooFullToCommit(ClusterSetting setting, long value) {
        publishCalls(10_000);
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, RESERVE_BYTES / 4));
        cluster.runUntil(
                () -> nodeIds.stream().noneMatch(id -> cluster.getFeed(id).isAvailable()));
        nodeIds.forEach(nodeId -> cluster.getMachine(nodeId).crash());
        cluster.nodes.startNodes();
        cluster.simulation.runFor(5_000_000);

        cluster.view.setValue(setting, value);
        cluster.publishRandomActions(100);

        assertThat(cluster.nodes.getActiveNodes()).hasSameSizeAs(nodeIds);
        cluster.script.assertDelivered(cluster.appliedEvents);
    }

    @Test
    void fullDiskOfTheLeaderCostsOnlyItsReplicaAndExpiresNothing() {
        String fullNodeId = cluster.getLeaderId();
        setFreeBytes(fullNodeId, 2 * RESERVE_BYTES);

        publishCalls(20_000);

        cluster.runUntil(
                () -> cluster.appliedEvents.size() == cluster.script.getEvents().size());
        assertThat(cluster.getMachine(fullNodeId).isRunning()).isTrue();
        assertThat(cluster.getFeed(fullNodeId).isAvailable()).isFalse();
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isZero();

        cluster.view.setValue(ClusterSetting.EVENT_RETENTION, 1_000_000);
        cluster.waitUntilApplied();
        cluster.assertRetainedEvents(fullNodeId);
    }

    @ParameterizedTest
    @CsvSource({"false", "true"})
    void replicaThatDeletedPastTheCommittedFloorServesAgain(boolean restarts) {
        publishCalls(3000);
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, 100 * RESERVE_BYTES));
        SimulatedDisk disk = cluster.getMachine("gateway-4").getDisk();
        setFreeBytes("gateway-4", RESERVE_BYTES / 4);
        nodeIds.subList(0, 3).forEach(nodeId -> cluster.getMachine(nodeId).crash());
        long usedBytes = disk.getUsedBytes();
        cluster.view.setValue(
                ClusterSetting.MAX_EVENT_STORAGE, (long) (cluster.getMetric("gateway-4", "feed_stored_bytes") * 3 / 4));
        cluster.simulation.runFor(5_000_000);
        assertThat(disk.getUsedBytes()).isLessThan(usedBytes);
        cluster.view.setValue(ClusterSetting.MAX_EVENT_STORAGE, 1 << 30);
        setFreeBytes("gateway-4", restarts ? RESERVE_BYTES / 3 : 100 * RESERVE_BYTES);
        if (restarts) {
            cluster.getMachine("gateway-4").crash();
        }

        cluster.nodes.startNodes();
        cluster.simulation.runFor(10_000_000);
        if (restarts) {
            cluster.view.setValue(ClusterSetting.EVENT_RETENTION, 1_000_000);
            cluster.simulation.runFor(10_000_000);
        }

        assertThat(cluster.getFeed("gateway-4").isAvailable()).isTrue();
        cluster.assertRetainedEvents("gateway-4");
    }

    @Test
    void noReplicaDropsRetainedEventsAfterAllDeletedPastTheCommittedFloor() {
        publishCalls(3000);
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, RESERVE_BYTES / 8));
        cluster.simulation.runFor(5_000_000);
        cluster.view.setValue(
                ClusterSetting.MAX_EVENT_STORAGE, (long) (cluster.getMetric("gateway-4", "feed_stored_bytes") * 3 / 4));
        cluster.simulation.runFor(5_000_000);

        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, 100 * RESERVE_BYTES));

        for (int step = 0; step < 20_000; step++) {
            cluster.simulation.runFor(250);
            for (String nodeId : nodeIds) {
                assertThat(cluster.getMetric(nodeId, "feed_missing_events")).isZero();
            }
        }
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isPositive();
        nodeIds.forEach(cluster::assertRetainedEvents);
    }

    @Test
    void majorityThatDeletedPastTheCommittedFloorServesAfterARestart() {
        publishCalls(3000);
        String leaderId = cluster.getLeaderId();
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, RESERVE_BYTES / 8));
        cluster.simulation.runFor(5_000_000);
        cluster.view.setValue(ClusterSetting.MAX_EVENT_STORAGE, (long)
                (cluster.getMetric("gateway-4", "feed_stored_bytes") * 9 / 10));
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.getFeed(leaderId).getFloorOffset()).isZero();
        nodeIds.forEach(nodeId -> cluster.getMachine(nodeId).crash());
        nodeIds.forEach(nodeId -> setFreeBytes(nodeId, 100 * RESERVE_BYTES));

        cluster.simulation.getNetwork().isolate(leaderId);
        cluster.nodes.startNodes();
        cluster.simulation.runFor(20_000_000);

        assertThat(nodeIds)
                .filteredOn(nodeId -> !cluster.getFeed(nodeId).isAvailable())
                .containsExactly(leaderId);
        cluster.simulation.getNetwork().heal();
        cluster.runUntil(cluster.getFeed(leaderId)::isAvailable);
        assertThat(cluster.getFeed(leaderId).getFloorOffset()).isPositive();
        nodeIds.forEach(cluster::assertRetainedEvents);
    }

    private void setFreeBytes(String nodeId, long freeBytes) {
        SimulatedDisk disk = cluster.getMachine(nodeId).getDisk();
        disk.setTotalBytes(DISK_BYTES);
        disk.setCapacityBytes(disk.getUsedBytes() + freeBytes);
    }

    /** Publishes at a rate that uses a tenth of the reserve a second, as a production peak does. */
    private void publishCalls(int callCount) {
        for (int count = 1; count <= callCount; count++) {
            cluster.script.endCall(cluster.script.createCall(0));
            if (count % 100 == 0) {
                cluster.simulation.runFor(200_000);
            }
        }
    }
}
