package io.callswitch.shard.admission;

import io.callswitch.calls.Commands;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.admission.AdmissionQueue.Order;
import io.callswitch.shard.admission.AdmissionQueue.Policy;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.ShardRequest;
import java.util.List;

/**
 * Admits the attempts of one shard loop, by that loop's <i>queueing delay</i>: how much longer its commits take than their distance and their
 * sync need. As that delay rises, it limits new calls above their baseline, then a flood of actions on live calls, and then all new calls.
 *
 * <p>It runs on the loop. It has no timer while nothing waits.
 */
public final class LoopAdmission {
    static final Problem CALL_REFUSAL = Problem.createOverload(
            "The cluster is at its limit of new calls, and this application asks for more than its share.");
    static final Problem ACTION_REFUSAL = Problem.createOverload(
            "The cluster is overloaded, and this application sends more than its share of commands.");

    private static final long UPDATE_MICROS = 20_000;
    private static final long POLL_MICROS = 10_000;
    private static final double DELAY_SMOOTHING_MICROS = 50_000;
    /** With no commit for this long, the last delay says nothing. */
    private static final long DELAY_LIFETIME_MICROS = 500_000;

    // These are multiples of the target delay. A lasting flood is held below BASELINE_TARGET, so other applications
    // keep their new calls.
    private static final double REFUSING_TARGET = 0.6;
    private static final double REFUSING_BASELINE_TARGET = 1.5;
    private static final double FLOOD_TARGET = 1.5;
    private static final double BASELINE_TARGET = 3;
    private static final double ACTION_TARGET = 4;
    /** A longer sample would cut no limit further, and would only delay the recovery from a pause. */
    private static final double MAX_DELAY = 2 * ACTION_TARGET;

    // These are the highest multiples of a recent rate.
    private static final double MAX_CALL_FACTOR = 16;
    private static final double MAX_ACTION_FACTOR = 4;
    private static final double MAX_OVERLOAD_FACTOR = 2;

    // These are multiples of a baseline. The first has room for the shards of one node in three.
    private static final double FLOOR_FACTOR = 1.5;
    private static final double REFUSING_FLOOR_FACTOR = 1.2;
    private static final double CONFERENCE_FLOOR_FACTOR = 0.25;

    /** Routers repeat a request after 500 ms. */
    private static final long TIMEOUT_MICROS = 400_000;
    /** Long enough to fill the gap between two rounds. */
    private static final long OVERLOAD_TIMEOUT_MICROS = 25_000;
    /** A router gives up after 5 s. */
    private static final long CONFERENCE_TIMEOUT_MICROS = 4_000_000;
    /** The state of about 20 legs. */
    private static final int MIN_PACED_BYTES = 8192;

    private static final Policy CALL_POLICY = new Policy(
            /* minRate= */ 20,
            /* recentSeconds= */ 1,
            /* reservedFactor= */ 0,
            ShareKey::ofSender,
            Order.NEWEST_FIRST,
            /* minExpiringLength= */ 1,
            TIMEOUT_MICROS,
            OVERLOAD_TIMEOUT_MICROS,
            CALL_REFUSAL);
    private static final Policy ACTION_POLICY = new Policy(
            /* minRate= */ 400,
            /* recentSeconds= */ 0.25,
            /* reservedFactor= */ FLOOR_FACTOR,
            ShareKey::ofSender,
            Order.OLDEST_FIRST,
            /* minExpiringLength= */ 64,
            TIMEOUT_MICROS,
            OVERLOAD_TIMEOUT_MICROS,
            ACTION_REFUSAL);
    /** Counts bytes. It rises slowly, because most of their cost is at the gateways, whose reports take time. */
    private static final Policy CONFERENCE_POLICY = new Policy(
            /* minRate= */ 1_000_000,
            /* recentSeconds= */ 1,
            /* reservedFactor= */ 0,
            ShareKey::ofTarget,
            Order.OLDEST_FIRST,
            /* minExpiringLength= */ 1,
            CONFERENCE_TIMEOUT_MICROS,
            CONFERENCE_TIMEOUT_MICROS,
            new Problem(ErrorCode.OVERLOADED, "Too many parties wait to join or leave this conference."));

