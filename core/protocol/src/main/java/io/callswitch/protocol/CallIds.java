package io.callswitch.protocol;

/**
 * Call, leg and conference ids. A call id is {@code c<shard>-<number>}, with the shard in decimal and the number in
 * base 36. A leg id is the id of the call that created the leg, then {@code -<ordinal>}. A conference id is the id of
 * its first call with {@code f} for {@code c}.
 */
public final class CallIds {
    /** The result of parsing a string that is not an id. */
    public static final int INVALID = -1;

    private static final int NUMBER_RADIX = 36;
    private static final int MAX_SHARD_DIGITS = 5;
    private static final int MAX_NUMBER_DIGITS = 12;
    private static final int MAX_ORDINAL_DIGITS = 10;

    private CallIds() {}

    /** Returns the id of a shard's call. {@code number} starts at 1. */
    public static String formatCallId(int shard, long number) {
        return "c" + shard + "-" + Long.toString(number, NUMBER_RADIX);
    }

    public static String formatLegId(String callId, int ordinal) {
        return callId + "-" + ordinal;
    }

    public static String formatConferenceId(String callId) {
        return "f" + callId.substring(1);
    }

    /** Returns the id of a conference's first call, and any other id unchanged. */
    public static String resolveFirstCallId(String id) {
        return isConferenceId(id) ? "c" + id.substring(1) : id;
    }

    /** Returns the id of the call that created the leg, or {@code legId} itself if that is no leg id. */
    public static String parseCreatingCallId(String legId) {
        int separatorIndex = legId.lastIndexOf('-');
        String callId = legId.substring(0, Math.max(0, separatorIndex));
        long ordinal = parseCanonicalNumber(legId, separatorIndex + 1, legId.length(), 10, MAX_ORDINAL_DIGITS);
        return isCallId(callId) && ordinal > 0 ? callId : legId;
    }

    public static boolean isCallId(String id) {
        return hasPrefix(id, 'c') && parseTargetNumber(id) != INVALID;
    }

    public static boolean isConferenceId(String id) {
        return hasPrefix(id, 'f') && parseTargetNumber(id) != INVALID;
    }

    /** Returns the shard of a call, leg or conference id, or {@link #INVALID}. */
    public static int parseShard(String id) {
        if (!hasPrefix(id, 'c') && !hasPrefix(id, 'f')) {
            return INVALID;
        }
        return (int) parseCanonicalNumber(id, 1, id.indexOf('-'), 10, MAX_SHARD_DIGITS);
    }

    /** Returns the call number of a call, leg or conference id, or {@link #INVALID}. */
    public static long parseCallNumber(String id) {
        if (parseShard(id) == INVALID) {
            return INVALID;
        }
        int start = id.indexOf('-') + 1;
        int end = id.indexOf('-', start);
        return parseCanonicalNumber(id, start, end < 0 ? id.length() : end, NUMBER_RADIX, MAX_NUMBER_DIGITS);
    }

    /** Returns the call number of a call or conference id, or {@link #INVALID} for any other string. */
    public static long parseTargetNumber(String id) {
        long number = parseShard(id) == INVALID
                ? INVALID
                : parseCanonicalNumber(id, id.indexOf('-') + 1, id.length(), NUMBER_RADIX, MAX_NUMBER_DIGITS);
        return number > 0 ? number : INVALID;
    }

    private static boolean hasPrefix(String id, char prefix) {
        return !id.isEmpty() && id.charAt(0) == prefix;
    }

    /** Accepts no sign, leading zero or upper case, so that each number has exactly one spelling. */
    private static long parseCanonicalNumber(String text, int start, int end, int radix, int maxDigits) {
        int digitCount = end - start;
        if (digitCount < 1 || digitCount > maxDigits || (digitCount > 1 && text.charAt(start) == '0')) {
            return INVALID;
        }
        long number = 0;
        for (int index = start; index < end; index++) {
            int digit = parseDigit(text.charAt(index));
            if (digit >= radix) {
                return INVALID;
            }
            number = number * radix + digit;
        }
        return number;
    }

    /** Returns {@link #NUMBER_RADIX} for a character that is not a digit. */
    private static int parseDigit(char character) {
        if (character >= '0' && character <= '9') {
            return character - '0';
        }
        return character >= 'a' && character <= 'z' ? character - 'a' + 10 : NUMBER_RADIX;
    }
}
