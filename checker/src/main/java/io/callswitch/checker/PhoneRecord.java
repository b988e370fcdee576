package io.callswitch.checker;

import java.util.List;

/**
 * A phone's own account of one finished leg. Times count from the Unix epoch.
 *
 * @param answeredAtMicros the {@code occurred_at} of its answer signal, or 0 if it sent none
 * @param hungUpAtMicros the {@code occurred_at} of its hangup signal, or 0 if it sent none
 * @param heardPlaybackIds one id for each time that it started a playback
 */
public record PhoneRecord(String legId, long answeredAtMicros, long hungUpAtMicros, List<String> heardPlaybackIds) {
    public PhoneRecord {
        heardPlaybackIds = List.copyOf(heardPlaybackIds);
    }
}
