package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.ShardEntry;

/** Checks the format version of a shard's stored data. */
public final class ShardFormat {
    /** The version of entries and snapshots. */
    public static final int FORMAT_VERSION = 3;

    private ShardFormat() {}

    public static ShardEntry parseEntry(ByteString payload) {
        ShardEntry entry = Messages.parseMessage(ShardEntry.parser(), payload);
        requireFormatVersion(entry.getFormatVersion());
        return entry;
    }

    static void requireFormatVersion(int version) {
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Shard data has format version " + version + ", and this release reads " + FORMAT_VERSION);
        }
    }
}
