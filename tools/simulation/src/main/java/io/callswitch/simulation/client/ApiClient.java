package io.callswitch.simulation.client;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.Commands;
import io.callswitch.calls.json.CommandJson;
import io.callswitch.calls.json.CommandSender;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.checker.Checker;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.UUID;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

/** One tenant's application, which sends commands, signals and reads for calls that exist, and records every attempt and response. */
public final class ApiClient {
    static final String APPLICATION = "simulation";

    private static final int SUCCESS_STATUS = 200;
    private static final int UUID_VERSION_BITS = 0x7000;

    /** A lineage drops no outcome until it has this many later ones. */
    private static final int INHERITED_OUTCOME_COUNT = 128;

    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final String tenant;
    private final Checker checker;
    private final ReadVerifier reads;
    private final List<String> pendingRequests = new ArrayList<>();
    private final Map<String, String> firstTargetsByRequestId = new HashMap<>();
    private final Set<String> succeededRequestIds = new HashSet<>();
    private long commandCount;

    public ApiClient(SimulatedCluster cluster, ClientNetwork network, String tenant) {
        this.cluster = cluster;
        this.tenant = tenant;
        this.network = network;
        this.checker = cluster.getChecker();
        this.reads = new ReadVerifier(cluster.getHistory());
    }

    public String getTenant() {
        return tenant;
    }

    /** Parses a command under a new request id. In {@code json}, an apostrophe stands for a quote. */
    public Command parseCommand(String json) {
        RequestObject body = RequestObject.parseBody(json.replace('\'', '"').getBytes(UTF_8));
        boolean creation =
                List.of("originate", "incoming").contains(body.getValue("type").asString());
        long timeMillis =
                (SimulatedMachine.WALL_ORIGIN_MICROS + cluster.getSimulation().getNowMicros()) / 1000;
        // The checker needs request ids that are unique among all tenants.
        long highBits = (timeMillis << Short.SIZE)
                | UUID_VERSION_BITS
                | cluster.getTenants().indexOf(tenant);
        String requestId = new UUID(highBits, Long.MIN_VALUE + ++commandCount).toString();
        var sender = new CommandSender(APPLICATION, /* agentId= */ "");
        return creation
                ? CommandJson.parseCreation(body, requestId, sender)
                : CommandJson.parseCommand(body, requestId, sender, /* pathLegId= */ "");
    }

    /** Describes the submitted requests that have no final result. */
    public List<String> getPendingRequests() {
        return Collections.unmodifiableList(pendingRequests);
    }

    public void runUntilIdle() {
        cluster.runUntil(pendingRequests::isEmpty, () -> "these requests have a final result: " + pendingRequests);
    }

    /** Retries a command until its result is final. A creation ignores {@code targetId}. */
    public void submitCommand(String targetId, Command command, Consumer<Result<CommandResult>> callback) {
        String description =
                command.getRequestId() + " " + command.getType() + " " + targetId + " " + command.getOtherCallId();
        String firstTargetId = firstTargetsByRequestId.computeIfAbsent(command.getRequestId(), _ -> targetId);
        boolean addressesFirstTarget = targetId.equals(firstTargetId);
        boolean stored = succeededRequestIds.contains(command.getRequestId());
        submitRequest(
                description,
                () -> !Commands.isCreation(command)
                        && !command.getFollowSuccessors()
                        && commandCount - parseCommandNumber(command) >= INHERITED_OUTCOME_COUNT
                        && (!addressesFirstTarget || (CallIds.isConferenceId(targetId) && !stored)),
                (node, onResult) -> sendCommandOnce(node, targetId, command, onResult),
                callback.andThen(result -> {
                    if (addressesFirstTarget && result instanceof Result.Success<CommandResult>) {
                        succeededRequestIds.add(command.getRequestId());
                    }
                }));
    }

    private static long parseCommandNumber(Command command) {
        return UUID.fromString(command.getRequestId()).getLeastSignificantBits() - Long.MIN_VALUE;
    }

    public void sendCommandOnce(
            SimulatedNode entryNode, String targetId, Command command, Consumer<Result<CommandResult>> callback) {
        checker.recordCommand(
                command.getRequestId(), EnumNames.COMMAND_TYPES.getName(command.getType()), Tenants.formatId(tenant));
        if (command.getFollowSuccessors()) {
            checker.recordAddress(command.getRequestId(), command.getFollowedLegId());
        }
        ClientNetwork.Operation<CommandResult> operation = Commands.isCreation(command)
                ? (node, onResult) ->
                        node.getCallRequests().createCall(qualifyApplication(APPLICATION), command, onResult)
                : (node, onResult) -> node.getCallRequests()
                        .sendCommand(qualifyApplication(APPLICATION), targetId, command, onResult);
        sendAttempt(entryNode, operation, result -> {
            recordResponse(command.getRequestId(), result);
            callback.accept(result);
        });
    }

