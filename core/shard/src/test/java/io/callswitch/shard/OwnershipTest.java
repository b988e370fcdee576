package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.runtime.Channel;
import io.callswitch.testkit.Envelope;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class OwnershipTest {
    private final TestCluster cluster = new TestCluster();
    private final String callId = cluster.createCallIn(0).getCallId();
    private final String ownerId = cluster.getOwnerId(0);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void holdsRequestsInOrderDuringHandoff(boolean draining) {
        var responses = new ArrayList<Response<CommandResult>>();
        for (int index = 0; index < 200; index++) {
            responses.add(cluster.sendCommand(callId, cluster.createUpdate()));
            cluster.runFor(200);
            if (index == 50) {
                cluster.getNode(ownerId).setDraining(draining);
            } else if (index == 100) {
                cluster.moveOwner(0);
            }
        }

        assertThat(responses)
                .extracting(response -> response.awaitValue().getSequence())
                .isEqualTo(LongStream.range(2, 202).boxed().toList());
        assertThat(cluster.readCall(GATEWAY, callId).awaitValue().owner()).isNotEqualTo(ownerId);
        assertThat(cluster.getNode(cluster.getOwnerId(0)).host.getOwnedCallCount())
                .isPositive();
    }

    @Test
    void keepsOrderOfRequestsThatArriveAfterBriefPauseOfService() {
        var responses = new ArrayList<Response<CommandResult>>();
        for (int index = 0; index < 200; index++) {
            responses.add(cluster.sendCommand(callId, cluster.createUpdate()));
            cluster.runFor(50);
            cluster.getNode(ownerId).setDraining(index >= 100 && index < 103);
        }

        assertThat(responses)
                .extracting(response -> response.awaitValue().getSequence())
                .isEqualTo(LongStream.range(2, 202).boxed().toList());
    }

    @Test
    void proposesNothingWhileDrained() {
        cluster.getNode(ownerId).setDraining(true);
        assertRefusedAsOffline(GATEWAY);
        cluster.getNode(ownerId).setDraining(false);

        assertThat(cluster.getCall(callId).getSequence()).isEqualTo(1);
    }

    @Test
    void reportsUnknownAndThenOfflineOnIsolatedOwner() {
        cluster.network.isolate(ownerId);
        var update = cluster.createUpdate();
        var read = cluster.readCall(ownerId, callId);
        var missing = cluster.readCall(ownerId, "c0-zz");
        assertThat(cluster.sendCommand(ownerId, callId, update).awaitError()).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(read.awaitValue().offline()).isTrue();
        assertThat(read.awaitValue().call().getLegsCount()).isEqualTo(1);
        assertThat(missing.awaitValue().offline()).isTrue();
        assertRefusedAsOffline(ownerId);

        assertThat(cluster.retryCommand(callId, update).awaitValue().getSequence())
                .isEqualTo(2);
    }

    @Test
    void refusesWithShardMajorityButNoClusterMajority() {
        cluster.network.partition(List.of("switch-0", "switch-1"), List.of("switch-2", "switch-3", "switch-4"));
        cluster.runFor(3 * SECOND);
        List.of("switch-0", "switch-1", "switch-3", GATEWAY).forEach(this::assertRefusedAsOffline);
        cluster.network.heal();

        assertThat(cluster.retryCommand(callId, cluster.createUpdate())
                        .awaitValue()
                        .getSequence())
                .isEqualTo(2);
    }

    @Test
    void runsNoDuplicateOfRefusedAttempt() {
        var envelopes = new ArrayList<Envelope>();
        cluster.network.addInterceptor(
                envelope -> envelope.channelId() != Channel.Id.REQUESTS || envelopes.add(envelope));
        cluster.getNode(ownerId).setDraining(true);
        assertRefusedAsOffline(GATEWAY);
        cluster.getNode(ownerId).setDraining(false);
        List.copyOf(envelopes).forEach(envelope -> cluster.network.injectMessage(envelope, 0));
        cluster.runFor(SECOND);

        assertThat(cluster.getCall(callId).getSequence()).isEqualTo(1);
    }

    @Test
    void firesRingTimeoutOnceAndOnTimeWhileOwnerMoves() {
        long deadlineMicros = cluster.getMachine(GATEWAY).getWallMicros() + 3 * SECOND;
        CommandResult call = cluster.createCall(
                        GATEWAY, cluster.createOriginate().setRingTimeoutMs(3000))
                .awaitValue();
        for (int move = 0; move < 10; move++) {
            cluster.moveOwner(CallIds.parseShard(call.getCallId()));
            cluster.runFor(400_000);
        }

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP)).singleElement().satisfies(event -> {
            assertThat(event.getTimeMicros()).isBetween(deadlineMicros, deadlineMicros + 20_000);
            assertThat(event.getEpoch()).isGreaterThan(8);
        });
    }

    private void assertRefusedAsOffline(String nodeId) {
        long startMicros = cluster.simulation.getNowMicros();
        assertThat(cluster.sendCommand(nodeId, callId, cluster.createUpdate()).awaitError())
                .isEqualTo(ErrorCode.CALL_OFFLINE);
        assertThat(cluster.simulation.getNowMicros() - startMicros).isLessThan(2 * SECOND);
    }
}
