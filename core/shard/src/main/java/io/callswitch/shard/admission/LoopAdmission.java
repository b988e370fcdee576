package io.callswitch.shard.admission;

import io.callswitch.shard.tenant.LoopLeases;
import io.callswitch.calls.Commands;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.TokenBucket;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.admission.AdmissionQueue.Policy;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.ShardRequest;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Admits the attempts of one shard loop, by that loop's <i>queueing delay</i>: how much longer its commits take than their distance and their
 * sync need. As that delay rises, it limits new calls above their baseline, then a flood of actions on live calls, and then all new calls.
 *
 * <p>It runs on the loop. It has no timer while nothing waits.
 */
public final class LoopAdmission {
    static final Problem CALL_REFUSAL = Problem.createOverload(
            "The cluster is at its limit of new calls, and this application asks for more than its share.");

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

    /** A longer wait of a sender's commands or signals shows a flood. */
    private static final long MAX_ACTION_WAIT_MICROS = 100_000;

    // The least credit of a shard's new owner. For 192 shards, these are 5 s of the peak of 25,000 events/s.
    private static final int MIN_CALL_CREDIT = 32;
    private static final int MIN_ACTION_CREDIT = 512;

    private static final double MAX_CALL_RATE_BURST_SECONDS = 0.1;
    /** The state of about 20 legs. */
    private static final int MIN_PACED_BYTES = 8192;

    private static final Policy ACTION_POLICY = new Policy(
            /* minRate= */ 400,
            /* recentSeconds= */ 0.25,
            ShareKey::ofSender,
            () -> new WaitingActions(MAX_ACTION_WAIT_MICROS));
    /** Counts bytes. It rises slowly, because most of their cost is at the gateways, whose reports take time. One conference slows no sender. */
    private static final Policy CONFERENCE_POLICY = new Policy(
            /* minRate= */ 1_000_000,
            /* recentSeconds= */ 1,
            ShareKey::ofTarget,
            () -> new WaitingActions(Long.MAX_VALUE));

    private final Scheduler scheduler;
    private final NodeLoad node;
    private final LoopLeases leases;
    private final AdmissionQueue calls;
    private final AdmissionQueue actions;
    private final AdmissionQueue conferences;
    private final List<AdmissionQueue> queues;
    private final Shards shards;
    private final CycleEndTask runTask;
    private final WaitingCreations.Refusals callRefusals = new WaitingCreations.Refusals();
    private final TokenBucket maxCallRateTokens = new TokenBucket(/* capacity= */ 1000, /* refillInterval= */ 1);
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

        /** Returns whether the creation {@code request} repeats one that its shard has run. */
        boolean isRepeatedCreation(ShardRequest request);

