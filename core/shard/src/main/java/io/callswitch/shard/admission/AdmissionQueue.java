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
 * The attempts that exceed a {@link RateLimit}, in one queue for each {@link ShareKey}. The queues take turns, so a sender that asks for less
 * than the others get does not wait.
 *
 * <p>An attempt is refused only after a timeout, so a pause or a step in the load refuses nothing. That refusal shows a lasting excess, and
 * the same sender's further ones are prompt.
 */
final class AdmissionQueue {
    /** The time since a sender's last refusal for which {@code overloadTimeoutMicros} applies. */
    private static final long OVERLOAD_MICROS = 1_000_000;

    private final RateLimit limit;
    private final Policy policy;
    private final int maxLength;
    private final ToIntFunction<ShardRequest> getCost;
    private final Consumer<Attempt> runner;
    private final Map<ShareKey, Share> shares = new HashMap<>();
    /** The shares that have waiting attempts, in the order of their turns. */
    private final ArrayDeque<Share> turns = new ArrayDeque<>();

    private long refusalCount;
    private long overloadEndMicros = Long.MIN_VALUE;

    /** Which of one sender's attempts runs next. */
    enum Order {
        OLDEST_FIRST,
        /** For independent attempts: those that run have hardly waited, and those that wait are the ones that are refused. */
        NEWEST_FIRST
    }

    /** {@code overloadTimeoutMicros} replaces {@code timeoutMicros} for a sender that was just refused. */
    record Policy(
            double minRate,
            double recentSeconds,
            Function<ShardRequest, ShareKey> getKey,
            Order order,
            long timeoutMicros,
            long overloadTimeoutMicros,
            Problem refusal) {}

    private record Waiter(Attempt attempt, long arrivalMicros) {}

    private static final class Share {
        final ArrayDeque<Waiter> waiters = new ArrayDeque<>();
        long overloadEndMicros = Long.MIN_VALUE;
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
        return turns.isEmpty();
    }

    /** Returns whether an attempt has recently outlasted its timeout, which shows a lasting excess. */
    boolean isOverloaded(long nowMicros) {
        return nowMicros < overloadEndMicros;
    }

    boolean isLimiting(long nowMicros) {
        return !isEmpty() || isOverloaded(nowMicros);
    }

    long getRefusalCount() {
        return refusalCount;
    }

    void submitAttempt(Attempt attempt, long nowMicros) {
        if (isEmpty() && limit.refillTokens(nowMicros)) {
            runAttempt(attempt);
            return;
        }
        Share share = shares.computeIfAbsent(policy.getKey().apply(attempt.getRequest()), _ -> new Share());
        if (share.waiters.size() >= maxLength) {
            refuseAttempt(share, attempt, nowMicros);
            return;
        }
        if (share.waiters.isEmpty()) {
            turns.addLast(share);
        }
        share.waiters.addLast(new Waiter(attempt, nowMicros));
    }

    /** Runs as many waiting attempts as the limit allows. */
    void runAttempts(long nowMicros) {
        while (!isEmpty() && limit.refillTokens(nowMicros)) {
            Share share = turns.removeFirst();
            Waiter waiter =
                    policy.order() == Order.OLDEST_FIRST ? share.waiters.removeFirst() : share.waiters.removeLast();
            if (!share.waiters.isEmpty()) {
                turns.addLast(share);
            }
            runAttempt(waiter.attempt());
        }
    }

    void refuseExpiredAttempts(long nowMicros) {
        for (Share share : turns) {
            refuseExpiredAttempts(share, nowMicros);
        }
        turns.removeIf(share -> share.waiters.isEmpty());
        shares.values().removeIf(share -> share.waiters.isEmpty() && nowMicros >= share.overloadEndMicros);
    }

    private void runAttempt(Attempt attempt) {
        limit.takeTokens(getCost.applyAsInt(attempt.getRequest()));
        runner.accept(attempt);
    }

    private void refuseExpiredAttempts(Share share, long nowMicros) {
        var kept = new ArrayDeque<Waiter>();
        while (!share.waiters.isEmpty()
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
