package io.callswitch.calls.command;

import static io.callswitch.calls.encoding.EventDraft.createLegEvent;

import io.callswitch.calls.CallEditor;
import io.callswitch.calls.CallEngine;
import io.callswitch.calls.CallReducer;
import io.callswitch.calls.CallSize;
import io.callswitch.calls.Calls;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.calls.signal.InputTime;
import io.callswitch.calls.signal.SignalTime;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Signal;
import java.util.concurrent.TimeUnit;

/** Sends DTMF digits, and gathers received ones. */
public final class Digits {
    /** The keys of a phone. */
    public static final String KEYS = "0123456789*#ABCD";

    /** What replaces a digit during a sensitive gather. */
    public static final String MASK = "X";

    private static final int DEFAULT_GATHER_TIMEOUT_MILLIS = 30_000;

    private Digits() {}

    /** Returns whether {@code digit} is one key, or the mask. */
    public static boolean isReceivable(String digit) {
        return digit.length() == 1 && (KEYS.contains(digit) || digit.equals(MASK));
    }

    /** Returns how many of all digits sent to {@code leg} its directive no longer has once it also has {@code digits}. */
    public static long countDroppedDigits(WireLeg leg, String digits) {
        return Math.max(0, leg.getSentDigitCount() + digits.length() - CallReducer.RETAINED_SENT_DIGIT_COUNT);
    }

    /** Returns whether {@code leg} is masked, or was at any time since {@code timeMicros}. */
    public static boolean wasMaskedSince(WireLeg leg, long timeMicros) {
        return leg.isMasked() || Math.max(leg.getUnmaskedAtMicros(), leg.getMaskingEndedAtMicros()) >= timeMicros;
    }

    public static void sendDigits(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        editor.emitResult(
                command,
                createLegEvent(EventType.DTMF_SENT, leg.getLegId())
                        .setPayload(EventPayload.ofText(command.getDigits())));
    }

