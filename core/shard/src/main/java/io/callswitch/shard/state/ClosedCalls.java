package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.shard.proto.StoredCall;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * A shard's closed calls, as a queue of encoded records in closing order. They far outnumber the active calls and are
 * rarely read, so they have no objects of their own, and a snapshot shares their bytes. A record is a 32-bit length and
 * a {@link StoredCall}.
 */
final class ClosedCalls {
    private static final int CHUNK_BYTES = 8 << 10;
    private static final long NO_POSITION = 0;

    private final List<ByteBuffer> chunks = new ArrayList<>();

    /** The chunk number and the offset of each call's record. Any other record is obsolete. */
    private final Long2LongOpenHashMap positions = new Long2LongOpenHashMap();

    /** The calls whose outcomes need an index, or were added to after closing. They override their records. */
    private final Long2ObjectMap<CallRecord> unpackedCalls = new Long2ObjectLinkedOpenHashMap<>();

    private long firstChunkNumber = 1;
    private int firstOffset;

    @Nullable
    CallRecord findCall(long number) {
        long position = positions.get(number);
        if (position == NO_POSITION) {
            return null;
        }
        CallRecord unpacked = unpackedCalls.get(number);
        return unpacked != null ? unpacked : CallRecord.restoreRecord(readRecord(position), 0);
    }

    boolean containsCall(long number) {
        return positions.containsKey(number);
    }

    void forEachCall(Consumer<CallRecord> consumer) {
        positions.keySet().forEach(number -> consumer.accept(Objects.requireNonNull(findCall(number))));
    }

    /** Adds a call that has just closed. {@code call} must not change afterwards. */
    void addCall(CallRecord call) {
        boolean packed = call.getOutcomeBytes() <= OutcomeLog.MAX_SCANNED_BYTES;
        if (!packed) {
            replaceCall(call);
        }
        appendRecord(call.getNumber(), call.encodeRecord(packed));
    }

    /** Overrides the record of a call. {@code call} must not change afterwards. */
    void replaceCall(CallRecord call) {
        unpackedCalls.put(call.getNumber(), call);
    }

    void removeCall(long number) {
        positions.remove(number);
        unpackedCalls.remove(number);
    }

    /**
     * Removes the calls that closed by {@code cutoffMicros} and passes them to {@code consumer}. Returns when the oldest
     * remaining record closed, or {@link Long#MAX_VALUE}. {@code toRetentionStart} corrects each closing time.
     */
    long expireCalls(long cutoffMicros, LongUnaryOperator toRetentionStart, Consumer<CallRecord> consumer) {
        while (!chunks.isEmpty()) {
            long position = toPosition(0, firstOffset);
            WireReader oldest = readRecord(position);
            long number = CallRecord.readNumber(oldest);
            long closedAtMicros = toRetentionStart.applyAsLong(CallRecord.readClosedAtMicros(oldest));
            if (closedAtMicros > cutoffMicros) {
                return closedAtMicros;
            }
            if (positions.remove(number, position)) {
                CallRecord unpacked = unpackedCalls.remove(number);
                consumer.accept(unpacked != null ? unpacked : CallRecord.restoreRecord(readRecord(position), 0));
            }
            firstOffset += Integer.BYTES + chunks.getFirst().getInt(firstOffset);
            if (firstOffset == chunks.getFirst().position()) {
                chunks.removeFirst();
                firstChunkNumber++;
                firstOffset = 0;
            }
        }
        return Long.MAX_VALUE;
    }

    Collection<CallRecord> getUnpackedCalls() {
        return unpackedCalls.values();
    }

    /** Returns a view of all records that later changes do not affect. */
    ByteString encodeRecords() {
        var parts = new ArrayList<ByteString>(chunks.size());
        chunks.forEach(chunk -> parts.add(wrapRange(chunk, 0, chunk.position())));
        return ByteString.copyFrom(parts).substring(firstOffset);
    }

    void restoreRecords(ByteString records) {
        ByteBuffer lengths = records.asReadOnlyByteBuffer().slice();
        int offset = 0;
        while (offset < records.size()) {
            int start = offset + Integer.BYTES;
            if (start > records.size() || Integer.toUnsignedLong(lengths.getInt(offset)) > records.size() - start) {
                throw new IllegalStateException("The closed call at offset " + offset + " exceeds the snapshot's "
                        + records.size() + " bytes of closed calls");
            }
            offset = start + lengths.getInt(offset);
            ByteString encoded = records.substring(start, offset);
            appendRecord(CallRecord.readNumber(WireReader.wrapContent(encoded)), encoded);
        }
    }

    private void appendRecord(long number, ByteString encoded) {
        int recordBytes = Integer.BYTES + encoded.size();
        if (chunks.isEmpty() || chunks.getLast().remaining() < recordBytes) {
            chunks.add(ByteBuffer.allocate(Math.max(CHUNK_BYTES, recordBytes)));
        }
        ByteBuffer chunk = chunks.getLast();
        positions.put(number, toPosition(chunks.size() - 1, chunk.position()));
        encoded.copyTo(chunk.putInt(encoded.size()));
    }

    private WireReader readRecord(long position) {
        ByteBuffer chunk = chunks.get((int) ((position >>> Integer.SIZE) - firstChunkNumber));
        int offset = (int) position;
        int start = chunk.arrayOffset() + offset + Integer.BYTES;
        return new WireReader(chunk.array(), start, start + chunk.getInt(offset));
    }

    private static ByteString wrapRange(ByteBuffer chunk, int offset, int length) {
        return UnsafeByteOperations.unsafeWrap(chunk.array(), chunk.arrayOffset() + offset, length);
    }

    private long toPosition(int chunkIndex, int offset) {
        return ((firstChunkNumber + chunkIndex) << Integer.SIZE) | offset;
    }
}
