package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.controller.ClusterStatus.NodeStatus;
import io.callswitch.controller.ClusterStatus.State;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Release;
import io.callswitch.testkit.SimulatedMachine;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

class RollingUpgradeTest {
    private static final int OLD_FORMAT = Release.CURRENT.maxFormat();
    private static final int NEW_FORMAT = OLD_FORMAT + 1;
    private static final Release NEXT_RELEASE = new Release("next", OLD_FORMAT, NEW_FORMAT);

    private final ControllerCluster cluster = new ControllerCluster(3);

    @Test
    void raisesTheFormatOnlyAfterTheLastMemberIsUpgraded() {
        for (int number = 1; number <= 2; number++) {
            restartNode(number, NEXT_RELEASE);
            assertThat(listWriteFormats()).containsOnly(OLD_FORMAT);
        }
        ClusterStatus status = cluster.waitForStatus(1, ControllerCluster::isBalanced);
        assertThat(status.nodes())
                .map(NodeStatus::release)
                .containsExactly(NEXT_RELEASE, NEXT_RELEASE, Release.CURRENT);
        assertThat(status.warnings()).containsExactly("The upgrade to format " + NEW_FORMAT + " waits for switch-3.");

        restartNode(3, NEXT_RELEASE);
        assertThat(listWriteFormats()).containsOnly(NEW_FORMAT);
        assertThat(cluster.waitForStatus(1, ControllerCluster::isBalanced).warnings())
                .isEmpty();

        cluster.machines.values().forEach(SimulatedMachine::losePower);
        cluster.startNode(1);
        assertThat(listWriteFormats()).containsExactly(NEW_FORMAT);
    }

    @Test
    void waitsForALostMemberWhichMayReturnWithTheOldRelease() {
        restartNode(1, NEXT_RELEASE);
        restartNode(2, NEXT_RELEASE);
        cluster.getMachine(3).crash();
        cluster.waitForStatus(1, status -> status.nodes().getLast().state() == State.LOST);

        restartNode(3, Release.CURRENT);
        restartNode(2, Release.CURRENT);
        assertThat(cluster.waitForStatus(1, ControllerCluster::isBalanced).activeFormat())
                .isEqualTo(OLD_FORMAT);
    }

    @Test
    void waitsForAConnectedTrunk() {
        SimulatedMachine trunk = cluster.simulation.addMachine("trunk:carrier");
        trunk.start(environment -> environment);
        upgradeAllNodes();
        assertThat(listWriteFormats()).containsOnly(OLD_FORMAT);

        trunk.crash();
        trunk.installRelease(NEXT_RELEASE);
        trunk.start(environment -> environment);
        cluster.simulation.runFor(5_000_000);
        assertThat(listWriteFormats()).containsOnly(NEW_FORMAT);
    }

    @Test
    void reportsWhyADowngradedNodeOrOneThatSkipsAReleaseCannotTakePart() {
        upgradeAllNodes();
        for (Release release : List.of(Release.CURRENT, new Release("later", NEW_FORMAT + 1, NEW_FORMAT + 2))) {
            cluster.getMachine(3).crash();
            cluster.getMachine(3).installRelease(release);
            cluster.startNode(3);
            ClusterStatus status = cluster.waitForStatus(
                    1, current -> current.nodes().getLast().state() == State.INCOMPATIBLE);
            assertThat(status.warnings())
                    .contains("switch-3 cannot take part: it runs release %s, but the cluster's active format is %d."
                            .formatted(release, NEW_FORMAT));
        }
        restartNode(3, NEXT_RELEASE);
        cluster.waitForStatus(1, ControllerCluster::isBalanced);
    }

    @Test
    void stopsANodeThatAppliesAFormatWhichItLacks() {
        Result<Long> result = cluster.waitForResult(
                (Consumer<Result<Long>> callback) -> cluster.getAdmin(1).undrainNode("switch-1", callback));
        assertThatEntryStopsReplicas(
                ControllerChange.newBuilder()
                        .setBaseVersion(((Result.Success<Long>) result).value())
                        .setActiveFormat(NEW_FORMAT)
                        .build()
                        .toByteString(),
                "active format is " + NEW_FORMAT);
    }

    @Test
    void stopsAReplicaOnAnUnknownOperation() {
        assertThatEntryStopsReplicas(
                WireWriter.wrapField(99, ByteString.copyFromUtf8("new")), "ControllerChange has field 99");
    }

    @Test
    void stopsAReplicaOnAnUnknownEnumValue() {
        var change = ControllerChange.newBuilder();
        change.addAddedTokensBuilder().addScopesValue(99);
        assertThatEntryStopsReplicas(change.build().toByteString(), "TokenRecord has scopes 99");
    }

    private void assertThatEntryStopsReplicas(ByteString payload, String expectedMessage) {
        cluster.simulation.setFailureHandler(_ -> {});
        cluster.replications.values().stream()
                .map(replication -> replication.getLog(Groups.CONTROLLER))
                .filter(log -> log.isLeader())
                .forEach(log -> log.propose(payload));
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.simulation.getFailures())
                .isNotEmpty()
                .allSatisfy(failure -> assertThat(failure.cause()).hasMessageContaining(expectedMessage));
    }

    private void upgradeAllNodes() {
        List.of(1, 2, 3).forEach(number -> restartNode(number, NEXT_RELEASE));
    }

    private void restartNode(int number, Release release) {
        cluster.getMachine(number).crash();
        cluster.getMachine(number).installRelease(release);
        cluster.startNode(number);
        cluster.simulation.runFor(10_000_000);
    }

    private List<Integer> listWriteFormats() {
        return cluster.machines.values().stream()
                .filter(SimulatedMachine::isRunning)
                .map(machine -> machine.getProcess()
                        .getEnvironment()
                        .network()
                        .getFormats()
                        .getWriteFormat())
                .toList();
    }
}
