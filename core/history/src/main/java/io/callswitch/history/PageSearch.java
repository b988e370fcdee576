package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Finds one page of calls. It alternates between taking candidates from the index and reading their events. */
final class PageSearch extends Search<CallPage> {
    private static final int MIN_CANDIDATES = 16;
    private static final int MAX_CANDIDATES = 256;

    /** Bounds the blocks in memory, and the reads that precede a consumer's in the event store's queue. */
    private static final int MAX_CONCURRENT_READS = 32;

    /** An event this close after another is usually in the same block. */
    private static final int MAX_SHARED_READ_DISTANCE = 32;

    /** No further read starts above this. Each read that is in flight can add one block. */
    private static final int MAX_BUFFER_BYTES = 4 << 20;

    private static final int TYPICAL_EVENT_BYTES = 400;
    private static final int MAX_SNAPSHOTS = 8;
    private static final int MAX_PAGE_BYTES = 4 << 20;
    private static final long MAX_DURATION_MICROS = 2_000_000;

    private final CallQuery query;
    private final List<CallSummary> calls = new ArrayList<>();
    private long pageBytes;
    private int snapshotCount;
    private long deadlineMicros;

    private List<CallMatcher> matchers = List.of();
    private @Nullable CallPosition nextCursor;

    /** Ascending by offset. */
    private final Deque<UnreadEvent> unreadEvents = new ArrayDeque<>();

    private int pendingReadCount;
    private int maxReadCount = MAX_CONCURRENT_READS;
    private long bufferBytes;

    private record UnreadEvent(long offset, CallMatcher matcher) {}

    PageSearch(
            Scheduler core,
            FeedReplica feed,
            IndexUpdater updater,
            long endOffset,
            CallQuery query,
            Consumer<Result<CallPage>> callback) {
        super(core, feed, updater, endOffset, callback);
        this.query = query;
    }

    void start() {
        deadlineMicros = core.getMonotonicMicros() + MAX_DURATION_MICROS;
        findCandidates(query.cursor());
    }

    /** Returns the size of the events that are read and not yet decoded. */
    long getBufferBytes() {
        return bufferBytes;
    }

    private void findCandidates(CallPosition cursor) {
        // One more call than the page holds shows whether there is another page.
        int maxCount = Math.clamp(query.limit() - calls.size() + 1L, MIN_CANDIDATES, MAX_CANDIDATES);
        runScan(new CandidateScan(query, cursor, maxCount), null);
    }

    /** One task applies {@code snapshot} and runs the step, so that no further call expires between them. */
    private void runScan(CandidateScan scan, @Nullable LiveCallsSnapshot snapshot) {
        boolean overdue = core.getMonotonicMicros() >= deadlineMicros;
        readIndex(
                index -> {
                    if (snapshot != null && offsets.toStored(snapshot.offset()) <= index.getLastOffset()) {
                        index.getLiveCalls()
                                .applySnapshot(
                                        snapshot.calls(), offsets.toStored(snapshot.offset()), index.getFloorOffset());
                    }
                    return scan.runStep(index, overdue);
                },
                outcome -> {
                    switch (outcome) {
                        case Candidates candidates -> verifyCandidates(candidates);
                        case CandidateScan.Pending.NEEDS_STEP -> runScan(scan, null);
                        case CandidateScan.Pending.NEEDS_SNAPSHOT -> readSnapshot(scan);
                    }
                });
    }

    private void readSnapshot(CandidateScan scan) {
        if (++snapshotCount > MAX_SNAPSHOTS) {
            finishSearch(
                    Result.ofError(ErrorCode.UNAVAILABLE, "The events of live calls kept expiring during the search."));
            return;
        }
        feed.readAllLiveCallsOnce(result ->
                continueSearch(result, snapshot -> updater.waitForIndex(_ -> runScan(scan, snapshot))));
    }

    private void verifyCandidates(Candidates candidates) {
        nextCursor = candidates.nextCursor();
        matchers = new ArrayList<>();
        List<UnreadEvent> events = new ArrayList<>();
        for (Candidates.Call call : candidates.calls()) {
            CallMatcher matcher = call.matcher();
            matchers.add(matcher);
            call.eventOffsets().forEach((long offset) -> events.add(new UnreadEvent(offset, matcher)));
        }
        events.sort(Comparator.comparingLong(UnreadEvent::offset));
        unreadEvents.addAll(events);
        readNextEvents();
    }

