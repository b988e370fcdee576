package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.ClusterStatus.State;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.MessageReader;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.runtime.Release;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.DelayRange;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ControllerTest {
    private ControllerCluster cluster;

    @Test
    void keepsDrainMarkAcrossRestartAndRebalancesAfterUndrain() {
        cluster = new ControllerCluster(3);
        assertSuccess(callback -> cluster.getAdmin(2).drainNode("switch-1", callback));
        ClusterStatus drained = cluster.waitForResult(cluster.getAdmin(2)::readStatus);
        assertThat(drained.nodes().getFirst().state()).isEqualTo(State.DRAINED);
        assertThat(drained.nodes())
                .extracting(ClusterStatus.NodeStatus::ownedShardCount)
                .containsExactly(0, 6, 6);

        cluster.getMachine(1).losePower();
        cluster.startNode(1);
        cluster.simulation.runFor(10_000_000);
        assertThat(cluster.controllers.get(1).isDraining()).isTrue();

        assertSuccess(callback -> cluster.getAdmin(3).undrainNode("switch-1", callback));
        cluster.waitForStatus(1, ControllerCluster::isBalanced);
    }

    @Test
    void reportsNoOfflineShardDuringDrainOrRebalancing() {
        cluster = new ControllerCluster(3);
        cluster.machines.values().forEach(machine -> machine.setWorkerDelay(new DelayRange(5_000, 10_000)));
        cluster.getAdmin(2).drainNode("switch-1", _ -> cluster.getAdmin(2).undrainNode("switch-1", _ -> {}));
        long endMicros = cluster.simulation.getNowMicros() + 5_000_000;
        while (cluster.simulation.getNowMicros() < endMicros) {
            ClusterStatus status = cluster.waitForResult(cluster.getAdmin(3)::readStatus);
            assertThat(status.offlineShardCount()).isZero();
            assertThat(status.controllerLeaderId()).isNotNull();
            assertThat(status.warnings())
                    .noneMatch(warning -> warning.contains("recover") || warning.contains("no leader"));
        }
        assertThat(cluster.simulation.getCounterTotals().get("leadership_transfers"))
                .isGreaterThanOrEqualTo(10);
    }

    @Test
    void handsOffAFewGroupsAtATimeAndServesMeanwhile() {
        cluster = new ControllerCluster(3);
        Controller stopping = cluster.controllers.get(1);
        stopping.startStopping();
        cluster.simulation.runUntil(
                () -> {
                    assertThat(countLedGroups(1) + countLedGroups(2) + countLedGroups(3))
                            .isGreaterThanOrEqualTo(ControllerCluster.SHARD_COUNT + 1 - 4);
                    assertThat(stopping.isHandingOff() || countLedGroups(1) == 0)
                            .isTrue();
                    return !stopping.isHandingOff();
                },
                1_000_000);
    }

    @Test
    void stopsServingWhenNoNodeCanTakeOver() {
        cluster = new ControllerCluster(3);
        cluster.controllers.values().forEach(Controller::startStopping);
        cluster.simulation.runFor(100_000);
        assertThat(cluster.controllers.values()).noneMatch(Controller::isHandingOff);
    }

    private long countLedGroups(int number) {
        return cluster.replications.get(number).getLogs().stream()
                .filter(ReplicatedLog::isLeader)
                .count();
    }

    @Test
    void delaysDrainWhileAnotherVoterIsDown() {
        cluster = new ControllerCluster(3);
        cluster.getMachine(3).crash();
        cluster.simulation.runFor(2_000_000);
        var results = new ArrayList<Result<Long>>();
        cluster.getAdmin(2).drainNode("switch-1", results::add);
        cluster.simulation.runFor(10_000_000);
        assertThat(results).isEmpty();
        ClusterStatus status = cluster.waitForResult(cluster.getAdmin(2)::readStatus);
        assertThat(status.nodes().getFirst().state()).isEqualTo(State.DRAINING);

        cluster.startNode(3);
        cluster.simulation.runFor(10_000_000);
        assertThat(results).singleElement().isInstanceOf(Result.Success.class);
    }

    @Test
    void namesCrashedPartnerAndFinishesDrainAsSoonAsItHasCaughtUp() {
        cluster = new ControllerCluster(3);
        cluster.waitForStatus(2, initial -> initial.activeFormat() == Release.CURRENT.maxFormat());
        var results = new ArrayList<Result<Long>>();
        cluster.getAdmin(2).drainNode("switch-1", results::add);
        cluster.simulation.runUntil(cluster.controllers.get(1)::isHandingOff, 1_000_000);
        cluster.getMachine(3).crash();
        cluster.simulation.runFor(6_000_000);

        ClusterStatus status = cluster.waitForResult(cluster.getAdmin(2)::readStatus);
        assertThat(results).isEmpty();
        assertThat(status.nodes())
                .extracting(ClusterStatus.NodeStatus::ownedShardCount)
                .containsExactly(0, ControllerCluster.SHARD_COUNT, 0);
        assertThat(status.warnings())
                .containsExactly("switch-1 is not safe to stop: one of its groups has no majority without it"
                        + " while switch-3 is unreachable, drained or catching up.");

        cluster.startNode(3);
        cluster.simulation.runUntil(cluster.controllers.get(3)::isReady, 10_000_000);
        cluster.simulation.runFor(250_000);
        assertThat(results).singleElement().isInstanceOf(Result.Success.class);
        ClusterStatus drained = cluster.waitForResult(cluster.getAdmin(2)::readStatus);
        assertThat(drained.warnings()).isEmpty();
    }

    @Test
    void addsNodeAndRemovesTheControllersLeader() {
        cluster = new ControllerCluster(3);
        assertSuccess(callback -> cluster.getAdmin(1).putNode(PlacementPlannerTest.createNode(4, 4), callback));
        cluster.startNode(4);
        cluster.waitForStatus(4, ControllerCluster::isBalanced);

        assertSuccess(callback -> cluster.getAdmin(2).removeNode("switch-1", callback));
        cluster.getMachine(1).crash();
        assertThat(cluster.waitForStatus(4, ControllerCluster::isBalanced).nodes())
                .hasSize(3);
    }

    @Test
    void finishesOwnRemovalWithoutReceivingTheFinalTopology() {
        cluster = new ControllerCluster(4);
        // switch-4 is a learner, so it is sent the final topology only after the leader has applied it.
        cluster.simulation
                .getNetwork()
                .addInterceptor(envelope -> !(envelope.receiverId().equals("switch-4")
                        && cluster.controllers.get(1).getNodes().size() == 3
                        && envelope.message() instanceof PeerBatch batch
                        && hasControllerAppend(batch)));

        assertSuccess(callback -> cluster.getAdmin(4).removeNode("switch-4", callback));

        assertThat(cluster.controllers.get(4).getNodes()).hasSize(4);
        assertThat(cluster.replications.get(4).getLogs()).isEmpty();
    }

    @Test
    void replacesReplicasOfLostNodeAndReturnsThem() {
        cluster = new ControllerCluster(4);
        cluster.getMachine(1).crash();
        var status = cluster.waitForStatus(
                2, current -> current.nodes().stream().skip(1).allMatch(node -> node.replicaCount() == 12));
        assertThat(status.nodes().getFirst().state()).isEqualTo(State.LOST);

        cluster.startNode(1);
        cluster.waitForStatus(2, ControllerCluster::isBalanced);
    }

    @Test
    void rebuildsNodeWithEmptyDisk() {
        cluster = new ControllerCluster(3);
        cluster.getMachine(1).crash();
        cluster.getMachine(1).getDisk().wipe();
        cluster.startNode(1);
        assertThat(cluster.controllers.get(1).getTokens().isLoaded()).isFalse();

        cluster.waitForStatus(1, ControllerCluster::isBalanced);
        assertThat(cluster.controllers.get(1).getTokens().authenticate("secret"))
                .isEqualTo(ControllerCluster.ADMIN_TOKEN);
    }

    @Test
    void commitsConcurrentTokenChangesFromEveryNode() {
        cluster = new ControllerCluster(4);
        var results = new ArrayList<Result<Long>>();
        for (int index = 0; index < 40; index++) {
            cluster.getAdmin(index % 4 + 1)
                    .addToken(TokenRegistry.createRecord("s" + index, "crm", List.of(Scope.EVENTS), 1), results::add);
        }
        cluster.simulation.runFor(5_000_000);
        assertThat(results).hasSize(40).hasOnlyElementsOfType(Result.Success.class);

        var tokens = cluster.controllers.get(4).getTokens();
        var revokedIds = new ArrayList<String>();
        tokens.addRevocationListener(revokedIds::add);
        var tokenId = tokens.authenticate("s7").getTokenId();
        assertSuccess(callback -> cluster.getAdmin(1).revokeToken(tokenId, callback));
        assertThat(tokens.authenticate("s7")).isNull();
        assertThat(revokedIds).containsExactly(tokenId);
        var expiringAdmin = TokenRegistry.createRecord("expiring", "ops", List.of(Scope.ADMIN), 1).toBuilder()
                .setExpiresAtMicros(Long.MAX_VALUE)
                .build();
        assertSuccess(callback -> cluster.getAdmin(1).addToken(expiringAdmin, callback));
        assertError(
                ErrorCode.INVALID_STATE,
                callback -> cluster.getAdmin(1).revokeToken(ControllerCluster.ADMIN_TOKEN.getTokenId(), callback));
    }

    @Test
    void commitsBurstOfTokenChangesInFewVersionsAndInOrder() {
        cluster = new ControllerCluster(4);
        var results = new ArrayList<Result<Long>>();
        for (int index = 0; index < 1_000; index++) {
            cluster.getAdmin(index % 4 + 1)
                    .addToken(TokenRegistry.createRecord("s" + index, "crm", List.of(Scope.EVENTS), 1), results::add);
        }
        var revoked = TokenRegistry.createRecord("revoked", "crm", List.of(Scope.EVENTS), 1);
        var repeatResults = new ArrayList<Result<Long>>();
        cluster.getAdmin(1).addToken(revoked, results::add);
        cluster.getAdmin(1).revokeToken(revoked.getTokenId(), results::add);
        cluster.getAdmin(1).revokeToken(revoked.getTokenId(), repeatResults::add);
        cluster.simulation.runFor(5_000_000);

        assertThat(results).hasSize(1_002).hasOnlyElementsOfType(Result.Success.class);
        assertThat(results.stream().distinct()).hasSizeLessThan(20);
        assertThat(repeatResults).singleElement().isInstanceOf(Result.Failure.class);
        assertThat(cluster.controllers.get(4).getTokens().listTokens())
                .hasSize(1_001)
                .doesNotContain(revoked);
    }

    @Test
    void mergesTokenChangesOfManyNodesInFormat4() {
        cluster = new ControllerCluster(24, 24);
        cluster.waitForStatus(1, status -> status.activeFormat() == 4);
        var results = new ArrayList<Result<Long>>();
        var tokens = IntStream.range(0, 240)
                .mapToObj(index -> TokenRegistry.createRecord("s" + index, "crm", List.of(Scope.EVENTS), 1))
                .toList();
        for (int index = 0; index < tokens.size(); index++) {
            cluster.getAdmin(index % 24 + 1).addToken(tokens.get(index), results::add);
        }
        cluster.simulation.runFor(1_000_000);
        for (int index = 0; index < 120; index++) {
            cluster.getAdmin(index % 24 + 1).revokeToken(tokens.get(index).getTokenId(), results::add);
        }
        cluster.simulation.runFor(1_000_000);

        assertThat(results).hasSize(360).hasOnlyElementsOfType(Result.Success.class);
        assertThat(results.stream().distinct()).hasSizeLessThan(12);
        assertThat(cluster.controllers.get(7).getTokens().listTokens())
                .hasSize(121)
                .containsAll(tokens.subList(120, 240));
    }

    @Test
    void mergesNoDelayedAdditionAfterARevocation() {
        var token = TokenRegistry.createRecord("secret", "crm", List.of(Scope.EVENTS), 1);
        var addition = ControllerChange.newBuilder()
                .setBaseVersion(1)
                .addAddedTokens(token)
                .build();
        var merger = new TokenChangeMerger();
        merger.onStateChanged(ControllerState.newBuilder().setVersion(1).build());
        merger.onStateChanged(ControllerState.newBuilder().setVersion(2).build());
        merger.addChange("switch-1", addition);
        assertThat(merger.takeMergedChange().getAddedTokensList()).containsExactly(token);

        merger.onStateChanged(
                ControllerState.newBuilder().setVersion(3).addTokens(token).build());
        merger.onStateChanged(ControllerState.newBuilder().setVersion(4).build());
        merger.addChange("switch-1", addition);
        assertThat(merger.takeMergedChange()).isNull();
    }

    @Test
    void marksIsolatedNodeOfflineAndConfirmsNoChangeThere() {
        cluster = new ControllerCluster(3);
        cluster.simulation.getNetwork().isolate("switch-1");
        cluster.simulation.runFor(1_500_000);

        assertThat(cluster.controllers.get(1).isOnline()).isFalse();
        assertThat(cluster.controllers.get(2).isOnline()).isTrue();
        assertError(ErrorCode.OUTCOME_UNKNOWN, callback -> cluster.getAdmin(1).undrainNode("switch-2", callback));
    }

    @Test
    void refusesADelayedChangeThatWouldUndoALaterOne() {
        cluster = new ControllerCluster(3);
        var precondition = new ChangePrecondition(
                OptionalLong.of(cluster.controllers.get(1).getState().getVersion()), () -> true);
        for (int number : List.of(2, 3)) {
            assertSuccess(callback ->
                    cluster.getAdmin(number).withPrecondition(precondition).drainNode("switch-3", callback));
        }
        assertSuccess(callback -> cluster.getAdmin(2).undrainNode("switch-3", callback));
        for (var violated : List.of(precondition, new ChangePrecondition(OptionalLong.empty(), () -> false))) {
            assertError(
                    ErrorCode.INVALID_STATE,
                    callback -> cluster.getAdmin(1).withPrecondition(violated).drainNode("switch-3", callback));
        }
        cluster.waitForStatus(1, ControllerCluster::isBalanced);
    }

    @Test
    void refusesAnExpectedVersionThatTheClusterHasNotReached() {
        cluster = new ControllerCluster(3);
        var precondition = new ChangePrecondition(
                OptionalLong.of(cluster.controllers.get(1).getState().getVersion() + 100), () -> true);

        assertError(
                ErrorCode.INVALID_STATE,
                callback -> cluster.getAdmin(1).withPrecondition(precondition).drainNode("switch-3", callback));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesAChangeWithNoVersionAfterAPauseOnlyIfTheClusterChanged(boolean clusterChanged) {
        cluster = new ControllerCluster(6);
        var delayed = cluster.getAdmin(1).withPrecondition(new ChangePrecondition(OptionalLong.empty(), () -> true));
        cluster.simulation.runFor(3_000_000);
        cluster.getMachine(1).pause();
        cluster.simulation.runFor(3_000_000);
        if (clusterChanged) {
            assertSuccess(callback -> cluster.getAdmin(2).undrainNode("switch-6", callback));
        }
        cluster.getMachine(1).resume();

        if (clusterChanged) {
            assertError(ErrorCode.INVALID_STATE, callback -> delayed.drainNode("switch-6", callback));
            cluster.simulation.runFor(3_000_000);
        }
        assertSuccess(callback -> delayed.drainNode("switch-6", callback));
    }

    @Test
    @ExpectedFailure(bug = "operator-3", message = "the delayed change")
    void refusesADelayedChangeWithNoVersionWhoseConnectionStaysOpen() {
        cluster = new ControllerCluster(3);
        var delayed = cluster.getAdmin(1).withPrecondition(new ChangePrecondition(OptionalLong.empty(), () -> true));
        assertSuccess(callback -> cluster.getAdmin(2).drainNode("switch-3", callback));
        assertSuccess(callback -> cluster.getAdmin(2).undrainNode("switch-3", callback));

        Result<Long> result = cluster.waitForResult(callback -> delayed.drainNode("switch-3", callback));

        assertThat(result).as("the delayed change").isInstanceOf(Result.Failure.class);
    }

    @Test
    void countsAddedNodesOnlyOnceTheyHaveRun() {
        cluster = new ControllerCluster(3);
        cluster.simulation.runFor(3_000_000);
        for (int number : List.of(4, 5, 6, 7)) {
            assertSuccess(
                    callback -> cluster.getAdmin(1).putNode(PlacementPlannerTest.createNode(number, number), callback));
        }
        cluster.simulation.runFor(30_000_000);
        assertThat(cluster.controllers.values()).allMatch(Controller::isOnline);
        cluster.startNode(4);
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.controllers
                        .get(1)
                        .getState()
                        .getTopology()
                        .getMembers(3)
                        .getJoining())
                .isFalse();
    }

    @Test
    void reportsANodeWithAnUnavailableFeedAsCatchingUp() {
        cluster = new ControllerCluster(3);
        cluster.feedAvailable = false;
        ClusterStatus status = cluster.waitForResult(cluster.getAdmin(1)::readStatus);
        assertThat(status.nodes()).extracting(ClusterStatus.NodeStatus::state).containsOnly(State.CATCHING_UP);
    }

    @Test
    void refusesToEvacuateTheLastServingVoterOfAShard() {
        cluster = new ControllerCluster(3);
        cluster.simulation.runFor(3_000_000);
        for (int number : List.of(4, 5, 6)) {
            assertSuccess(
                    callback -> cluster.getAdmin(1).putNode(PlacementPlannerTest.createNode(number, number), callback));
        }
        cluster.getAdmin(1).removeNode("switch-2", _ -> {});
        cluster.getAdmin(1).removeNode("switch-3", _ -> {});
        cluster.simulation.runFor(10_000_000);

        assertError(ErrorCode.UNAVAILABLE, callback -> cluster.getAdmin(1).removeNode("switch-1", callback));
        assertError(ErrorCode.INVALID_STATE, callback -> cluster.getAdmin(1).drainNode("switch-1", callback));
        assertThat(cluster.controllers.get(1).isDraining()).isFalse();

        List.of(4, 5, 6).forEach(cluster::startNode);
        cluster.simulation.runFor(30_000_000);
        assertSuccess(callback -> cluster.getAdmin(4).removeNode("switch-1", callback));
    }

    private void assertSuccess(Consumer<Consumer<Result<Long>>> operation) {
        assertThat(cluster.waitForResult(operation)).isInstanceOf(Result.Success.class);
    }

    private void assertError(ErrorCode expected, Consumer<Consumer<Result<Long>>> operation) {
        assertThat(((Result.Failure<Long>) cluster.waitForResult(operation))
                        .problem()
                        .code())
                .isEqualTo(expected);
    }

    private static boolean hasControllerAppend(PeerBatch batch) {
        ByteBuffer messages = batch.getMessages().asReadOnlyByteBuffer();
        while (messages.hasRemaining()) {
            if (new MessageReader().readMessage(messages) instanceof Append append
                    && append.getGroupId() == Groups.CONTROLLER) {
                return true;
            }
        }
        return false;
    }
}