    private final Scheduler scheduler;
    private final NodeLoad node;
    private final AdmissionQueue calls;
    private final AdmissionQueue actions;
    private final AdmissionQueue conferences;
    private final List<AdmissionQueue> queues;
    private final Shards shards;
    private final CycleEndTask runTask;
    private final ExcessDelay commitDelay = new ExcessDelay();
    private long latencySumMicros;
    private long latencyCount;
    private long sampleMicros;
    private long updateMicros;
    private boolean pollScheduled;
    private volatile long delayMicros;

    /** The shards of the loop. */
    public interface Shards {
        /** Takes an attempt that is not refused. */
        void runAttempt(Attempt attempt);

        /** Returns the loop's part of {@code max_new_calls_per_second}. */
        double getMaxCallRate();

        /** Returns how large the call that {@code request} addresses may be when the request has run. */
        int estimateTargetBytes(ShardRequest request);
    }

    /** Call it on the core thread. */
    public LoopAdmission(Scheduler scheduler, NodeLoad node, ShardSettings settings, Shards shards) {
        this.scheduler = scheduler;
        this.node = node;
        this.shards = shards;
        updateMicros = scheduler.getMonotonicMicros();
        sampleMicros = updateMicros;
        int maxLength = 2 * settings.limits().queuedTaskCount();
        calls = new AdmissionQueue(CALL_POLICY, maxLength, _ -> 1, shards::runAttempt, updateMicros);
        actions = new AdmissionQueue(ACTION_POLICY, maxLength, _ -> 1, this::runAction, updateMicros);
        conferences = new AdmissionQueue(
                CONFERENCE_POLICY, maxLength, this::getCopiedBytes, shards::runAttempt, updateMicros);
        queues = List.of(actions, conferences, calls);
        runTask = new CycleEndTask(scheduler, this::runAttempts);
        node.addLoop(this);
    }

    /** A read or a probe adds no entry, so it is not limited here. */
    public void submitAttempt(Attempt attempt) {
        ShardRequest request = attempt.getRequest();
        if (!request.hasCommand() && !request.hasSignal()) {
            shards.runAttempt(attempt);
            return;
        }
        long nowMicros = scheduler.getMonotonicMicros();
        updateLimits(nowMicros);
        AdmissionQueue queue = request.hasCommand() && Commands.isCreation(request.getCommand()) ? calls : actions;
        queue.submitAttempt(attempt, nowMicros);
        if (!queue.isEmpty()) {
            runTask.requestRun();
        }
    }

    /** Records that {@code eventCount} events were committed {@code latencyMicros} after their creation. */
    public void recordCommit(long latencyMicros, int eventCount) {
        latencySumMicros += Math.max(0, latencyMicros) * eventCount;
        latencyCount += eventCount;
        node.countEvents(eventCount);
    }

    /** Does nothing within {@link #UPDATE_MICROS} of its last run. Call it once a tick. */
    public void updateLimits(long nowMicros) {
        long elapsedMicros = nowMicros - updateMicros;
        if (elapsedMicros < UPDATE_MICROS) {
            return;
        }
        updateMicros = nowMicros;
        updateDelay(nowMicros, elapsedMicros);
        updateRates(nowMicros);
        // A refusal lets later pipelined commands overtake, so a burst that only waits for its limit to rise gets none.
        boolean congested = delayMicros > node.getOwnTargetMicros()
                || node.getRelativeFeedDelay() > 1
                || actions.isOverloaded(nowMicros);
        double seconds = elapsedMicros / 1e6;
        actions.endInterval(seconds, congested, nowMicros);
        conferences.endInterval(seconds, /* mayRefuse= */ true, nowMicros);
        calls.endInterval(seconds, /* mayRefuse= */ true, nowMicros);
    }

    /** Any thread may call this, and the two counters' methods. */
    long getDelayMicros() {
        return delayMicros;
    }

    long getCallRefusalCount() {
        return calls.getRefusalCount();
    }

    long getActionRefusalCount() {
        return actions.getRefusalCount() + conferences.getRefusalCount();
    }

