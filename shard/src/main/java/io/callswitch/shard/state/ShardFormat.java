package io.callswitch.shard.state;

/** Checks the format version of a shard's stored data. */
public final class ShardFormat {
    /** The version of entries and snapshots. */
    public static final int FORMAT_VERSION = 4;

    private ShardFormat() {}

    static void requireFormatVersion(int version) {
        if (version != FORMAT_VERSION) {
            throw new IllegalStateException(
                    "Shard data has format version " + version + ", and this release reads " + FORMAT_VERSION);
        }
    }
}
