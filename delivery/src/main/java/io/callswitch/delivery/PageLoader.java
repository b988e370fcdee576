package io.callswitch.delivery;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of stored events from the feed and prepares them on workers, for the readers that wait for them. Pages
 * stay cached for a short time, so that consumers that reconnect together share their common backlog.
 */
final class PageLoader {
    private static final int MAX_CONCURRENT_LOADS = 4;
    private static final int WORKER_COUNT = 2;
    private static final long CACHE_IDLE_MICROS = 2_000_000;

    private static final int READ_AHEAD_PAGES = 3;

    /** With more waiting readers, their own reads keep the workers busy, and pages read ahead would be evicted. */
    private static final int MAX_READERS_FOR_READ_AHEAD = 2;

    private final LoopContext context;
    private final LiveFanOut fanOut;
    private final Function<EventBatch, EventPage> pageFactory;
    private final Consumer<BacklogReader> onReaderReady;
    private final PageCache cache;
    private final LongSet readingAfterOffsets = new LongOpenHashSet();
    private final List<EventPage> decodingPages = new ArrayList<>();
    private final Queue<Worker> workers = new ArrayDeque<>();
    private long reportedCacheBytes;
    private Scheduler.Timer clearTimer = () -> {};

    /** The readers whose next page is not loaded, longest wait first. */
    private final Queue<BacklogReader> waitingReaders = new ArrayDeque<>();

    private boolean prefersNearestReader;

    PageLoader(
            LoopContext context,
            LiveFanOut fanOut,
            PageCache cache,
            Function<EventBatch, EventPage> pageFactory,
            Consumer<BacklogReader> onReaderReady) {
        this.context = context;
        this.fanOut = fanOut;
        this.cache = cache;
        this.pageFactory = pageFactory;
        this.onReaderReady = onReaderReady;
    }

    int getWaitingCount() {
        return waitingReaders.size();
    }

    /** Holds {@code reader} until its next page is loaded or has failed to load. */
    void waitForPage(BacklogReader reader) {
        waitingReaders.add(reader);
        requestPages(reader);
    }

    void requestPages(BacklogReader reader) {
        requestPagesAfter(
                reader.getPosition(), waitingReaders.size() <= MAX_READERS_FOR_READ_AHEAD ? 1 + READ_AHEAD_PAGES : 1);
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
    private void requestPagesAfter(long afterOffset, int pageCount) {
        if (!hasCapacity()) {
            return;
        }
        EventPage page = findLoadedOrDecodingPage(afterOffset + 1);
        if (page != null) {
            readAhead(page, pageCount - 1);
        } else if (readingAfterOffsets.add(afterOffset)) {
            readPage(afterOffset, pageCount - 1);
        }
    }

    private boolean hasCapacity() {
        return readingAfterOffsets.size() + decodingPages.size() < MAX_CONCURRENT_LOADS;
    }

    /**
     * Every other load goes to the reader that is nearest to live. With equal shares only, enough readers would all read
     * more slowly than the feed grows, and none would ever leave.
     */
    private void requestMissingPages() {
        prefersNearestReader = !prefersNearestReader;
        if (prefersNearestReader && !waitingReaders.isEmpty()) {
            requestPages(Collections.max(waitingReaders, Comparator.comparingLong(BacklogReader::getPosition)));
        }
        for (Iterator<BacklogReader> readers = waitingReaders.iterator(); readers.hasNext() && hasCapacity(); ) {
            BacklogReader reader = readers.next();
            if (findLoadedPage(reader.getPosition() + 1) == null) {
                requestPages(reader);
            } else {
                // A live round has supplied its events meanwhile.
                readers.remove();
                onReaderReady.accept(reader);
            }
        }
    }

    private List<BacklogReader> removeWaitingReaders(Predicate<BacklogReader> condition) {
        List<BacklogReader> readers = waitingReaders.stream().filter(condition).toList();
        waitingReaders.removeIf(condition);
        return readers;
    }

    private @Nullable EventPage findLoadedOrDecodingPage(long offset) {
        for (EventPage page : decodingPages) {
            if (page.containsOffset(offset)) {
                return page;
            }
        }
        return findLoadedPage(offset);
    }

    private void readAhead(EventPage page, int pageCount) {
        if (pageCount > 0 && page.getLastOffset() < fanOut.getOffset()) {
            requestPagesAfter(page.getLastOffset(), pageCount);
        }
    }

    private void readPage(long afterOffset, int readAheadCount) {
        context.metrics().pageReads.increment();
        Consumer<Problem> onFailure = problem -> {
            readingAfterOffsets.remove(afterOffset);
            removeWaitingReaders(reader -> reader.getPosition() == afterOffset)
                    .forEach(reader -> reader.onReadFailed(problem));
            requestMissingPages();
        };
        Consumer<EventBatch> onSuccess = batch -> {
            if (batch.events().isEmpty()) {
                onFailure.accept(new Problem(
                        ErrorCode.UNAVAILABLE, "This gateway has no event after offset " + afterOffset + "."));
                return;
            }
            if (batch.firstOffset() != afterOffset + 1) {
                throw new IllegalStateException(
                        "A read after offset " + afterOffset + " started at offset " + batch.firstOffset());
            }
            readingAfterOffsets.remove(afterOffset);
            EventPage page = pageFactory.apply(batch);
            decodePage(page);
            readAhead(page, readAheadCount);
        };
        context.feedClient()
                .callFeed(
                        (feed, callback) ->
                                feed.readEvents(afterOffset, context.settings().pageBytes(), callback),
                        onSuccess,
                        onFailure);
    }

    private void decodePage(EventPage page) {
        Worker worker = workers.size() < WORKER_COUNT ? context.scheduler().createWorker("catch-up") : workers.remove();
        workers.add(worker);
        decodingPages.add(page);
        worker.execute(page::prepare, () -> {
            decodingPages.remove(page);
            cache.addPage(page);
            reportCacheSize();
            clearTimer.cancel();
            clearTimer = context.scheduler().schedule(CACHE_IDLE_MICROS, this::clearCache);
            removeWaitingReaders(reader -> page.containsOffset(reader.getPosition() + 1))
                    .forEach(onReaderReady);
            requestMissingPages();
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
