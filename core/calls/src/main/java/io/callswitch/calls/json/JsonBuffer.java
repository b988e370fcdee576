package io.callswitch.calls.json;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.time.LocalDate;
import java.util.Arrays;
import tools.jackson.core.io.JsonStringEncoder;

/**
 * Appends JSON tokens to a reusable array. It exists because strings that are already UTF-8 can be checked eight bytes at
 * a time and copied whole, and every gateway renders every event; see journal/decisions/json-rendering.md.
 */
@SuppressWarnings("deprecation") // This String.getBytes allocates nothing, and is exact for ASCII.
final class JsonBuffer {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400L * MICROS_PER_SECOND;

    private static final long EIGHT_DIGIT_LIMIT = 100_000_000;
    private static final long NUMBER_TEMPLATE = toWord("00000000");
    private static final long CLOCK_TEMPLATE = toWord("00:00:00");
    private static final long FRACTION_TEMPLATE = toWord(".000000Z");

    private byte[] bytes;
    private int length;
    private long prefixEpochDay = Long.MIN_VALUE;
    private String timePrefix = "";

    JsonBuffer(int capacity) {
        bytes = new byte[capacity];
    }

    /** Returns an offset before which the bytes from {@code start} are ASCII and need no escape. It may stop up to 7 early. */
    static int skipPlainAscii(byte[] text, int start) {
        int index = start;
        for (; index + Long.BYTES <= text.length; index += Long.BYTES) {
            long word = (long) WORDS.get(text, index);
            if (((word & HIGH_BITS) | findSpecialBytes(word)) != 0) {
                break;
            }
        }
        return index;
    }

    /** Returns the content and clears the buffer. */
    byte[] takeBytes() {
        byte[] content = Arrays.copyOf(bytes, length);
        length = 0;
        return content;
    }

    void appendByte(char character) {
        reserveBytes(1);
        bytes[length++] = (byte) character;
    }

    /** Appends a comma, unless an object or an array has just started. */
    void appendSeparator() {
        byte last = bytes[length - 1];
        if (last != '{' && last != '[') {
            appendByte(',');
        }
    }

    /** Starts a property whose name needs no escaping. */
    void appendName(String name) {
        appendSeparator();
        int end = length + 1 + name.length();
        reserveBytes(name.length() + "\"\":".length());
        bytes[length] = '"';
        name.getBytes(0, name.length(), bytes, length + 1);
        bytes[end] = '"';
        bytes[end + 1] = ':';
        length = end + 2;
    }

    void appendAscii(String text) {
        reserveBytes(text.length());
        text.getBytes(0, text.length(), bytes, length);
        length += text.length();
    }

    void appendBytes(byte[] source, int start, int end) {
        reserveBytes(end - start);
        System.arraycopy(source, start, bytes, length, end - start);
        length += end - start;
    }

    /** Appends UTF-8 text as a string. */
    void appendString(byte[] text, int start, int end) {
        if (!tryAppendUnescaped(text, start, end)) {
            byte[] escaped = JsonStringEncoder.getInstance().quoteAsUTF8(new String(text, start, end - start, UTF_8));
            appendByte('"');
            appendBytes(escaped, 0, escaped.length);
            appendByte('"');
        }
    }

    void appendNumber(long value) {
        if (value < 0) {
            appendAscii(Long.toString(value));
        } else if (value < EIGHT_DIGIT_LIMIT) {
            long digits = splitDigits(value);
            int zeroCount = Math.min(Long.numberOfTrailingZeros(digits) / Byte.SIZE, Long.BYTES - 1);
            appendWord((digits | NUMBER_TEMPLATE) >>> (zeroCount * Byte.SIZE), Long.BYTES - zeroCount);
        } else {
            appendNumber(value / EIGHT_DIGIT_LIMIT);
            appendWord(splitDigits(value % EIGHT_DIGIT_LIMIT) | NUMBER_TEMPLATE, Long.BYTES);
        }
    }

