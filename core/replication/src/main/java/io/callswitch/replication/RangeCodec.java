package io.callswitch.replication;

import com.google.protobuf.ByteString;
import org.jspecify.annotations.Nullable;

/**
 * Replaces a payload on the wire with references to bytes that each replica gets from elsewhere. A follower restores the
 * whole payload before it appends the entry. So a range commits only once a majority has synced its bytes, and Raft's safety argument holds unchanged.
 */
public interface RangeCodec {
    /** Returns the short form of the payload that this leader proposed at {@code index}, or null. */
    @Nullable
    ByteString findRanges(long index);

    /** Returns whether {@link #expandPayload} has all bytes. If not, fetches them and then runs {@code retry}. */
    boolean prepareExpansion(ByteString payload, Runnable retry);

    /** Returns the whole payload, which is {@code payload} unless that is a short form. */
    ByteString expandPayload(ByteString payload);
}
