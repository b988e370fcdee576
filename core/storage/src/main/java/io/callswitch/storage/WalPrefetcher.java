package io.callswitch.storage;

import io.callswitch.runtime.DiskFile;
import io.callswitch.runtime.UnreadableDataException;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * Loads the parts of the log that hold many scattered entries into the page cache, with large reads. The log is written past that
 * cache, so the shards that publish a backlog would otherwise wait for one small read of the disk for each entry. Confined to one worker.
 */
final class WalPrefetcher {
    private static final int REGION_BYTES = 1 << 20;
    /** This many small reads take about as long as that of a whole region. */
    private static final int MIN_POINTER_COUNT = 4;
    /** The page cache may have dropped older regions. */
    private static final int MAX_REMEMBERED_REGIONS = 1024;

    private final LongLinkedOpenHashSet loadedRegions = new LongLinkedOpenHashSet();

    /** Loads the region of the first of {@code pointers}, which is in {@code file}, if enough of the next ones are in it too. */
    void prefetchRegion(DiskFile file, List<EntryPointer> pointers) {
        long region = getRegion(pointers.getFirst());
        if (loadedRegions.contains(region)) {
            return;
        }
        int pointerCount = 1;
        while (pointerCount < pointers.size() && getRegion(pointers.get(pointerCount)) == region) {
            pointerCount++;
        }
        if (pointerCount < MIN_POINTER_COUNT) {
            return;
        }
        loadedRegions.add(region);
        if (loadedRegions.size() > MAX_REMEMBERED_REGIONS) {
            loadedRegions.removeFirstLong();
        }
        int endOffset = Locations.getOffset(pointers.get(pointerCount - 1).location());
        ByteBuffer buffer = ByteBuffer.allocate(Math.min(DiskIo.CHUNK_BYTES, endOffset));
        try {
            for (int offset = Locations.getOffset(region * REGION_BYTES);
                    offset < endOffset;
                    offset += buffer.capacity()) {
                var _ = file.read(offset, buffer.clear().limit(Math.min(buffer.capacity(), endOffset - offset)));
            }
        } catch (UnreadableDataException _) {
            // A bad sector matters only if it holds an entry, whose own read then reports it.
        }
    }

    private static long getRegion(EntryPointer pointer) {
        return pointer.location() / REGION_BYTES;
    }
}
