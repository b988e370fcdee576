package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.replication.ReplicationSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

class TrunkRelayTest {
    @ParameterizedTest
    @MethodSource("io.callswitch.assembly.RandomRecoveryTest#listSeeds")
    void keepsAndSetsUpCallsWhileTrunkReachesOneSwitchNode(long seed) {
        var cluster = new TestCluster(seed, 3, ReplicationSettings.createDefault());
        var traffic = new TestTraffic(cluster);
        traffic.runActions(100);
        cluster.simulation.getNetwork().partition(List.of(TestCluster.PHONES_ID), List.of("switch-1", "switch-2"));
        cluster.simulation.runFor(90 * SECOND);
        traffic.runActions(200);
        traffic.createCall();
        cluster.simulation.runFor(5 * SECOND);

        assertThat(cluster.readLiveCalls("gateway-1"))
                .flatExtracting(CallState::getLegsList)
                .isNotEmpty()
                .allMatch(leg -> leg.getState() == Leg.State.ANSWERED);
        traffic.verifyAndEndCalls();
        assertThat(cluster.readFeed("gateway-1")).noneMatch(event -> event.getReason() == Event.Reason.TRUNK_LOST);
    }

    @Test
    void endsLegsOnceTrunkReachesNoSwitchNode() {
        var cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
        var traffic = new TestTraffic(cluster);
        traffic.runActions(100);
        cluster.simulation.getNetwork().isolate(TestCluster.PHONES_ID);
        cluster.simulation.runFor(55 * SECOND);
        var calls = cluster.readLiveCalls("gateway-1");
        var unansweredCalls = calls.stream()
                .filter(call -> call.getLegsList().stream().anyMatch(leg -> leg.getState() != Leg.State.ANSWERED))
                .toList();
        assertThat(calls).hasSizeGreaterThan(unansweredCalls.size());

        // The trunk may hold the answer of a ringing phone, so such a call has the longer timeout of 180 s.
        cluster.simulation.runFor(10 * SECOND);
        assertThat(cluster.readLiveCalls("gateway-1")).containsExactlyInAnyOrderElementsOf(unansweredCalls);

        cluster.simulation.runFor(120 * SECOND);
        assertThat(cluster.readLiveCalls("gateway-1")).isEmpty();
    }
}
