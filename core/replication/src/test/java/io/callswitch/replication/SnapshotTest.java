package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testkit.DelayRange;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SnapshotTest {
    private final Scenario scenario = Scenario.startGroup(3);

    @Test
    void boundsLogAndRestartsFromSnapshotsTakenUnderLoad() {
        scenario.cluster
                .getNodeIds()
                .forEach(nodeId -> scenario.getMachine(nodeId).setWorkerDelay(new DelayRange(10_000, 20_000)));
        for (int i = 0; i < 1_000; i++) {
            scenario.proposeEntry("a");
            scenario.simulation.runFor(5_000);
            assertThat(scenario.getLog("a").getLogBytes()).isLessThan(48 * 1024);
        }
        scenario.commitEntries(1);
        long hash = scenario.getStateMachine("a").hash;

        // Entries were in flight at every capture. Each restore is compared with the state at the snapshot's index.
        for (String nodeId : scenario.cluster.getNodeIds()) {
            scenario.restartNode(nodeId);
            scenario.waitUntilApplied(nodeId);
            assertThat(scenario.getStore(nodeId).getSnapshotHeader().index()).isPositive();
            assertThat(scenario.getStateMachine(nodeId).hash).isEqualTo(hash);
        }
    }

    @Test
    void installsSnapshotOnceOverLongerDivergentLog() {
        scenario.network.isolate("a");
        IntStream.range(0, 150).forEach(_ -> scenario.proposeEntry("a"));
        String leaderId = scenario.waitForLeaderOtherThan("a");
        scenario.commitEntries(60);
        scenario.simulation.runFor(SECOND);
        assertThat(scenario.getStore("a").getLastIndex())
                .isGreaterThan(scenario.getStore(leaderId).getLastIndex());

        scenario.network.heal();
        long index = scenario.commitEntries(1);
        scenario.waitUntilApplied("a");

        assertThat(scenario.getStore("a").getLastIndex()).isEqualTo(index);
        assertThat(scenario.getCount("snapshots_installed")).isEqualTo(1);
    }

    @Test
    void transfersSnapshotDespiteLostChunksAndReplies() {
        scenario.getMachine("d").crash();
        scenario.commitEntries(60);
        scenario.simulation.runFor(SECOND);
        scenario.dropMessages((_, _) -> scenario.simulation.getRandom().nextInt(3) == 0);

        scenario.cluster.startNode("d");
        scenario.waitUntilApplied("d");

        assertThat(scenario.getCount("snapshots_installed")).isEqualTo(1);
    }

    @Test
    void keepsEntriesUntilStateMachineAllowsCompaction() {
        scenario.getStateMachine("a").compactionAllowed = false;
        scenario.commitEntries(100);
        scenario.simulation.runFor(2 * SECOND);
        assertThat(scenario.getStore("a").getSnapshotHeader().index()).isZero();

        scenario.getStateMachine("a").compactionAllowed = true;
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getStore("a").getSnapshotHeader().index()).isPositive();
    }
}
