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
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads pages of stored events from the feed and decodes them on workers. Pages stay cached for a short time, so that
 * consumers that reconnect together decode their common backlog once.
 */
final class PageLoader {
    private static final int MAX_CONCURRENT_LOADS = 4;
    private static final int WORKER_COUNT = 2;
    private static final long CACHE_IDLE_MICROS = 2_000_000;

    /** How far behind the live offset the consumers of a failed gateway are expected to resume, in events. */
    private static final long SHARED_BACKLOG_EVENTS = 100_000;

    private final LoopContext context;
    private final LiveFanOut fanOut;
    private final Listener listener;
    private final PageCache cache;
    private final LongSet readingAfterOffsets = new LongOpenHashSet();
    private final List<EventPage> decodingPages = new ArrayList<>();
    private final Queue<Worker> workers = new ArrayDeque<>();
    private long reportedCacheBytes;
    private Scheduler.Timer clearTimer = () -> {};

    /** Learns the outcome of each load. */
    interface Listener {
        void onPageLoaded(EventPage page);

        void onLoadFailed(long afterOffset, Problem problem);
    }

    PageLoader(LoopContext context, LiveFanOut fanOut, Listener listener) {
        this.context = context;
        this.fanOut = fanOut;
        this.listener = listener;
        cache = new PageCache(context.divideLimit(context.settings().pageCacheBytes()));
    }

    boolean hasCapacity() {
        return readingAfterOffsets.size() + decodingPages.size() < MAX_CONCURRENT_LOADS;
    }

    @Nullable
    EventPage findLoadedPage(long offset) {
        EventPage page = fanOut.findRecentPage(offset);
        return page != null ? page : cache.findPage(offset);
    }

    /** Loads whichever of the {@code pageCount} pages after {@code afterOffset} are missing, while it has capacity. */
    void requestPages(long afterOffset, int pageCount, boolean rendersJson) {
        if (!hasCapacity()) {
            return;
        }
        EventPage page = findLoadedOrDecodingPage(afterOffset + 1);
        if (page != null) {
            readAhead(page, pageCount - 1, rendersJson);
        } else if (readingAfterOffsets.add(afterOffset)) {
            readPage(afterOffset, pageCount - 1, rendersJson);
        }
    }

    /** Drops a page that its only reader has finished, unless others may follow. The collector then never copies it. */
    void releasePage(EventPage page) {
        if (fanOut.getOffset() - page.getLastOffset() > SHARED_BACKLOG_EVENTS) {
            cache.removePage(page);
            reportCacheSize();
        }
    }

    private @Nullable EventPage findLoadedOrDecodingPage(long offset) {
        for (EventPage page : decodingPages) {
            if (page.containsOffset(offset)) {
                return page;
            }
        }
        return findLoadedPage(offset);
    }

    private void readAhead(EventPage page, int pageCount, boolean rendersJson) {
        if (pageCount > 0 && page.getLastOffset() < fanOut.getOffset()) {
            requestPages(page.getLastOffset(), pageCount, rendersJson);
        }
    }

    private void readPage(long afterOffset, int readAheadCount, boolean rendersJson) {
        context.metrics().pageReads.increment();
        Consumer<Problem> onFailure = problem -> {
            readingAfterOffsets.remove(afterOffset);
            listener.onLoadFailed(afterOffset, problem);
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
            var page = new EventPage(batch, rendersJson);
            decodePage(page);
            readAhead(page, readAheadCount, rendersJson);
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
        worker.submit(page::getEvents, _ -> {
            decodingPages.remove(page);
            cache.addPage(page);
            reportCacheSize();
            clearTimer.cancel();
            clearTimer = context.scheduler().schedule(CACHE_IDLE_MICROS, this::clearCache);
            listener.onPageLoaded(page);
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
