package io.callswitch.checker;

import java.util.EnumSet;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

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
    private final NavigableMap<Long, PendingSignal> pendingSignals = new TreeMap<>();
    private final Set<LegState> statesSinceLastSignal = EnumSet.of(LegState.UNKNOWN);
    private long lastAppliedSequence;

    SignalTracker(Findings findings) {
        this.findings = findings;
    }

    static void checkType(String type) {
        if (!EVENT_TYPES.containsKey(type)) {
            throw new IllegalArgumentException("unknown signal type " + type);
        }
    }

    void addSignal(Observation.Signal signal) {
        if (signal.signalSequence() > lastAppliedSequence) {
            pendingSignals.putIfAbsent(signal.signalSequence(), new PendingSignal(signal, UNCONFIRMED));
        }
    }

    void confirmThrough(long signalSequence, long commandCount) {
        pendingSignals
                .headMap(signalSequence, true)
                .replaceAll((_, pending) ->
                        new PendingSignal(pending.signal, Math.min(pending.commandCountAtConfirmation, commandCount)));
    }

    boolean hasConfirmedSignals() {
        return !pendingSignals.isEmpty()
                && pendingSignals.firstEntry().getValue().commandCountAtConfirmation != UNCONFIRMED;
    }

    void resetState(LegState state) {
        statesSinceLastSignal.clear();
        statesSinceLastSignal.add(state);
    }

    void applyEvent(Event event, LegState newState) {
        long sequence = event.signalSequence();
        if (sequence == 0) {
            statesSinceLastSignal.add(newState);
            return;
        }
        if (sequence <= lastAppliedSequence) {
            findings.report(
                    Rule.SIGNAL_REPEATED, event + " applies signal " + sequence + " after " + lastAppliedSequence);
        }
        while (!pendingSignals.isEmpty() && pendingSignals.firstKey() <= sequence) {
            Observation.Signal signal = pendingSignals.pollFirstEntry().getValue().signal;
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
        for (PendingSignal pending : pendingSignals.values()) {
            if (pending.commandCountAtConfirmation < commandNumber) {
                checkOmission(pending.signal);
            }
        }
    }

    boolean hasMissingEvents() {
        return pendingSignals.values().stream()
                .anyMatch(
                        pending -> pending.commandCountAtConfirmation != UNCONFIRMED && requiresEvent(pending.signal));
    }

    private void checkOmission(Observation.Signal signal) {
        if (requiresEvent(signal)) {
            findings.report(Rule.SIGNAL_LOST, signal + " has no event, in the states " + statesSinceLastSignal);
        }
    }

    /** Another leg or a command may have finished a playback first. */
    private boolean requiresEvent(Observation.Signal signal) {
        String eventType = getEventType(signal);
        return !eventType.equals(PLAYBACK_FINISHED)
                && statesSinceLastSignal.stream()
                        .allMatch(state -> state != LegState.UNKNOWN && state.permitsEvent(eventType));
    }

    private static String getEventType(Observation.Signal signal) {
        return EVENT_TYPES.getOrDefault(signal.type(), "");
    }

    private record PendingSignal(Observation.Signal signal, long commandCountAtConfirmation) {}
}
