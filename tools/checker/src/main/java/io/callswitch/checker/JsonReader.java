package io.callswitch.checker;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JsonParser;
import tools.jackson.core.ObjectReadContext;
import tools.jackson.core.TokenStreamFactory;
import tools.jackson.core.json.JsonFactory;

/**
 * A strict pull parser of one JSON document, which throws an {@link IllegalArgumentException} or a {@code JacksonException}
 * for malformed input. It reads the structure, integers and plain ASCII strings itself, and leaves other tokens to Jackson.
 * See journal/decisions/generator-cache-misses.md.
 */
final class JsonReader {
    private static final JsonFactory FACTORY = JsonFactory.builder()
            .disable(TokenStreamFactory.Feature.CHARSET_DETECTION)
            .build();
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MAX_PLAIN_DIGITS = 18;
    private static final int MAX_DEPTH = 500;

    private final byte[] json;
    private int position;
    private int depth;
    private boolean atFirstElement;

    JsonReader(byte[] json) {
        this.json = json;
    }

    void beginObject() {
        beginContainer('{');
    }

    void beginArray() {
        beginContainer('[');
    }

    /** Returns the name of the next property whose value is not null, or null after the end of the object. */
    @Nullable
    String readName() {
        while (advanceInContainer('}')) {
            String name = readSymbol();
            skipPunctuation(':');
            if (peekByte() != 'n') {
                return name;
            }
            skipLiteral("null");
        }
        return null;
    }

    /** Returns false after the end of the array. */
    boolean advanceToElement() {
        return advanceInContainer(']');
    }

    @SuppressWarnings("deprecation") // This constructor only copies, which is exact for ASCII.
    String readString() {
        int start = beginString();
        return trySkipPlainContent() ? new String(json, 0, start, position - 1 - start) : decodeString(start);
    }

    /** Reads one of a few strings that recur. */
    String readSymbol() {
        int start = beginString();
        return trySkipPlainContent() ? Symbols.obtainSymbol(json, start, position - 1) : decodeString(start);
    }

    long readLong() {
        peekByte();
        int start = position;
        long value = 0;
        for (; position < json.length && json[position] >= '0' && json[position] <= '9'; position++) {
            value = value * 10 + json[position] - '0';
        }
        int digitCount = position - start;
        if (digitCount > 0 && digitCount <= (json[start] == '0' ? 1 : MAX_PLAIN_DIGITS) && !isInNumber()) {
            return value;
        }
        return decodeNumber(start, JsonParser::getLongValue);
    }

    boolean readBoolean() {
        boolean value = peekByte() == 't';
        skipLiteral(Boolean.toString(value));
        return value;
    }

    void skipValue() {
        switch (peekByte()) {
            case '"' -> skipString();
            case '{' -> {
                beginObject();
                while (advanceInContainer('}')) {
                    skipString();
                    skipPunctuation(':');
                    skipValue();
                }
            }
            case '[' -> {
                beginArray();
                while (advanceToElement()) {
                    skipValue();
                }
            }
            case 't', 'f' -> readBoolean();
            case 'n' -> skipLiteral("null");
            default -> skipNumber();
        }
    }

    void requireEnd() {
        peekByte();
        if (position < json.length) {
            throw createError("the end");
        }
    }

    private void beginContainer(char opening) {
        skipPunctuation(opening);
        atFirstElement = true;
        if (++depth > MAX_DEPTH) {
            throw createError("a depth of at most " + MAX_DEPTH);
        }
    }

    private boolean advanceInContainer(char closing) {
        boolean ended = peekByte() == closing;
        if (ended) {
            position++;
            depth--;
        } else if (!atFirstElement) {
            skipPunctuation(',');
        }
        atFirstElement = false;
        return !ended;
    }

    private int beginString() {
        skipPunctuation('"');
        return position;
    }

    private void skipString() {
        int start = beginString();
        if (!trySkipPlainContent()) {
            decodeString(start);
        }
    }

    /** Moves past the closing quote, unless it first finds a backslash, a control character or a byte outside ASCII. */
    private boolean trySkipPlainContent() {
        int index = position;
        for (; index + Long.BYTES <= json.length; index += Long.BYTES) {
            long word = (long) WORDS.get(json, index);
            long special = (word
                            | (word - LOW_BITS * ' ')
                            | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                            | ((word ^ (LOW_BITS * '\\')) - LOW_BITS))
                    & HIGH_BITS;
            if (special != 0) {
                index += Long.numberOfTrailingZeros(special) / Byte.SIZE;
                break;
            }
        }
        while (index < json.length && json[index] != '"' && json[index] != '\\' && json[index] >= ' ') {
            index++;
        }
        position = index + 1;
        return index < json.length && json[index] == '"';
    }

    private String decodeString(int contentStart) {
        position = contentStart;
        while (position < json.length && json[position] != '"') {
            position += json[position] == '\\' ? 2 : 1;
        }
        position = Math.min(position + 1, json.length);
        return decodeToken(contentStart - 1, JsonParser::getString);
    }

    private void skipNumber() {
        int start = position;
        while (position < json.length && json[position] >= '0' && json[position] <= '9') {
            position++;
        }
        if (position == start || (json[start] == '0' && position > start + 1) || isInNumber()) {
            decodeNumber(start, JsonParser::currentToken);
        }
    }

    private <T> T decodeNumber(int start, Function<JsonParser, T> getter) {
        while (isInNumber()) {
            position++;
        }
        if (position == start) {
            throw createError("a number");
        }
        return decodeToken(start, getter);
    }

    private boolean isInNumber() {
        return position < json.length && json[position] != ',' && "+-.0123456789Ee".indexOf(json[position]) >= 0;
    }

    private <T> T decodeToken(int start, Function<JsonParser, T> getter) {
        try (JsonParser parser = FACTORY.createParser(ObjectReadContext.empty(), json, start, position - start)) {
            parser.nextToken();
            return getter.apply(parser);
        }
    }

    private void skipLiteral(String literal) {
        for (int index = 0; index < literal.length(); index++, position++) {
            if (position == json.length || json[position] != literal.charAt(index)) {
                throw createError(literal);
            }
        }
    }

    private void skipPunctuation(char expected) {
        if (peekByte() != expected) {
            throw createError("'" + expected + "'");
        }
        position++;
    }

    /** Skips whitespace, and returns the next byte, or 0 at the end. */
    private byte peekByte() {
        for (; position < json.length; position++) {
            byte next = json[position];
            if (next > ' ' || " \t\r\n".indexOf(next) < 0) {
                return next;
            }
        }
        return 0;
    }

    private IllegalArgumentException createError(String expected) {
        return new IllegalArgumentException("expected " + expected + " at byte " + position);
    }
}
