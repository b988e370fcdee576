package io.callswitch.feed.segment;

import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.feed.proto.CopyReply.SegmentChunk;
import io.callswitch.feed.proto.SegmentSummary;
import io.callswitch.runtime.DiskFile;
import org.jspecify.annotations.Nullable;

/**
 * Both ends of the copy of a sealed segment's file. The next segment's checkpoint follows the file, so that the receiver
 * decodes no event.
 */
record SegmentTransfer(SegmentDirectory directory) {
    private static final String SEGMENT_NAME = "copied-segment";
    private static final String CHECKPOINT_NAME = "copied-checkpoint";

    /** Returns null if {@code chunkIndex} is past the end, as after a repair of the segment during its copy. */
    @Nullable
    SegmentChunk readChunk(SealedSegment segment, int chunkIndex, int chunkBytes) {
        try (SegmentFile file = directory.openSegment(segment.getFirstOffset());
                SegmentFile nextFile = directory.openSegment(segment.getLastOffset() + 1)) {
            long checkpointBytes = nextFile.readRecordSize(0);
            long segmentChunkCount = Math.ceilDiv(segment.getSize(), chunkBytes);
            int chunkCount = Math.toIntExact(segmentChunkCount + Math.ceilDiv(checkpointBytes, chunkBytes));
            if (chunkIndex >= chunkCount) {
                return null;
            }
            boolean ofNextCheckpoint = chunkIndex >= segmentChunkCount;
            long filePosition = (ofNextCheckpoint ? chunkIndex - segmentChunkCount : chunkIndex) * chunkBytes;
            long remainingBytes = (ofNextCheckpoint ? checkpointBytes : segment.getSize()) - filePosition;
            byte[] content =
                    (ofNextCheckpoint ? nextFile : file).readBytes(filePosition, Math.min(remainingBytes, chunkBytes));
            return SegmentChunk.newBuilder()
                    .setOfNextCheckpoint(ofNextCheckpoint)
                    .setFilePosition(filePosition)
                    .setContent(UnsafeByteOperations.unsafeWrap(content))
                    .setLast(chunkIndex == chunkCount - 1)
                    .setChunkCount(chunkCount)
                    .build();
        }
    }

    /** Syncs each chunk, because one large sync would delay the write-ahead log. */
    void writeChunk(SegmentChunk chunk) {
        try (DiskFile file =
                directory.openTemporaryFile(chunk.getOfNextCheckpoint() ? CHECKPOINT_NAME : SEGMENT_NAME)) {
            file.truncate(chunk.getFilePosition());
            file.write(chunk.getFilePosition(), chunk.getContent().asReadOnlyByteBuffer());
            file.sync();
        }
    }

    /** Returns the received segment, or null if any record of either file is damaged. */
    @Nullable
    SealedSegment verifyFiles(long firstOffset) {
        try (var file = new SegmentFile(directory.openTemporaryFile(SEGMENT_NAME), firstOffset)) {
            for (long position = 0; position < file.getSize() - Long.BYTES; ) {
                position += file.verifyRecord(position);
            }
            SegmentSummary summary = file.readTrailer().getSummary();
            // The checksum covers the first offset, so it also proves that the checkpoint follows this segment.
            try (var next =
                    new SegmentFile(directory.openTemporaryFile(CHECKPOINT_NAME), summary.getLastOffset() + 1)) {
                var _ = next.verifyRecord(0);
            }
            return new SealedSegment(directory, firstOffset, file.getSize(), summary);
        } catch (CorruptSegmentException _) {
            return null;
        }
    }

    void installFiles(SealedSegment segment) {
        directory.installTemporaryFile(SEGMENT_NAME, segment.getFirstOffset());
        directory.installTemporaryFile(CHECKPOINT_NAME, segment.getLastOffset() + 1);
    }
}
