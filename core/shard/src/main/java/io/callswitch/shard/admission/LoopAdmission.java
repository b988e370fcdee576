package io.callswitch.shard.admission;

import io.callswitch.calls.Commands;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.TokenBucket;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.admission.AdmissionQueue.Floors;
import io.callswitch.shard.admission.AdmissionQueue.Policy;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.tenant.LoopLeases;
import java.util.ArrayList;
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
    /** Only a delay of about this duration lowers the floor of a sender that has no surge. */
    private static final double LASTING_DELAY_MICROS = 4_000_000;
    /** With no commit for this long, the last delay says nothing. */
    private static final long DELAY_LIFETIME_MICROS = 500_000;

    // These are multiples of the target delay. A flood gets a little more than new calls, since live calls come first.
    private static final double SURGE_TARGET = 1.25;
    private static final double FLOOR_TARGET = 3;
    private static final double ACTION_TARGET = 4;
    /** A longer sample would cut no limit further, and would only delay the recovery from a pause. */
    private static final double MAX_DELAY = 2 * ACTION_TARGET;

    // These are the highest multiples of a recent rate.
    private static final double MAX_CALL_FACTOR = 16;
    private static final double MAX_ACTION_FACTOR = 4;
    private static final double MAX_OVERLOAD_FACTOR = 2;

    // These are multiples of a baseline. The first has room for the shards of one node in three.
    private static final double FLOOR_FACTOR = 1.5;
    private static final double SURGE_FLOOR_FACTOR = 1.2;
    private static final Floors ACTION_FLOORS = new Floors(FLOOR_FACTOR, SURGE_FLOOR_FACTOR);
    private static final Floors CONFERENCE_FLOORS = new Floors(0.25, 0.25);

    private static final long CALL_SURGE_MICROS = 1_000_000;
    /** Backpressure can hide a flood until its window has grown again. */
    private static final long FLOOD_MICROS = 3_000_000;

    // The least credit of a shard's new owner. For 192 shards, these are 5 s of the peak of 25,000 events/s.
    private static final int MIN_CALL_CREDIT = 32;
    private static final int MIN_ACTION_CREDIT = 512;

    private static final double MAX_CALL_RATE_BURST_SECONDS = 0.1;
    /** The state of about 20 legs. */
    private static final int MIN_PACED_BYTES = 8192;

    private static final Policy ACTION_POLICY = new Policy(
            /* minRate= */ 400,
            /* recentSeconds= */ 0.25,
            FLOOD_MICROS,
            /* hasReservations= */ true,
            ShareKey::ofSender,
            () -> new WaitingActions(/* slowsSender= */ true));
    /** Counts bytes. It rises slowly, because most of their cost is at the gateways, whose reports take time. One conference slows no sender. */
    private static final Policy CONFERENCE_POLICY = new Policy(
            /* minRate= */ 1_000_000,
            /* recentSeconds= */ 1,
            FLOOD_MICROS,
            /* hasReservations= */ false,
            ShareKey::ofTarget,
            () -> new WaitingActions(/* slowsSender= */ false));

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
    private double lastingDelayMicros;
    private boolean pollScheduled;
    private int shardCount;
    private volatile long delayMicros;
    private volatile Baselines baselines = new Baselines(0, 0, 0);

    /** The rates per second of {@code shardCount} shards together. */
    record Baselines(int shardCount, double callRate, double actionRate) {
        Baselines add(Baselines other) {
            return new Baselines(
                    shardCount + other.shardCount, callRate + other.callRate, actionRate + other.actionRate);
        }
    }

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
        // More than one entry node can have pending for a sender.
        int maxLength = 8 * settings.limits().queuedTaskCount();
        var callPolicy = new Policy(
                /* minRate= */ 20,
                /* recentSeconds= */ 1,
                CALL_SURGE_MICROS,
                /* hasReservations= */ true,
                ShareKey::ofSender,
                () -> new WaitingCreations(callRefusals));
        calls = new AdmissionQueue(callPolicy, maxLength, leases::getTenant, new CallStage());
        actions = new AdmissionQueue(ACTION_POLICY, maxLength, leases::getTenant, new ActionStage());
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
        // The floor of new calls must not keep adding to an application's commands that cannot be served.
        if (createsCall
                && actions.getSurgeAgeMicros(request, nowMicros) >= FLOOD_MICROS
                && leases.checkLimits(leases.getTenant(request), createsCall, nowMicros) == null) {
            callRefusals.refuseAttempt(attempt, nowMicros);
            return;
        }
        AdmissionQueue queue = createsCall ? calls : actions;
        queue.submitAttempt(leases.trackAttempt(attempt, createsCall), nowMicros);
        if (!queue.isEmpty()) {
            runTask.requestRun();
        }
    }

    /** Redirects the commands and signals that wait for {@code shard}. */
    public void redirectActions(int shard) {
        List<Attempt> attempts = new ArrayList<>();
        conferences.removeAttempts(shard, attempts);
        actions.removeAttempts(shard, attempts);
        attempts.forEach(Attempt::sendRedirect);
    }

    /** Call it when the loop gains or loses a shard. It may have had no other, so a shard's baseline is the mean of the node. */
    public void setShardCount(int count) {
        long nowMicros = scheduler.getMonotonicMicros();
        Baselines total = node.sumBaselines();
        double divisor = Math.max(1, total.shardCount());
        calls.getLimit().addShards(count - shardCount, total.callRate() / divisor, MIN_CALL_CREDIT, nowMicros);
        actions.getLimit().addShards(count - shardCount, total.actionRate() / divisor, MIN_ACTION_CREDIT, nowMicros);
        shardCount = count;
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
        baselines = new Baselines(
                shardCount,
                calls.getLimit().getBaselineRate(),
                actions.getLimit().getBaselineRate());
    }

    /** Any thread may call this, and the next three methods. */
    long getDelayMicros() {
        return delayMicros;
    }

    Baselines getBaselines() {
        return baselines;
    }

    long getCallRefusalCount() {
        return callRefusals.getCount() + calls.getOverflowCount();
    }

    long getActionRefusalCount() {
        return actions.getOverflowCount() + conferences.getOverflowCount();
    }

    private boolean mayLimitCall(ShardRequest request, long nowMicros) {
        return !calls.isEmpty() || calls.hasSurge(nowMicros) || !actions.isEmpty() || leases.hasLimit(request);
    }

    private void updateRates(long nowMicros) {
        double ownDelay = node.getRelativeOwnDelay(delayMicros);
        double delay = Math.max(ownDelay, node.getRelativeDownstreamDelay());
        // Consumers can delay a gateway, and must never stall a live call.
        double actionDelay = Math.max(ownDelay, node.getRelativeFeedDelay());
        if (actions.hasSurge(nowMicros)) {
            // A loop that a step has left with a low baseline must not give up its share to the node's other loops.
            Baselines total = node.sumBaselines();
            actions.getLimit().raiseBaselineRate(total.actionRate() * shardCount / Math.max(1, total.shardCount()));
        }
        actions.updateRate(
                actions.hasSurge(nowMicros)
                        ? RateLimit.computeFactor(actionDelay / SURGE_TARGET, MAX_OVERLOAD_FACTOR)
                        : RateLimit.computeFactor(actionDelay / ACTION_TARGET, MAX_ACTION_FACTOR),
                ACTION_FLOORS,
                nowMicros);
        conferences.updateRate(RateLimit.computeFactor(delay, MAX_OVERLOAD_FACTOR), CONFERENCE_FLOORS, nowMicros);

        // A delay with idle threads, and one of a later stage, may have another cause than the load. Neither lowers a
        // floor.
        double lastingDelay = node.isSaturated() ? node.getRelativeOwnDelay((long) lastingDelayMicros) : 0;
        double surgeDelay = node.isIdle() ? 0 : ownDelay;
        calls.updateRate(
                RateLimit.computeFactor(delay, calls.hasSurge(nowMicros) ? MAX_OVERLOAD_FACTOR : MAX_CALL_FACTOR),
                new Floors(
                        FLOOR_FACTOR * RateLimit.computeFactor(lastingDelay / FLOOR_TARGET, /* maxFactor= */ 1),
                        SURGE_FLOOR_FACTOR * RateLimit.computeFactor(surgeDelay / SURGE_TARGET, /* maxFactor= */ 1)),
                nowMicros);
        if (ownDelay >= 1 && node.lacksCpus()) {
            // Until the first refusal, the entry nodes parse and forward every new call.
            calls.shortenTimeoutsOfLongQueues(nowMicros);
        }
        double maxCallRate = shards.getMaxCallRate();
        maxCallRateTokens.setRate(maxCallRate / 1e6, 1 + maxCallRate * MAX_CALL_RATE_BURST_SECONDS, nowMicros);
    }

    /** The event of a join or split has the state of every leg, so filling a conference costs the square of its size. */
    private int getCopiedBytes(ShardRequest request) {
        Command.Type type = request.getCommand().getType();
        return type == Command.Type.CONFERENCE || type == Command.Type.LEAVE_CONFERENCE || type == Command.Type.PARK
                ? shards.estimateTargetBytes(request)
                : 0;
    }

    private void updateDelay(long nowMicros, long elapsedMicros) {
        if (!node.isSaturated() && !calls.hasSurge(nowMicros)) {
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
                            * (Math.min(
                                            (double) excessMicros,
                                            node.getRoundAllowanceMicros() + MAX_DELAY * node.getOwnTargetMicros())
                                    - previousMicros));
            latencySumMicros = 0;
            latencyCount = 0;
            sampleMicros = nowMicros;
        } else if (nowMicros - sampleMicros > DELAY_LIFETIME_MICROS) {
            delayMicros = 0;
        }
        lastingDelayMicros += (delayMicros - lastingDelayMicros) * Math.min(1, elapsedMicros / LASTING_DELAY_MICROS);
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
            return maxCallRateTokens.countTokens(nowMicros) < 1
                    ? CALL_REFUSAL
                    : leases.checkLimits(tenant, /* createsCall= */ true, nowMicros);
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
