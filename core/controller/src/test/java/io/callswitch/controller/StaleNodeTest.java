package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.ReplicatedLog;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A node that lacks the controller's newest state gives no wrong answer about a token, and keeps no shard offline. */
class StaleNodeTest {
    private static final TokenRecord OLD_TOKEN = createToken("old");
    private final ControllerCluster cluster = new ControllerCluster(6);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksNoTokenUntilItHasCaughtUp(boolean diskReplaced) {
        requireSuccess(callback -> cluster.getAdmin(1).addToken(OLD_TOKEN, callback));
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine(6).crash();
        if (diskReplaced) {
            cluster.getMachine(6).getDisk().wipe();
        }
        requireSuccess(callback -> cluster.getAdmin(1).revokeToken(OLD_TOKEN.getTokenId(), callback));
        requireSuccess(callback -> cluster.getAdmin(1).addToken(createToken("new"), callback));
        cluster.startNode(6);
        TokenRegistry tokens = getTokens(6);
        List<String> replayedTokenIds = new ArrayList<>();
        tokens.addRevocationListener(replayedTokenIds::add);
        cluster.simulation.runUntil(tokens::isLoaded, 20_000_000);
        assertThat(tokens.authenticate("old")).isNull();
        assertThat(tokens.authenticate("new")).isNotNull();
        assertThat(replayedTokenIds).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void checksNoTokenAfterItsRemoval(boolean running) {
        if (!running) {
            cluster.getMachine(6).crash();
        }
        requireSuccess(callback -> cluster.getAdmin(1).removeNode("switch-6", callback));
        if (running) {
            cluster.simulation.runFor(3_000_000);
        } else {
            cluster.startNode(6);
        }
        for (int step = 0; step < 100; step++) {
            cluster.simulation.runFor(100_000);
            assertThat(getTokens(6).isLoaded()).isFalse();
        }
    }

    @Test
    void staysReadyAndRestartsWhileTheControllerHasNoLeader() {
        cluster.getMachine(1).crash();
        cluster.getMachine(2).crash();
        cluster.simulation.runFor(5_000_000);
        assertThat(cluster.controllers.get(6).isReady()).isTrue();
        cluster.getMachine(6).crash();
        cluster.startNode(6);
        cluster.simulation.runUntil(cluster.controllers.get(6)::isReady, 20_000_000);
        assertThat(getTokens(6).isLoaded()).isTrue();
    }

    @Test
    void takesTheNewestTokensFromAPeerWhileTheControllerHasNoLeader() {
        requireSuccess(callback -> cluster.getAdmin(1).addToken(OLD_TOKEN, callback));
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine(6).crash();
        requireSuccess(callback -> cluster.getAdmin(1).revokeToken(OLD_TOKEN.getTokenId(), callback));
        requireSuccess(callback -> cluster.getAdmin(1).addToken(createToken("new"), callback));
        cluster.getMachine(1).crash();
        cluster.getMachine(2).crash();
        cluster.startNode(6);

        cluster.simulation.runUntil(getTokens(6)::isLoaded, 20_000_000);

        assertThat(cluster.controllers.get(6).hasCurrentState()).isFalse();
        assertThat(getTokens(6).authenticate("old")).isNull();
        assertThat(getTokens(6).authenticate("new")).isNotNull();
    }

    @Test
    void handsOffAShardThatItWinsWithoutAnyState() {
        cluster.getMachine(1).crash();
        cluster.getMachine(2).crash();
        cluster.getMachine(6).crash();
        for (int number : List.of(1, 2, 6)) {
            cluster.getMachine(number).getDisk().wipe();
            cluster.startNode(number);
        }
        cluster.simulation.runFor(20_000_000);
        assertThat(cluster.controllers.get(6).isOnline()).isFalse();
        ReplicatedLog log = cluster.replications.get(4).getLogs().stream()
                .filter(candidate -> candidate.isLeader() && Groups.isShard(candidate.getGroupId()))
                .findFirst()
                .orElseThrow();
        int groupId = log.getGroupId();

        log.transferLeadership("switch-6");
        cluster.simulation.runUntil(cluster.replications.get(6).getLog(groupId)::isLeader, 5_000_000);
        cluster.simulation.runFor(3_000_000);

        assertThat(cluster.replications.get(4).getLeaderId(groupId)).isIn("switch-4", "switch-5");
    }

    @Test
    void rejectsNoUnknownTokenWhileItIsCutOff() {
        assertThat(getTokens(6).isComplete()).isTrue();
        cluster.simulation.getNetwork().isolate("switch-6");
        cluster.simulation.runFor(5_000_000);
        assertThat(getTokens(6).isComplete()).isFalse();
    }

    @Test
    void rejectsNoTokenThatWasCreatedDuringItsPause() {
        TokenRegistry tokens = getTokens(6);
        cluster.getMachine(6).pause();
        cluster.simulation.runFor(2_000_000);
        requireSuccess(callback -> cluster.getAdmin(4).addToken(createToken("new"), callback));
        cluster.getMachine(6).resume();

        assertThat(tokens.isComplete() && tokens.authenticate("new") == null)
                .as("rejects the new token")
                .isFalse();
        cluster.simulation.runUntil(tokens::isComplete, 20_000_000);
        assertThat(tokens.authenticate("new")).isNotNull();
    }

    @Test
    void creationOfATokenWaitsForANodeThatHasJustBecomeUnreachable() {
        cluster.getMachine(6).pause();
        cluster.simulation.runFor(1_200_000);
        List<Boolean> knownAtCompletion = new ArrayList<>();
        cluster.getAdmin(4)
                .addToken(
                        createToken("new"),
                        _ -> knownAtCompletion.add(getTokens(6).authenticate("new") != null));
        cluster.simulation.runFor(500_000);
        cluster.getMachine(6).resume();
        cluster.simulation.runUntil(() -> !knownAtCompletion.isEmpty(), 20_000_000);

        assertThat(knownAtCompletion).containsExactly(true);
    }

    private TokenRegistry getTokens(int number) {
        return cluster.controllers.get(number).getTokens();
    }

    private static TokenRecord createToken(String secret) {
        return TokenRegistry.createRecord(secret, "crm", List.of(Scope.EVENTS), 1);
    }

    private void requireSuccess(Consumer<Consumer<Result<Long>>> operation) {
        assertThat(cluster.waitForResult(operation)).isInstanceOf(Result.Success.class);
    }
}
