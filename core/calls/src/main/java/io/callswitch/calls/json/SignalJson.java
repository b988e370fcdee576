package io.callswitch.calls.json;

import static io.callswitch.calls.json.RequestJson.createInvalidRequest;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.command.Digits;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Signal;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.concurrent.TimeUnit;

/** Parses posted signals and renders their responses. An invalid signal throws {@link ProblemException}. Thread-safe. */
public final class SignalJson {
    private SignalJson() {}

    /** Parses the body of {@code POST /v1/calls/{call_id}/signals}. */
    public static Signal parseSignal(String callId, RequestObject body) {
        var fields = new FieldReader(body);
        Signal.Builder signal = Signal.newBuilder()
                .setCallId(callId)
                .setType(fields.requireEnum("type", EnumNames.SIGNAL_TYPES))
                .setLegId(fields.requireName("leg_id"))
                .setSignalSequence(fields.requirePositiveInteger("signal_sequence", Long.MAX_VALUE))
                .setUserData(fields.readText("user_data"));
        String occurredAt = fields.readName("occurred_at");
        if (!occurredAt.isEmpty()) {
            signal.setOccurredAtMicros(parseTimeMicros(occurredAt));
        }
        signal.setCallSequence(fields.readPositiveInteger("sequence", Long.MAX_VALUE));
        if (signal.getCallSequence() != 0 && CallIds.isConferenceId(callId)) {
            throw createInvalidRequest(
                    "sequence counts the events of one call, so the signal must address a call_id, not the conference_id "
                            + callId + ".");
        }
        switch (signal.getType()) {
            case DTMF -> signal.setDigit(readDigit(fields));
            case SPEECH -> signal.setText(fields.requireText("text"));
            case PLAYBACK_FINISHED -> signal.setPlaybackId(fields.requireName("playback_id"));
            case HANGUP -> signal.setCause(fields.readCause());
            case RINGING,
                    ANSWER,
                    HOLD,
                    UNHOLD,
                    MEDIA_CHANGED,
                    PLAYBACK_FAILED,
                    RECORDING_FAILED,
                    TYPE_UNSPECIFIED,
                    UNRECOGNIZED -> {}
        }
        // A client may add a request id to every POST. It is unused here, since signal_sequence de-duplicates.
        fields.readText("request_id");
        fields.rejectUnknownFields();
        return signal.build();
    }

    /** Returns the body of the response that confirms {@code signal}, which is the same for a repeat. */
    public static byte[] renderConfirmation(Signal signal) {
        return JsonOutput.renderObject(output -> {
            output.writeString("leg_id", signal.getLegId());
            output.writeNumber("signal_sequence", signal.getSignalSequence());
        });
    }

    private static String readDigit(FieldReader fields) {
        String digit = fields.requireText("digit");
        if (!Digits.isReceivable(digit)) {
            throw createInvalidRequest(
                    "digit must be one of the characters " + Digits.KEYS + ", or " + Digits.MASK + " if it is masked.");
        }
        return digit;
    }

    private static long parseTimeMicros(String text) {
        long timeMicros;
        try {
            timeMicros = TimeUnit.MICROSECONDS.convert(Duration.between(Instant.EPOCH, Instant.parse(text)));
        } catch (DateTimeParseException _) {
            throw createInvalidRequest("occurred_at must be an RFC 3339 time, such as 2027-01-08T09:00:00Z.");
        }
        if (timeMicros <= 0 || timeMicros > CallLimits.MAX_TIME_MICROS) {
            throw createInvalidRequest("occurred_at must be after 1970-01-01T00:00:00Z and before the year 10000.");
        }
        return timeMicros;
    }
}
