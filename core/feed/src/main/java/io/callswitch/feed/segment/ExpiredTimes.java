package io.callswitch.feed.segment;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.ExpiredTime;
import java.util.Optional;

/**
 * Finds the highest time of the expired events, from the checkpoint and the expired prefix of the segment at the retention floor.
 * It keeps its position, so each expired event is read at most once.
 */
final class ExpiredTimes {
    /** The store's other tasks run between steps of this size. */
    private static final int STEP_BYTES = 1 << 20;

    private final SegmentLog log;
    private final SegmentRun run;
    private final SegmentDirectory directory;
    private long runVersion = -1;
    private long segmentOffset;
    private long scannedOffset;
    private long maxTimeMicros;
    private boolean complete;

    ExpiredTimes(SegmentLog log, SegmentRun run, SegmentDirectory directory) {
        this.log = log;
        this.run = run;
        this.directory = directory;
    }

    /** Returns the result for the events through {@code floorOffset} after the last step, and nothing before. */
    Optional<ExpiredTime> runStep(long floorOffset) {
        long lastOffset = Math.clamp(floorOffset, run.getFirstOffset() - 1, run.getLastOffset());
        long firstOffset = run.findSegment(lastOffset + 1).getFirstOffset();
        if (runVersion != run.getVersion() || segmentOffset != firstOffset || scannedOffset > lastOffset) {
            maxTimeMicros = directory
                    .readRecord(firstOffset, 0)
                    .decodeContent()
                    .getCheckpoint()
                    .getMaxTimeMicros();
            complete = maxTimeMicros > 0 || firstOffset == 1;
            runVersion = run.getVersion();
            segmentOffset = firstOffset;
            scannedOffset = firstOffset - 1;
        }
        if (scannedOffset < lastOffset) {
            EventBatch batch = log.readEvents(scannedOffset, lastOffset, STEP_BYTES);
            maxTimeMicros = Math.max(maxTimeMicros, batch.findMaxTimeMicros());
            scannedOffset = batch.getLastOffset();
        }
        return scannedOffset < lastOffset ? Optional.empty() : Optional.of(new ExpiredTime(maxTimeMicros, complete));
    }
}
