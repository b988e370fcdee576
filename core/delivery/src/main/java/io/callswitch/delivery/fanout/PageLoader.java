package io.callswitch.delivery.fanout;

import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCache;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of stored events from the feed and prepares them on workers, for the readers that wait for them. Pages
 * stay cached for a short time, so that consumers that reconnect together share their common backlog.
 */
final class PageLoader {
    private static final int WORKER_COUNT = 4;
    private static final int MIN_DISTANCE_EVENTS = 256;
    private static final long CACHE_IDLE_MICROS = 2_000_000;

    private final LoopContext context;
    private final LiveFanOut fanOut;
    private final Function<EventBatch, EventPage> pageFactory;
    private final Consumer<BacklogReader> onReaderReady;
    private final PageCache cache;
    private final CycleEndTask missingPagesTask;
    private final LongSet readingAfterOffsets = new LongOpenHashSet();
    private final List<EventPage> preparingPages = new ArrayList<>();
    private final Queue<Worker> workers = new ArrayDeque<>();
    private long reportedCacheBytes;
    private Scheduler.Timer clearTimer = () -> {};

    /** The readers whose next page is not loaded. An application's turn ends when it starts a read. */
    private final FairQueue<BacklogReader> waitingReaders = new FairQueue<>();

    private final List<BacklogReader> priorityReaders = new ArrayList<>();

    /** The pages that are being read or prepared, for the priority readers and for the others. */
    private final Lane priorityLane = new Lane(/* hasPriority= */ true);

    private final Lane sharedLane = new Lane(/* hasPriority= */ false);

    private final class Lane {
        final boolean hasPriority;
        int loadCount;

        /** The positions that were requested since loads or priorities last changed. Thousands of readers may share one. */
        final LongSet requestedPositions = new LongOpenHashSet();

        Lane(boolean hasPriority) {
            this.hasPriority = hasPriority;
        }

        int getPagesPerRead() {
            return hasPriority
                    ? fanOut.getPagesPerRead()
                    : Math.ceilDiv(context.settings().pagesPerRead(), 2);
        }

        /** At a high rate, the priority readers need most of the store's time to gain on the feed. */
        int getMaxLoadCount() {
            int factor = fanOut.getBatchFactor();
            return hasPriority
                    ? 2 * fanOut.getPagesPerRead()
                    : Math.ceilDiv(2 * context.settings().pagesPerRead(), factor * factor * factor);
        }

        boolean hasCapacity() {
            return loadCount < getMaxLoadCount();
        }
    }

    PageLoader(
            LoopContext context,
            LiveFanOut fanOut,
            PageCache cache,
            Function<EventBatch, EventPage> pageFactory,
            Consumer<BacklogReader> onReaderReady) {
        this.context = context;
        this.fanOut = fanOut;
        this.cache = cache;
        missingPagesTask = new CycleEndTask(context.scheduler(), this::requestMissingPages);

        this.pageFactory = pageFactory;
        this.onReaderReady = onReaderReady;
    }

    int countWaitingReaders() {
        return waitingReaders.copyElements().size();
    }

    List<BacklogReader> copyWaitingReaders() {
        return waitingReaders.copyElements();
    }

    boolean isIdle() {
        return waitingReaders.isEmpty();
    }

    /** Holds {@code reader} until its next page is loaded or has failed to load. */
    void waitForPage(BacklogReader reader) {
        waitingReaders.addLast(reader.getApplication(), reader);
        requestPages(reader);
    }

    /**
     * Selects one reader for all applications, because several would advance equally and never share a scan. If its application
     * has most of the readers, the other applications get one too, so that they do not wait for its replay.
     */
    void selectPriorityReaders(List<BacklogReader> readyReaders) {
        clearRequestedPositions();
        priorityReaders.clear();
        List<BacklogReader> readers = Stream.concat(readyReaders.stream(), waitingReaders.copyElements().stream())
                .sorted(Comparator.comparingLong(BacklogReader::getPosition))
                .toList();
        if (readers.isEmpty()) {
            return;
        }
        BacklogReader best = findBestReader(readers);
        priorityReaders.add(best);
        List<BacklogReader> others = readers.stream()
                .filter(reader -> !reader.getApplication().equals(best.getApplication()))
                .toList();
        if (!others.isEmpty() && 2 * others.size() < readers.size()) {
            priorityReaders.add(findBestReader(others));
        }
    }

    /**
     * Returns the reader whose scan to the live offset finishes the most {@code readers} soonest, since it takes along those that
     * it reaches. The count is squared, so that evenly spread readers share one scan from the oldest position.
     */
    private BacklogReader findBestReader(List<BacklogReader> readers) {
        BacklogReader best = readers.getFirst();
        double bestScore = 0;
        for (int index = 0; index < readers.size(); index++) {
            double count = readers.size() - index;
            double score = count
                    * count
                    / Math.max(
                            MIN_DISTANCE_EVENTS,
                            fanOut.getOffset() - readers.get(index).getPosition());
            if (score > bestScore) {
                bestScore = score;
                best = readers.get(index);
            }
        }
        return best;
    }

