package io.callswitch.feed.store;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.ExpiredTime;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.SegmentLineage;
import io.callswitch.feed.segment.CallEventSearch;
import io.callswitch.feed.segment.OffsetSearch;
import io.callswitch.feed.segment.SegmentLog;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;

/** Reads the events of an {@link EventStore}, and what is derived from them. Its methods and callbacks run on the core thread. */
public final class EventQueries {
    private final EventStore store;
    private final EventCache cache;
    private final LiveCallsReader liveCalls;
    private final BlockReaders readers;

    EventQueries(EventStore store, EventCache cache, LiveCallsReader liveCalls, BlockReaders readers) {
        this.store = store;
        this.cache = cache;
        this.liveCalls = liveCalls;
        this.readers = readers;
    }

    public void readEvents(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback) {
        // After a restart the segments can be ahead of the applied log.
        long lastOffset = store.getEndOffset();
        if (!tryReadFromMemory(afterOffset, maxBytes, callback)) {
            store.read(log -> log.readEvents(afterOffset, lastOffset, maxBytes), callback);
        }
    }

    public void readBatches(long afterOffset, int maxBytes, Consumer<Result<List<EventBatch>>> callback) {
        if (!tryReadFromMemory(afterOffset, maxBytes, result -> callback.accept(result.map(List::of)))) {
            readers.readBlocks(afterOffset, store.getEndOffset(), maxBytes, callback);
        }
    }

    private boolean tryReadFromMemory(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback) {
        if (afterOffset < store.getFloorOffset()) {
            callback.accept(new Result.Failure<>(SegmentLog.describeExpiry(afterOffset, store.getFloorOffset())));
            return true;
        }
        EventBatch cached = cache.readEvents(afterOffset, maxBytes);
        if (afterOffset < store.getEndOffset() && cached.getEvents().isEmpty()) {
            return false;
        }
        callback.accept(Result.of(cached));
        return true;
    }

    public void findUnrelatedOffset(Set<String> callIds, long afterOffset, Consumer<Result<Long>> callback) {
        long lastOffset = store.getEndOffset();
        store.read(
                log -> Math.min(lastOffset, new CallEventSearch(log, afterOffset).findUnrelatedOffset(callIds)),
                callback);
    }

    public void readJournal(String callId, long afterSequence, int maxEvents, Consumer<Result<JournalPage>> callback) {
        long afterOffset = store.getFloorOffset();
        store.read(
                log -> new CallEventSearch(log, afterOffset).readJournal(callId, afterSequence, maxEvents), callback);
    }

    /** Runs the steps of {@code search}, each behind the tasks that are queued by then. */
    public void findOffsets(OffsetSearch search, Consumer<Result<LongList>> callback) {
        store.read(search::runStep, result -> {
            if (result instanceof Result.Success<Optional<LongList>>(var offsets) && offsets.isEmpty()) {
                findOffsets(search, callback);
            } else {
                callback.accept(result.map(Optional::orElseThrow));
            }
        });
    }

    public void readDescendants(Filter filter, long afterOffset, Consumer<Result<Descendants>> callback) {
        store.read(log -> log.findDescendants(filter, afterOffset), callback);
    }

    public void scanExpiredTimes(long lastOffset, Consumer<Result<Optional<ExpiredTime>>> callback) {
        store.read(log -> log.scanExpiredTimes(lastOffset), callback);
    }

    public void readLineage(long afterOffset, Consumer<Result<SegmentLineage>> callback) {
        store.read(log -> log.readLineage(afterOffset), callback);
    }

    public void readLiveCalls(Filter filter, Consumer<Result<LiveCallsSnapshot>> callback) {
        liveCalls.readLiveCalls(filter, /* keepsFollowing= */ true, callback);
    }

    public void readAllLiveCallsOnce(Consumer<Result<LiveCallsSnapshot>> callback) {
        liveCalls.readLiveCalls(Filter.getDefaultInstance(), /* keepsFollowing= */ false, callback);
    }
}
