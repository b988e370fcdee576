package io.callswitch.protocol;

/**
 * A group starts in generation 0, and each recovery from the loss of its majority gives it a higher one. Every counter
 * continues in a range that belongs to the generation, so no value that a lost replica may have used is used again.
 */
public final class Generations {
    /** Keeps offsets below 2^53, which every JSON parser reads exactly. */
    public static final int MAX_GENERATION = 800;

    private static final long TERMS_PER_GENERATION = 1_000_000_000L;
    private static final long OFFSETS_PER_GENERATION = 10_000_000_000_000L;
    private static final int CALL_NUMBER_BITS = 36;
    private static final int LOG_INDEX_BITS = 48;

    private Generations() {}

    public static int getGeneration(long term) {
        return (int) (term / TERMS_PER_GENERATION);
    }

    /** Returns the start of a generation's terms, consumer epochs and controller versions. */
    public static long getFirstTerm(int generation) {
        return generation * TERMS_PER_GENERATION;
    }

    public static long getOffsetBase(int generation) {
        return generation * OFFSETS_PER_GENERATION;
    }

    public static long getCallNumberBase(int generation) {
        return (long) generation << CALL_NUMBER_BITS;
    }

    /** Returns the index under which a shard publishes the entry of {@code term} at {@code logIndex}. */
    public static long toPublicationIndex(long term, long logIndex) {
        return ((long) getGeneration(term) << LOG_INDEX_BITS) + logIndex;
    }

    /** Returns the log index of {@code publicationIndex}, or 0 if that is of an earlier generation than {@code term}. */
    public static long toLogIndex(long term, long publicationIndex) {
        return Math.max(0, publicationIndex - toPublicationIndex(term, 0));
    }
}
