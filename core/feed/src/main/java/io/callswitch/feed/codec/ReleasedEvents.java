package io.callswitch.feed.codec;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.protocol.wire.WireWriter;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;

/**
 * The events that one entry of the log releases: runs of that entry's events, and between them the literal bytes of events that were
 * held. Usually there is one run, and the batch shares the entry's memory. A segment can also reuse the leader's compression of the runs.
 */
public final class ReleasedEvents {
    private static final int RUN_FIELD_COUNT = 3;

    /** Caches count only a batch's own bytes, so it must not keep a much larger array alive. */
    private static final int MAX_ARRAY_TO_BATCH_RATIO = 2;

    private final byte[] source;

    /** The format of {@code EventBlock.runs}. */
    private final IntArrayList runs = new IntArrayList(RUN_FIELD_COUNT);

    private final WireWriter literals = new WireWriter(0);
    private int eventCount;
    private int byteCount;

    /** {@code source} is the array with the entry's events. */
    public ReleasedEvents(byte[] source) {
        this.source = source;
    }

    /** Returns the events of a stored block that has runs, each after its length. */
    public static byte[] decodeBlock(EventBlock stored) {
        return assembleBlock(
                WireFeedEntry.decompressEvents(stored.getCompressedSource()),
                new IntArrayList(stored.getRunsList()),
                stored.getEvents().toByteArray(),
                stored.getBlockBytes());
    }

    public boolean isEmpty() {
        return eventCount == 0;
    }

    /** Adds the {@code runEventCount} events from {@code sourceStart} to {@code sourceEnd} of the source. */
    public void addRun(int sourceStart, int sourceEnd, int runEventCount) {
        int length = sourceEnd - sourceStart;
        int last = runs.size() - RUN_FIELD_COUNT;
        if (last >= 0
                && runs.getInt(last) + runs.getInt(last + 2) == byteCount
                && runs.getInt(last + 1) + runs.getInt(last + 2) == sourceStart) {
            runs.set(last + 2, runs.getInt(last + 2) + length);
        } else {
            runs.add(byteCount);
            runs.add(sourceStart);
            runs.add(length);
        }
        eventCount += runEventCount;
        byteCount += length;
    }

    public void addHeldEvent(ByteString event) {
        int previousBytes = literals.getSizeBytes();
        literals.appendDelimited(event);
        eventCount++;
        byteCount += literals.getSizeBytes() - previousBytes;
    }

    /** Returns the events. {@code compressedSource} is the Zstandard frame of the whole source, or empty. */
    public EventBatch toBatch(long firstOffset, ByteString compressedSource) {
        int runBytes = byteCount - literals.getSizeBytes();
        EventBatch batch = runs.size() == RUN_FIELD_COUNT
                        && runBytes == byteCount
                        && source.length / MAX_ARRAY_TO_BATCH_RATIO <= byteCount
                ? new EventBatch(firstOffset, eventCount, source, runs.getInt(1), runs.getInt(1) + byteCount)
                : new EventBatch(
                        firstOffset, eventCount, assembleBlock(source, runs, literals.toByteArray(), byteCount));
        // A frame of which the batch uses at most 3/4 would waste a segment's space.
        if (compressedSource.isEmpty() || 4L * runBytes <= 3L * source.length) {
            return batch;
        }
        return batch.withCompressedBlock(EventBlock.newBuilder()
                .setCompressedSource(compressedSource)
                .setBlockBytes(byteCount)
                .addAllRuns(runs)
                .setEvents(literals.toByteString())
                .build());
    }

    private static byte[] assembleBlock(byte[] source, IntList runs, byte[] literals, int blockBytes) {
        byte[] block = new byte[blockBytes];
        int position = 0;
        int literalPosition = 0;
        for (int field = 0; field < runs.size(); field += RUN_FIELD_COUNT) {
            int runStart = runs.getInt(field);
            int length = runs.getInt(field + 2);
            System.arraycopy(literals, literalPosition, block, position, runStart - position);
            System.arraycopy(source, runs.getInt(field + 1), block, runStart, length);
            literalPosition += runStart - position;
            position = runStart + length;
        }
        System.arraycopy(literals, literalPosition, block, position, blockBytes - position);
        return block;
    }
}
