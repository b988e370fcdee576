package io.callswitch.feed.store;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.proto.CopyReply;
import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.segment.SegmentLog;

/** Reads what another replica asks to copy. Runs on the store's worker. */
final class CopySource {
    static final int BLOCKS_PER_CHUNK = 32;

    /** Copying a checkpoint of live calls costs as much as several segments, so a backfill must defer this part of the distance between two. */
    private static final int CHECKPOINT_DISTANCE_TO_DEFERRED_RATIO = 4;

    private final int blockBytes;
    private final int minDeferredSegmentCount;

    /** The encoded checkpoint of the segment that begins at {@code checkpointOffset}, while it is being sent. */
    private ByteString checkpoint = ByteString.EMPTY;

    private long checkpointOffset;

    CopySource(FeedSettings settings) {
        blockBytes = settings.blockBytes();
        minDeferredSegmentCount = settings.segmentsPerCheckpoint() / CHECKPOINT_DISTANCE_TO_DEFERRED_RATIO;
    }

    CopyReply createReply(SegmentLog ownLog, CopyRequest request) {
        var reply = CopyReply.newBuilder().setRequestId(request.getRequestId());
        SegmentLog log = ownLog.getBackfill().findSourceLog(request.getAfterOffset());
        if (log == null) {
            // The first checkpoint would tell the requester that the absent events have expired.
            return reply.build();
        }
        int blockCount = request.getChunkBlockCount();
        int chunkBytes = blockBytes * (blockCount > 0 ? Math.min(blockCount, BLOCKS_PER_CHUNK) : BLOCKS_PER_CHUNK);
        long startOffset = log.getPlanner().findLatestCheckpoint(request.getMaxCheckpointOffset());
        if (request.getAfterOffset() > 0
                && log.countSegments(request.getAfterOffset(), startOffset) < minDeferredSegmentCount) {
            startOffset = log.getFirstOffset();
        }
        if (request.getAfterOffset() + 1 < startOffset) {
            reply.setCheckpointChunk(
                    readCheckpointChunk(log, startOffset, request.getCheckpointPosition(), chunkBytes));
        } else if (request.getAfterOffset() < log.getLastOffset()) {
            CopyReply.SegmentChunk chunk = request.hasChunkIndex()
                    ? log.readSegmentChunk(request.getAfterOffset() + 1, request.getChunkIndex(), chunkBytes)
                    : null;
            if (chunk != null) {
                return reply.setSegmentChunk(chunk).build();
            }
            reply.setEvents(readEvents(log, request.getAfterOffset(), request.getEventCount(), chunkBytes));
        }
        return reply.build();
    }

    private static CopyReply.Events readEvents(SegmentLog log, long afterOffset, int eventCount, int chunkBytes) {
        // Ending at a segment's boundary lets the next request take a whole file.
        long segmentEnd = log.findSegmentEnd(afterOffset + 1);
        EventBatch batch = eventCount > 0
                ? log.readEvents(afterOffset, Math.min(segmentEnd, afterOffset + eventCount), 2 * chunkBytes)
                : log.readEvents(afterOffset, segmentEnd, chunkBytes);
        return CopyReply.Events.newBuilder()
                .setEventCount(batch.getEventCount())
                .setBlock(batch.getBlock())
                .setRemainingEventCount(segmentEnd - batch.getLastOffset())
                .build();
    }

    private CopyReply.CheckpointChunk readCheckpointChunk(
            SegmentLog log, long firstOffset, int position, int chunkBytes) {
        if (checkpoint.isEmpty() || checkpointOffset != firstOffset) {
            checkpoint = log.getPlanner().readCheckpoint(firstOffset).toByteString();
            checkpointOffset = firstOffset;
        }
        int start = Math.min(position, checkpoint.size());
        int end = Math.min(start + chunkBytes, checkpoint.size());
        var chunk = CopyReply.CheckpointChunk.newBuilder()
                .setFirstOffset(checkpointOffset)
                .setContent(checkpoint.substring(start, end))
                .setLast(end == checkpoint.size())
                .setHasEarlierEvents(firstOffset > log.getFirstOffset())
                .build();
        if (chunk.getLast()) {
            checkpoint = ByteString.EMPTY;
        }
        return chunk;
    }
}