    /** Posts a signal until its result is final. If it has a {@code sequence}, its call must have no ancestor. */
    public void submitSignal(Signal signal) {
        submitSignal(signal, 0);
    }

    /** {@code baseVersion} is the {@code directive_version_base} of the addressed call. */
    public void submitSignal(Signal signal, long baseVersion) {
        PhoneRecorder.recordSignal(
                checker,
                signal,
                signal.getCallSequence() == 0 ? Checker.NO_VERSION : baseVersion + signal.getCallSequence());
        String description = "signal " + signal.getSignalSequence() + " of " + signal.getLegId();
        this.<SignalAck>submitOperation(
                description,
                (node, onResult) -> node.getCallRequests().sendSignal(qualifyApplication("trunk"), signal, onResult),
                result -> {
                    if (result instanceof Result.Success<SignalAck>) {
                        checker.recordSignalConfirmation(signal.getLegId(), signal.getSignalSequence());
                    } else if (result instanceof Result.Failure<SignalAck>(Problem problem)
                            && problem.code() != ErrorCode.REQUEST_EXPIRED) {
                        throw new AssertionError(description + " was rejected: " + problem);
                    }
                });
    }

    /** Reads a call, and verifies that the result is linearizable. */
    public void submitRead(String callId, Consumer<Result<CallView>> callback) {
        Consumer<Result<CallView>> verifier = reads.beginRead(callId);
        submitOperation(
                "read " + callId,
                (node, onResult) -> node.getCallRequests().readCall(qualifyApplication("reader"), callId, onResult),
                verifier.andThen(callback));
    }

    private <T> void submitOperation(
            String description, ClientNetwork.Operation<T> operation, Consumer<Result<T>> callback) {
        submitRequest(description, () -> false, (node, onResult) -> sendAttempt(node, operation, onResult), callback);
    }

    /** With tenants, a forgotten call is reported as an unknown one. */
    private <T> void sendAttempt(
            SimulatedNode node, ClientNetwork.Operation<T> operation, Consumer<Result<T>> callback) {
        boolean hidesExpiry = cluster.hasTenants() && cluster.getSettings().hasShortOutcomeRetention();
        network.sendAttempt(
                node,
                operation,
                result -> callback.accept(
                        hidesExpiry
                                        && result instanceof Result.Failure<T>(Problem problem)
                                        && problem.code() == ErrorCode.CALL_NOT_FOUND
                                ? Result.ofError(ErrorCode.REQUEST_EXPIRED, problem.detail())
                                : result));
    }

    private String qualifyApplication(String applicationName) {
        return Tenants.qualifyApplication(tenant, applicationName);
    }

    private <T> void submitRequest(
            String description,
            BooleanSupplier mayBeDropped,
            ClientNetwork.Attempt<T> attempt,
            Consumer<Result<T>> callback) {
        pendingRequests.add(description);
        network.retryUntilFinal(cluster::getNodes, attempt, result -> {
            pendingRequests.remove(description);
            if (result instanceof Result.Failure<T>(Problem problem) && !isPossible(problem.code(), mayBeDropped)) {
                throw new AssertionError(description + " got the impossible error " + problem);
            }
            callback.accept(result);
        });
    }

    private boolean isPossible(ErrorCode code, BooleanSupplier mayBeDropped) {
        return switch (code) {
            case CALL_NOT_FOUND, REQUEST_ID_CONFLICT -> false;
            case REQUEST_EXPIRED -> cluster.getSettings().hasShortOutcomeRetention() || mayBeDropped.getAsBoolean();
            default -> true;
        };
    }

    /** The checker's rules name a code as the API does. */
    private static byte[] renderProblem(Problem problem) {
        ObjectNode json = JsonMapper.shared().valueToTree(problem);
        return JsonMapper.shared()
                .writeValueAsBytes(json.put("code", problem.code().name().toLowerCase(Locale.ROOT)));
    }

    private void recordResponse(String requestId, Result<CommandResult> result) {
        switch (result) {
            case Result.Success<CommandResult>(CommandResult value) -> {
                checker.recordResponse(requestId, SUCCESS_STATUS, CommandJson.renderResult(requestId, value));
                reads.observeSequence(value.getCallId(), value.getSequence());
            }
            case Result.Failure<CommandResult>(Problem problem) ->
                checker.recordResponse(requestId, problem.code().getStatus(), renderProblem(problem));
        }
    }
}
