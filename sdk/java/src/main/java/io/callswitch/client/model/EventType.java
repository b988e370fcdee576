package io.callswitch.client.model;

import java.util.Arrays;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Collectors;

/** The event types that this SDK knows. {@link Event#getTypeName} also returns the names of newer ones. */
public enum EventType {
    CALL_CREATED,
    CALL_ENDED,
    CALL_JOINED,
    CALL_SPLIT,
    CALL_ATTRIBUTES_CHANGED,
    CALL_ENQUEUED,
    CALL_DEQUEUED,
    LEG_CREATED,
    LEG_RINGING,
    LEG_ANSWERED,
    LEG_HELD,
    LEG_UNHELD,
    LEG_MUTED,
    LEG_UNMUTED,
    LEG_ROLE_CHANGED,
    LEG_MEDIA_CHANGED,
    LEG_UPDATED,
    FALLBACK_SET,
    FALLBACK_STARTED,
    FALLBACK_SKIPPED,
    LEG_HANGUP,
    BILL_CORRECTED,
    PLAYBACK_STARTED,
    PLAYBACK_FINISHED,
    GATHER_STARTED,
    GATHER_FINISHED,
    MASKING_STOPPED,
    DTMF_SENT,
    DTMF_RECEIVED,
    SPEECH_TRANSCRIBED,
    RECORDING_STARTED,
    RECORDING_PAUSED,
    RECORDING_RESUMED,
    RECORDING_STOPPED,
    UNKNOWN;

    private static final Map<String, EventType> BY_NAME =
            Arrays.stream(values()).collect(Collectors.toMap(EventType::getName, type -> type));

    private final String typeName = name().toLowerCase(Locale.ROOT).replaceFirst("_", ".");

    /** Returns the type with the API name {@code typeName}, or {@link #UNKNOWN}. */
    public static EventType fromName(String typeName) {
        return BY_NAME.getOrDefault(typeName, UNKNOWN);
    }

    /** Returns the API name, such as {@code leg.answered}. */
    public String getName() {
        return typeName;
    }
}
