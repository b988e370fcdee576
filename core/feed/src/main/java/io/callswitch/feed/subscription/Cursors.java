package io.callswitch.feed.subscription;

import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.subscription.SubscriptionRows.Row;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;

/** The changes of one partition's cursor. A refused change throws a {@link ProblemException}. */
final class Cursors {
    private Cursors() {}

    /** A forward seek of one partition skips events and repeats none, so it keeps the later ones that are acknowledged by call. */
    static SubscriptionState.Builder seek(SubscriptionState current, Operation seek, long floorOffset, long endOffset) {
        long offset = seek.getSeekOffset();
        requireReached(offset, endOffset);
        if (offset < floorOffset) {
            throw new ProblemException(
                    ErrorCode.CURSOR_EXPIRED, "Offset " + offset + " is below the retention floor " + floorOffset);
        }
        var changed = current.toBuilder().clearUnmatchedEventCount().clearAckedOffsetsAboveCursor();
        if (offset < current.getDefinitionOffset()) {
            changed.clearDefinitionOffset();
        }
        long cursor = offset;
        if (seek.hasPartition() && offset > current.getAckedOffset()) {
            for (long ackedOffset : current.getAckedOffsetsAboveCursorList()) {
                if (ackedOffset == cursor + 1) {
                    cursor = ackedOffset;
                } else if (ackedOffset > cursor) {
                    changed.addAckedOffsetsAboveCursor(ackedOffset);
                }
            }
        }
        return changed.setAckedOffset(cursor);
    }

    static SubscriptionState.Builder acknowledge(
            SubscriptionState current, Operation.Acknowledge acknowledgment, long endOffset) {
        requireEpoch(current, acknowledgment.getConsumerEpoch());
        requireReached(acknowledgment.getThroughOffset(), endOffset);
        int storedCount = current.getAckedOffsetsAboveCursorCount();
        int addedCount = acknowledgment.getOffsetsCount();
        var changed = current.toBuilder().clearAckedOffsetsAboveCursor();
        long cursor = Math.max(current.getAckedOffset(), acknowledgment.getThroughOffset());
        long highestOffset = cursor;
        int storedIndex = 0;
        int addedIndex = 0;
        while (storedIndex < storedCount || addedIndex < addedCount) {
            boolean storedIsNext = addedIndex == addedCount
                    || (storedIndex < storedCount
                            && current.getAckedOffsetsAboveCursor(storedIndex) < acknowledgment.getOffsets(addedIndex));
            long offset = storedIsNext
                    ? current.getAckedOffsetsAboveCursor(storedIndex++)
                    : acknowledgment.getOffsets(addedIndex++);
            requireReached(offset, endOffset);
            if (offset == cursor + 1) {
                cursor = offset;
            } else if (offset > highestOffset) {
                changed.addAckedOffsetsAboveCursor(offset);
            }
            highestOffset = Math.max(highestOffset, offset);
        }
        if (changed.getAckedOffsetsAboveCursorCount() > Math.max(storedCount, acknowledgment.getMaxAckedOffsets())) {
            throw new ProblemException(
                    ErrorCode.OVERLOADED,
                    "More than " + acknowledgment.getMaxAckedOffsets()
                            + " events above the cursor would be acknowledged; first acknowledge the event after offset "
                            + cursor);
        }
        return changed.setAckedOffset(cursor)
                .setUnmatchedEventCount(countUnmatchedEvents(
                        current.getUnmatchedEventCount(),
                        cursor - current.getAckedOffset(),
                        cursor == acknowledgment.getThroughOffset() ? acknowledgment.getUnmatchedEventCount() : 0))
                .setLastAckMicros(acknowledgment.getWallMicros());
    }

    static Row acknowledge(Row current, CompactAcknowledgment acknowledgment) {
        long cursor = Math.max(current.cursor(), acknowledgment.throughOffset());
        long reportedCount = cursor == acknowledgment.throughOffset() ? acknowledgment.unmatchedEventCount() : 0;
        return new Row(
                current.key(),
                current.base(),
                cursor,
                countUnmatchedEvents(current.unmatchedEventCount(), cursor - current.cursor(), reportedCount),
                acknowledgment.wallMicros());
    }

    /** The cursor has moved by {@code passedCount} events, and the last {@code reportedCount} before it are known not to match. */
    private static long countUnmatchedEvents(long storedCount, long passedCount, long reportedCount) {
        return reportedCount >= passedCount ? Math.max(reportedCount, storedCount + passedCount) : reportedCount;
    }

    static SubscriptionState.Builder move(SubscriptionState current, long distance) {
        return current.toBuilder()
                .setAckedOffset(current.getAckedOffset() + distance)
                .setDefinitionOffset(current.getDefinitionOffset() == 0 ? 0 : current.getDefinitionOffset() + distance)
                .clearAckedOffsetsAboveCursor()
                .addAllAckedOffsetsAboveCursor(current.getAckedOffsetsAboveCursorList().stream()
                        .map(offset -> offset + distance)
                        .toList());
    }

    private static void requireEpoch(SubscriptionState current, long consumerEpoch) {
        if (consumerEpoch == 0 || consumerEpoch != current.getConsumerEpoch()) {
            throw new ProblemException(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "consumer_epoch " + consumerEpoch + " does not hold subscription '" + current.getName()
                            + "', which is at consumer_epoch " + current.getConsumerEpoch());
        }
    }

    private static void requireReached(long offset, long endOffset) {
        if (offset < 0 || offset > endOffset) {
            throw new ProblemException(
                    ErrorCode.INVALID_REQUEST,
                    "Offset " + offset + " is not between 0 and the feed's end offset " + endOffset);
        }
    }
}
