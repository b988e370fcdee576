package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.Result;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import java.util.ArrayDeque;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits this node's changes one at a time, by compare-and-set on the state's version. A rejected request commits an
 * empty change, which proves that the rejection was not computed from a stale state.
 *
 * <p>Consecutive requests that {@link TokenChangeMerger} can merge share one change. Each is computed from the state that the ones before it produce, so
 * the effect is that of committing them in turn.
 */
final class ChangeSubmitter {
    private static final int MAX_QUEUED_REQUESTS = 1_024;

    /** Each request of a batch costs one pass over all tokens. */
    private static final int MAX_BATCH_SIZE = 128;

    private final Environment environment;
    private final Replication replication;
    private final ControllerReplica replica;
    private final ControllerSettings settings;
    private final PauseDetector pauseDetector;
    private final Queue<Request> requests = new ArrayDeque<>();
    private final TokenChangeMerger merger = new TokenChangeMerger();
    private @Nullable Attempt attempt;
    private boolean mergeProposed;

    ChangeSubmitter(
            Environment environment,
            Replication replication,
            ControllerReplica replica,
            ControllerSettings settings,
            PauseDetector pauseDetector) {
        this.pauseDetector = pauseDetector;
        this.environment = environment;
        this.replication = replication;
        this.replica = replica;
        this.settings = settings;
        replica.addListener(this::onStateChanged);
    }

    /**
     * Passes the state's new version to {@code callback}. {@code computeChange} must be idempotent, and may throw a
     * {@link ProblemException}.
     */
    void submitChange(
            Function<ControllerState, ControllerChange.Builder> computeChange, Consumer<Result<Long>> callback) {
        submitChange(computeChange, ChangePrecondition.NONE, callback);
    }

    /** Checks {@code precondition} on each state that the change is computed from. */
    void submitChange(
            Function<ControllerState, ControllerChange.Builder> computeChange,
            ChangePrecondition precondition,
            Consumer<Result<Long>> callback) {
        if (requests.size() >= MAX_QUEUED_REQUESTS) {
            callback.accept(
                    Result.ofError(ErrorCode.OVERLOADED, MAX_QUEUED_REQUESTS + " cluster changes are already waiting"));
            return;
        }
        long nowMicros = environment.scheduler().getMonotonicMicros();
        requests.add(new Request(
                computeChange,
                precondition,
                callback,
                nowMicros + settings.changeTimeoutMicros(),
                pauseDetector.findRecentLongPause(nowMicros)));
        if (attempt == null) {
            sendAttempt();
        }
    }

    boolean isIdle() {
        return requests.isEmpty();
    }

    void onTick(long nowMicros) {
        mergeProposed = false;
        while (!requests.isEmpty() && nowMicros >= requests.element().deadlineMicros) {
            Request expired = requests.remove();
            if (attempt != null && attempt.results.poll() != null && attempt.results.isEmpty()) {
                attempt = null;
            }
            expired.callback.accept(Result.ofError(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "a majority of the controller's voters did not confirm the change within "
                            + settings.changeTimeoutMicros() / 1_000 + " ms"));
        }
        sendAttempt();
    }

    /** Proposes any node's change, if this node leads the controller. */
    void proposeChange(ControllerChange change) {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        if (log != null
                && log.canPropose()
                && change.getBaseVersion() >= ClusterRecovery.getFirstVersion(log)
                && change.getBaseVersion() == replica.getState().getVersion()) {
            log.propose(change.toByteString());
        }
    }

    /** Proposes a node's mergeable change, together with those that arrived while the previous proposal was in progress. */
    void mergeTokenChange(String nodeId, ControllerChange change) {
        merger.addChange(nodeId, change);
        if (!mergeProposed) {
            ControllerChange.Builder merged = merger.takeMergedChange();
            if (merged != null) {
                mergeProposed = true;
                proposeChange(merged.setChangeId(drawChangeId()).build());
            }
        }
    }

    private void onStateChanged() {
        ControllerState state = replica.getState();
        merger.onStateChanged(state);
        mergeProposed = false;
        Attempt previous = attempt;
        attempt = null;
        if (previous != null && previous.mergeable) {
            continueMergeableAttempt(previous, state);
        } else if (previous != null && previous.change.getChangeId() == replica.getLastChangeId()) {
            previous.results.forEach(this::finishOldestRequest);
        }
        environment.scheduler().execute(this::sendAttempt);
    }