    private void readNextEvents() {
        // Behind a range that did not fit, the other ranges were read in vain.
        maxReadCount = bufferBytes < MAX_BUFFER_BYTES ? maxReadCount : 1;
        bufferBytes = 0;
        while (!unreadEvents.isEmpty() && unreadEvents.getFirst().offset() <= updater.getFloorOffset()) {
            // The call's earlier events have expired too. Without this one, their summary would be wrong.
            unreadEvents.removeFirst().matcher().discardEvents();
        }
        if (unreadEvents.isEmpty()) {
            collectMatches();
            return;
        }
        NavigableMap<Long, Long> lastOffsetsByFirst = new TreeMap<>();
        for (UnreadEvent event : unreadEvents) {
            boolean shares = !lastOffsetsByFirst.isEmpty()
                    && event.offset() - lastOffsetsByFirst.lastKey() <= MAX_SHARED_READ_DISTANCE;
            if (!shares && lastOffsetsByFirst.size() == maxReadCount) {
                break;
            }
            lastOffsetsByFirst.put(shares ? lastOffsetsByFirst.lastKey() : event.offset(), event.offset());
        }
        NavigableMap<Long, EventBatch> batches = new TreeMap<>();
        pendingReadCount = lastOffsetsByFirst.size();
        lastOffsetsByFirst.forEach((firstOffset, lastOffset) -> readRange(firstOffset, lastOffset, batches));
    }

    private void readRange(long firstOffset, long lastOffset, NavigableMap<Long, EventBatch> batchesByFirstOffset) {
        Runnable onFinished = () -> {
            if (--pendingReadCount == 0) {
                applyEvents(batchesByFirstOffset);
            }
        };
        readEvents(
                firstOffset - 1,
                (int) (lastOffset - firstOffset) * TYPICAL_EVENT_BYTES + 1,
                batch -> {
                    batchesByFirstOffset.put(firstOffset, batch);
                    bufferBytes += batch.countBytes();
                    if (batch.getLastOffset() < lastOffset && bufferBytes < MAX_BUFFER_BYTES) {
                        readRange(batch.getLastOffset() + 1, lastOffset, batchesByFirstOffset);
                    } else {
                        onFinished.run();
                    }
                },
                onFinished);
    }

    /** Decodes the events on the worker, up to the first one that no batch holds. */
    private void applyEvents(NavigableMap<Long, EventBatch> batchesByFirstOffset) {
        List<Runnable> steps = new ArrayList<>();
        while (!unreadEvents.isEmpty()) {
            UnreadEvent event = unreadEvents.getFirst();
            var entry = batchesByFirstOffset.floorEntry(event.offset());
            if (entry == null || entry.getValue().getLastOffset() < event.offset()) {
                break;
            }
            unreadEvents.removeFirst();
            steps.add(() -> event.matcher().applyEvent(entry.getValue(), event.offset()));
        }
        readIndex(
                _ -> {
                    steps.forEach(Runnable::run);
                    return true;
                },
                _ -> readNextEvents());
    }

    private void collectMatches() {
        for (CallMatcher matcher : matchers) {
            if (matcher.matchesQuery()) {
                if (calls.size() == query.limit() || pageBytes >= MAX_PAGE_BYTES) {
                    finishPage(matcher.position);
                    return;
                }
                calls.add(matcher.summary);
                pageBytes += matcher.summary.countBytes();
            }
        }
        if (nextCursor == null || core.getMonotonicMicros() >= deadlineMicros) {
            finishPage(nextCursor);
        } else {
            findCandidates(nextCursor);
        }
    }

    /** Reads the expired time last, so that it includes the events that expired during the search. */
    private void finishPage(@Nullable CallPosition cursor) {
        feed.readExpiredTime(result -> continueSearch(result, expiredTime -> {
            long expiredMicros = expiredTime.complete()
                    ? expiredTime.maxMicros()
                    : Math.max(expiredTime.maxMicros(), feed.estimateExpiredTimeMicros());
            long retainedFromMicros = updater.getFloorOffset() == 0 || expiredMicros == 0 ? 0 : expiredMicros + 1;
            boolean covered = retainedFromMicros == 0 || query.fromMicros() >= retainedFromMicros;
            finishSearch(Result.of(new CallPage(calls, cursor, retainedFromMicros, covered)));
        }));
    }
}
