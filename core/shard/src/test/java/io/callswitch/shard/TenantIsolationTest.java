package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TenantRecord;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** What an owner answers to {@code globex} about the calls of {@code acme}. */
class TenantIsolationTest {
    private static final String ACME = "acme/crm";
    private static final String GLOBEX = "globex/crm";

    /** Exceeds the lifetime of a closed call, and one round of probes. */
    private static final long EXPIRY_MICROS = 40 * SECOND;

    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);

    @BeforeEach
    void addTenants() {
        var tenants = Map.of(
                Tenants.DEFAULT,
                TenantRecord.getDefaultInstance(),
                "acme",
                TenantRecord.newBuilder().setId("acme").build(),
                "globex",
                TenantRecord.newBuilder().setId("globex").build());
        for (String nodeId : TestCluster.NODE_IDS) {
            cluster.getNode(nodeId).formats.raiseActiveFormat(4);
            cluster.getNode(nodeId).setTenants(tenants);
        }
        cluster.runFor(SECOND);
    }

    @Test
    void answersTheSameForActiveEndedForgottenAndUnknownCall() {
        CommandResult call = createCall(ACME);
        String unknownId = CallIds.formatCallId(
                CallIds.parseShard(call.getCallId()), CallIds.parseCallNumber(call.getCallId()) + 1_000_000);
        List<ErrorCode> expected = probeCall(unknownId);
        assertThat(expected).containsOnly(ErrorCode.CALL_NOT_FOUND, ErrorCode.REQUEST_EXPIRED);

        assertThat(probeCall(call.getCallId())).isEqualTo(expected);
        cluster.sendCommandAs(ACME, call.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
        assertThat(probeCall(call.getCallId())).isEqualTo(expected);
        cluster.runFor(EXPIRY_MICROS);
        assertThat(probeCall(call.getCallId())).isEqualTo(expected);
        assertThat(cluster.sendCommandAs("*/operator", call.getCallId(), cluster.createUpdate())
                        .awaitError())
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    @Test
    void reportsExpiryToLateRetryOfUuidV7() {
        String callId = createCall(ACME).getCallId();
        Command.Builder hangup = cluster.createCommand(Command.Type.HANGUP).setRequestId(cluster.createUuidV7(0));
        cluster.sendCommandAs(ACME, callId, hangup).awaitValue();
        cluster.runFor(EXPIRY_MICROS);

        assertThat(cluster.sendCommandAs(ACME, callId, hangup).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    @Test
    void claimsNoRejectionToLateRetryOfOtherId() {
        String callId = createCall(ACME).getCallId();
        Command.Builder hangup = cluster.createCommand(Command.Type.HANGUP);
        cluster.sendCommandAs(ACME, callId, hangup).awaitValue();
        cluster.runFor(EXPIRY_MICROS);

        assertThat(cluster.sendCommandAs(ACME, callId, hangup).awaitResult())
                .extracting("problem.code", "problem.outcome")
                .containsExactly(ErrorCode.CALL_NOT_FOUND, ErrorCode.Outcome.EXPIRED);
    }

    @Test
    void reportsExpiryIfOnlyTheDefaultTenantIsConfigured() {
        TestCluster.NODE_IDS.forEach(nodeId ->
                cluster.getNode(nodeId).setTenants(Map.of(Tenants.DEFAULT, TenantRecord.getDefaultInstance())));
        String callId = createCall("crm").getCallId();
        Command.Builder hangup = cluster.createCommand(Command.Type.HANGUP);
        cluster.sendCommandAs("crm", callId, hangup).awaitValue();
        cluster.runFor(EXPIRY_MICROS);

        assertThat(cluster.sendCommandAs("crm", callId, hangup).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    @Test
    void hidesCallInOfflineRead() {
        String callId = createCall(ACME).getCallId();
        String ownerId = cluster.getOwnerId(CallIds.parseShard(callId));
        cluster.runFor(SECOND);
        cluster.network.isolate(ownerId);
        cluster.runFor(10 * SECOND);

        CallView ownView = readCall(ownerId, ACME, callId).awaitValue();
        assertThat(ownView.offline()).isTrue();
        assertThat(ownView.call().getLegsCount()).isEqualTo(1);
        assertThat(readCall(ownerId, GLOBEX, callId).awaitValue())
                .isEqualTo(new CallView(CallState.newBuilder().setCallId(callId).build(), 0, "", true, 0, 0));
    }

    /** Returns the errors of each kind of request that names {@code callId}. */
    private List<ErrorCode> probeCall(String callId) {
        String legId = CallIds.formatLegId(callId, 1);
        CommandResult call =
                CommandResult.newBuilder().setCallId(callId).setLegId(legId).build();
        String ownCallId = createCall(GLOBEX).getCallId();
        var signalResponse = new Response<SignalAck>(cluster.simulation);
        cluster.getNode(TestCluster.GATEWAY)
                .requests
                .sendSignal(GLOBEX, TestCluster.createSignal(call, 1, Signal.Type.RINGING), signalResponse);
        return List.of(
                signalResponse.awaitError(),
                readCall(TestCluster.GATEWAY, GLOBEX, callId).awaitError(),
                sendProbe(callId, cluster.createUpdate()),
                sendProbe(callId, cluster.createUpdate().setRequestId(cluster.createUuidV7(0))),
                sendProbe(callId, cluster.createUpdate().setRequestId(cluster.createUuidV7(-EXPIRY_MICROS))),
                sendProbe(callId, cluster.createUpdate().setFollowSuccessors(true)),
                sendProbe(
                        callId, cluster.createUpdate().setFollowSuccessors(true).setFollowedLegId(legId)),
                sendProbe(ownCallId, cluster.createJoin(Command.Type.CONFERENCE, call)));
    }

    private ErrorCode sendProbe(String targetId, Command.Builder command) {
        return cluster.sendCommandAs(GLOBEX, targetId, command).awaitError();
    }

    private CommandResult createCall(String application) {
        return cluster.sendCommandAs(application, "", cluster.createOriginate()).awaitValue();
    }

    private Response<CallView> readCall(String nodeId, String application, String callId) {
        var response = new Response<CallView>(cluster.simulation);
        cluster.getNode(nodeId).requests.readCall(application, callId, response);
        return response;
    }
}
