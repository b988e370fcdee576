package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.ExpiredTime;
import io.callswitch.feed.FeedReplica;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Event;
import io.callswitch.runtime.Scheduler;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Finds the public offset before the first event whose time is after {@code timeMicros}, or else the end offset. */
final class TimeSearch extends Search<Long> {
    private static final int READ_BYTES = 256 << 10;

    private final long timeMicros;

    TimeSearch(
            Scheduler core,
            FeedReplica feed,
            IndexUpdater updater,
            long endOffset,
            long timeMicros,
            Consumer<Result<Long>> callback) {
        super(core, feed, updater, endOffset, callback);
        this.timeMicros = timeMicros;
    }

    void searchAfter(long afterOffset) {
        readIndex(index -> findCandidate(index, Math.max(afterOffset, index.getFloorOffset()) + 1), offset -> {
            if (offset > endOffset) {
                finishAt(endOffset);
            } else {
                readEvents(offset - 1, READ_BYTES, this::scanBatch, () -> searchAfter(offset));
            }
        });
    }

    private long findCandidate(HistoryIndex index, long minOffset) {
        return index.listRuns().stream()
                .mapToLong(run -> run.findOffsetAfterTime(timeMicros, minOffset))
                .filter(offset -> offset != 0)
                .findFirst()
                .orElse(Long.MAX_VALUE);
    }

    private void scanBatch(EventBatch batch) {
        readIndex(_ -> countEarlierEvents(batch), count -> {
            if (count < batch.getEventCount()) {
                finishAt(batch.getFirstOffset() + count - 1);
            } else {
                searchAfter(batch.getLastOffset());
            }
        });
    }

    private long countEarlierEvents(EventBatch batch) {
        int field = Event.TIME_MICROS_FIELD_NUMBER;
        return IntStream.range(0, batch.getEventCount())
                .takeWhile(index -> batch.wrapEvent(index, field).getLong(field) <= timeMicros)
                .count();
    }

    /** Times do not ascend with offsets, so an expired event can be later than the retained ones before {@code offset}. */
    private void finishAt(long offset) {
        feed.readExpiredTime(result -> continueSearch(result, expiredTime -> finishUnlessExpired(offset, expiredTime)));
    }

    private void finishUnlessExpired(long offset, ExpiredTime expiredTime) {
        long floorOffset = updater.getFloorOffset();
        boolean expired = floorOffset > 0
                && (timeMicros < expiredTime.maxMicros()
                        || (!expiredTime.complete()
                                && offset <= floorOffset
                                && timeMicros < feed.estimateExpiredTimeMicros()));
        finishSearch(
                expired
                        ? Result.ofError(
                                ErrorCode.CURSOR_EXPIRED,
                                "Events after %s have expired. Use a later time, or start at the earliest event."
                                        .formatted(Instant.EPOCH.plus(timeMicros, ChronoUnit.MICROS)))
                        : Result.of(offsets.toPublic(offset)));
    }
}
