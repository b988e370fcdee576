package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The witness check of node b, which has stored four voters, as during a move of a replica. */
class WitnessQuorumTest {
    private final Scenario scenario = new Scenario(6, List.of("a", "b", "c", "d", "e"));

    @BeforeEach
    void startFourVoters() {
        scenario.cluster.createGroup(GROUP, List.of("a", "b", "c", "d"), List.of("e"), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
    }

    @Test
    void startsAfterHalfOfStoredVotersWereRemoved() {
        crashNodes("b");
        changeVoters("a", "b", "e");
        crashNodes("c", "d");
        long index = scenario.commitEntries(1);

        scenario.cluster.startNode("b");
        scenario.waitUntilApplied("b");

        assertThat(scenario.getStateMachine("b").lastIndex).isEqualTo(index);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void startsWithMajorityOfCommittedVotersAndNoLeader(boolean restartsPeer) {
        crashNodes("b");
        changeVoters("a", "b", "c");
        long index = scenario.commitEntries(1);
        crashNodes("c", "d");
        if (restartsPeer) {
            scenario.restartNode("a");
        }
        scenario.simulation.runFor(2 * SECOND);

        scenario.cluster.startNode("b");

        assertThat(scenario.commitEntries(1)).isGreaterThan(index);
    }

    @Test
    void ignoresCommittedVotersThatAreOlderThanStoredOnes() {
        changeVoters("a", "b", "c");
        crashNodes("c");
        changeVoters("a", "b", "c", "d");
        crashNodes("a", "b", "d", "e");

        scenario.cluster.startNode("c");
        scenario.cluster.startNode("b");
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.getLog("b")).isNull();
    }

    @Test
    void keepsOldDiskClosedWhenOnlyLeaderAnswers() {
        crashNodes("e");
        scenario.network.partition(List.of("b"), List.of("a"));
        scenario.simulation.runFor(SECOND);
        var backup = scenario.getMachine("b").getDisk().createBackup();
        scenario.restartNode("b");
        scenario.simulation.runFor(3 * SECOND);
        crashNodes("b");
        scenario.getMachine("b").getDisk().restoreBackup(backup);
        scenario.simulation.runFor(SECOND);
        scenario.network.heal();
        scenario.network.partition(List.of("b"), List.of("c", "d"));

        scenario.cluster.startNode("b");
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.waitForLeader()).isEqualTo("a");
        assertThat(scenario.getLog("b")).isNull();
        scenario.network.heal();
        scenario.cluster.waitUntilReady();
        assertThat(scenario.getCount("disk_rollbacks")).isEqualTo(1);
    }

    private void changeVoters(String... nodeIds) {
        scenario.getLog("a").setDesiredMembers(List.of(nodeIds), List.of());
        scenario.simulation.runFor(3 * SECOND);
        assertThat(scenario.getVoterIds()).containsExactly(nodeIds);
    }

    private void crashNodes(String... nodeIds) {
        List.of(nodeIds).forEach(nodeId -> scenario.getMachine(nodeId).crash());
    }
}
