package io.callswitch.feed.store;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.proto.CopyReply;
import io.callswitch.feed.proto.CopyRequest;
import io.callswitch.feed.segment.SegmentLog;

/** Reads what another replica asks to copy. Runs on the store's worker. */
final class CopySource {
    private static final int BLOCKS_PER_CHUNK = 32;

    private final int chunkBytes;

    /** The encoded checkpoint of the segment that begins at {@code checkpointOffset}, while it is being sent. */
    private ByteString checkpoint = ByteString.EMPTY;

    private long checkpointOffset;

    CopySource(int blockBytes) {
        chunkBytes = BLOCKS_PER_CHUNK * blockBytes;
    }

    CopyReply createReply(SegmentLog log, CopyRequest request) {
        var reply = CopyReply.newBuilder().setRequestId(request.getRequestId());
        if (request.getAfterOffset() + 1 < log.getFirstOffset()) {
            reply.setCheckpointChunk(readCheckpointChunk(log, request.getCheckpointPosition()));
        } else if (request.getAfterOffset() < log.getLastOffset()) {
            CopyReply.SegmentChunk chunk = request.hasSegmentPosition()
                    ? log.readSegmentChunk(request.getAfterOffset() + 1, request.getSegmentPosition(), chunkBytes)
                    : null;
            if (chunk != null) {
                return reply.setSegmentChunk(chunk).build();
            }
            // Ending at a segment's boundary lets the next request take a whole file.
            EventBatch batch = log.readEvents(
                    request.getAfterOffset(), log.findSegmentEnd(request.getAfterOffset() + 1), chunkBytes);
            reply.setEvents(CopyReply.Events.newBuilder()
                    .setEventCount(batch.getEventCount())
                    .setBlock(batch.getBlock()));
        }
        return reply.build();
    }

    private CopyReply.CheckpointChunk readCheckpointChunk(SegmentLog log, int position) {
        if (checkpoint.isEmpty() || checkpointOffset != log.getFirstOffset()) {
            checkpoint = log.getPlanner().readFirstCheckpoint().toByteString();
            checkpointOffset = log.getFirstOffset();
        }
        int start = Math.min(position, checkpoint.size());
        int end = Math.min(start + chunkBytes, checkpoint.size());
        var chunk = CopyReply.CheckpointChunk.newBuilder()
                .setFirstOffset(checkpointOffset)
                .setContent(checkpoint.substring(start, end))
                .setLast(end == checkpoint.size())
                .build();
        if (chunk.getLast()) {
            checkpoint = ByteString.EMPTY;
        }
        return chunk;
    }
}
