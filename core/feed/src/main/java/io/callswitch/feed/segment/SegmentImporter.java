package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.proto.SegmentLineage;
import io.callswitch.runtime.Disk;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Fills the event store of a data directory that no node has opened yet. Offsets are those of the store. */
public final class SegmentImporter {
    private final SegmentLog log;

    /**
     * Starts a store that belongs to the history with {@code generations}, and has no live call at {@code floorOffset}.
     *
     * @param lineage that of the original's segment with the first event after {@code floorOffset}
     * @param nextEdge the first join or split of that segment after {@code floorOffset}, if any
     */
    public SegmentImporter(
            Disk disk,
            FeedSettings settings,
            List<FeedGeneration> generations,
            long floorOffset,
            SegmentLineage lineage,
            @Nullable EventBatch nextEdge) {
        log = new SegmentLog(disk, settings, /* servesSnapshots= */ false);
        long emptyEndOffset = log.getLastOffset();
        // Without these markers, the first start would discard the events after the last generation's start.
        log.discardSupersededEvents(generations);
        if (floorOffset > emptyEndOffset) {
            log.restartWithoutCalls(
                    floorOffset + 1, Lineage.restoreBefore(lineage, nextEdge == null ? null : nextEdge.readHeader(0)));
        }
    }

    public void appendEvents(EventBatch batch) {
        log.appendEvents(List.of(batch));
    }

    /** Makes the store durable and closes its files. It must end at {@code expectedEndOffset}, with no live call. */
    public void finishImport(long expectedEndOffset) {
        if (log.getLastOffset() != expectedEndOffset) {
            throw new IllegalStateException(
                    "The imported events end at offset " + log.getLastOffset() + ", expected " + expectedEndOffset);
        }
        log.closeWithoutCalls();
    }
}
