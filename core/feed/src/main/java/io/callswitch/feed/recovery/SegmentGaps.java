package io.callswitch.feed.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.SegmentGap;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.runtime.Messages;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps the events of copies whose segments end before their logs begin. The seed's snapshot moves the stored offsets
 * after the gap down to the segments' end. Public offsets stay as they are until the new generation's first entry, so
 * each entry of the log has its original effect.
 */
public final class SegmentGaps {
    private static final Logger LOGGER = LoggerFactory.getLogger(SegmentGaps.class);

    private SegmentGaps() {}

    /** Returns a snapshot that ends with the segments, or {@code content} if they have no gap or no retained event. */
    public static ByteString closeGap(ByteString content, GroupSeed seed, long lastTerm) {
        FeedSnapshot snapshot = Messages.parseMessage(FeedSnapshot.parser(), content);
        var offsets = new OffsetMap(snapshot.getOffsetHistory());
        long storedOffset = seed.getStoredEventsEnd().getStoredOffset();
        long eventCount = offsets.toStored(snapshot.getEndOffset()) - storedOffset;
        // The entries of an earlier recovery move the offsets by a distance that depends on the stored ones.
        boolean logMayMoveOffsets = offsets.needsBase(lastTerm)
                || offsets.history().hasPendingGap()
                || snapshot.getSequencer().getLosses().getReconciling();
        if (eventCount <= 0 || storedOffset <= offsets.toStored(snapshot.getFloorOffset()) || logMayMoveOffsets) {
            return content;
        }
        LOGGER.error(
                "No replica holds the {} events after offset {}; every cursor before their end expires",
                eventCount,
                offsets.toPublic(storedOffset));
        FeedSnapshot.Builder converted = snapshot.toBuilder();
        converted
                .getOffsetHistoryBuilder()
                .setShift(offsets.history().getShift() + eventCount)
                .setPendingGap(SegmentGap.newBuilder()
                        .setGeneration(seed.getGeneration())
                        .setStoredOffset(storedOffset)
                        .setEventCount(eventCount));
        converted
                .getSequencerBuilder()
                .getLossesBuilder()
                .setStaleThroughMicros(seed.getStoredEventsEnd().getMaxTimeMicros());
        return converted.build().toByteString();
    }
}
