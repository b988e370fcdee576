package io.callswitch.delivery.filter;

/** The hashes in the signatures of a page's events. A filter with none of them skips the page without scanning it. */
public final class PageSummary {
    private static final int BITS_PER_EVENT = 32;

    private final long[] words;
    private final boolean hasOverflow;

    public PageSummary(long[] signatures) {
        words = new long[Math.ceilDiv(signatures.length * BITS_PER_EVENT + 1, Long.SIZE)];
        boolean overflow = false;
        for (long signature : signatures) {
            overflow |= signature == Signatures.OVERFLOW;
            for (long remainder = signature; remainder != Signatures.EMPTY; remainder >>>= Signatures.HASH_BITS) {
                int hash = (int) remainder & Signatures.HASH_MASK;
                words[getWordIndex(hash)] |= 1L << (hash % Long.SIZE);
            }
        }
        hasOverflow = overflow;
    }

    boolean mayContainHash(int hash) {
        return hasOverflow || (words[getWordIndex(hash)] & (1L << (hash % Long.SIZE))) != 0;
    }

    private int getWordIndex(int hash) {
        return hash / Long.SIZE % words.length;
    }
}
