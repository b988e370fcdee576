package io.callswitch.shard.admission;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Command;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.ShardRequest;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.ToIntFunction;

/**
 * The attempts that exceed a {@link RateLimit}, in one queue for each {@link ShareKey}. The queues are served round-robin, so a sender that asks
 * for less than the others get does not wait. Each can also have a reserved rate, which follows its own baseline.
 *
 * <p>An attempt is refused only after a timeout, so a pause or a step in the load refuses nothing. That refusal shows a lasting excess, and
 * the same sender's further ones are prompt.
 */
final class AdmissionQueue {
    /** The time since a sender's last refusal for which {@code overloadTimeoutMicros} applies. */
    private static final long OVERLOAD_MICROS = 1_000_000;
    /** There may be thousands of shares, so they are updated less often than the limit. */
    private static final double SHARE_INTERVAL_SECONDS = 0.2;

    private static final double MIN_SHARE_RATE = 1;

    private final RateLimit limit;
    private final Policy policy;
    private final int maxLength;
    private final ToIntFunction<ShardRequest> getCost;
    private final Consumer<Attempt> runner;
    private final Map<ShareKey, Share> shares = new HashMap<>();
    /** The shares that have waiting attempts, in the order in which they are served. */
    private final ArrayDeque<Share> waitingShares = new ArrayDeque<>();

    private double shareIntervalSeconds;
    private long refusalCount;
    private long overloadEndMicros = Long.MIN_VALUE;

    /** Which of one sender's attempts runs next. */
    enum Order {
        OLDEST_FIRST,
        /** For independent attempts: those that run have hardly waited, and those that wait are the ones that are refused. */
        NEWEST_FIRST
    }

    /**
     * @param minRate see {@link RateLimit}
     * @param recentSeconds see {@link RateLimit}
     * @param reservedFactor the multiple of its own baseline that a sender gets whatever the limit is, or 0
     * @param minExpiringLength a sender with a shorter queue is no cause of the overload, and is not refused
     * @param overloadTimeoutMicros replaces {@code timeoutMicros} for a sender that was just refused
     */
    record Policy(
            double minRate,
            double recentSeconds,
            double reservedFactor,
            Function<ShardRequest, ShareKey> getKey,
            Order order,
            int minExpiringLength,
            long timeoutMicros,
            long overloadTimeoutMicros,
            Problem refusal) {}

    private record Waiter(Attempt attempt, long arrivalMicros) {}

    private final class Share {
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);
        final RateLimit reservation;
        long overloadEndMicros = Long.MIN_VALUE;

        Share(long nowMicros) {
            reservation = new RateLimit(MIN_SHARE_RATE, SHARE_INTERVAL_SECONDS, nowMicros);
            // A sender whose first traffic is a flood must not get that as its baseline.
            reservation.assumeIdleHistory();
        }

        boolean hasReservedToken(long nowMicros) {
            return policy.reservedFactor() > 0 && reservation.refillTokens(nowMicros);
        }

        Attempt removeNextAttempt() {
            return (policy.order() == Order.OLDEST_FIRST ? waiters.removeFirst() : waiters.removeLast()).attempt();
        }

