package io.callswitch.calls.json;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.ProblemException;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.LongNode;

/** Finds the tokens of a {@link RequestObject}. A string is <i>plain</i> if it is valid UTF-8 with no escape or control character. */
final class JsonScanner {
    private static final byte[] BYTE_ORDER_MARK = {(byte) 0xEF, (byte) 0xBB, (byte) 0xBF};
    private static final int END = -1;

    /** Any number of this many digits fits in a {@code long}. */
    private static final int MAX_LONG_DIGITS = 18;

    private final byte[] bytes;
    private int position;

    JsonScanner(byte[] bytes) {
        this.bytes = bytes;
        this.position = Arrays.mismatch(bytes, BYTE_ORDER_MARK) == BYTE_ORDER_MARK.length ? BYTE_ORDER_MARK.length : 0;
    }

    byte[] getArray() {
        return bytes;
    }

    int getPosition() {
        return position;
    }

    /** Skips white space, and returns the offset of the next token. */
    int findToken() {
        while (position < bytes.length && isWhiteSpace(bytes[position])) {
            position++;
        }
        return position;
    }

    /** Returns the first byte of the next token. */
    int peekToken() {
        return findToken() < bytes.length ? Byte.toUnsignedInt(bytes[position]) : END;
    }

    boolean skipIfNext(char token) {
        boolean found = peekToken() == token;
        position += found ? 1 : 0;
        return found;
    }

    void requireNext(char token) {
        if (!skipIfNext(token)) {
            throw createUnexpectedToken("'" + token + "'");
        }
    }

    void requireEnd() {
        if (peekToken() != END) {
            throw createUnexpectedToken("the end");
        }
    }

    /** {@code depth} is 1 for the outermost object. */
    void startObject(int depth) {
        requireWithinDepthLimit(depth);
        requireNext('{');
    }

    /** Returns whether the string is plain. Any other one is not validated. */
    boolean skipString() {
        requireNext('"');
        int start = position;
        int end = JsonBuffer.skipPlainAscii(bytes, start);
        boolean plain = true;
        boolean ascii = true;
        while (end < bytes.length && bytes[end] != '"') {
            byte next = bytes[end++];
            if (next == '\\') {
                plain = false;
                end++;
            } else if (next < ' ') {
                plain &= next < 0;
                ascii = false;
            }
        }
        position = Math.min(end, bytes.length);
        requireNext('"');
        return plain
                && (ascii
                        || UnsafeByteOperations.unsafeWrap(bytes, start, end - start)
                                .isValidUtf8());
    }

    /** Reads a value within {@code depth} objects, and returns null if it is a plain string. */
    @Nullable
    JsonNode readValueUnlessPlainString(int depth) {
        int start = findToken();
        if (peekToken() == '"') {
            return skipString() ? null : RequestJson.parseValue(bytes, start, position);
        }
        JsonNode strings = readPlainStrings(depth);
        if (strings != null) {
            return strings;
        }
        position = start;
        skipValue(depth);
        long number = parseNaturalNumber(start);
        if (number > 0) {
            return LongNode.valueOf(number);
        }
        // The parser would take any other start for a byte order mark, or for an empty document.
        if (position == start || bytes[start] < 0) {
            throw createUnexpectedToken("a value");
        }
        return RequestJson.parseValue(bytes, start, position);
    }

    /** Returns null unless the next value is an array of one or more plain strings. */
    private @Nullable JsonNode readPlainStrings(int depth) {
        if (depth == RequestJson.MAX_NESTING_DEPTH || !skipIfNext('[')) {
            return null;
        }
        ArrayNode array = JsonNodeFactory.instance.arrayNode();
        do {
            int start = findToken();
            if (peekToken() != '"' || !skipString()) {
                return null;
            }
            array.add(new String(bytes, start + 1, position - start - 2, StandardCharsets.UTF_8));
        } while (skipIfNext(','));
        return skipIfNext(']') ? array : null;
    }

    /** Stops at the comma or the closing brace of the enclosing object. */
    private void skipValue(int outerDepth) {
        int depth = outerDepth;
        while (position < bytes.length && (depth > outerDepth || (bytes[position] != ',' && bytes[position] != '}'))) {
            switch (bytes[position]) {
                case '"' -> skipString();
                case '[', '{' -> {
                    requireWithinDepthLimit(++depth);
                    position++;
                }
                case ']', '}' -> {
                    depth--;
                    position++;
                }
                // The parser would take the value for UTF-16.
                case 0 -> throw createUnexpectedToken("a value");
                default -> position++;
            }
        }
    }

    /** Returns 0 unless the bytes from {@code start} to the position are a positive {@code long} with no leading zero. */
    private long parseNaturalNumber(int start) {
        long number = 0;
        for (int offset = start; offset < position; offset++) {
            int digit = bytes[offset] - '0';
            number = 10 * number + digit;
            if (digit < 0 || digit > 9 || number == 0 || offset - start >= MAX_LONG_DIGITS) {
                return 0;
            }
        }
        return number;
    }

    private static boolean isWhiteSpace(byte value) {
        return value <= ' ' && (value == ' ' || value == '\n' || value == '\r' || value == '\t');
    }

    private static void requireWithinDepthLimit(int depth) {
        if (depth > RequestJson.MAX_NESTING_DEPTH) {
            throw RequestJson.createInvalidJson("Its nesting depth exceeds " + RequestJson.MAX_NESTING_DEPTH + ".");
        }
    }

    private ProblemException createUnexpectedToken(String expected) {
        return RequestJson.createInvalidJson("Expected " + expected + " at byte offset " + position + ".");
    }
}
