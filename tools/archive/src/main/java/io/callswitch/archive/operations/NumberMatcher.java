package io.callswitch.archive.operations;

import io.callswitch.archive.ArchiveException;
import io.callswitch.archive.format.EventFields;
import io.callswitch.archive.index.IndexKeys;
import io.callswitch.calls.json.ComparableNumber;

/** Matches one number by the rule of the cluster's history. Thread-safe. */
final class NumberMatcher {
    private final ComparableNumber number;

    /** The digits of the number's suffix, four bits each, or -1 if it has other characters. */
    private final int suffixDigits;

    private final int suffixMask;

    NumberMatcher(String text) {
        if (text.isBlank()) {
            throw new ArchiveException("the number is empty.");
        }
        number = ComparableNumber.parseNumber(text);
        String suffix = number.getSuffix();
        boolean hasOnlyDigits = suffix.matches("[0-9]+");
        suffixDigits = hasOnlyDigits ? Integer.parseInt(suffix, 16) : -1;
        suffixMask = (1 << (4 * suffix.length())) - 1;
    }

    long getKey() {
        return IndexKeys.hashNumber(number);
    }

    boolean matchesNumber(String text) {
        return number.matchesNumber(ComparableNumber.parseNumber(text));
    }

    boolean matchesEvent(EventFields event) {
        return event.numbers().stream().anyMatch(this::matchesNumber);
    }

    /**
     * Returns false only if the line cannot match. A match has the suffix's digits in a row, unless
     * normalization changes them, which needs an escape, a character beyond ASCII or a {@code (0)}.
     */
    boolean mayMatchLine(byte[] bytes, int start, int end) {
        if (suffixDigits < 0) {
            return true;
        }
        int digits = 0;
        for (int index = start; index < end; index++) {
            byte character = bytes[index];
            if (character >= '0' && character <= '9') {
                digits = digits << 4 | (character - '0');
                if ((digits & suffixMask) == suffixDigits) {
                    return true;
                }
            } else if (character == '\\' || character == '(' || character < 0) {
                return true;
            }
        }
        return false;
    }
}
