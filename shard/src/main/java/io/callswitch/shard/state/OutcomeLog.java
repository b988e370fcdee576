package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one request-id scope, packed in one array at about 20 bytes each. The array is only appended to,
 * so a snapshot shares it with no copy.
 */
public final class OutcomeLog {
    public static final OutcomeLog EMPTY = new OutcomeLog(new byte[0], 0, null);

    /** The size above which a search uses an index. */
    static final int MAX_SCANNED_BYTES = 4096;

    private static final int INITIAL_CAPACITY_BYTES = 116;

    // A record is the key, the fingerprint, the time, the body's length with the rejection flag, and the body.
    private static final int FINGERPRINT_OFFSET = 8;
    private static final int TIME_OFFSET = 12;
    private static final int LENGTH_OFFSET = 16;
    private static final int HEADER_BYTES = 18;
    private static final int REJECTED_FLAG = 0x8000;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    /** The first offset of each key. Only a search of a long log builds it, so followers have none. */
    private @Nullable Long2IntOpenHashMap offsetsByKey;

    private OutcomeLog(byte[] bytes, int size, @Nullable Long2IntOpenHashMap offsetsByKey) {
        this.bytes = bytes;
        this.size = size;
        this.offsetsByKey = offsetsByKey;
    }

    public static OutcomeLog decodeLog(ByteString encoded) {
        return encoded.isEmpty() ? EMPTY : new OutcomeLog(encoded.toByteArray(), encoded.size(), null);
    }

    public ByteString encodeLog() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    void writeLog(WireWriter output, int field) {
        if (size > 0) {
            output.writeContent(field, encodeLog());
        }
    }

    public int getSizeBytes() {
        return size;
    }

    public @Nullable Outcome findOutcome(long key) {
        int offset = findKey(key, getSearchStart(key));
        return offset < size ? readOutcome(offset) : null;
    }

    /** Finds the success of exactly this command, in a log that may have several outcomes for {@code key}. */
    @Nullable
    Outcome findSuccess(long key, int fingerprint, long minTimeSeconds) {
        for (int offset = findKey(key, getSearchStart(key));
                offset < size;
                offset = findKey(key, getNextOffset(offset))) {
            Outcome outcome = readOutcome(offset);
            if (!outcome.rejected()
                    && outcome.fingerprint() == fingerprint
                    && outcome.timeSeconds() >= minTimeSeconds) {
                return outcome;
            }
        }
        return null;
    }

    void forEachSuccess(long minTimeSeconds, Consumer<Outcome> consumer) {
        for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
            if (getTimeSeconds(offset) >= minTimeSeconds && !isRejected(offset)) {
                consumer.accept(readOutcome(offset));
            }
        }
    }

    /** Appends in place and returns this log, unless it is empty. An empty log is shared, so a new one replaces it. */
    OutcomeLog appendOutcome(Outcome outcome) {
        OutcomeLog log = size == 0 ? new OutcomeLog(new byte[INITIAL_CAPACITY_BYTES], 0, null) : this;
        log.writeOutcome(outcome);
        return log;
    }

    private void writeOutcome(Outcome outcome) {
        int bodySize = outcome.body().size();
        if (bodySize >= REJECTED_FLAG) {
            throw new IllegalArgumentException("An outcome of " + bodySize + " bytes exceeds " + (REJECTED_FLAG - 1));
        }
        int newSize = size + HEADER_BYTES + bodySize;
        if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, newSize + newSize / 2);
        }
        LONGS.set(bytes, size, outcome.key());
        INTS.set(bytes, size + FINGERPRINT_OFFSET, outcome.fingerprint());
        INTS.set(bytes, size + TIME_OFFSET, (int) outcome.timeSeconds());
        CHARS.set(bytes, size + LENGTH_OFFSET, (char) (bodySize | (outcome.rejected() ? REJECTED_FLAG : 0)));
        outcome.body().copyTo(bytes, size + HEADER_BYTES);
        if (offsetsByKey != null) {
            offsetsByKey.putIfAbsent(outcome.key(), size);
        }
        size = newSize;
    }

    /** Returns a log of the current outcomes that shares the array. Only one of the two may be changed or searched. */
    OutcomeLog copyLog() {
        return size == 0 ? EMPTY : new OutcomeLog(bytes, size, offsetsByKey);
    }

    private int getSearchStart(long key) {
        if (size <= MAX_SCANNED_BYTES) {
            return 0;
        }
        if (offsetsByKey == null) {
            offsetsByKey = new Long2IntOpenHashMap();
            for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
                offsetsByKey.putIfAbsent(getKey(offset), offset);
            }
        }
        return offsetsByKey.getOrDefault(key, size);
    }

    private int findKey(long key, int startOffset) {
        int offset = startOffset;
        while (offset < size && getKey(offset) != key) {
            offset = getNextOffset(offset);
        }
        return offset;
    }

    private Outcome readOutcome(int offset) {
        int bodyOffset = offset + HEADER_BYTES;
        ByteString body = UnsafeByteOperations.unsafeWrap(bytes, bodyOffset, getNextOffset(offset) - bodyOffset);
        return new Outcome(
                getKey(offset),
                (int) INTS.get(bytes, offset + FINGERPRINT_OFFSET),
                getTimeSeconds(offset),
                isRejected(offset),
                body);
    }

    private long getKey(int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    private long getTimeSeconds(int offset) {
        return Integer.toUnsignedLong((int) INTS.get(bytes, offset + TIME_OFFSET));
    }

    private boolean isRejected(int offset) {
        return ((char) CHARS.get(bytes, offset + LENGTH_OFFSET) & REJECTED_FLAG) != 0;
    }

    private int getNextOffset(int offset) {
        return offset + HEADER_BYTES + ((char) CHARS.get(bytes, offset + LENGTH_OFFSET) & ~REJECTED_FLAG);
    }
}
