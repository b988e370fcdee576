package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.Parser;
import io.callswitch.shard.proto.ShardEntry;

/** Decodes the messages that a shard stored. */
public final class Messages {
    /** The version of entries and snapshots. */
    public static final int FORMAT_VERSION = 2;

    private Messages() {}

    /** Decodes checksummed bytes, so a failure is a defect and stops the node. */
    public static <M> M parseMessage(Parser<M> parser, ByteString bytes) {
        try {
            var input = bytes.newCodedInput();
            input.enableAliasing(true);
            return parser.parseFrom(input);
        } catch (InvalidProtocolBufferException exception) {
            throw new IllegalStateException(
                    "A stored shard message of " + bytes.size() + " bytes is malformed", exception);
        }
    }

    public static ShardEntry parseEntry(ByteString payload) {
        ShardEntry entry = parseMessage(ShardEntry.parser(), payload);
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
