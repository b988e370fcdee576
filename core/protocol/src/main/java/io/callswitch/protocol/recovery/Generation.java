package io.callswitch.protocol.recovery;

/**
 * The part of a group's history between two disaster recoveries. Each generation has its own range of terms and of
 * publication indexes, so no value that a lost replica may have used is used again.
 */
public record Generation(int number) {
    /** The generation of a group that was never recovered. */
    public static final Generation INITIAL = new Generation(0);

    /** With this limit, {@link CounterRange} keeps offsets below 2^53. */
    public static final int MAX_RECOVERY_COUNT = 800;

    /** Release 0.1.0 used the numbers up to this one. */
    private static final int LAST_LEGACY_NUMBER = 800;

    private static final long TERMS_PER_GENERATION = 1_000_000_000L;
    private static final int LOG_INDEX_BITS = 48;

    public static Generation ofTerm(long term) {
        return new Generation((int) (term / TERMS_PER_GENERATION));
    }

    public boolean isBefore(Generation other) {
        return number < other.number;
    }

    public boolean hasNext() {
        return number < LAST_LEGACY_NUMBER + MAX_RECOVERY_COUNT;
    }

    public Generation getNext() {
        return new Generation(Math.max(number, LAST_LEGACY_NUMBER) + 1);
    }

    /** Returns whether a recovery by a release after 0.1.0 has started this generation. */
    public boolean isAfterLegacyGenerations() {
        return number > LAST_LEGACY_NUMBER;
    }

    /** Returns the start of this generation's terms, consumer epochs and controller versions. */
    public long getFirstTerm() {
        return number * TERMS_PER_GENERATION;
    }

    /** Returns the index under which a shard publishes this generation's entry at {@code logIndex}. */
    public long toPublicationIndex(long logIndex) {
        return ((long) number << LOG_INDEX_BITS) + logIndex;
    }

    /** Returns the log index of {@code publicationIndex}, or 0 if that is of an earlier generation. */
    public long toLogIndex(long publicationIndex) {
        return Math.max(0, publicationIndex - toPublicationIndex(0));
    }
}
