package io.callswitch.shard.owner;

import io.callswitch.calls.CallEngine;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.owner.OwnerCounters.Name;
import io.callswitch.shard.owner.join.CallLocks;
import io.callswitch.shard.owner.proposal.Proposer;
import io.callswitch.shard.owner.signal.ReleaseWaits;
import io.callswitch.shard.owner.signal.Watermarks;
import io.callswitch.shard.owner.task.RequestTask;
import io.callswitch.shard.owner.task.TaskQueue;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Fires the deadlines in the applied state of a shard's calls. A new owner rebuilds it, so a move delays none. */
final class CallTimers {
    private static final long HORIZON_MICROS = 2_000_000;
    private static final Comparator<Deadline> DEADLINE_ORDER =
            Comparator.comparingLong(Deadline::wallMicros).thenComparingLong(Deadline::callNumber);

    private final SwitchContext node;
    private final Proposer proposer;
    private final TaskQueue tasks;
    private final CallLocks locks;
    private final ReleaseWaits releaseWaits;
    private final FallbackRunner fallbacks;
    private final Long2LongOpenHashMap deadlinesByCall = new Long2LongOpenHashMap();

    /** The deadlines through {@code horizonMicros}. Nearly all later ones are canceled before they need an order. */
    private final NavigableSet<Deadline> deadlines = new TreeSet<>(DEADLINE_ORDER);

    private long horizonMicros;
    private Scheduler.@Nullable Timer timer;
    private long timerWallMicros;

    CallTimers(SwitchContext node, Proposer proposer, TaskQueue tasks, CallLocks locks, ReleaseWaits releaseWaits) {
        this.node = node;
        this.proposer = proposer;
        this.tasks = tasks;
        this.locks = locks;
        this.releaseWaits = releaseWaits;
        fallbacks = new FallbackRunner(node, proposer);
        releaseWaits.setReportListener(this::resumeCall);
        deadlinesByCall.defaultReturnValue(WireCall.NO_DEADLINE);
        advanceHorizon(node.getWallMicros());
    }

    void updateDeadline(long callNumber, long wallMicros) {
        long previousMicros = wallMicros == WireCall.NO_DEADLINE
                ? deadlinesByCall.remove(callNumber)
                : deadlinesByCall.put(callNumber, wallMicros);
        if (wallMicros == previousMicros) {
            return;
        }
        if (previousMicros <= horizonMicros) {
            deadlines.remove(new Deadline(previousMicros, callNumber));
        }
        if (wallMicros <= horizonMicros) {
            deadlines.add(new Deadline(wallMicros, callNumber));
            scheduleIfImminent(wallMicros, node.getWallMicros());
        }
    }

    /** Proposes the due timers. One that is locked or cannot be proposed stays due until the next tick. */
    void fireDueTimers() {
        long nowMicros = node.getWallMicros();
        advanceHorizon(nowMicros);
        if (deadlines.isEmpty()) {
            return;
        }
        for (Deadline deadline = deadlines.first(); deadline != null; deadline = deadlines.higher(deadline)) {
            if (deadline.wallMicros() > nowMicros) {
                scheduleIfImminent(deadline.wallMicros(), nowMicros);
                return;
            }
            if (!tasks.prepareProposal()) {
                return;
            }
            WireCall call = Objects.requireNonNull(proposer.findCall(deadline.callNumber()));
            if (locks.findLock(call) == null && !expireTimers(call, /* polling= */ true) && call.hasFallback()) {
                fallbacks.runIfDue(call);
            }
        }
    }

    /** Returns false if no overdue timer of {@code call} must precede {@code task}. Otherwise it fires, and the task runs again. */
    boolean fireBeforeCommand(WireCall call, RequestTask task) {
        boolean fired = ReleaseWaits.dependsOnEarlierSignals(task.getRequest().getCommand())
                && call.getNextDeadlineMicros() <= proposer.getNowMicros()
                && expireTimers(call, /* polling= */ false);
        if (fired) {
            tasks.resumeTasksFirst(List.of(task));
        }
        return fired;
    }

    /** Fires the timers that waited for a report on the legs of the call {@code callId}. */
    private void resumeCall(String callId) {
        WireCall reported = CallIds.isCallId(callId) ? proposer.resolveCall(Tenants.ALL, callId) : null;
        if (reported == null || reported.getNextDeadlineMicros() > node.getWallMicros()) {
            return;
        }
        long callNumber = reported.getNumber();
        tasks.submitTask(() -> {
            WireCall call = proposer.findCall(callNumber);
            if (call != null && locks.findLock(call) == null) {
                expireTimers(call, /* polling= */ false);
            }
        });
    }

