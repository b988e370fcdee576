package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.ShardSnapshot;
import io.callswitch.shard.proto.SortedPairs;
import io.callswitch.shard.proto.StoredCreations;

/** The version and encoding of a shard's stored data. */
public final class ShardFormat {
    /** The version of entries and snapshots. */
    public static final int FORMAT_VERSION = 4;

    private ShardFormat() {}

    /** The result shares the closed calls and the creation ids, which are most of a snapshot's megabytes. */
    static ByteString encodeSnapshot(ShardSnapshot snapshot) {
        ByteString encoded =
                snapshot.toBuilder().clearClosedCalls().clearCreations().build().toByteString();
        for (StoredCreations creations : snapshot.getCreationsList()) {
            ByteString pairs = WireWriter.wrapField(
                    SortedPairs.PAIRS_FIELD_NUMBER, creations.getEntries().getPairs());
            ByteString bucket = creations.toBuilder()
                    .clearEntries()
                    .build()
                    .toByteString()
                    .concat(WireWriter.wrapField(StoredCreations.ENTRIES_FIELD_NUMBER, pairs));
            encoded = encoded.concat(WireWriter.wrapField(ShardSnapshot.CREATIONS_FIELD_NUMBER, bucket));
        }
        return encoded.concat(WireWriter.wrapField(ShardSnapshot.CLOSED_CALLS_FIELD_NUMBER, snapshot.getClosedCalls()));
    }

    static void requireFormatVersion(int version) {
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Shard data has format version " + version + ", and this release reads " + FORMAT_VERSION);
        }
    }

    /** Throws unless {@code input} is read to its end, since a replica that skipped an unknown field would diverge. */
    static void requireEnd(String messageName, WireReader input) {
        if (input.getRemainingBytes() != 0) {
            throw Messages.createUnknownFieldError(messageName, input.peekField());
        }
    }
}
