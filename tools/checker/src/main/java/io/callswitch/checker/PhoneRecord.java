package io.callswitch.checker;

import com.fasterxml.jackson.annotation.JsonCreator;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A phone's own account of one finished leg. Times count from the Unix epoch.
 *
 * @param answeredAtMicros the {@code occurred_at} of its answer signal, or 0 if it sent none
 * @param hungUpAtMicros the {@code occurred_at} of its hangup signal, or 0 if it sent none
 * @param releasedAtMicros when its trunk released it, or 0 if that time cannot be compared with the cluster's
 * @param heardPlaybackIds one id for each time that it started a playback
 * @param unused whether its trunk first learned of the leg from its release, and so has no record that could correct a bill
 */
public record PhoneRecord(
        String legId,
        long answeredAtMicros,
        long hungUpAtMicros,
        long releasedAtMicros,
        List<String> heardPlaybackIds,
        boolean unused) {
    public PhoneRecord(
            String legId,
            long answeredAtMicros,
            long hungUpAtMicros,
            long releasedAtMicros,
            List<String> heardPlaybackIds) {
        this(legId, answeredAtMicros, hungUpAtMicros, releasedAtMicros, heardPlaybackIds, /* unused= */ false);
    }

    public PhoneRecord {
        heardPlaybackIds = List.copyOf(heardPlaybackIds);
    }

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static PhoneRecord parseRecord(JsonNode json) {
        RequiredFields fields = HistoryFile.MAPPER.treeToValue(json, RequiredFields.class);
        return new PhoneRecord(
                fields.legId(),
                fields.answeredAtMicros(),
                fields.hungUpAtMicros(),
                json.path("released_at_micros").asLong(0),
                fields.heardPlaybackIds(),
                json.path("unused").asBoolean(false));
    }

    private record RequiredFields(
            String legId, long answeredAtMicros, long hungUpAtMicros, List<String> heardPlaybackIds) {}
}
