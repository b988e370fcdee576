package io.callswitch.shard.admission;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.ShardRequest;
import java.util.ArrayDeque;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The attempts that exceed a {@link RateLimit}, as a hierarchical token bucket. Tenants take turns, and so do the senders of each tenant, so
 * one that asks for less than the others get does not wait. Each tenant and each sender also has a reserved rate, which follows its own
 * baseline. An attempt runs if the limit or one of its two reservations has a token, and it counts against all three.
 *
 * <p>A share whose queue shows a <i>surge</i> has a lower floor, so it is limited before any other loses its baseline.
 */
final class AdmissionQueue {
    /** There may be thousands of shares, so they are updated less often than the limit. */
    private static final double SHARE_INTERVAL_SECONDS = 0.2;

    private static final double MIN_SENDER_RATE = 1;
    /** A small tenant's requests of a stall of 2 s arrive at once, and must fit in its reservation. */
    private static final double MIN_TENANT_RATE = 10;

    /** Another tenant's surge can stall the clients or the loop for this long, and the requests of that time then arrive at once. */
    private static final double STALL_SECONDS = 2;

    private static final int MIN_LONG_QUEUE_LENGTH = 64;

    private final RateLimit limit;
    private final Policy policy;
    private final int maxLength;
    private final Function<ShardRequest, String> getTenant;
    private final Stage stage;
    private final Map<String, Tenant> tenants = new HashMap<>();
    /** The tenants that have waiting attempts, in the order in which they are served. */
    private final ArrayDeque<Tenant> waitingTenants = new ArrayDeque<>();

    private double shareIntervalSeconds;
    private Floors floors = new Floors(0, 0);
    /** The tenant whose queue has been the longest, against its baseline, in its present surge. */
    private @Nullable Tenant surgingTenant;

    private long overflowCount;
    private long surgeEndMicros = Long.MIN_VALUE;

    /**
     * @param minRate see {@link RateLimit}
     * @param recentSeconds see {@link RateLimit}
     * @param surgeMicros for how long a surge counts after its queue has last shown it
     */
    record Policy(
            double minRate,
            double recentSeconds,
            long surgeMicros,
            boolean hasReservations,
            Function<ShardRequest, ShareKey> getKey,
            Supplier<WaitingAttempts> createQueue) {}

    /** The multiples of its own baseline that a share gets whatever the delay is, with no surge and during one. */
    record Floors(double usualFactor, double surgeFactor) {}

    /** What follows the queue. */
    interface Stage {
        void runAttempt(Attempt attempt, long nowMicros);

        /** Returns the tokens that {@code request} takes if it runs now. */
        default int getCost(ShardRequest request) {
            return 1;
        }

        /** Returns the fixed limit that the next attempt of {@code tenant} must wait for, or null. */
        default @Nullable Problem checkQuota(String tenant, long nowMicros) {
            return null;
        }
    }

    private abstract class Share {
        final RateLimit reservation;
        long surgeEndMicros = Long.MIN_VALUE;
        private double appliedFactor;

        Share(double minRate) {
            reservation = new RateLimit(minRate, SHARE_INTERVAL_SECONDS);
            // A sender whose first traffic is a flood must not get that as its baseline.
            reservation.assumeFullHistory();
        }

        abstract boolean hasWaiters();

        boolean hasReservedToken(long nowMicros) {
            if (policy.hasReservations() && appliedFactor != getFloorFactor(hasSurgeFloor(nowMicros))) {
                updateReservation(nowMicros);
            }
            return appliedFactor > 0 && reservation.hasToken(nowMicros);
        }

        void updateReservation(long nowMicros) {
            appliedFactor = policy.hasReservations() ? getFloorFactor(hasSurgeFloor(nowMicros)) : 0;
            reservation.updateRate(/* factor= */ 0, appliedFactor, nowMicros);
        }

        boolean hasSurgeFloor(long nowMicros) {
            return nowMicros < surgeEndMicros;
        }

        boolean isLimited(long nowMicros) {
            return hasWaiters() || nowMicros < surgeEndMicros;
        }
    }

    private final class Tenant extends Share {
        final String id;
        final Map<ShareKey, Sender> senders = new HashMap<>();
        final ArrayDeque<Sender> waitingSenders = new ArrayDeque<>(0);

        /** The longest queue of the present surge, in seconds of the baseline. */
        double maxQueuedSeconds;

        Tenant(String id) {
            super(MIN_TENANT_RATE);
            this.id = id;
        }

        @Override
        boolean hasWaiters() {
            return !waitingSenders.isEmpty();
        }

        /** The stall that one tenant's surge causes also fills the others' queues, and their retries would then keep them filled. */
        @Override
        boolean hasSurgeFloor(long nowMicros) {
            return equals(surgingTenant) && super.hasSurgeFloor(nowMicros);
        }

        @Override
        void updateReservation(long nowMicros) {
            boolean otherTenantSurges = hasSurge(nowMicros) && !equals(surgingTenant);
            reservation.setBaselineBurstSeconds(
                    otherTenantSurges ? STALL_SECONDS : RateLimit.BASELINE_BURST_SECONDS, nowMicros);
            super.updateReservation(nowMicros);
        }
    }