    private void updateRates(long nowMicros) {
        double ownDelay = delayMicros / node.getOwnTargetMicros();
        double delay = Math.max(ownDelay, node.getRelativeDownstreamDelay());
        // Consumers can delay a gateway, and must never stall a live call.
        double actionDelay = Math.max(ownDelay, node.getRelativeFeedDelay());
        boolean flooded = actions.isOverloaded(nowMicros);
        if (flooded) {
            updateRate(actions, actionDelay / FLOOD_TARGET, MAX_OVERLOAD_FACTOR, /* floorFactor= */ 1);
        } else {
            updateRate(actions, actionDelay / ACTION_TARGET, MAX_ACTION_FACTOR, FLOOR_FACTOR);
        }
        updateRate(conferences, delay, MAX_OVERLOAD_FACTOR, CONFERENCE_FLOOR_FACTOR);

        // A pause or a step in the load may delay calls for longer than a lasting overload, which delays them all.
        boolean refusing = calls.isOverloaded(nowMicros);
        double factor = refusing
                ? RateLimit.computeFactor(delay / REFUSING_TARGET, MAX_OVERLOAD_FACTOR)
                : RateLimit.computeFactor(delay, MAX_CALL_FACTOR);
        double floorFactor = refusing ? REFUSING_FLOOR_FACTOR : FLOOR_FACTOR;
        // A delay with idle threads, and one of a later stage, may have another cause than the load. Neither refuses
        // the baseline.
        if (node.isSaturated()) {
            double target = refusing && !flooded ? REFUSING_BASELINE_TARGET : BASELINE_TARGET;
            floorFactor *= RateLimit.computeFactor(ownDelay / target, /* maxFactor= */ 1);
        }
        // Work on live calls comes first, so new calls get only their floor while it is limited.
        calls.getLimit().updateRate(flooded ? 0 : factor, floorFactor, shards.getMaxCallRate());
    }

    private static void updateRate(AdmissionQueue queue, double relativeDelay, double maxFactor, double floorFactor) {
        queue.getLimit()
                .updateRate(RateLimit.computeFactor(relativeDelay, maxFactor), floorFactor, Double.POSITIVE_INFINITY);
    }

    /** A later command to the same target waits too, so that pipelined commands keep their order. */
    private void runAction(Attempt attempt) {
        if (getCopiedBytes(attempt.getRequest()) >= MIN_PACED_BYTES || conferences.hasWaiters(attempt.getRequest())) {
            conferences.submitAttempt(attempt, scheduler.getMonotonicMicros());
            if (!conferences.isEmpty()) {
                runTask.requestRun();
            }
        } else {
            shards.runAttempt(attempt);
        }
    }

    /** The event of a join or split has the state of every leg, so filling a conference costs the square of its size. */
    private int getCopiedBytes(ShardRequest request) {
        Command.Type type = request.getCommand().getType();
        return type == Command.Type.CONFERENCE || type == Command.Type.LEAVE_CONFERENCE
                ? shards.estimateTargetBytes(request)
                : 0;
    }

    private void updateDelay(long nowMicros, long elapsedMicros) {
        if (!node.isSaturated() && !calls.isOverloaded(nowMicros)) {
            // A standing queue must not become the minimum.
            commitDelay.ageMinimum(elapsedMicros);
        }
        if (latencyCount > 0) {
            long excessMicros = commitDelay.addSample(
                    Math.max(0, latencySumMicros / latencyCount - node.getQuorumRoundTripMicros()));
            double weight = Math.min(1, (nowMicros - sampleMicros) / DELAY_SMOOTHING_MICROS);
            long previousMicros = delayMicros;
            delayMicros = previousMicros
                    + (long) (weight
                            * (Math.min((double) excessMicros, MAX_DELAY * node.getOwnTargetMicros())
                                    - previousMicros));
            latencySumMicros = 0;
            latencyCount = 0;
            sampleMicros = nowMicros;
        } else if (nowMicros - sampleMicros > DELAY_LIFETIME_MICROS) {
            delayMicros = 0;
        }
    }

    private void runAttempts() {
        long nowMicros = scheduler.getMonotonicMicros();
        updateLimits(nowMicros);
        queues.forEach(queue -> queue.runAttempts(nowMicros));
        if (!pollScheduled && !queues.stream().allMatch(AdmissionQueue::isEmpty)) {
            pollScheduled = true;
            scheduler.schedule(POLL_MICROS, () -> {
                pollScheduled = false;
                runTask.requestRun();
            });
        }
    }
}
