package io.callswitch.shard.recovery;

import io.callswitch.protocol.recovery.Generation;

/** The indexes under which a shard publishes its entries. Unlike log indexes, they never repeat after a recovery. */
public final class PublicationIndexes {
    private PublicationIndexes() {}

    public static long fromLogIndex(long term, long logIndex) {
        return Generation.ofTerm(term).toPublicationIndex(logIndex);
    }

    /** Returns 0 if a recovery has occurred between {@code publicationIndex} and {@code term}. */
    public static long toLogIndex(long term, long publicationIndex) {
        return Generation.ofTerm(term).toLogIndex(publicationIndex);
    }
}