    /**
     * Priority readers have their own capacity and read ahead. With equal shares only, enough readers
     * would all read more slowly than the feed grows, and none would ever leave.
     */
    void requestPages(BacklogReader reader) {
        Lane lane = priorityReaders.stream()
                        .anyMatch(priorityReader -> priorityReader.getPosition() == reader.getPosition())
                ? priorityLane
                : sharedLane;
        if (!lane.hasCapacity() || !lane.requestedPositions.add(reader.getPosition())) {
            return;
        }
        int previousLoadCount = lane.loadCount;
        requestPagesAfter(reader.getPosition(), lane.hasPriority ? lane.getMaxLoadCount() : 1, lane);
        if (lane.loadCount > previousLoadCount) {
            waitingReaders.finishTurn(reader.getApplication());
        }
    }

    boolean isRecent(long offset) {
        return fanOut.findRecentPage(offset) != null;
    }

    void evictPage(EventPage page) {
        cache.removePage(page);
        reportCacheSize();
    }

    @Nullable
    EventPage findLoadedPage(long offset) {
        EventPage page = fanOut.findRecentPage(offset);
        return page != null ? page : cache.findPage(offset);
    }

    /** Loads whichever of the {@code pageCount} pages after {@code afterOffset} are missing, while it has capacity. */
    private void requestPagesAfter(long afterOffset, int pageCount, Lane lane) {
        if (!lane.hasCapacity()) {
            return;
        }
        EventPage page = findLoadedOrPreparingPage(afterOffset + 1);
        if (page != null) {
            readAhead(page, pageCount - 1, lane);
        } else if (readingAfterOffsets.add(afterOffset)) {
            readPages(afterOffset, pageCount, lane);
        }
    }

    private void clearRequestedPositions() {
        priorityLane.requestedPositions.clear();
        sharedLane.requestedPositions.clear();
    }

    private void requestMissingPages() {
        clearRequestedPositions();
        // A live fan-out may have supplied a reader's events meanwhile.
        removeWaitingReaders(reader -> findLoadedPage(reader.getPosition() + 1) != null)
                .forEach(onReaderReady);
        waitingReaders.copyElements().forEach(this::requestPages);
    }

    private List<BacklogReader> removeWaitingReaders(Predicate<BacklogReader> condition) {
        List<BacklogReader> readers =
                waitingReaders.copyElements().stream().filter(condition).toList();
        if (!readers.isEmpty()) {
            waitingReaders.removeIf(condition);
        }
        return readers;
    }

    private @Nullable EventPage findLoadedOrPreparingPage(long offset) {
        for (EventPage page : preparingPages) {
            if (page.containsOffset(offset)) {
                return page;
            }
        }
        return findLoadedPage(offset);
    }

    private void readAhead(EventPage page, int pageCount, Lane lane) {
        if (pageCount > 0 && page.getLastOffset() < fanOut.getOffset()) {
            requestPagesAfter(page.getLastOffset(), pageCount, lane);
        }
    }

    private void readPages(long afterOffset, int pageCount, Lane lane) {

        lane.loadCount++;
        Consumer<Problem> onFailure = problem -> {
            lane.loadCount--;
            readingAfterOffsets.remove(afterOffset);
            removeWaitingReaders(reader -> reader.getPosition() == afterOffset)
                    .forEach(reader -> reader.onReadFailed(problem));
            requestMissingPages();
        };
        Consumer<EventBatch> onSuccess = batch -> {
            if (batch.getEventCount() == 0) {
                onFailure.accept(new Problem(
                        ErrorCode.UNAVAILABLE, "This gateway has no event after offset " + afterOffset + "."));
                return;
            }
            if (batch.getFirstOffset() != afterOffset + 1) {
                throw new IllegalStateException(
                        "A read after offset " + afterOffset + " started at offset " + batch.getFirstOffset());
            }
            readingAfterOffsets.remove(afterOffset);
            List<EventPage> pages = splitBatch(batch);
            lane.loadCount += pages.size() - 1;
            context.metrics().pageReads.add(pages.size());
            pages.forEach(page -> preparePage(page, lane));
            readAhead(pages.getLast(), pageCount - pages.size(), lane);
        };
        context.feedClient()
                .callFeed(
                        (feed, callback) -> feed.readEvents(
                                afterOffset,
                                lane.getPagesPerRead() * context.settings().pageBytes(),
                                callback),
                        onSuccess,
                        onFailure);
    }

    private List<EventPage> splitBatch(EventBatch batch) {
        int eventCount = batch.getEventCount();
        int pageCount = Math.clamp(batch.countBytes() / context.settings().pageBytes(), 1, eventCount);
        int eventsPerPage = Math.ceilDiv(eventCount, pageCount);
        List<EventPage> pages = new ArrayList<>();
        for (int start = 0; start < eventCount; start += eventsPerPage) {
            pages.add(pageFactory.apply(batch.slice(start, Math.min(start + eventsPerPage, eventCount))));
        }
        return pages;
    }

    private void preparePage(EventPage page, Lane lane) {
        Worker worker = workers.size() < WORKER_COUNT ? context.scheduler().createWorker("catch-up") : workers.remove();
        workers.add(worker);
        preparingPages.add(page);
        worker.execute(page::prepare, () -> {
            preparingPages.remove(page);
            lane.loadCount--;
            cache.addPage(page);
            reportCacheSize();
            clearTimer.cancel();
            clearTimer = context.scheduler().schedule(CACHE_IDLE_MICROS, this::clearCache);
            missingPagesTask.requestRun();
        });
    }

    private void clearCache() {
        cache.clear();
        reportCacheSize();
    }

    private void reportCacheSize() {
        context.metrics().cachedBytes.add(cache.getByteCount() - reportedCacheBytes);
        reportedCacheBytes = cache.getByteCount();
    }
}
