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
import io.callswitch.calls.legacy.TimedInput;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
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
        Gather.Builder gather = Gather.newBuilder()
                .setGatherId(editor.formatNextEventId('g'))
                .setMaxDigits(command.getMaxDigits())
                .setTerminator(command.getTerminator())
                .setSensitive(command.getSensitive())
                .setInterDigitTimeoutMs(command.getInterDigitTimeoutMs())
                .setDeadlineMicros(editor.getNowMicros() + TimeUnit.MILLISECONDS.toMicros(timeoutMillis));
        if (editor.canWriteFormat4()) {
            gather.setStartVersion(editor.getCall().getDirectiveVersion() + 1);
        } else {
            TimedInput.startGather(gather, leg, editor.getNowMicros());
        }
        editor.emitResult(
                        command,
                        createLegEvent(EventType.GATHER_STARTED, leg.getLegId())
                                .setPayload(EventPayload.ofGather(gather.build())))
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

    /** Finishes the leg's gather or masking if {@code digit}, whose event is already emitted, completes it. */
    public static void finishGatherIfComplete(CallEditor editor, String legId, String digit, long keyMicros) {
        WireLeg leg = Calls.requireLeg(editor.getCall(), legId);
        Gather gather = leg.getCountingGather();
        boolean terminated = digit.equals(gather.getTerminator());
        if (!terminated && gather.getDigits().length() < gather.getMaxDigits()) {
            return;
        }
        editor.emitEvent(createClosingEvent(leg, terminated ? Reason.TERMINATOR : Reason.MAX_DIGITS)
                .setPayload(
                        EventPayload.ofGather(TimedInput.completeGather(gather, keyMicros, editor.getNowMicros()))));
    }

    /** Returns whether the gather of {@code leg} would have timed out by {@code timeMicros}, had no signal been delayed. */
    public static boolean isAfterTimeout(WireLeg leg, long timeMicros) {
        return CallEngine.isDue(getTimeoutMicros(leg.getGather()), timeMicros);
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
        boolean usesTypingTime = end.micros() < editor.getNowMicros() && !leg.hasTrunk(Trunks.MANUAL);
        long timeoutMicros = usesTypingTime ? getTimeoutMicros(leg.getGather()) : leg.getGatherDeadlineMicros();
        if (!end.estimated() && timeoutMicros < Math.min(end.micros(), editor.getNowMicros())) {
            expireGather(editor, leg);
        } else {
            editor.emitEvent(createClosingEvent(leg, Reason.HANGUP));
        }
    }

    private static EventDraft createClosingEvent(WireLeg leg, Reason reason) {
        return createLegEvent(leg.hasMasking() ? EventType.MASKING_STOPPED : EventType.GATHER_FINISHED, leg.getLegId())
                .setPayload(EventPayload.ofGather(leg.getCountingGather()))
                .setReason(reason);
    }
}
