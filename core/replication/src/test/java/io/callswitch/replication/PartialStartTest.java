package io.callswitch.replication;

import static io.callswitch.replication.Scenario.GROUP;
import static io.callswitch.replication.Scenario.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Node c votes in two groups, and restarts while the other voters of one of them are down. */
class PartialStartTest {
    private static final int OFFLINE_GROUP = 1;

    private final Scenario scenario = new Scenario(7, List.of("a", "b", "c", "d", "e"));

    @BeforeEach
    void startGroups() {
        scenario.cluster.createGroup(GROUP, List.of("a", "c", "d"), List.of(), null);
        scenario.cluster.createGroup(OFFLINE_GROUP, List.of("e", "c", "d"), List.of("b"), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
    }

    @Test
    void opensEachGroupOnceItsMajorityHasAnswered() {
        List.of("d", "e").forEach(nodeId -> scenario.getMachine(nodeId).crash());

        scenario.restartNode("c");
        scenario.simulation.runFor(5 * SECOND);

        long index = scenario.commitEntries(1);
        assertThat(scenario.getStore("c").getLastIndex()).isEqualTo(index);
        assertThat(scenario.getReplication("c").getLog(OFFLINE_GROUP)).isNull();
        scenario.cluster.startNode("d");
        assertThat(scenario.cluster.waitForLeader(OFFLINE_GROUP).getId()).isIn("c", "d");
        assertThat(scenario.getCount("disk_rollbacks")).isZero();
    }

    @Test
    void detectsOldDiskThatHasOvertakenItsOnlyWitness() {
        long oldStorageId = scenario.getStorageId("c");
        scenario.network.partition(List.of("c", "e"), List.of("a", "b", "d"));
        var backup = scenario.getMachine("c").getDisk().createBackup();
        long index = scenario.getStateMachine("e", OFFLINE_GROUP).proposePayload(scenario.createPayload());
        scenario.simulation.runFor(SECOND);
        List.of("c", "d", "e").forEach(nodeId -> scenario.getMachine(nodeId).crash());
        scenario.getMachine("c").getDisk().restoreBackup(backup);
        scenario.simulation.runFor(SECOND);
        scenario.network.heal();
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            scenario.restartNode("c");
            scenario.simulation.runFor(5 * SECOND);
            scenario.commitEntries(20);
            assertThat(scenario.getReplication("c").getLog(OFFLINE_GROUP)).isNull();
        }
        scenario.simulation.setFailureHandler(
                failure -> assertThat(failure.cause()).hasMessageContaining("The disk of c was rolled back"));

        scenario.cluster.startNode("e");
        scenario.waitUntil(() -> !scenario.getMachine("c").isRunning());
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();

        assertThat(scenario.getStorageId("c")).isNotEqualTo(oldStorageId);
        assertThat(scenario.getStateMachine("c", OFFLINE_GROUP).lastIndex).isEqualTo(index);
    }
}