    private final class Sender extends Share {
        final WaitingAttempts attempts = policy.createQueue().get();
        long surgeStartMicros;

        Sender() {
            super(MIN_SENDER_RATE);
        }

        @Override
        boolean hasWaiters() {
            return attempts.getLength() > 0;
        }
    }

    /** {@code maxLength} bounds each sender's queue. */
    AdmissionQueue(Policy policy, int maxLength, Function<ShardRequest, String> getTenant, Stage stage) {
        this.getTenant = getTenant;
        this.limit = new RateLimit(policy.minRate(), policy.recentSeconds());
        this.policy = policy;
        this.maxLength = maxLength;
        this.stage = stage;
    }

    RateLimit getLimit() {
        return limit;
    }

    /** {@code factor} multiplies the recent rate; see {@link RateLimit#computeFactor}. */
    void updateRate(double factor, Floors newFloors, long nowMicros) {
        floors = newFloors;
        limit.updateRate(factor, getFloorFactor(hasSurge(nowMicros)), nowMicros);
    }

    /** Returns whether an attempt with the key of {@code request} waits. */
    boolean hasWaiters(ShardRequest request) {
        return findWaitingSender(request) != null;
    }

    /** Returns for how long the sender of {@code request} has had a surge, or 0 if none of its attempts waits. */
    long getSurgeAgeMicros(ShardRequest request, long nowMicros) {
        Sender sender = findWaitingSender(request);
        return sender == null || nowMicros >= sender.surgeEndMicros ? 0 : nowMicros - sender.surgeStartMicros;
    }

    boolean isEmpty() {
        return waitingTenants.isEmpty();
    }

    /** Returns whether a sender that waits for the limit, and not for a quota, has a surge. */
    boolean hasSurge(long nowMicros) {
        return nowMicros < surgeEndMicros;
    }

    long getOverflowCount() {
        return overflowCount;
    }

    void submitAttempt(Attempt attempt, long nowMicros) {
        Tenant tenant = obtainTenant(getTenant.apply(attempt.getRequest()));
        Sender sender = obtainSender(tenant, policy.getKey().apply(attempt.getRequest()));
        boolean hasToken = (isEmpty() && limit.hasToken(nowMicros))
                || (!tenant.hasWaiters() && tenant.hasReservedToken(nowMicros))
                || (!sender.hasWaiters() && sender.hasReservedToken(nowMicros));
        if (hasToken && stage.checkQuota(tenant.id, nowMicros) == null) {
            runAttempt(tenant, sender, attempt, nowMicros);
        } else if (sender.attempts.getLength() >= getMaxLength(attempt.getRequest())) {
            overflowCount++;
            attempt.sendFailure(new Problem(
                    ErrorCode.OVERLOADED,
                    "This sender has " + maxLength + " requests waiting at one owner, which is its limit."));
        } else {
            if (!tenant.hasWaiters()) {
                waitingTenants.addLast(tenant);
            }
            if (!sender.hasWaiters()) {
                tenant.waitingSenders.addLast(sender);
            }
            sender.attempts.addAttempt(attempt, nowMicros);
        }
    }

    /** Runs as many waiting attempts as the reservations, the limit and the quotas allow. */
    void runAttempts(long nowMicros) {
        boolean hasRun = !isEmpty();
        while (hasRun) {
            hasRun = tryRunNextAttempt(nowMicros);
        }
    }

    /** Ends the wait for a higher limit of each sender whose queue is longer than a stall could make it. */
    void shortenTimeoutsOfLongQueues(long nowMicros) {
        for (Tenant tenant : waitingTenants) {
            for (Sender sender : tenant.waitingSenders) {
                if (sender.attempts.getLength()
                        > STALL_SECONDS * sender.reservation.getBaselineRate() + MIN_LONG_QUEUE_LENGTH) {
                    sender.attempts.shortenTimeouts(nowMicros);
                }
            }
        }
    }

    /** Moves the waiting attempts for {@code shard} that have an order to {@code removedAttempts}. */
    void removeAttempts(int shard, List<Attempt> removedAttempts) {
        for (Tenant tenant : waitingTenants) {
            tenant.waitingSenders.forEach(sender -> sender.attempts.removeAttempts(shard, removedAttempts));
            tenant.waitingSenders.removeIf(sender -> !sender.hasWaiters());
        }
        waitingTenants.removeIf(tenant -> !tenant.hasWaiters());
    }

