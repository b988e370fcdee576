package io.callswitch.shard.state;

import com.google.protobuf.ByteString;

/**
 * The fields of a {@link SavedOutcome}.
 *
 * @param idTimeMicros the result of {@link RequestIds#parseTimeMicros}
 * @param body the result or rejection, or empty for a creation
 */
public record NewOutcome(
        Kind kind,
        long key,
        int fingerprint,
        long callNumber,
        long conferenceNumber,
        long idTimeMicros,
        ByteString body,
        int applicationKey) {
    /** What a command came to. */
    public enum Kind {
        CREATION,
        SUCCESS,
        REJECTION
    }
}
