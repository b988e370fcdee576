package io.callswitch.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.callswitch.calls.json.ComparableNumber;
import java.util.List;
import java.util.function.Predicate;

/** A value by which calls are found. The hash, which includes the constant's name, is part of the file format. */
public enum SearchField {
    NUMBER,
    AGENT_ID,
    QUEUE,
    INTERACTION_ID,
    /** The default tenant has no value, so its search reads the other tenants' candidates too. */
    TENANT;

    /** The fields that a client may name. */
    public static final List<SearchField> QUERY_FIELDS = List.of(NUMBER, AGENT_ID, QUEUE, INTERACTION_ID);

    private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

    /** Returns a test for the stored values that a search for {@code value} finds. */
    Predicate<String> createMatcher(String value) {
        if (this != NUMBER) {
            return value::equals;
        }
        ComparableNumber number = ComparableNumber.parseNumber(value);
        return stored -> number.matchesNumber(ComparableNumber.parseNumber(stored));
    }

    /** Values that match have one hash. */
    long hashValue(String value) {
        byte[] hashed = (this == NUMBER ? ComparableNumber.parseNumber(value).getSuffix() : value).getBytes(UTF_8);
        return hashRange(hashed, 0, hashed.length);
    }

    /** Like {@link #hashValue(String)}, with no allocation for a value in a usual form. It must not be empty. */
    long hashValue(byte[] array, int start, int end) {
        if (this != NUMBER
                || (Character.isLetter(array[start]) && array[end - 1] > ' ' && !hasScheme(array, start, end))) {
            return hashRange(array, start, end);
        }
        int digitsStart = array[start] == '+' && end - start > 1 ? start + 1 : start;
        for (int position = digitsStart; position < end; position++) {
            if (array[position] < '0' || array[position] > '9') {
                return hashValue(new String(array, start, end - start, UTF_8));
            }
        }
        return hashRange(array, Math.max(digitsStart, end - ComparableNumber.SUFFIX_LENGTH), end);
    }

    /** Holds for {@code sip:}, {@code sips:} and {@code tel:}. */
    private static boolean hasScheme(byte[] array, int start, int end) {
        return end - start > 4 && (array[start + 3] == ':' || array[start + 4] == ':');
    }

    private long hashRange(byte[] array, int start, int end) {
        long hash = name().hashCode() * HASH_MULTIPLIER;
        for (int position = start; position < end; position++) {
            hash = (hash + array[position]) * HASH_MULTIPLIER;
        }
        return hash;
    }
}
