package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2IntOpenHashMap;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes of one request-id scope, packed in one array at 20 to 30 bytes each. The array is only appended to,
 * so a snapshot shares it with no copy.
 */
public final class OutcomeLog {
    public static final OutcomeLog EMPTY = new OutcomeLog(new byte[0], 0);

    /** The size above which a search uses an index. */
    static final int MAX_SCANNED_BYTES = 4096;

    /** The size above which a log may have an index that matters, and may be most of its shard's snapshot. */
    private static final int LARGE_LOG_BYTES = 64 << 10;

    private static final int INITIAL_CAPACITY_BYTES = 116;

    // A record is the key, the fingerprint, the time, the body's length with two flags, the body, and for a UUIDv7 its
    // group and its 48-bit time.
    private static final int FINGERPRINT_OFFSET = 8;
    private static final int TIME_OFFSET = 12;
    private static final int LENGTH_OFFSET = 16;
    private static final int HEADER_BYTES = 18;
    private static final int REJECTED_FLAG = 0x8000;
    private static final int UUID_FLAG = 0x4000;
    private static final int MAX_BODY_BYTES = UUID_FLAG - 1;
    private static final int UUID_BYTES = 10;

    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final VarHandle CHARS = MethodHandles.byteArrayViewVarHandle(char[].class, ByteOrder.LITTLE_ENDIAN);

    private byte[] bytes;
    private int size;

    /** The first offset of each key. Only a search of a long log builds it, so followers have none. */
    private @Nullable Long2IntOpenHashMap offsetsByKey;

    /** Where the latest outcomes start. It may lag behind the appends by {@link #MAX_SCANNED_BYTES}. */
    private @Nullable Tail tail;

    private OutcomeLog(byte[] bytes, int size) {
        this.bytes = bytes;
        this.size = size;
    }

    static OutcomeLog packOutcomes(List<Entry> outcomes) {
        if (outcomes.isEmpty()) {
            return EMPTY;
        }
        int sizeBytes = 0;
        for (int index = 0; index < outcomes.size(); index++) {
            sizeBytes += outcomes.get(index).getSizeBytes();
        }
        var log = new OutcomeLog(new byte[sizeBytes], 0);
        for (int index = 0; index < outcomes.size(); index++) {
            outcomes.get(index).copyTo(log);
        }
        return log;
    }

    public static OutcomeLog decodeLog(ByteString encoded) {
        return encoded.isEmpty() ? EMPTY : new OutcomeLog(encoded.toByteArray(), encoded.size());
    }

    public ByteString encodeLog() {
        return UnsafeByteOperations.unsafeWrap(bytes, 0, size);
    }

    void writeLog(WireWriter output, int field) {
        if (size > 0) {
            output.writeHeader(field, size);
            output.appendRange(bytes, 0, size);
        }
    }

    public int getSizeBytes() {
        return size;
    }

    int getCapacityBytes() {
        return bytes.length;
    }

    int loadCacheLines() {
        return Wire.loadCacheLines(bytes, size);
    }

    /** Counts the spare capacity, and for a large log its index and the copies in an encoded snapshot. */
    long estimateMemoryBytes() {
        return size > LARGE_LOG_BYTES ? 4L * size : size + size / 2;
    }

    public @Nullable Outcome findOutcome(long key) {
        int offset = findKey(key, getSearchStart(key));
        return offset < size ? readOutcome(offset) : null;
    }

    /** Finds the outcome of exactly this command, in a log that may have several outcomes for {@code key}. */
    @Nullable
    Outcome findInheritableOutcome(long key, int fingerprint) {
        // A large log is searched only at its indexed offset, so that no search is linear.
        int offset = size > LARGE_LOG_BYTES ? getSearchStart(key) : findKey(key, 0);
        Outcome found = null;
        while (offset < size) {
            Outcome outcome = readOutcome(offset);
            if (outcome.fingerprint() == fingerprint && outcome.isInheritable()) {
                found = Outcome.preferSuccess(found, outcome);
            }
            offset = size > LARGE_LOG_BYTES ? size : findKey(key, getNextOffset(offset));
        }
        return found;
    }

    /** Returns a new mutable list. */
    List<Entry> listOutcomes() {
        return listOutcomesFrom(0, ByteArrays.EMPTY_ARRAY);
    }

    /**
     * Returns the outcomes that a successor may inherit as a new mutable list, and adds all earlier ones to {@code droppedIds}.
     *
     * @param callIdField the encoded call id for the results that omit it, or empty if the outcomes are inherited ones
     */
    List<Entry> listLatestOutcomes(DroppedIds droppedIds, byte[] callIdField) {
        if (size <= InheritedOutcomes.MAX_OUTCOME_COUNT * HEADER_BYTES) {
            return listOutcomesFrom(0, callIdField);
        }
        Tail latest = advanceTail();
        droppedIds.addAll(latest.earlierIds);
        return listOutcomesFrom(latest.startOffset, callIdField);
    }

