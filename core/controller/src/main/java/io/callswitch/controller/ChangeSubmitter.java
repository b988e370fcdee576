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
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Commits this node's changes one at a time, by compare-and-set on the state's version. A rejected request commits an
 * empty change, which proves that the rejection was not computed from a stale state.
 */
final class ChangeSubmitter {
    private static final int MAX_QUEUED_REQUESTS = 1_024;

    private final Environment environment;
    private final Replication replication;
    private final ControllerReplica replica;
    private final ControllerSettings settings;
    private final PauseDetector pauseDetector;
    private final Queue<Request> requests = new ArrayDeque<>();
    private @Nullable Attempt attempt;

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
        while (!requests.isEmpty() && nowMicros >= requests.element().deadlineMicros) {
            attempt = null;
            requests.remove()
                    .callback
                    .accept(Result.ofError(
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

    private void onStateChanged() {
        Attempt finished = attempt;
        attempt = null;
        if (finished != null && finished.change.getChangeId() == replica.getLastChangeId()) {
            Request request = requests.remove();
            environment.scheduler().execute(() -> request.callback.accept(finished.result));
        }
        environment.scheduler().execute(this::sendAttempt);
    }

    private void sendAttempt() {
        if (requests.isEmpty() || replica.getState().getVersion() == 0) {
            return;
        }
        if (attempt == null) {
            Attempt created = createAttempt(requests.element(), replica.getState());
            Problem violation = requests.element()
                    .precondition
                    .findViolation(replica.getState(), created.change, findPause(requests.element()));
            if (violation != null) {
                requests.remove().callback.accept(new Result.Failure<>(violation));
                environment.scheduler().execute(this::sendAttempt);
                return;
            }
            attempt = created;
        }
        String leaderId = replication.getLeaderId(Groups.CONTROLLER);
        if (leaderId != null) {
            environment
                    .network()
                    .send(
                            leaderId,
                            Controller.CHANNEL,
                            ControllerMessage.newBuilder()
                                    .setChange(attempt.change)
                                    .build());
        }
    }

    private PauseDetector.@Nullable LongPause findPause(Request request) {
        return request.pauseAtArrival != null
                ? request.pauseAtArrival
                : pauseDetector.findRecentLongPause(environment.scheduler().getMonotonicMicros());
    }

    private Attempt createAttempt(Request request, ControllerState state) {
        ControllerChange.Builder change;
        Result<Long> result;
        try {
            request.precondition.requireVersionReached(state);
            change = request.computeChange.apply(state);
            result = Result.of(state.getVersion() + 1);
        } catch (ProblemException exception) {
            change = ControllerChange.newBuilder();
            result = new Result.Failure<>(exception.getProblem());
        }
        long changeId = environment.scheduler().getRandom().nextLong() | 1;
        return new Attempt(
                change.setBaseVersion(state.getVersion()).setChangeId(changeId).build(), result);
    }

    private record Request(
            Function<ControllerState, ControllerChange.Builder> computeChange,
            ChangePrecondition precondition,
            Consumer<Result<Long>> callback,
            long deadlineMicros,
            PauseDetector.@Nullable LongPause pauseAtArrival) {}

    private record Attempt(ControllerChange change, Result<Long> result) {}
}
