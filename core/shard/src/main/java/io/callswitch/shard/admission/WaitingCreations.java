package io.callswitch.shard.admission;

import io.callswitch.protocol.Problem;
import io.callswitch.shard.routing.Attempt;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * New calls. The newest runs first, so those that run have hardly waited, and those that wait are the ones that are refused. Every second
 * turn goes to the retry that was first refused the longest ago, so that no caller loses every attempt.
 *
 * <p>An attempt is refused only after a timeout, so a pause or a step in the load refuses nothing. That refusal shows a lasting excess, and
 * the sender's further ones are prompt.
 */
final class WaitingCreations implements WaitingAttempts {
    /** Routers repeat a request after 500 ms. */
    private static final long TIMEOUT_MICROS = 400_000;
    /** Long enough to fill the gap between two rounds. */
    private static final long OVERLOAD_TIMEOUT_MICROS = 25_000;
    /** Long enough for a lease from another site. */
    private static final long QUOTA_TIMEOUT_MICROS = 200_000;

    /** Chance alone does not queue this many behind a reservation. */
    private static final int SURGE_LENGTH = 16;
    /** The time after a refusal for which the shorter timeouts apply. */
    private static final long OVERLOAD_MICROS = 1_000_000;

    private final Refusals refusals;
    private final ArrayDeque<Waiter> firstAttempts = new ArrayDeque<>(0);
    private final PriorityQueue<Waiter> retries =
            new PriorityQueue<>(1, Comparator.comparingLong(Waiter::firstArrivalMicros));
    private boolean retryIsNext;
    private long overloadEndMicros = Long.MIN_VALUE;

    private record Waiter(Attempt attempt, long arrivalMicros, long firstArrivalMicros) {}

    /** The refusals of all senders of one loop. */
    static final class Refusals {
        /** About 30 s of refusals, since entry nodes pass on only twice what the owners accept. */
        private static final int MAX_KEY_COUNT = 16_384;

        /** By request key, least recently refused first. */
        private final Long2LongLinkedOpenHashMap firstArrivalMicros = new Long2LongLinkedOpenHashMap();

        private long count;

        long getCount() {
            return count;
        }

        void refuseAttempt(Attempt attempt, long nowMicros) {
            refuseWaiter(createWaiter(attempt, nowMicros), LoopAdmission.CALL_REFUSAL);
        }

        private Waiter createWaiter(Attempt attempt, long nowMicros) {
            return new Waiter(
                    attempt,
                    nowMicros,
                    firstArrivalMicros.getOrDefault(attempt.getRequest().getKey(), nowMicros));
        }

        private void refuseWaiter(Waiter waiter, Problem refusal) {
            count++;
            firstArrivalMicros.putAndMoveToLast(waiter.attempt().getRequest().getKey(), waiter.firstArrivalMicros());
            if (firstArrivalMicros.size() > MAX_KEY_COUNT) {
                firstArrivalMicros.removeFirstLong();
            }
            waiter.attempt().sendFailure(refusal);
        }
    }

    WaitingCreations(Refusals refusals) {
        this.refusals = refusals;
    }

    @Override
    public int getLength() {
        return firstAttempts.size() + retries.size();
    }

    @Override
    public void addAttempt(Attempt attempt, long nowMicros) {
        Waiter waiter = refusals.createWaiter(attempt, nowMicros);
        (waiter.firstArrivalMicros() == nowMicros ? firstAttempts : retries).add(waiter);
    }

    @Override
    public Attempt removeNextAttempt() {
        retryIsNext = !retryIsNext;
        boolean takesRetry = firstAttempts.isEmpty() || (retryIsNext && !retries.isEmpty());
        return (takesRetry ? retries.remove() : firstAttempts.removeLast()).attempt();
    }

    @Override
    public void shortenTimeouts(long nowMicros) {
        overloadEndMicros = nowMicros + OVERLOAD_MICROS;
    }

    @Override
    public boolean checkTimeouts(@Nullable Problem quotaRefusal, long nowMicros) {
        long promptMicros = quotaRefusal == null ? OVERLOAD_TIMEOUT_MICROS : QUOTA_TIMEOUT_MICROS;
        long cutoffMicros = nowMicros - (nowMicros < overloadEndMicros ? promptMicros : TIMEOUT_MICROS);
        Problem refusal = Objects.requireNonNullElse(quotaRefusal, LoopAdmission.CALL_REFUSAL);
        int previousLength = getLength();
        while (!firstAttempts.isEmpty() && firstAttempts.getFirst().arrivalMicros() <= cutoffMicros) {
            refusals.refuseWaiter(firstAttempts.removeFirst(), refusal);
        }
        if (!retries.isEmpty()) {
            // The next retry's turn may be further away than the prompt timeout.
            Waiter next = retries.element();
            Predicate<Waiter> isExpired = waiter ->
                    waiter.arrivalMicros() <= (waiter.equals(next) ? nowMicros - TIMEOUT_MICROS : cutoffMicros);
            List<Waiter> expired = retries.stream().filter(isExpired).toList();
            retries.removeIf(isExpired);
            expired.forEach(waiter -> refusals.refuseWaiter(waiter, refusal));
        }
        if (getLength() == previousLength) {
            return previousLength >= SURGE_LENGTH;
        }
        shortenTimeouts(nowMicros);
        return true;
    }
}
