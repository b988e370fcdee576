package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.US_ASCII;

import it.unimi.dsi.fastutil.HashCommon;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.jspecify.annotations.Nullable;

/** A cache of short ASCII strings. They are interned, so that comparing one with another or with a literal reads no characters. Thread-safe. */
final class Symbols {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int MAX_LENGTH = 3 * Long.BYTES;

    /** A symbol is in one of two adjacent slots. Threads may race to set one, which is safe because a record's fields are final. */
    private static final @Nullable Symbol[] SLOTS = new Symbol[4096];

    private record Symbol(long first, long second, long third, String text) {}

    private Symbols() {}

    /** Returns the text from {@code start} to {@code end}, which has no zero byte. */
    static String obtainSymbol(byte[] bytes, int start, int end) {
        if (end - start > MAX_LENGTH || start + MAX_LENGTH > bytes.length) {
            return new String(bytes, start, end - start, US_ASCII);
        }
        long first = readWord(bytes, start, end);
        long second = readWord(bytes, start + Long.BYTES, end);
        long third = readWord(bytes, start + 2 * Long.BYTES, end);
        int slot = (int) HashCommon.murmurHash3(first + 31 * second + 961 * third) & (SLOTS.length - 1);
        for (int probe = 0; probe < 2; probe++) {
            Symbol symbol = SLOTS[slot ^ probe];
            if (symbol != null && symbol.first == first && symbol.second == second && symbol.third == third) {
                return symbol.text;
            }
        }
        String text = new String(bytes, start, end - start, US_ASCII).intern();
        SLOTS[SLOTS[slot ^ 1] == null ? slot ^ 1 : slot] = new Symbol(first, second, third, text);
        return text;
    }

    /** Returns eight bytes, of which those from {@code end} on are zero. */
    private static long readWord(byte[] bytes, int start, int end) {
        int excessBits = Byte.SIZE * Math.max(0, start + Long.BYTES - end);
        return start >= end ? 0 : (long) WORDS.get(bytes, start) << excessBits >>> excessBits;
    }
}
