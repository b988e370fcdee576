package io.callswitch.calls.signal;

import static io.callswitch.calls.encoding.EventDraft.createEvent;

import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.Digits;
import io.callswitch.calls.encoding.EventDraft;
import io.callswitch.calls.encoding.EventPayload;
import io.callswitch.calls.legacy.TimedInput;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Gather;
import io.callswitch.protocol.proto.Signal;

/**
 * A key or speech of {@code leg}, and what is saved of it.
 *
 * @param timed the order against the gathers that precede format 4
 */
record PhoneInput(WireLeg leg, Signal signal, TimedInput timed) {
    /** Returns whether the key counts toward the leg's gather or masking. */
    boolean isCounted() {
        if (!leg.hasGather() && !leg.hasMasking()) {
            return false;
        }
        Gather gather = leg.getCountingGather();
        return gather.getStartVersion() == 0
                ? timed.isCounted(leg)
                : SignalOrder.isCounted(leg, gather, signal) && !timed.precedesUnmasking(leg);
    }

    /** Returns the key as it is saved. A trunk sends it in clear until the directive of a sensitive gather arrives. */
    String maskDigit() {
        boolean masked = leg.isMasked()
                ? !signal.getDigit().equals(leg.getCountingGather().getTerminator()) || !isCounted()
                : SignalOrder.precedesUnmasking(leg, signal) || timed.precedesUnmasking(leg);
        return masked ? Digits.MASK : signal.getDigit();
    }

    EventDraft createKeyEvent() {
        EventDraft event = createEvent(EventType.DTMF_RECEIVED).setPayload(EventPayload.ofText(maskDigit()));
        if (!leg.hasGather() && !leg.hasMasking()) {
            return event;
        }
        Gather gather = leg.getCountingGather();
        return gather.getStartVersion() == 0
                ? event.setTypedAt(timed.clusterMicros())
                : event.setGatherId(isCounted() ? gather.getGatherId() : "");
    }

    EventDraft createSpeechEvent() {
        boolean masked = leg.isMasked() || SignalOrder.precedesUnmasking(leg, signal) || timed.masksSpeech(leg);
        return createEvent(EventType.SPEECH_TRANSCRIBED)
                .setPayload(EventPayload.ofText(masked ? Digits.MASK : signal.getText()));
    }
}
