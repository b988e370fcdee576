package io.callswitch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.json.Names;

/** A value by which calls are found. The hash, which includes the constant's name, is part of the file format. */
public enum SearchField {
    NUMBER,
    AGENT_ID,
    QUEUE,
    INTERACTION_ID;

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Returns the form in which two values are compared. */
    String normalizeValue(String value) {
        return this == NUMBER ? Names.toComparableNumber(value) : value;
    }

    long hashValue(String value) {
        byte[] normalized = normalizeValue(value).getBytes(UTF_8);
        return hashRange(normalized, 0, normalized.length);
    }

    /** Like {@link #hashValue(String)}, with no allocation for a value in a usual form. It must not be empty. */
    long hashValue(byte[] array, int start, int end) {
        if (this != NUMBER || (Character.isLetter(array[start]) && array[end - 1] > ' ')) {
            return hashRange(array, start, end);
        }
        int digitsStart = array[start] == '+' && end - start > 1 ? start + 1 : start;
        for (int position = digitsStart; position < end; position++) {
            if (array[position] < '0' || array[position] > '9') {
                return hashValue(new String(array, start, end - start, UTF_8));
            }
        }
        return hashRange(array, digitsStart, end);
    }

    private long hashRange(byte[] array, int start, int end) {
        long hash = name().hashCode() * HASH_MULTIPLIER;
        for (int position = start; position < end; position++) {
            hash = (hash + array[position]) * HASH_MULTIPLIER;
        }
        return hash;
    }
}
