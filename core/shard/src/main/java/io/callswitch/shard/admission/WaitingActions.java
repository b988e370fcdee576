package io.callswitch.shard.admission;

import io.callswitch.protocol.Problem;
import io.callswitch.shard.routing.Attempt;
import java.util.ArrayDeque;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Commands and signals for live calls. They run in arrival order and never time out: when a refusal reached its client, later commands
 * to the same call could already be on their way, and would overtake its repeat. Backpressure on the sender bounds the queue instead.
 */
final class WaitingActions implements WaitingAttempts {
    private static final long MAX_DELAY_MICROS = 100_000;
    /** A flood queues this many long before the first is late. */
    private static final int MAX_LENGTH = 256;

    private final boolean slowsSender;
    private final ArrayDeque<Waiter> waiters = new ArrayDeque<>(0);

    private record Waiter(Attempt attempt, long arrivalMicros) {}

    WaitingActions(boolean slowsSender) {
        this.slowsSender = slowsSender;
    }

    @Override
    public int getLength() {
        return waiters.size();
    }

    @Override
    public void addAttempt(Attempt attempt, long nowMicros) {
        if (slowsSender && (waiters.size() >= MAX_LENGTH || isLate(nowMicros))) {
            attempt.sendBackpressure();
        }
        waiters.addLast(new Waiter(attempt, nowMicros));
    }

    @Override
    public Attempt removeNextAttempt() {
        return waiters.removeFirst().attempt();
    }

    @Override
    public void removeAttempts(int shard, List<Attempt> removedAttempts) {
        Predicate<Waiter> isForShard = waiter -> waiter.attempt().getRequest().getShard() == shard;
        waiters.stream().filter(isForShard).map(Waiter::attempt).forEach(removedAttempts::add);
        waiters.removeIf(isForShard);
    }

    @Override
    public boolean checkTimeouts(@Nullable Problem quotaRefusal, long nowMicros) {
        return isLate(nowMicros);
    }

    private boolean isLate(long nowMicros) {
        return !waiters.isEmpty() && nowMicros - waiters.getFirst().arrivalMicros() >= MAX_DELAY_MICROS;
    }
}