    /** Ends an interval of {@code seconds}, and checks the timeouts. */
    void endInterval(double seconds, long nowMicros) {
        // If the loop has stalled, an attempt has timed out without a chance to run.
        runAttempts(nowMicros);
        boolean limited = false;
        for (Tenant tenant : waitingTenants) {
            Problem quotaRefusal = stage.checkQuota(tenant.id, nowMicros);
            limited |= quotaRefusal == null;
            if (checkTimeouts(tenant, quotaRefusal, nowMicros) && quotaRefusal == null) {
                if (surgingTenant == null
                        || !surgingTenant.hasSurgeFloor(nowMicros)
                        || tenant.maxQueuedSeconds > surgingTenant.maxQueuedSeconds) {
                    surgingTenant = tenant;
                }
                surgeEndMicros = nowMicros + policy.surgeMicros();
            }
        }
        waitingTenants.removeIf(tenant -> !tenant.hasWaiters());
        limit.endInterval(seconds, limited || hasSurge(nowMicros));

        shareIntervalSeconds += seconds;
        if (shareIntervalSeconds >= SHARE_INTERVAL_SECONDS) {
            tenants.values().forEach(tenant -> updateShares(tenant.senders.values(), nowMicros));
            updateShares(tenants.values(), nowMicros);
            shareIntervalSeconds = 0;
        }
    }

    private double getFloorFactor(boolean surging) {
        return surging ? floors.surgeFactor() : floors.usualFactor();
    }

    private @Nullable Sender findWaitingSender(ShardRequest request) {
        Tenant tenant = isEmpty() ? null : tenants.get(getTenant.apply(request));
        Sender sender =
                tenant == null ? null : tenant.senders.get(policy.getKey().apply(request));
        return sender != null && sender.hasWaiters() ? sender : null;
    }

    /** A hangup lowers the load, so it has room that no other request takes. */
    private int getMaxLength(ShardRequest request) {
        return request.getCommand().getType() == Command.Type.HANGUP ? 2 * maxLength : maxLength;
    }

    private Tenant obtainTenant(String id) {
        Tenant tenant = tenants.get(id);
        if (tenant == null) {
            tenant = new Tenant(id);
            tenants.put(id, tenant);
        }
        return tenant;
    }

    private Sender obtainSender(Tenant tenant, ShareKey key) {
        Sender sender = tenant.senders.get(key);
        if (sender == null) {
            sender = new Sender();
            tenant.senders.put(key, sender);
        }
        return sender;
    }

    /** Only a tenant and a sender that run lose their turn. */
    private boolean tryRunNextAttempt(long nowMicros) {
        for (Tenant tenant : waitingTenants) {
            Sender sender = findRunnableSender(tenant, nowMicros);
            if (sender != null) {
                Attempt attempt = sender.attempts.removeNextAttempt();
                endTurn(tenant.waitingSenders, sender);
                endTurn(waitingTenants, tenant);
                runAttempt(tenant, sender, attempt, nowMicros);
                return true;
            }
        }
        return false;
    }

    private @Nullable Sender findRunnableSender(Tenant tenant, long nowMicros) {
        boolean hasSharedToken = limit.hasToken(nowMicros) || tenant.hasReservedToken(nowMicros);
        for (Sender sender : tenant.waitingSenders) {
            if (hasSharedToken || sender.hasReservedToken(nowMicros)) {
                return stage.checkQuota(tenant.id, nowMicros) == null ? sender : null;
            }
        }
        return null;
    }

    private static <S extends Share> void endTurn(ArrayDeque<S> waitingShares, S share) {
        waitingShares.removeFirstOccurrence(share);
        if (share.hasWaiters()) {
            waitingShares.addLast(share);
        }
    }

    private void runAttempt(Tenant tenant, Sender sender, Attempt attempt, long nowMicros) {
        limit.takeTokens(stage.getCost(attempt.getRequest()), nowMicros);
        tenant.reservation.takeTokens(1, nowMicros);
        sender.reservation.takeTokens(1, nowMicros);
        stage.runAttempt(attempt, nowMicros);
    }

    private boolean checkTimeouts(Tenant tenant, @Nullable Problem quotaRefusal, long nowMicros) {
        boolean hasSurge = false;
        boolean hadSurge = nowMicros < tenant.surgeEndMicros;
        int length = 0;
        for (Sender sender : tenant.waitingSenders) {
            length += sender.attempts.getLength();
            if (sender.attempts.checkTimeouts(quotaRefusal, nowMicros)) {
                hasSurge = true;
                sender.surgeStartMicros = nowMicros < sender.surgeEndMicros ? sender.surgeStartMicros : nowMicros;
                sender.surgeEndMicros = nowMicros + policy.surgeMicros();
                tenant.surgeEndMicros = sender.surgeEndMicros;
            }
        }
        tenant.maxQueuedSeconds = Math.max(
                hadSurge ? tenant.maxQueuedSeconds : 0,
                length / (tenant.reservation.getBaselineRate() + MIN_TENANT_RATE));
        tenant.waitingSenders.removeIf(sender -> !sender.hasWaiters());
        return hasSurge;
    }

    private void updateShares(Collection<? extends Share> shares, long nowMicros) {
        for (Share share : shares) {
            share.reservation.endInterval(shareIntervalSeconds, share.isLimited(nowMicros));
            share.updateReservation(nowMicros);
        }
        shares.removeIf(share -> !share.isLimited(nowMicros) && share.reservation.isUnused());
    }
}
