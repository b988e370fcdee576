package io.callswitch.checker;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Matches one leg's signals with its events. A signal may lack an event only if the leg's state could explain that. */
final class SignalTracker {
    private static final long UNCONFIRMED = Long.MAX_VALUE;
    private static final String PLAYBACK_FINISHED = "playback.finished";
    private static final Map<String, String> EVENT_TYPES = Map.of(
            "ringing", "leg.ringing",
            "answer", "leg.answered",
            "hold", "leg.held",
            "unhold", "leg.unheld",
            "dtmf", "dtmf.received",
            "speech", "speech.transcribed",
            "playback_finished", PLAYBACK_FINISHED,
            "hangup", "leg.hangup");

    private final Findings findings;
    /** A list in ascending order of sequence, which is nearly always empty or has one element. */
    private @Nullable PendingSignal firstPending;

    /** A bit for each {@link LegState} that the leg has had since its last signal. */
    private int stateBits = toBit(LegState.UNKNOWN);

    private long lastAppliedSequence;
    private HoldRules holds = new HoldRules();

    SignalTracker(Findings findings) {
        this.findings = findings;
    }

    static void checkType(String type) {
        if (!EVENT_TYPES.containsKey(type)) {
            throw new IllegalArgumentException("unknown signal type " + type);
        }
    }

    void addSignal(Observation.Signal signal) {
        if (signal.signalSequence() <= lastAppliedSequence) {
            return;
        }
        PendingSignal previous = null;
        PendingSignal next = firstPending;
        while (next != null && next.getSequence() <= signal.signalSequence()) {
            previous = next;
            next = next.next;
        }
        if (previous == null) {
            firstPending = new PendingSignal(signal, next);
        } else if (previous.getSequence() < signal.signalSequence()) {
            previous.next = new PendingSignal(signal, next);
        }
    }

    void confirmThrough(long signalSequence, long commandCount) {
        for (var pending = firstPending;
                pending != null && pending.getSequence() <= signalSequence;
                pending = pending.next) {
            pending.commandCountAtConfirmation = Math.min(pending.commandCountAtConfirmation, commandCount);
        }
    }

    boolean hasConfirmedSignals() {
        return firstPending != null && firstPending.commandCountAtConfirmation != UNCONFIRMED;
    }

    void setHolds(HoldRules holds) {
        this.holds = holds;
    }

    long getLastAppliedSequence() {
        return lastAppliedSequence;
    }

    /** Returns the recorded signals that have no event yet, through {@code lastSequence}. */
    List<Observation.Signal> listPendingSignals(long lastSequence) {
        List<Observation.Signal> signals = new ArrayList<>(1);
        for (var pending = firstPending;
                pending != null && pending.getSequence() <= lastSequence;
                pending = pending.next) {
            signals.add(pending.signal);
        }
        return signals;
    }

    long getLastConfirmedSequence() {
        long sequence = lastAppliedSequence;
        for (var pending = firstPending;
                pending != null && pending.commandCountAtConfirmation != UNCONFIRMED;
                pending = pending.next) {
            sequence = pending.getSequence();
        }
        return sequence;
    }

    void resetState(LegState state) {
        stateBits = toBit(state);
    }

    void applyEvent(Event event, LegState newState) {
        long sequence = event.signalSequence();
        if (sequence == 0) {
            stateBits |= toBit(newState);
            return;
        }
        if (sequence <= lastAppliedSequence) {
            findings.report(
                    Rule.SIGNAL_REPEATED, event + " applies signal " + sequence + " after " + lastAppliedSequence);
        }
        while (firstPending != null && firstPending.getSequence() <= sequence) {
            Observation.Signal signal = firstPending.signal;
            firstPending = firstPending.next;
            if (signal.signalSequence() < sequence) {
                checkOmission(signal);
            } else if (!getEventType(signal).equals(event.type())
                    || (signal.occurredAtMicros() != 0 && signal.occurredAtMicros() != event.getOccurredAtMicros())) {
                findings.report(
                        Rule.SIGNAL_MISMATCH, signal + " became " + event + ", time " + event.getOccurredAtMicros());
            }
        }
        lastAppliedSequence = Math.max(lastAppliedSequence, sequence);
        resetState(newState);
    }

    /** Checks the signals that were confirmed before the first attempt of command {@code commandNumber}. */
    void checkConfirmedBefore(long commandNumber) {
        for (var pending = firstPending; pending != null; pending = pending.next) {
            if (pending.commandCountAtConfirmation < commandNumber) {
                checkOmission(pending.signal);
            }
        }
    }

    boolean hasMissingEvents() {
        return Stream.iterate(firstPending, Objects::nonNull, pending -> pending.next)
                .anyMatch(
                        pending -> pending.commandCountAtConfirmation != UNCONFIRMED && requiresEvent(pending.signal));
    }

    private void checkOmission(Observation.Signal signal) {
        if (requiresEvent(signal)) {
            findings.report(Rule.SIGNAL_LOST, signal + " has no event, in the states " + listStates());
        }
    }

    /** Another leg or a command may have finished a playback first. */
    private boolean requiresEvent(Observation.Signal signal) {
        String eventType = getEventType(signal);
        return !eventType.equals(PLAYBACK_FINISHED)
                && !(signal.type().endsWith("hold") && holds.mayBeOverruled(signal))
                && listStates().stream().allMatch(state -> state != LegState.UNKNOWN && state.permitsEvent(eventType));
    }

    private static String getEventType(Observation.Signal signal) {
        return EVENT_TYPES.getOrDefault(signal.type(), "");
    }

    private List<LegState> listStates() {
        return Stream.of(LegState.values())
                .filter(state -> (stateBits & toBit(state)) != 0)
                .toList();
    }

    @SuppressWarnings("EnumOrdinal") // The bits are never stored.
    private static int toBit(LegState state) {
        return 1 << state.ordinal();
    }

    private static final class PendingSignal {
        final Observation.Signal signal;
        long commandCountAtConfirmation = UNCONFIRMED;

        @Nullable
        PendingSignal next;

        PendingSignal(Observation.Signal signal, @Nullable PendingSignal next) {
            this.signal = signal;
            this.next = next;
        }

        long getSequence() {
            return signal.signalSequence();
        }
    }
}