    /**
     * Returns whether a timer fired. A phone may have answered, typed or hung up before the deadline, so its timer waits until the
     * trunk reports or times out.
     *
     * @param polling whether to request that report, and to schedule the next attempt
     */
    private boolean expireTimers(WireCall call, boolean polling) {
        Watermarks watermarks = proposer.getWatermarks();
        long nowMicros = proposer.getNowMicros();
        boolean endUnconfirmed = mayLackSignalsBeforeEnd(call, nowMicros);
        Transition transition =
                endUnconfirmed ? Transition.EMPTY : CallEngine.expireTimers(call, proposer, watermarks::hasAllDigits);
        boolean waitsForPeer =
                EndTime.listUnconfirmedPeers(call, proposer).stream().anyMatch(peer -> mayReport(call, peer));
        boolean releaseUnconfirmed = endUnconfirmed || waitsForPeer || isUnconfirmed(transition);
        if (polling
                && (releaseUnconfirmed
                        || streamDueGathers(call, nowMicros)
                                .anyMatch(leg -> !watermarks.hasAllDigits(leg)
                                        || EndTime.mayEndBeforeGatherTimeout(call, leg, proposer)))) {
            releaseWaits.requestReports(call, List.of());
            updateDeadline(
                    call.getNumber(), node.getWallMicros() + node.settings().resendMicros());
        }
        if (releaseUnconfirmed) {
            transition = CallEngine.expireLegTimers(
                    call,
                    proposer,
                    watermarks::hasAllDigits,
                    leg -> !waitsForPeer && EndTime.isRingDeadlineConfirmed(leg, proposer));
        }
        if (isUnconfirmed(transition)) {
            transition = CallEngine.expireLegTimers(call, proposer, watermarks::hasAllDigits, _ -> false);
        }
        boolean fired = proposer.proposeEvents(transition);
        if (fired) {
            proposer.chargeEventBytes(call, transition, /* chargedBytes= */ 0);
            node.incrementCounter(Name.TIMER_EXPIRIES);
        }
        return fired;
    }

    /** A returning trunk's signal can confirm a ring deadline through another node, before this node has a message from that trunk. */
    private boolean mayReport(WireCall call, WireLeg peer) {
        return proposer.isReachable(peer)
                || call.getLegs().stream()
                        .anyMatch(leg -> leg.hasTrunk(peer.getTrunk())
                                && CallEngine.isDue(leg.getRingDeadlineMicros(), proposer.getNowMicros())
                                && EndTime.isRingDeadlineConfirmed(leg, proposer));
    }

    /**
     * Avoids computing an end that would be discarded. For many large calls that work stalls the owner, and each stall restarts the
     * wait for the signals of the manual trunk.
     */
    private boolean mayLackSignalsBeforeEnd(WireCall call, long nowMicros) {
        long deadlineMicros = call.getEndDeadlineMicros();
        return CallEngine.isDue(deadlineMicros, nowMicros)
                && call.getLegs().stream()
                        .anyMatch(leg -> leg.hasTrunk(Trunks.MANUAL) && proposer.mayLackSignals(leg, deadlineMicros));
    }

    private boolean isUnconfirmed(Transition transition) {
        return transition.unconfirmedLegs().stream().anyMatch(proposer.getWatermarks()::mayHavePhone);
    }

    private static Stream<WireLeg> streamDueGathers(WireCall call, long nowMicros) {
        return call.getLegs().stream().filter(leg -> CallEngine.isDue(leg.getGatherDeadlineMicros(), nowMicros));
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

    /** Keeps the horizon at least two ticks ahead. */
    private void advanceHorizon(long nowMicros) {
        long minHorizonMicros = nowMicros + 2 * node.settings().tickMicros();
        if (horizonMicros >= minHorizonMicros) {
            return;
        }
        horizonMicros = minHorizonMicros + HORIZON_MICROS;
        deadlinesByCall.long2LongEntrySet().fastForEach(entry -> {
            if (entry.getLongValue() <= horizonMicros) {
                deadlines.add(new Deadline(entry.getLongValue(), entry.getLongKey()));
            }
        });
    }

    private record Deadline(long wallMicros, long callNumber) {}
}