        boolean isLimited(long nowMicros) {
            return !waiters.isEmpty() || nowMicros < overloadEndMicros;
        }
    }

    /**
     * @param maxLength bounds each sender's queue
     * @param getCost returns the tokens that a request takes if it runs now
     * @param runner gets the admitted attempts
     */
    AdmissionQueue(
            Policy policy,
            int maxLength,
            ToIntFunction<ShardRequest> getCost,
            Consumer<Attempt> runner,
            long nowMicros) {
        this.limit = new RateLimit(policy.minRate(), policy.recentSeconds(), nowMicros);
        this.policy = policy;
        this.maxLength = maxLength;
        this.getCost = getCost;
        this.runner = runner;
    }

    RateLimit getLimit() {
        return limit;
    }

    /** Returns whether an attempt with the key of {@code request} waits. */
    boolean hasWaiters(ShardRequest request) {
        Share share = isEmpty() ? null : shares.get(policy.getKey().apply(request));
        return share != null && !share.waiters.isEmpty();
    }

    boolean isEmpty() {
        return waitingShares.isEmpty();
    }

    /** Returns whether an attempt has recently outlasted its timeout, which shows a lasting excess. */
    boolean isOverloaded(long nowMicros) {
        return nowMicros < overloadEndMicros;
    }

    long getRefusalCount() {
        return refusalCount;
    }

    void submitAttempt(Attempt attempt, long nowMicros) {
        ShareKey key = policy.getKey().apply(attempt.getRequest());
        Share share = shares.get(key);
        if (share == null) {
            share = new Share(nowMicros);
            shares.put(key, share);
        }
        if (isEmpty() && limit.refillTokens(nowMicros)) {
            runWithSharedTokens(share, attempt);
        } else if (share.waiters.isEmpty() && share.hasReservedToken(nowMicros)) {
            runWithReservedToken(share, attempt);
        } else if (share.waiters.size() >= maxLength) {
            refuseAttempt(share, attempt, nowMicros);
        } else {
            if (share.waiters.isEmpty()) {
                waitingShares.addLast(share);
            }
            share.waiters.addLast(new Waiter(attempt, nowMicros));
        }
    }

    /** Runs as many waiting attempts as the reservations and the limit allow. */
    void runAttempts(long nowMicros) {
        for (Share share : waitingShares) {
            while (!share.waiters.isEmpty() && share.hasReservedToken(nowMicros)) {
                runWithReservedToken(share, share.removeNextAttempt());
            }
        }
        waitingShares.removeIf(share -> share.waiters.isEmpty());
        while (!isEmpty() && limit.refillTokens(nowMicros)) {
            Share share = waitingShares.removeFirst();
            Attempt attempt = share.removeNextAttempt();
            if (!share.waiters.isEmpty()) {
                waitingShares.addLast(share);
            }
            runWithSharedTokens(share, attempt);
        }
    }

    /** Ends an interval of {@code seconds}, and refuses the attempts that have timed out if {@code mayRefuse}. */
    void endInterval(double seconds, boolean mayRefuse, long nowMicros) {
        limit.endInterval(seconds, !isEmpty() || isOverloaded(nowMicros));
        // If the loop has stalled, an attempt has timed out without a chance to run.
        runAttempts(nowMicros);
        if (mayRefuse) {
            waitingShares.forEach(share -> refuseExpiredAttempts(share, nowMicros));
        }
        waitingShares.removeIf(share -> share.waiters.isEmpty());
        shareIntervalSeconds += seconds;
        if (shareIntervalSeconds >= SHARE_INTERVAL_SECONDS) {
            for (Share share : shares.values()) {
                share.reservation.endInterval(shareIntervalSeconds, share.isLimited(nowMicros));
                share.reservation.updateRate(/* factor= */ 0, policy.reservedFactor(), Double.POSITIVE_INFINITY);
            }
            shares.values().removeIf(share -> !share.isLimited(nowMicros) && share.reservation.isUnused());
            shareIntervalSeconds = 0;
        }
    }

    private void runWithSharedTokens(Share share, Attempt attempt) {
        limit.takeTokens(getCost.applyAsInt(attempt.getRequest()));
        share.reservation.takeTokenIfPresent();
        runner.accept(attempt);
    }

    private void runWithReservedToken(Share share, Attempt attempt) {
        limit.takeTokenIfPresent();
        share.reservation.takeTokens(1);
        runner.accept(attempt);
    }

    private void refuseExpiredAttempts(Share share, long nowMicros) {
        var kept = new ArrayDeque<Waiter>();
        while (share.waiters.size() + kept.size() >= policy.minExpiringLength()
                && !share.waiters.isEmpty()
                && nowMicros - share.waiters.getFirst().arrivalMicros()
                        >= (nowMicros < share.overloadEndMicros
                                ? policy.overloadTimeoutMicros()
                                : policy.timeoutMicros())) {
            Waiter waiter = share.waiters.removeFirst();
            if (canExpire(waiter.attempt().getRequest())) {
                refuseAttempt(share, waiter.attempt(), nowMicros);
            } else {
                kept.addLast(waiter);
                overloadEndMicros = nowMicros + OVERLOAD_MICROS;
            }
        }
        kept.reversed().forEach(share.waiters::addFirst);
    }

    /** A hangup lowers the load. A signal has already happened, and its leg's later ones need it. */
    private static boolean canExpire(ShardRequest request) {
        return request.hasCommand() && request.getCommand().getType() != Command.Type.HANGUP;
    }

    private void refuseAttempt(Share share, Attempt attempt, long nowMicros) {
        refusalCount++;
        overloadEndMicros = nowMicros + OVERLOAD_MICROS;
        share.overloadEndMicros = overloadEndMicros;
        attempt.sendFailure(policy.refusal());
    }
}
