package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.owner.OwnerCounters.Name;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.Comparator;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Fires the deadlines in the applied state of a shard's calls. A new owner rebuilds it, so a move delays none. */
final class CallTimers {
    private static final Comparator<Deadline> DEADLINE_ORDER =
            Comparator.comparingLong(Deadline::wallMicros).thenComparingLong(Deadline::callNumber);

    private final NodeContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final NavigableSet<Deadline> deadlines = new TreeSet<>(DEADLINE_ORDER);
    private final Long2ObjectMap<Deadline> deadlinesByCall = new Long2ObjectOpenHashMap<>();
    private Scheduler.@Nullable Timer timer;
    private long timerWallMicros;

    CallTimers(NodeContext node, Proposer proposer, TaskQueue tasks, CallLocks locks, ReleaseWaits releaseWaits) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.releaseWaits = releaseWaits;
    }

    void updateDeadline(long callNumber, long wallMicros) {
        Deadline previous = deadlinesByCall.get(callNumber);
        if (wallMicros == (previous == null ? WireCall.NO_DEADLINE : previous.wallMicros())) {
            return;
        }
        if (previous != null) {
            deadlines.remove(deadlinesByCall.remove(callNumber));
        }
        if (wallMicros != WireCall.NO_DEADLINE) {
            var deadline = new Deadline(wallMicros, callNumber);
            deadlines.add(deadline);
            deadlinesByCall.put(callNumber, deadline);
            scheduleIfImminent(wallMicros, node.getWallMicros());
        }
    }

    /** Proposes the due timers. One that is locked or cannot be proposed stays due until the next tick. */
    void fireDueTimers() {
        if (deadlines.isEmpty()) {
            return;
        }
        long nowMicros = node.getWallMicros();
        for (Deadline deadline = deadlines.first(); deadline != null; deadline = deadlines.higher(deadline)) {
            if (deadline.wallMicros() > nowMicros) {
                scheduleIfImminent(deadline.wallMicros(), nowMicros);
                return;
            }
            if (!tasks.prepareProposal()) {
                return;
            }
            WireCall call = Objects.requireNonNull(proposer.findCall(deadline.callNumber()));
            if (locks.findLock(call) == null) {
                expireTimers(call, nowMicros);
            }
        }
    }

    /** A phone may have answered or hung up before the deadline, so its release waits until the trunk reports or times out. */
    private void expireTimers(WireCall call, long nowMicros) {
        Transition transition = CallEngine.expireTimers(call, proposer);
        if (transition.unconfirmedLegs().stream().anyMatch(proposer.getLiveness()::mayHavePhone)) {
            releaseWaits.requestReports(call);
            updateDeadline(call.getNumber(), nowMicros + node.settings().resendMicros());
            transition = CallEngine.expireGathers(call, proposer);
        }
        if (proposer.proposeEvents(transition)) {
            node.incrementCounter(Name.TIMER_EXPIRIES);
        }
    }

    /** Later deadlines are left to the tick, which also notices a jump of the wall clock. */
    private void scheduleIfImminent(long wallMicros, long nowMicros) {
        if (wallMicros - nowMicros > node.settings().tickMicros() || (timer != null && timerWallMicros <= wallMicros)) {
            return;
        }
        if (timer != null) {
            timer.cancel();
        }
        timerWallMicros = wallMicros;
        timer = node.scheduler().schedule(Math.max(0, wallMicros - nowMicros), () -> {
            timer = null;
            fireDueTimers();
        });
    }

    private record Deadline(long wallMicros, long callNumber) {}
}