    void forEachOutcome(Consumer<Outcome> consumer) {
        for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
            consumer.accept(readOutcome(offset));
        }
    }

    Outcome getOldestOutcome() {
        return readOutcome(0);
    }

    /** Returns the {@link Inheritance#hashCommand} of each outcome, big-endian. */
    byte[] hashCommands() {
        int outcomeCount = 0;
        for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
            outcomeCount++;
        }
        ByteBuffer hashes = ByteBuffer.allocate(outcomeCount * Integer.BYTES);
        for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
            hashes.putInt(Inheritance.hashCommand(getKey(offset), (int) INTS.get(bytes, offset + FINGERPRINT_OFFSET)));
        }
        return hashes.array();
    }

    /** Passes the {@link AncestorIds#hashCommand} of each inheritable outcome whose request id is no UUIDv7 to {@code consumer}. */
    void forEachUntimedHash(LongConsumer consumer) {
        for (int offset = 0; offset < size; offset = getNextOffset(offset)) {
            boolean rejected = (getLengthField(offset) & REJECTED_FLAG) != 0;
            if ((getLengthField(offset) & UUID_FLAG) == 0
                    && (!rejected || readOutcome(offset).isInheritable())) {
                consumer.accept(AncestorIds.hashCommand(
                        getKey(offset), (int) INTS.get(bytes, offset + FINGERPRINT_OFFSET), rejected));
            }
        }
    }

    /** Returns a log of at least {@code minBytes} without the oldest expired outcomes, which it passes to {@code onDropped}. */
    OutcomeLog dropOldestOutcomes(Predicate<Outcome> isExpired, int minBytes, Consumer<Outcome> onDropped) {
        int offset = 0;
        while (size - getNextOffset(offset) >= minBytes && isExpired.test(readOutcome(offset))) {
            onDropped.accept(readOutcome(offset));
            offset = getNextOffset(offset);
        }
        return new OutcomeLog(Arrays.copyOfRange(bytes, offset, size), size - offset);
    }

    private List<Entry> listOutcomesFrom(int startOffset, byte[] callIdField) {
        var outcomes = new ArrayList<Entry>();
        for (int offset = startOffset; offset < size; offset = getNextOffset(offset)) {
            boolean rejected = (getLengthField(offset) & REJECTED_FLAG) != 0;
            if (!rejected || callIdField.length == 0 || readOutcome(offset).isInheritable()) {
                outcomes.add(new Entry(offset, rejected || hasCallId(offset) ? ByteArrays.EMPTY_ARRAY : callIdField));
            }
        }
        return outcomes;
    }

    private boolean hasCallId(int offset) {
        return (getLengthField(offset) & MAX_BODY_BYTES) > 0 && Outcome.isCallIdTag(bytes[offset + HEADER_BYTES]);
    }

    private Tail advanceTail() {
        Tail latest = tail == null ? new Tail() : tail;
        tail = latest;
        while (latest.endOffset < size) {
            latest.endOffset = getNextOffset(latest.endOffset);
            if (latest.outcomeCount < InheritedOutcomes.MAX_OUTCOME_COUNT) {
                latest.outcomeCount++;
            } else {
                latest.earlierIds.addOutcome(readOutcome(latest.startOffset));
                latest.startOffset = getNextOffset(latest.startOffset);
            }
        }
        return latest;
    }

    /** Appends in place and returns this log, unless it is empty. An empty log is shared, so a new one replaces it. */
    OutcomeLog appendOutcome(Outcome outcome) {
        OutcomeLog log = size == 0 ? new OutcomeLog(new byte[INITIAL_CAPACITY_BYTES], 0) : this;
        log.writeOutcome(outcome);
        if (size - (tail == null ? 0 : tail.endOffset) > MAX_SCANNED_BYTES) {
            advanceTail();
        }
        return log;
    }

    private static int getRecordBytes(Outcome outcome) {
        return HEADER_BYTES + outcome.body().size() + (outcome.idGroup() == 0 ? 0 : UUID_BYTES);
    }

    private void writeOutcome(Outcome outcome) {
        int bodySize = outcome.body().size();
        if (bodySize > MAX_BODY_BYTES) {
            throw new IllegalArgumentException("An outcome of " + bodySize + " bytes exceeds " + MAX_BODY_BYTES);
        }
        int newSize = size + getRecordBytes(outcome);
        if (newSize > bytes.length) {
            bytes = Arrays.copyOf(bytes, newSize + newSize / 2);
        }
        LONGS.set(bytes, size, outcome.key());
        INTS.set(bytes, size + FINGERPRINT_OFFSET, outcome.fingerprint());
        INTS.set(bytes, size + TIME_OFFSET, (int) outcome.timeSeconds());
        int flags = (outcome.rejected() ? REJECTED_FLAG : 0) | (outcome.idGroup() == 0 ? 0 : UUID_FLAG);
        CHARS.set(bytes, size + LENGTH_OFFSET, (char) (bodySize | flags));
        outcome.body().copyTo(bytes, size + HEADER_BYTES);
        if (outcome.idGroup() != 0) {
            int uuidOffset = newSize - UUID_BYTES;
            INTS.set(bytes, uuidOffset, outcome.idGroup());
            INTS.set(bytes, uuidOffset + Integer.BYTES, (int) outcome.idTimeMillis());
            CHARS.set(bytes, uuidOffset + Long.BYTES, (char) (outcome.idTimeMillis() >>> Integer.SIZE));
        }
        if (offsetsByKey != null) {
            offsetsByKey.putIfAbsent(outcome.key(), size);
        }
        size = newSize;
    }

    /** Returns a log of the current outcomes that shares the array. Only one of the two may be changed or searched. */
    OutcomeLog copyLog() {
        if (size == 0) {
            return EMPTY;
        }
        var copy = new OutcomeLog(bytes, size);
        copy.offsetsByKey = offsetsByKey;
        copy.tail = tail;
        return copy;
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
        int nextOffset = getNextOffset(offset);
        boolean hasUuid = (getLengthField(offset) & UUID_FLAG) != 0;
        return new Outcome(
                getKey(offset),
                (int) INTS.get(bytes, offset + FINGERPRINT_OFFSET),
                getTimeSeconds(offset),
                (getLengthField(offset) & REJECTED_FLAG) != 0,
                UnsafeByteOperations.unsafeWrap(bytes, offset + HEADER_BYTES, getLengthField(offset) & MAX_BODY_BYTES),
                hasUuid ? (int) INTS.get(bytes, nextOffset - UUID_BYTES) : 0,
                hasUuid ? (long) LONGS.get(bytes, nextOffset - Long.BYTES) >>> Short.SIZE : 0);
    }

    private long getKey(int offset) {
        return (long) LONGS.get(bytes, offset);
    }

    private long getTimeSeconds(int offset) {
        return Integer.toUnsignedLong((int) INTS.get(bytes, offset + TIME_OFFSET));
    }

    private int getLengthField(int offset) {
        return (char) CHARS.get(bytes, offset + LENGTH_OFFSET);
    }

    private int getNextOffset(int offset) {
        int lengthField = getLengthField(offset);
        return offset
                + HEADER_BYTES
                + (lengthField & MAX_BODY_BYTES)
                + ((lengthField & UUID_FLAG) == 0 ? 0 : UUID_BYTES);
    }

    /** A record on its way to a successor, which is copied without being decoded. */
    final class Entry {
        private final int offset;
        private final byte[] bodyPrefix;

        private Entry(int offset, byte[] bodyPrefix) {
            this.offset = offset;
            this.bodyPrefix = bodyPrefix;
        }

        long getTimeSeconds() {
            return OutcomeLog.this.getTimeSeconds(offset);
        }

        /** Returns a hash that is equal for the copies of this outcome. */
        long computeIdentity() {
            return getKey(offset)
                    + 2L * (int) INTS.get(bytes, offset + FINGERPRINT_OFFSET)
                    + Integer.signum(getLengthField(offset) & REJECTED_FLAG);
        }

        void addTo(DroppedIds droppedIds) {
            droppedIds.addOutcome(readOutcome(offset));
        }

        private int getSizeBytes() {
            return getNextOffset(offset) - offset + bodyPrefix.length;
        }

        private void copyTo(OutcomeLog target) {
            int bodyOffset = target.size + HEADER_BYTES;
            System.arraycopy(bytes, offset, target.bytes, target.size, LENGTH_OFFSET);
            CHARS.set(target.bytes, target.size + LENGTH_OFFSET, (char) (getLengthField(offset) + bodyPrefix.length));
            System.arraycopy(bodyPrefix, 0, target.bytes, bodyOffset, bodyPrefix.length);
            System.arraycopy(
                    bytes,
                    offset + HEADER_BYTES,
                    target.bytes,
                    bodyOffset + bodyPrefix.length,
                    getNextOffset(offset) - offset - HEADER_BYTES);
            target.size += getSizeBytes();
        }
    }

    private static final class Tail {
        final DroppedIds earlierIds = new DroppedIds();
        int startOffset;
        int endOffset;
        int outcomeCount;
    }
}
