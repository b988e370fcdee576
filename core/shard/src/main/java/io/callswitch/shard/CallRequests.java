package io.callswitch.shard;

import io.callswitch.calls.Commands;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.shard.admission.NodeLoad;
import io.callswitch.shard.legacy.LegacyWaitReporter;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.routing.Failures;
import io.callswitch.shard.routing.LocalShards;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.RequestChannel;
import io.callswitch.shard.routing.RequestIds;
import io.callswitch.shard.routing.RequestRouter;
import io.callswitch.shard.routing.ShardRequest;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongSupplier;

/**
 * The entry point for commands, signals and reads on every node. It finds the call's owner, and retries across handoffs
 * and elections. Methods are called on the node's scheduler. Each callback runs there exactly once; for a request that
 * is refused at once, that is before the method returns.
 */
public final class CallRequests {
    private final ClusterView cluster;
    private final RequestChannel channel;
    private final RequestRouter router;
    private final PeerFormats formats;
    private final NodeLoad load;

    public CallRequests(Environment environment, Replication replication, ClusterView cluster, ShardSettings settings) {
        this.cluster = cluster;
        this.formats = environment.network().getFormats();
        this.channel = new RequestChannel(environment, replication);
        this.router = new RequestRouter(environment, replication, cluster, channel, settings);
        this.load = new NodeLoad(environment, replication, cluster, settings);
    }

    /** Returns the node's inputs to admission. */
    public NodeLoad getLoad() {
        return load;
    }

    /** Returns how many requests of {@code application} have waited in a long queue of an owner. Any thread may use the result. */
    public LongSupplier getQueuedCount(String application) {
        int applicationKey = RequestIds.computeApplicationKey(application);
        return () -> router.getBackpressure().getQueuedCount(applicationKey);
    }

    /** Runs an {@code originate} or {@code incoming} command. */
    public void createCall(String application, Command command, Consumer<Result<CommandResult>> callback) {
        if (!Commands.isCreation(command)) {
            callback.accept(
                    Result.ofError(ErrorCode.INVALID_REQUEST, "A call is created by the type originate or incoming."));
            return;
        }
        submitCommand(ShardRequest.ofCreation(application, command), callback);
    }

    /** Runs a command on the call or conference {@code targetId}. */
    public void sendCommand(
            String application, String targetId, Command command, Consumer<Result<CommandResult>> callback) {
        if (Commands.isCreation(command)) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST, "The types originate and incoming do not apply to an existing call."));
            return;
        }
        submitCommand(ShardRequest.ofCommand(application, targetId, command), callback);
    }

    /** Runs a command whose request another thread has prepared. */
    public void submitCommand(ShardRequest request, Consumer<Result<CommandResult>> callback) {
        if (!formats.canWriteFormat4() && Commands.needsFormat4(request.getCommand())) {
            callback.accept(
                    Result.ofError(
                            ErrorCode.UNAVAILABLE,
                            "headers, media, fallback, loop, park, update_leg, follow_successors, commands to a leg and command tickets need every node and trunk to run release 0.4.0."));
            return;
        }
        if (CallIds.isConferenceId(request.getCommand().getFollowedCallId())) {
            callback.accept(Result.ofError(
                    ErrorCode.INVALID_REQUEST,
                    "follow_successors needs a call id or a leg_id, but " + request.getTargetId()
                            + " is a conference id, which already names its newest call."));
            return;
        }
        submitRequest(
                request.getApplicationKey(),
                request.selectShard(cluster.getShardCount()),
                reply -> LegacyWaitReporter.removeWait(((Reply.Succeeded) reply).result()),
                Tenants.hidesForgottenCalls(request.getTenant(), cluster)
                        ? result -> callback.accept(
                                result instanceof Result.Failure<CommandResult>(Problem problem)
                                                && RequestIds.parseTimeMicros(request.getCommand()
                                                                .getRequestId())
                                                        == RequestIds.NO_TIME
                                        ? new Result.Failure<>(markIfForgettable(request.getTenant(), problem))
                                        : result)
                        : callback);
    }

    /** The owner hides whether an unknown call was forgotten, so a request that has no time may have run on it. */
    private Problem markIfForgettable(String tenant, Problem problem) {
        return problem.code() == ErrorCode.CALL_NOT_FOUND && Tenants.hidesForgottenCalls(tenant, cluster)
                ? problem.withOutcome(ErrorCode.Outcome.EXPIRED)
                : problem;
    }

    /** Applies a signal in its leg's current call. It succeeds once the signal is saved, also for a repeat. */
    public void sendSignal(String application, Signal signal, Consumer<Result<SignalAck>> callback) {
        submitRequest(
                RequestIds.computeApplicationKey(application),
                ShardRequest.ofPostedSignal(application, signal),
                _ -> SignalAck.newBuilder()
                        .setLegId(signal.getLegId())
                        .setSignalSequence(signal.getSignalSequence())
                        .build(),
                // The signal may have been forwarded to a call of another tenant, whose id the error must not name.
                result -> callback.accept(
                        result instanceof Result.Failure<SignalAck>(Problem problem)
                                        && problem.code() == ErrorCode.CALL_NOT_FOUND
                                ? new Result.Failure<>(markIfForgettable(
                                        Tenants.getTenant(application), Failures.createNotFound(signal.getCallId())))
                                : result));
    }

    /** Reads the call or conference {@code targetId}. The read is linearizable unless its result is offline. */
    public void readCall(String application, String targetId, Consumer<Result<CallView>> callback) {
        submitRequest(
                RequestIds.computeApplicationKey(application),
                ShardRequest.ofRead(application, targetId),
                reply -> toView(((Reply.Read) reply).read(), false),
                result -> {
                    boolean offline = result instanceof Result.Failure<CallView>(Problem problem)
                            && problem.code() == ErrorCode.CALL_OFFLINE;
                    if (offline) {
                        channel.readLocalReplica(
                                Tenants.getTenant(application),
                                targetId,
                                read -> callback.accept(Result.of(toView(read, true))));
                    } else {
                        callback.accept(result);
                    }
                });
    }

    RequestRouter getRouter() {
        return router;
    }

    void setLocalShards(LocalShards shards) {
        channel.setLocalShards(shards);
    }

    private <T> void submitRequest(
            int applicationKey, ShardRequest request, Function<Reply, T> toValue, Consumer<Result<T>> callback) {
        router.submitRequest(
                applicationKey,
                request,
                reply -> callback.accept(
                        reply instanceof Reply.Failed(Problem problem)
                                ? new Result.Failure<>(problem)
                                : Result.of(toValue.apply(reply))));
    }

    private static CallView toView(CallRead read, boolean offline) {
        return new CallView(
                read.getCall(),
                read.getEpoch(),
                read.getOwner(),
                offline,
                read.getLastEventIndex(),
                read.getPublishedIndex());
    }
}