    /** The leader may still merge an earlier copy, so the attempt keeps its requests until the state shows their effect. */
    private void continueMergeableAttempt(Attempt previous, ControllerState state) {
        if (TokenChangeMerger.isApplied(previous.change, state)) {
            previous.results.forEach(_ -> finishOldestRequest(Result.of(state.getVersion())));
        } else if (TokenChangeMerger.canAddTokens(state, /* otherAddedCount= */ 0, previous.change)) {
            attempt = new Attempt(
                    previous.change.toBuilder()
                            .setBaseVersion(state.getVersion())
                            .build(),
                    previous.results,
                    /* mergeable= */ true);
        }
    }

    private void finishOldestRequest(Result<Long> result) {
        Request request = requests.remove();
        environment.scheduler().execute(() -> request.callback.accept(result));
    }

    private void sendAttempt() {
        if (requests.isEmpty() || replica.getState().getVersion() == 0) {
            return;
        }
        if (attempt == null) {
            Step first = computeStep(requests.element(), replica.getState());
            if (first.violation != null) {
                requests.remove().callback.accept(new Result.Failure<>(first.violation));
                environment.scheduler().execute(this::sendAttempt);
                return;
            }
            attempt = createAttempt(first);
        }
        String leaderId = replication.getLeaderId(Groups.CONTROLLER);
        if (leaderId != null) {
            var message = ControllerMessage.newBuilder();
            if (attempt.mergeable && environment.network().getFormats().canWriteFormat4()) {
                message.setTokenChange(attempt.change);
            } else {
                message.setChange(attempt.change);
            }
            environment.network().send(leaderId, Controller.CHANNEL, message.build());
        }
    }

    private PauseDetector.@Nullable LongPause findPause(Request request) {
        return request.pauseAtArrival != null
                ? request.pauseAtArrival
                : pauseDetector.findRecentLongPause(environment.scheduler().getMonotonicMicros());
    }

    /** Combines {@code first}, the step of the oldest request, with the following ones while all are mergeable. */
    private Attempt createAttempt(Step first) {
        ControllerState base = replica.getState();
        ControllerChange change = first.change;
        Queue<Result<Long>> results = new ArrayDeque<>(List.of(first.result));
        Iterator<Request> following =
                requests.stream().skip(1).limit(MAX_BATCH_SIZE - 1L).iterator();
        while (first.mergeable && following.hasNext()) {
            Step step = computeStep(following.next(), ControllerReplica.applyChange(base, change));
            // One change revokes before it adds.
            boolean revokesAfterAddition =
                    change.getAddedTokensCount() > 0 && step.change.getRevokedTokenIdsCount() > 0;
            if (!step.mergeable || step.violation != null || revokesAfterAddition) {
                break;
            }
            change = change.toBuilder()
                    .mergeFrom(step.change)
                    .setBaseVersion(base.getVersion())
                    .build();
            results.add(first.result);
        }
        return new Attempt(change.toBuilder().setChangeId(drawChangeId()).build(), results, first.mergeable);
    }

    private long drawChangeId() {
        return environment.scheduler().getRandom().nextLong() | 1;
    }

    private Step computeStep(Request request, ControllerState state) {
        ControllerChange.Builder builder;
        Result<Long> result;
        try {
            request.precondition.requireVersionReached(state);
            builder = request.computeChange.apply(state);
            result = Result.of(state.getVersion() + 1);
        } catch (ProblemException exception) {
            builder = ControllerChange.newBuilder();
            result = new Result.Failure<>(exception.getProblem());
        }
        ControllerChange change = builder.setBaseVersion(state.getVersion()).build();
        boolean mergeable =
                request.precondition.expectedVersion().isEmpty() && TokenChangeMerger.isMergeable(change, state);
        return new Step(
                change, result, mergeable, request.precondition.findViolation(state, change, findPause(request)));
    }

    private record Request(
            Function<ControllerState, ControllerChange.Builder> computeChange,
            ChangePrecondition precondition,
            Consumer<Result<Long>> callback,
            long deadlineMicros,
            PauseDetector.@Nullable LongPause pauseAtArrival) {}

    /** One request's change, and its result if that commits. */
    private record Step(
            ControllerChange change,
            Result<Long> result,
            boolean mergeable,
            @Nullable Problem violation) {}

    /** {@code results} has one result for each of the oldest requests, in their order. */
    private record Attempt(ControllerChange change, Queue<Result<Long>> results, boolean mergeable) {}
}
