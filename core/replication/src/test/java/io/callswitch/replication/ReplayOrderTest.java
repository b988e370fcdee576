package io.callswitch.replication;

import static io.callswitch.replication.Scenario.SECOND;
import static io.callswitch.replication.Scenario.VOTERS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testkit.DelayRange;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReplayOrderTest {
    private static final int ENTRY_COUNT = 20;
    /** One read returns one such entry. */
    private static final ByteString PAYLOAD = ByteString.copyFrom(new byte[300_000]);

    private final Scenario scenario =
            new Scenario(1, VOTERS, ReplicationSettings.createDefault(), StorageSettings.createDefault());

    @Test
    void restartedNodeReplaysTheGroupThatItLeadsFirst() {
        scenario.cluster.createGroup(0, VOTERS, List.of(), null);
        scenario.cluster.createGroup(1, VOTERS.reversed(), List.of(), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        for (int count = 0; count < ENTRY_COUNT; count++) {
            scenario.getStateMachine("a", 0).proposePayload(PAYLOAD);
            scenario.getStateMachine("c", 1).proposePayload(PAYLOAD);
            scenario.simulation.runFor(SECOND / 10);
        }
        scenario.simulation.runFor(SECOND);

        VOTERS.forEach(nodeId -> scenario.getMachine(nodeId).setWorkerDelay(new DelayRange(10_000, 10_000)));
        VOTERS.forEach(scenario::restartNode);

        assertThat(scenario.waitForLeader()).isEqualTo("a");
        assertThat(scenario.getReplication("a").getLog(1).getAppliedIndex()).isLessThan(ENTRY_COUNT / 2);
        scenario.cluster.waitUntilReady();
    }
}
