package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.replication.proto.StoredReplica;
import io.callswitch.replication.raft.Members;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class DiskLossTest {
    private final Scenario scenario = Scenario.startGroup(5);

    @Test
    void rebuildsEmptyDiskAndRemovesOldVoterBeforePromotion() {
        long index = scenario.commitEntries(60);
        scenario.restartWithEmptyDisk("b");
        List<List<String>> voterHistory = new ArrayList<>();
        scenario.waitUntil(() -> voterHistory.add(scenario.getVoterIds())
                && scenario.getReplication("b").isReady());

        assertThat(voterHistory.stream().distinct()).containsExactly(VOTERS, List.of("a", "c"));
        assertRebuilt("b", index);
    }

    @Test
    void electsNoLeaderWithVoteOfErasedReplica() {
        scenario.network.isolate("c");
        long index = scenario.commitEntries(1);
        scenario.simulation.runFor(SECOND);
        scenario.network.heal();
        scenario.network.isolate("a");
        scenario.restartWithEmptyDisk("b");
        scenario.simulation.runFor(10 * SECOND);
        assertThat(scenario.cluster.findLeader(GROUP)).isEmpty();

        scenario.network.heal();
        scenario.cluster.waitUntilReady();

        assertRebuilt("b", index);
    }

    @Test
    void quarantinesOldDiskEvenAfterRepeatedStartsWithoutWitnesses() {
        long oldStorageId = scenario.getStorageId("b");
        var backup = scenario.getMachine("b").getDisk().createBackup();
        long index = scenario.commitEntries(3);
        scenario.simulation.runFor(SECOND);
        scenario.cluster
                .getNodeIds()
                .forEach(nodeId -> scenario.getMachine(nodeId).losePower());
        scenario.getMachine("b").getDisk().restoreBackup(backup);
        for (int i = 0; i < 20; i++) {
            scenario.restartNode("b");
            scenario.simulation.runFor(2 * SECOND);
            assertThat(scenario.getLog("b")).isNull();
        }

        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();

        assertThat(scenario.getStorageId("b")).isNotEqualTo(oldStorageId);
        assertThat(scenario.getMachine("b").getDisk().listFiles()).anyMatch(path -> path.startsWith("quarantine/"));
        assertRebuilt("b", index);
    }

    @Test
    void stopsWhenOnlyWitnessOfRollbackReturnsLate() {
        scenario.network.partition(List.of("b"), List.of("c", "d"));
        var backup = scenario.getMachine("b").getDisk().createBackup();
        long index = scenario.commitEntries(5);
        scenario.simulation.runFor(SECOND);
        scenario.getMachine("b").crash();
        scenario.getMachine("b").getDisk().restoreBackup(backup);
        scenario.simulation.runFor(SECOND);
        scenario.network.heal();
        scenario.network.isolate("a");
        scenario.cluster.startNode("b");
        scenario.waitForLeaderOtherThan("a");

        scenario.simulation.setFailureHandler(
                failure -> assertThat(failure.cause()).hasMessageContaining("The disk of b was rolled back"));
        scenario.network.heal();
        scenario.waitUntil(() -> !scenario.getMachine("b").isRunning());
        scenario.cluster.startNode("b");
        scenario.cluster.waitUntilReady();

        assertThat(scenario.getCount("disk_rollbacks")).isEqualTo(1);
        assertRebuilt("b", index);
    }

    @Test
    void keepsStorageIdsWhenMajorityStartsCold() {
        long index = scenario.commitEntries(3);
        scenario.cluster
                .getNodeIds()
                .forEach(nodeId -> scenario.getMachine(nodeId).losePower());
        scenario.cluster.startNode("b");
        scenario.cluster.startNode("c");

        assertThat(scenario.getStateMachine(scenario.waitForLeader()).lastIndex).isEqualTo(index);
        assertThat(scenario.getCount("storage_quarantines")).isZero();
    }

    @Test
    void rebuildsPreferredLeaderWithCorruptSnapshot() {
        long index = scenario.commitEntries(60);
        scenario.simulation.runFor(SECOND);
        scenario.cluster
                .getNodeIds()
                .forEach(nodeId -> scenario.getMachine(nodeId).crash());
        assertThat(scenario.getMachine("a").getDisk().flipRandomBit("snapshots"))
                .isPresent();

        scenario.cluster.startNodes();

        assertThat(scenario.waitForLeader()).isNotEqualTo("a");
        scenario.cluster.waitUntilReady();
        assertRebuilt("a", index);
    }

    @ParameterizedTest
    @ValueSource(strings = {"c", "d"})
    void staysOfflineAfterLossOfMajorityUntilRecovered(String survivorId) {
        long index = scenario.commitEntries(3);
        scenario.simulation.runFor(SECOND);
        scenario.restartWithEmptyDisk("a");
        scenario.restartWithEmptyDisk("b");
        scenario.simulation.runFor(10 * SECOND);
        assertThat(scenario.cluster.findLeader(GROUP)).isEmpty();

        StoredReplica seed = recoverGroup(survivorId);
        scenario.waitUntil(() -> scenario.getVoterIds().equals(VOTERS) && scenario.cluster.areActiveNodesReady());

        assertThat(seed.getCommitIndex()).isEqualTo(index);
        VOTERS.forEach(nodeId -> assertRebuilt(nodeId, index));
    }

    @Test
    void rebuildsReplicaThatIsAheadOfSeed() {
        long index = scenario.commitEntries(3);
        scenario.simulation.runFor(SECOND);
        scenario.getMachine("c").crash();
        scenario.commitEntries(5);
        scenario.simulation.runFor(SECOND);
        scenario.restartWithEmptyDisk("a");
        scenario.restartWithEmptyDisk("b");
        scenario.cluster.startNode("c");
        scenario.simulation.runFor(5 * SECOND);

        recoverGroup("c");
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.getStateMachine("d").lastIndex).isEqualTo(index);
        assertThat(scenario.getLog("d").isCaughtUp()).isTrue();
    }

    @Test
    void stopsInsteadOfTruncatingCommittedEntries() {
        scenario.getMachine("c").crash();
        long index = scenario.commitEntries(5);
        scenario.simulation.runFor(SECOND);
        scenario.restartWithEmptyDisk("a");
        scenario.restartWithEmptyDisk("b");
        scenario.simulation.setFailureHandler(
                failure -> assertThat(failure.cause()).hasMessageContaining("committed through index " + index));

        scenario.cluster.editStorage("c", storage -> makeOnlyVoter("c", storage));
        scenario.cluster.startNode("c");
        scenario.waitUntil(() -> !scenario.getMachine("d").isRunning());

        scenario.cluster.editStorage(
                "d",
                storage -> assertThat(storage.openGroup(GROUP).getLastIndex()).isEqualTo(index));
    }

    /** Creates a leader that lacks committed entries, as a rollback with no witness can. */
    private static void makeOnlyVoter(String nodeId, Storage storage) {
        var log = new RaftLog(GROUP, storage.openGroup(GROUP));
        var voter = GroupMember.newBuilder()
                .setNodeId(nodeId)
                .setStorageId(storage.getStorageId())
                .setVoter(true);
        log.setTermAndVote(log.getTerm() + 100, 0);
        log.appendEntry(new Members(log.getMembers().getConfiguration().toBuilder()
                        .clearMembers()
                        .addMembers(voter)
                        .build())
                .toEntry(log.getTerm()));
    }

    private StoredReplica recoverGroup(String nodeId) {
        GroupRecovery recovery = scenario.cluster.getNode(nodeId).replication().getRecovery();
        StorageReport report = recovery.inspectStorage();
        recovery.seedGroups(List.of(GroupSeed.newBuilder()
                .setGroupId(GROUP)
                .setGeneration(1)
                .setStorageId(report.getStorageId())
                .build()));
        return report.getReplicas(0);
    }

    private void assertRebuilt(String nodeId, long lastIndex) {
        assertThat(scenario.getStateMachine(nodeId).lastIndex).isEqualTo(lastIndex);
        assertThat(scenario.getLog(nodeId).getMembers())
                .filteredOn(member -> member.nodeId().equals(nodeId))
                .singleElement()
                .matches(member -> member.voter() && member.storageId() == scenario.getStorageId(nodeId));
    }
}
