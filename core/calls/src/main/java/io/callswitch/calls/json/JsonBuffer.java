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
 * a time and copied whole, and every gateway renders every event; see journal/json-rendering.md.
 */
@SuppressWarnings("deprecation") // This String.getBytes allocates nothing, and is exact for ASCII.
final class JsonBuffer {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final long LOW_BITS = 0x0101010101010101L;
    private static final long HIGH_BITS = 0x8080808080808080L;
    private static final int MICROS_PER_SECOND = 1_000_000;
    private static final long MICROS_PER_DAY = 86_400L * MICROS_PER_SECOND;

    private byte[] bytes;
    private int length;
    private long templateEpochDay = Long.MIN_VALUE;
    private String timeTemplate = "";

    JsonBuffer(int capacity) {
        bytes = new byte[capacity];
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
        if (needsEscaping(text, start, end)) {
            byte[] escaped = JsonStringEncoder.getInstance().quoteAsUTF8(new String(text, start, end - start, UTF_8));
            appendQuoted(escaped, 0, escaped.length);
        } else {
            appendQuoted(text, start, end - start);
        }
    }

    void appendNumber(long value) {
        if (value <= 0) {
            appendAscii(Long.toString(value));
            return;
        }
        int digitCount = 0;
        for (long remainder = value; remainder > 0; remainder /= 10) {
            digitCount++;
        }
        reserveBytes(digitCount);
        length += digitCount;
        putDigits(length - 1, value);
    }

    /** Appends an RFC 3339 time with microseconds. */
    void appendTime(long timeMicros) {
        long epochDay = Math.floorDiv(timeMicros, MICROS_PER_DAY);
        if (epochDay != templateEpochDay) {
            templateEpochDay = epochDay;
            timeTemplate = "\"" + LocalDate.ofEpochDay(epochDay) + "T00:00:00.000000Z\"";
        }
        long microOfDay = timeMicros - epochDay * MICROS_PER_DAY;
        long secondOfDay = microOfDay / MICROS_PER_SECOND;
        appendAscii(timeTemplate);
        putDigits(length - "0:00:00.000000Z\"".length(), secondOfDay / 3600);
        putDigits(length - "0:00.000000Z\"".length(), secondOfDay / 60 % 60);
        putDigits(length - "0.000000Z\"".length(), secondOfDay % 60);
        putDigits(length - "0Z\"".length(), microOfDay % MICROS_PER_SECOND);
    }

    private void appendQuoted(byte[] text, int start, int count) {
        reserveBytes(count + 2);
        bytes[length] = '"';
        System.arraycopy(text, start, bytes, length + 1, count);
        length += count + 2;
        bytes[length - 1] = '"';
    }

    private static boolean needsEscaping(byte[] text, int start, int end) {
        if (end - start < Long.BYTES) {
            long word = HIGH_BITS;
            for (int index = start; index < end; index++) {
                word = (word << Byte.SIZE) | Byte.toUnsignedLong(text[index]);
            }
            return findSpecialBytes(word) != 0;
        }
        long special = findSpecialBytes((long) WORDS.get(text, end - Long.BYTES));
        for (int index = start; index < end - Long.BYTES; index += Long.BYTES) {
            special |= findSpecialBytes((long) WORDS.get(text, index));
        }
        return special != 0;
    }

    /** Returns 0 unless a byte is a control character, a quote or a backslash. Each makes one subtraction borrow. */
    private static long findSpecialBytes(long word) {
        long borrows = (word - LOW_BITS * ' ')
                | ((word ^ (LOW_BITS * '"')) - LOW_BITS)
                | ((word ^ (LOW_BITS * '\\')) - LOW_BITS);
        return borrows & ~word & HIGH_BITS;
    }

    private void putDigits(int lastIndex, long value) {
        int index = lastIndex;
        for (long remainder = value; remainder > 0; remainder /= 10) {
            bytes[index--] = (byte) ('0' + remainder % 10);
        }
    }

    private void reserveBytes(int count) {
        if (length + count > bytes.length) {
            bytes = Arrays.copyOf(bytes, 2 * (length + count));
        }
    }
}