    public static void startGather(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (leg.hasGather()) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " already runs gather "
                    + leg.getGather().getGatherId() + ".");
        }
        if (leg.hasMasking()) {
            editor.emitEvent(createClosingEvent(leg, Reason.STOPPED));
        }
        int timeoutMillis = command.getTimeoutMs() == 0 ? DEFAULT_GATHER_TIMEOUT_MILLIS : command.getTimeoutMs();
        Gather gather = Gather.newBuilder()
                .setGatherId(editor.formatNextEventId('g'))
                .setMaxDigits(command.getMaxDigits())
                .setTerminator(command.getTerminator())
                .setSensitive(command.getSensitive())
                .setStartedAtMicros(editor.getNowMicros())
                .setEarlierKeysApplied(hasAppliedEarlierKeys(editor, leg, command.getSensitive()))
                .setInterDigitTimeoutMs(command.getInterDigitTimeoutMs())
                .setDeadlineMicros(editor.getNowMicros() + TimeUnit.MILLISECONDS.toMicros(timeoutMillis))
                .build();
        editor.emitResult(
                        command,
                        createLegEvent(EventType.GATHER_STARTED, leg.getLegId())
                                .setPayload(EventPayload.ofGather(gather)))
                .setGatherId(gather.getGatherId());
        CallSize.requireWithinLimits(editor.getCall());
    }

    /** Ends the leg's gather, or the masking that continues after its timeout. */
    public static void stopGather(CallEditor editor, Command command) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), command.getLegId());
        if (!leg.hasGather() && !leg.hasMasking()) {
            throw Calls.createInvalidState("Leg " + leg.getLegId() + " has neither a gather nor masking.");
        }
        editor.emitResult(command, createClosingEvent(leg, Reason.STOPPED));
    }

    /** Masks a sensitive digit that a trunk sent in clear, as it does until the gather's directive reaches it. */
    public static String maskDigit(WireLeg leg, String digit, InputTime time) {
        if (precedesUnmasking(leg, time)) {
            return MASK;
        }
        Gather gather = leg.getCountingGather();
        return gather.getSensitive() && !digit.equals(gather.getTerminator()) ? MASK : digit;
    }

    /**
     * Returns whether the key that the trunk masked in {@code signal} was typed during a plain gather. Any other key may be meant
     * for a sensitive gather that the application could not start yet, because the end of the previous one was delayed too.
     */
    public static boolean needsWithheldDigit(WireLeg leg, Signal signal, InputTime time) {
        return signal.getDigitWithheld()
                && time.clusterMicros() != 0
                && leg.hasGather()
                && !leg.isMasked()
                && time.clusterMicros() >= leg.getGather().getStartedAtMicros()
                && !isAfterTimeout(leg, time)
                && !precedesUnmasking(leg, time);
    }

    public static String maskSpeech(WireLeg leg, String text, InputTime time) {
        // Unlike a digit, a transcript can follow the key that ended the masking although it occurred earlier.
        boolean masked =
                leg.isMasked() || precedesUnmasking(leg, time) || time.mayPrecede(leg, leg.getMaskingEndedAtMicros());
        return masked ? MASK : text;
    }

    /** Returns whether the time at which the owner applies {@code signal}, or a later one of {@code leg}, can change its masking or its gather. */
    public static boolean dependsOnReceiptTime(WireLeg leg, Signal signal, InputTime time) {
        return (time.clusterMicros() == 0 || signal.getClusterTimeMicros() == 0)
                && (signal.getOccurredAtMicros() == 0
                        || leg.isMasked()
                        || leg.getUnmaskedAtMicros() != 0
                        || leg.getMaskingEndedAtMicros() != 0);
    }

    /** Returns whether a digit belongs to the current gather or masking of {@code leg}. */
    public static boolean isCounted(WireLeg leg, InputTime time) {
        return (leg.hasGather() || leg.hasMasking()) && !precedesUnmasking(leg, time) && !precedesGather(leg, time);
    }

    /**
     * Returns whether a signal is the first with an impossible time since {@code leg} ran a gather of format 3. A delay can make
     * a later wrong time possible, and a correction that is taken from a delayed signal includes the delay.
     */
    public static boolean revealsUnreliableClock(WireLeg leg, long occurredAtMicros, long nowMicros) {
        return !leg.hasUnreliableClock()
                && (leg.getMaskingEndedAtMicros() != 0
                        || leg.getCountingGather().getStartedAtMicros() != 0)
                && SignalTime.resolveTime(leg, occurredAtMicros, nowMicros).clockCorrectionMicros()
                        != leg.getClockCorrectionMicros();
    }

    /** The manual trunk sends no progress reports, and a slow clock is assumed neither for a {@code sensitive} gather nor against evidence. */
    private static boolean hasAppliedEarlierKeys(CallEditor editor, WireLeg leg, boolean sensitive) {
        return !((sensitive || leg.hasVerifiedClock()) && leg.hasTrunk(Trunks.MANUAL))
                && !editor.mayLackSignals(leg, editor.getNowMicros() - EndTime.MAX_UNCONFIRMED_MICROS);
    }

    /**
     * A sensitive gather tolerates no clock skew, because an earlier key would end its masking too soon. Keys arrive in order, so
     * none precedes the gather once one has counted.
     */
    private static boolean precedesGather(WireLeg leg, InputTime time) {
        Gather gather = leg.getCountingGather();
        if (gather.getStartedAtMicros() > time.receivedAtMicros()
                || !gather.getDigits().isEmpty()) {
            return false;
        }
        long leadMicros = gather.getStartedAtMicros() - time.resolveMicros(leg);
        return leadMicros > SignalTime.MAX_CLOCK_SKEW_MICROS
                ? !gather.getEarlierKeysApplied()
                : leadMicros > 0 && gather.getSensitive();
    }

    /** Returns whether a delayed signal occurred before a command ended the masking. A future time is from a wrong clock. */
    private static boolean precedesUnmasking(WireLeg leg, InputTime time) {
        long unmaskedAtMicros = leg.getUnmaskedAtMicros();
        if (leg.getMaskingEndedAtMicros() != 0) {
            return time.mayPrecede(leg, unmaskedAtMicros);
        }
        // The events of a gather of format 2 must reduce to the same state in every release.
        return unmaskedAtMicros != 0
                && unmaskedAtMicros <= time.receivedAtMicros() + SignalTime.MAX_CLOCK_SKEW_MICROS
                && time.resolveMicros(leg) < unmaskedAtMicros;
    }

    /** Finishes the leg's gather or masking if {@code digit}, whose event is already emitted, completes it. */
    public static void finishGatherIfComplete(CallEditor editor, String legId, String digit, InputTime time) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), legId);
        Gather gather = leg.getCountingGather();
        boolean terminated = digit.equals(gather.getTerminator());
        if (!terminated && gather.getDigits().length() < gather.getMaxDigits()) {
            return;
        }
        EventDraft event = createClosingEvent(leg, terminated ? Reason.TERMINATOR : Reason.MAX_DIGITS);
        if (gather.getSensitive() && gather.getStartedAtMicros() != 0) {
            long keyMicros =
                    Math.min(Math.max(time.resolveMicros(leg), gather.getStartedAtMicros()), time.receivedAtMicros());
            event.setPayload(EventPayload.ofGather(
                    gather.toBuilder().setLastKeyMicros(keyMicros).build()));
        }
        editor.emitEvent(event);
    }

    /** Returns whether the gather of {@code leg} would have timed out before a signal, had no signal been delayed. */
    public static boolean isAfterTimeout(WireLeg leg, InputTime time) {
        Gather gather = leg.getGather();
        long signalMicros = time.resolveMicros(leg);
        return CallEngine.isDue(getTimeoutMicros(gather), Math.min(signalMicros, time.receivedAtMicros()));
    }

    /** Returns whether {@code call} reaches its maximum duration before the gather of {@code leg} times out. */
    public static boolean outlastsCall(WireCall call, WireLeg leg) {
        return CallEngine.isDue(call.getEndDeadlineMicros(), getTimeoutMicros(leg.getGather()) - 1);
    }

    private static long getTimeoutMicros(Gather gather) {
        return Calls.selectEarlierDeadline(gather.getDeadlineMicros(), gather.getTypingDeadlineMicros());
    }

    /** Finishes a gather whose deadline has passed. The caller may still be typing, so a sensitive one keeps masking. */
    public static void expireGather(CallEditor editor, WireLeg leg) {
        Gather gather = leg.getGather();
        editor.emitEvent(createLegEvent(EventType.GATHER_FINISHED, leg.getLegId())
                .setPayload(EventPayload.ofGather(gather.toBuilder()
                        .setMaskingContinues(gather.getSensitive())
                        .build()))
                .setReason(
                        Calls.selectEarlierDeadline(leg.getGatherDeadlineMicros(), gather.getTypingDeadlineMicros())
                                        == gather.getDeadlineMicros()
                                ? Reason.TIMEOUT
                                : Reason.INTER_DIGIT_TIMEOUT));
    }

    /** A timeout before {@code end} has not fired if it waited for the signal or timer that ends {@code leg}. */
    public static void finishGatherAtHangup(CallEditor editor, WireLeg leg, EndTime end) {
        boolean usesTypingTime = end.micros() < editor.getNowMicros() && mayHaveDelayedKey(editor, leg);
        long timeoutMicros = usesTypingTime ? getTimeoutMicros(leg.getGather()) : leg.getGatherDeadlineMicros();
        if (!end.estimated() && timeoutMicros < Math.min(end.micros(), editor.getNowMicros())) {
            expireGather(editor, leg);
        } else {
            editor.emitEvent(createClosingEvent(leg, Reason.HANGUP));
        }
    }

    /** Returns false if only a clock that may be slow dates the last key of {@code leg} before its receipt. */
    private static boolean mayHaveDelayedKey(CallEditor editor, WireLeg leg) {
        if (!leg.hasTrunk(Trunks.MANUAL)) {
            return true;
        }
        Gather gather = leg.getGather();
        long keyMicros =
                gather.getTypingDeadlineMicros() - TimeUnit.MILLISECONDS.toMicros(gather.getInterDigitTimeoutMs());
        return leg.hasVerifiedClock() || editor.mayHaveDelayedSignal(leg, keyMicros);
    }

    private static EventDraft createClosingEvent(WireLeg leg, Reason reason) {
        return createLegEvent(leg.hasMasking() ? EventType.MASKING_STOPPED : EventType.GATHER_FINISHED, leg.getLegId())
                .setPayload(EventPayload.ofGather(leg.getCountingGather()))
                .setReason(reason);
    }
}
