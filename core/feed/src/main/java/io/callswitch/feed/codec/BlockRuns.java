package io.callswitch.feed.codec;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.EventBlock;
import io.callswitch.feed.proto.FeedEntry;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * The runs of bytes that the events released by one entry of the log share with that entry's events. The two differ only
 * where a join was held or released, so a segment can reuse the leader's compression and add the rest.
 */
public final class BlockRuns {
    private static final int RUN_FIELD_COUNT = 3;

    /** The format of {@code EventBlock.runs}. */
    private final IntArrayList runs = new IntArrayList();

    /** Returns the events of a stored block, each after its length. */
    public static byte[] decodeBlock(EventBlock stored) {
        ByteString literals = stored.getEvents();
        if (stored.getRunsCount() == 0) {
            return literals.toByteArray();
        }
        ByteString source = FeedEntries.decompressEvents(stored.getCompressedSource());
        byte[] block = new byte[stored.getBlockBytes()];
        int position = 0;
        int literalPosition = 0;
        for (int field = 0; field < stored.getRunsCount(); field += RUN_FIELD_COUNT) {
            int runStart = stored.getRuns(field);
            int sourceStart = stored.getRuns(field + 1);
            int length = stored.getRuns(field + 2);
            literals.substring(literalPosition, literalPosition + runStart - position)
                    .copyTo(block, position);
            source.substring(sourceStart, sourceStart + length).copyTo(block, runStart);
            literalPosition += runStart - position;
            position = runStart + length;
        }
        literals.substring(literalPosition).copyTo(block, position);
        return block;
    }

    /** Adds a candidate run, after the earlier ones in the block. {@link #encodeBlock} verifies it. */
    public void addRun(int blockPosition, int sourcePosition, int length) {
        int last = runs.size() - RUN_FIELD_COUNT;
        if (last >= 0
                && runs.getInt(last) + runs.getInt(last + 2) == blockPosition
                && runs.getInt(last + 1) + runs.getInt(last + 2) == sourcePosition) {
            runs.set(last + 2, runs.getInt(last + 2) + length);
        } else {
            runs.add(blockPosition);
            runs.add(sourcePosition);
            runs.add(length);
        }
    }

    /** Returns {@code block} in terms of the compressed events of {@code entry}, or null if it uses less than 3/4 of them. */
    public @Nullable EventBlock encodeBlock(ByteString block, FeedEntry entry) {
        if (entry.getCompressedEvents().isEmpty()) {
            return null;
        }
        ByteString source = entry.getPublication().getEvents();
        var stored = EventBlock.newBuilder()
                .setCompressedSource(entry.getCompressedEvents())
                .setBlockBytes(block.size());
        ByteString literals = ByteString.EMPTY;
        int position = 0;
        for (int field = 0; field < runs.size(); field += RUN_FIELD_COUNT) {
            int runStart = runs.getInt(field);
            int sourceStart = runs.getInt(field + 1);
            int length = runs.getInt(field + 2);
            // ByteString.equals compares one byte at a time.
            if (block.substring(runStart, runStart + length)
                    .asReadOnlyByteBuffer()
                    .equals(source.substring(sourceStart, sourceStart + length).asReadOnlyByteBuffer())) {
                literals = literals.concat(block.substring(position, runStart));
                stored.addRuns(runStart).addRuns(sourceStart).addRuns(length);
                position = runStart + length;
            }
        }
        literals = literals.concat(block.substring(position));
        long sharedBytes = (long) block.size() - literals.size();
        return 4 * sharedBytes <= 3L * source.size()
                ? null
                : stored.setEvents(literals).build();
    }
}
