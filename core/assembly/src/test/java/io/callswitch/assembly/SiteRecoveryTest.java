package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.LostSites;
import io.callswitch.controller.SiteAssignment;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Site a survives. It is voting-only, and has a learning gateway. */
class SiteRecoveryTest {
    private static final List<String> SURVIVOR_IDS = List.of("gateway-1", "gateway-4", "switch-1");
    private static final List<String> LOST_IDS = List.of("gateway-2", "gateway-3", "switch-2", "switch-3");
    private static final LostSites LOST_SITES = new LostSites(Set.of("b", "c"));

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);

    @BeforeEach
    void assignSites() {
        List<SiteAssignment> assignments = List.of(
                new SiteAssignment("a", SURVIVOR_IDS, true),
                new SiteAssignment("b", List.of("switch-2", "gateway-2"), null),
                new SiteAssignment("c", List.of("switch-3", "gateway-3"), null));
        cluster.<Long>waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().assignSites(assignments, callback));
        cluster.waitUntilServing();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesInOneSiteAndClosesTheOthersWhenTheyReturn(boolean restartsSurvivors) {
        Command originate = traffic.createOriginate().build();
        CommandResult call = getValue(cluster.sendCommand("", originate));
        cluster.simulation.runFor(SECOND);
        LOST_IDS.forEach(id -> cluster.simulation.getMachine(id).losePower());
        if (restartsSurvivors) {
            SURVIVOR_IDS.forEach(id -> cluster.simulation.getMachine(id).losePower());
            SURVIVOR_IDS.forEach(cluster::startNode);
        }
        cluster.simulation.runFor(12 * SECOND);
        assertThat(readPlan(LostSites.NONE).groups()).isEmpty();

        RecoveryPlan plan = readPlan(LOST_SITES);
        assertThat(plan.groups()).hasSize(TestCluster.SHARD_COUNT + 2);
        assertThat(plan.removedNodeIds()).isEqualTo(LOST_IDS);
        assertThat(plan.warnings()).isEmpty();
        assertThat(executePlan(plan.getId(), LOST_SITES)).isEqualTo(Result.of(plan));
        cluster.waitUntilServing();

        assertThat(cluster.getEntryNode().getController().getNodes())
                .map(ClusterNode::getId)
                .isEqualTo(SURVIVOR_IDS);
        assertThat(cluster.readLiveCalls("gateway-1")).map(CallState::getCallId).containsExactly(call.getCallId());
        assertThat(getValue(cluster.sendCommand("", originate))).isEqualTo(call);
        traffic.runActions(50);

        LOST_IDS.forEach(cluster::startNode);
        cluster.simulation.runFor(20 * SECOND);
        for (String id : LOST_IDS) {
            assertThat(cluster.getNode(id).getReplication().getLogs()).noneMatch(ReplicatedLog::isLeader);
            assertThat(cluster.getNode(id).isReady()).isFalse();
            cluster.simulation.getMachine(id).crash();
        }
        traffic.runActions(50);
        traffic.verifyAndEndCalls(List.of("gateway-1", "gateway-4"));
    }

    @Test
    void refusesASiteThatAnswersOrIsUnknown() {
        cluster.simulation.getMachine("switch-2").losePower();
        cluster.simulation.runFor(3 * SECOND);

        assertThat(readPlan(new LostSites(Set.of("d"))).warnings())
                .singleElement()
                .asString()
                .contains("[d] are not");
        RecoveryPlan plan = readPlan(LOST_SITES);
        assertThat(plan.warnings()).singleElement().asString().contains("gateway-2, gateway-3, switch-3 answered");
        assertThat(getErrorCode(executePlan(plan.getId(), LOST_SITES))).isEqualTo(ErrorCode.INVALID_STATE);
        assertThat(cluster.readStatus().nodes()).hasSize(7);
    }

    private RecoveryPlan readPlan(LostSites lostSites) {
        return cluster.waitForCallback(callback -> getRecovery().readPlan(/* forced= */ false, lostSites, callback));
    }

    private Result<RecoveryPlan> executePlan(String planId, LostSites lostSites) {
        return cluster.waitForCallback(
                callback -> getRecovery().executePlan(planId, /* forced= */ false, lostSites, callback));
    }

    private ClusterRecovery getRecovery() {
        return cluster.getNode("gateway-1").getController().getRecovery();
    }
}