    /** Appends an RFC 3339 time with microseconds. */
    void appendTime(long timeMicros) {
        long epochDay = Math.floorDiv(timeMicros, MICROS_PER_DAY);
        if (epochDay != prefixEpochDay) {
            prefixEpochDay = epochDay;
            timePrefix = "\"" + LocalDate.ofEpochDay(epochDay) + "T";
        }
        long microOfDay = timeMicros - epochDay * MICROS_PER_DAY;
        long secondOfDay = microOfDay / MICROS_PER_SECOND;
        appendAscii(timePrefix);
        // The zeros between these values are at the templates' punctuation.
        long clock = secondOfDay / 3600 * 1_000_000 + secondOfDay / 60 % 60 * 1000 + secondOfDay % 60;
        appendWord(splitDigits(clock) | CLOCK_TEMPLATE, Long.BYTES);
        appendWord(splitDigits(microOfDay % MICROS_PER_SECOND * 10) | FRACTION_TEMPLATE, Long.BYTES);
        appendByte('"');
    }

    /** Checks and copies in one pass. Returns false, with the content unchanged, if a character needs escaping. */
    private boolean tryAppendUnescaped(byte[] text, int start, int end) {
        reserveBytes(end - start + 1 + Long.BYTES);
        byte[] target = bytes;
        int distance = length + 1 - start;
        long special = 0;
        int index = start;
        for (; end - index >= Long.BYTES; index += Long.BYTES) {
            long word = (long) WORDS.get(text, index);
            special |= findSpecialBytes(word);
            WORDS.set(target, index + distance, word);
        }
        long lastWord = readPartialWord(text, index, end);
        if ((special | findSpecialBytes(lastWord)) != 0) {
            return false;
        }
        WORDS.set(target, index + distance, lastWord);
        target[length] = '"';
        target[end + distance] = '"';
        length = end + distance + 1;
        return true;
    }

    /** Reads fewer than eight bytes. The word's other bytes have their high bit set, so they are not special. */
    private static long readPartialWord(byte[] text, int start, int end) {
        long word = HIGH_BITS << ((end - start) * Byte.SIZE);
        if (start + Long.BYTES <= text.length) {
            return word | (long) WORDS.get(text, start);
        }
        for (int index = start; index < end; index++) {
            word |= Byte.toUnsignedLong(text[index]) << ((index - start) * Byte.SIZE);
        }
        return word;
    }

    /** Returns 0 unless a byte is a control character, a quote or a backslash. Each makes one subtraction borrow. */
    private static long findSpecialBytes(long word) {
        long borrows = (word - LOW_BITS * ' ')
                | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                | ((word ^ (LOW_BITS * '\\')) - LOW_BITS);
        return borrows & ~word & HIGH_BITS;
    }

    /**
     * Returns the eight decimal digits of {@code value}, one per byte, with the most significant in the lowest byte. Each
     * step divides all lanes at once: 10486 / 2^20 stands for 1 / 100, and 103 / 2^10 for 1 / 10.
     */
    private static long splitDigits(long value) {
        long quadruples = (value / 10_000) | ((value % 10_000) << Integer.SIZE);
        long hundreds = ((quadruples * 10_486) >>> 20) & 0x0000007F_0000007FL;
        long pairs = hundreds | ((quadruples - 100 * hundreds) << Short.SIZE);
        long tens = ((pairs * 103) >>> 10) & 0x000F_000F_000F_000FL;
        return tens | ((pairs - 10 * tens) << Byte.SIZE);
    }

    private static long toWord(String text) {
        return (long) WORDS.get(text.getBytes(UTF_8), 0);
    }

    private void appendWord(long word, int byteCount) {
        reserveBytes(Long.BYTES);
        WORDS.set(bytes, length, word);
        length += byteCount;
    }

    private void reserveBytes(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count));
        }
    }
}