        /** Returns how large the call that {@code request} addresses may be when the request has run. */
        int estimateTargetBytes(ShardRequest request);
    }

    /** Call it on the core thread. */
    public LoopAdmission(Scheduler scheduler, NodeLoad node, LoopLeases leases, ShardSettings settings, Shards shards) {
 this.leases = leases;
        this.scheduler = scheduler;
        this.node = node;
        this.shards = shards;
        updateMicros = scheduler.getMonotonicMicros();
        sampleMicros = updateMicros;
        int maxLength = 2 * settings.limits().queuedTaskCount();
        var callPolicy = new Policy(
                /* minRate= */ 20,
                /* recentSeconds= */ 1,
                ShareKey::ofSender,
                () -> new WaitingCreations(callRefusals));
        calls = new AdmissionQueue(callPolicy, maxLength, leases::getTenant, new CallStage());
        actions = new AdmissionQueue(ACTION_POLICY, maxLength, leases::getTenant, new ActionStage());
        actions.setReservedFactor(FLOOR_FACTOR);
        conferences = new AdmissionQueue(CONFERENCE_POLICY, maxLength, leases::getTenant, new ConferenceStage());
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
        boolean isCreation = request.hasCommand() && Commands.isCreation(request.getCommand());
        // The retry of a call that exists gets its outcome like any command.
        boolean createsCall = isCreation && !(mayLimitCall(request, nowMicros) && shards.isRepeatedCreation(request));
        AdmissionQueue queue = createsCall ? calls : actions;
        queue.submitAttempt(leases.trackAttempt(attempt, createsCall), nowMicros);
        if (!queue.isEmpty()) {
            runTask.requestRun();
        }
    }

    /** Call it when the loop gains or loses a shard. */
    public void changeShardCount(int previousCount, int count) {
        long nowMicros = scheduler.getMonotonicMicros();
        calls.getLimit().changeShardCount(previousCount, count, MIN_CALL_CREDIT, nowMicros);
        actions.getLimit().changeShardCount(previousCount, count, MIN_ACTION_CREDIT, nowMicros);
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
        queues.forEach(queue -> queue.endInterval(elapsedMicros / 1e6, nowMicros));
    }

    /** Any thread may call this, and the two counters' methods. */
    long getDelayMicros() {
        return delayMicros;
    }

    long getCallRefusalCount() {
        return callRefusals.getCount() + calls.getOverflowCount();
    }

    long getActionRefusalCount() {
        return actions.getOverflowCount() + conferences.getOverflowCount();
    }

    private boolean mayLimitCall(ShardRequest request, long nowMicros) {
        return !calls.isEmpty() || calls.isOverloaded(nowMicros) || leases.hasLimit(request);
    }

    private void updateRates(long nowMicros) {
        double ownDelay = delayMicros / node.getOwnTargetMicros();
        double delay = Math.max(ownDelay, node.getRelativeDownstreamDelay());
        // Consumers can delay a gateway, and must never stall a live call.
        double actionDelay = Math.max(ownDelay, node.getRelativeFeedDelay());
        boolean flooded = actions.isOverloaded(nowMicros);
        if (flooded) {
            updateRate(actions, actionDelay / FLOOD_TARGET, MAX_OVERLOAD_FACTOR, /* floorFactor= */ 1, nowMicros);
        } else {
            updateRate(actions, actionDelay / ACTION_TARGET, MAX_ACTION_FACTOR, FLOOR_FACTOR, nowMicros);
        }
        updateRate(conferences, delay, MAX_OVERLOAD_FACTOR, CONFERENCE_FLOOR_FACTOR, nowMicros);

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
        calls.getLimit().updateRate(flooded ? 0 : factor, floorFactor, nowMicros);
        calls.setReservedFactor(floorFactor);
        double maxCallRate = shards.getMaxCallRate();
        maxCallRateTokens.setRate(maxCallRate / 1e6, 1 + maxCallRate * MAX_CALL_RATE_BURST_SECONDS, nowMicros);
    }

    private static void updateRate(
            AdmissionQueue queue, double relativeDelay, double maxFactor, double floorFactor, long nowMicros) {
        queue.getLimit().updateRate(RateLimit.computeFactor(relativeDelay, maxFactor), floorFactor, nowMicros);
    }

    /** The event of a join or split has the state of every leg, so filling a conference costs the square of its size. */
    private int getCopiedBytes(ShardRequest request) {
        Command.Type type = request.getCommand().getType();
        return type == Command.Type.CONFERENCE || type == Command.Type.LEAVE_CONFERENCE || type == Command.Type.PARK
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

    private final class CallStage implements AdmissionQueue.Stage {
        @Override
        public void runAttempt(Attempt attempt, long nowMicros) {
            maxCallRateTokens.takeTokens(1, nowMicros);
            leases.onAdmitted(attempt, nowMicros);
            shards.runAttempt(attempt);
        }

        @Override
        public @Nullable Problem checkQuota(String tenant, long nowMicros) {
            return maxCallRateTokens.countTokens(nowMicros) < 1 ? CALL_REFUSAL : leases.checkLimits(tenant, /* createsCall= */ true, nowMicros);
        }
    }

    private final class ActionStage implements AdmissionQueue.Stage {
        @Override
        public @Nullable Problem checkQuota(String tenant, long nowMicros) {
            return leases.checkLimits(tenant, /* createsCall= */ false, nowMicros);
        }

        /** A later command to a paced conference waits too, so that pipelined commands keep their order. */
        @Override
        public void runAttempt(Attempt attempt, long nowMicros) {
            leases.onAdmitted(attempt, nowMicros);
            if (getCopiedBytes(attempt.getRequest()) >= MIN_PACED_BYTES
                    || conferences.hasWaiters(attempt.getRequest())) {
                conferences.submitAttempt(attempt, nowMicros);
                if (!conferences.isEmpty()) {
                    runTask.requestRun();
                }
            } else {
                shards.runAttempt(attempt);
            }
        }
    }

    private final class ConferenceStage implements AdmissionQueue.Stage {
        @Override
        public void runAttempt(Attempt attempt, long nowMicros) {
            shards.runAttempt(attempt);
        }

        @Override
        public int getCost(ShardRequest request) {
            return getCopiedBytes(request);
        }
    }
}
