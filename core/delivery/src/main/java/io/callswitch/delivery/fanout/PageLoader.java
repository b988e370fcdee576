package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCache;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.RecentPages;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/** Finds pages for the groups of one loop, in {@link RecentPages} or else in the feed, where it reads ahead of them. */
final class PageLoader {
    private static final long CACHE_IDLE_MICROS = 2_000_000;

    /** Each of four {@link Lane}s may have one read in {@link #loadedPages}, and one running. */
    private static final int READS_PER_CACHE = 8;

    private static final int LOADED_TO_USED_BYTES_RATIO = 8;
    private static final int TYPICAL_EVENT_BYTES = 400;

    /** A group's pages are prepared for this many of the smallest steps, which is two of the largest. */
    private static final int PREPARED_STEP_COUNT = 8;

    private static final int LOADED_TO_PREPARED_BYTES_RATIO = 4;

    private final LoopContext context;
    private final RecentPages recentPages;
    private final Listener listener;

    /** The pages that no group has used yet. */
    private final PageCache loadedPages;

    /** The pages that helper threads render before a group needs them. An eviction loses only that work. */
    private final PageCache preparedPages;

    /** These have renderings, so they stay only for streams that were blocked for a moment, and for groups that follow closely. */
    private final PageCache usedPages;

    private final LongSet readingAfterOffsets = new LongOpenHashSet();
    private long reportedCacheBytes;
    private long lastUseMicros;
    private boolean clearScheduled;

    /** Gets the outcome of each read. */
    interface Listener {
        void onPagesLoaded();

        void onReadFailed(long afterOffset, Problem problem);
    }

    /** The permit for one read at a time. */
    static final class Lane {

        /** Whether the lane stays with its group, so that later pages are worth reading before they are needed. */
        final boolean readsAhead;

        /** The end of the lane's latest read. */
        long loadedOffset;

        private boolean reading;

        Lane(boolean readsAhead) {
            this.readsAhead = readsAhead;
        }
    }

    PageLoader(LoopContext context, RecentPages recentPages, Listener listener) {
        this.context = context;
        this.recentPages = recentPages;
        this.listener = listener;
        loadedPages = new PageCache(context.settings().pageCacheBytes());
        preparedPages = new PageCache(context.settings().pageCacheBytes() / LOADED_TO_PREPARED_BYTES_RATIO);
        usedPages = new PageCache(context.settings().pageCacheBytes() / LOADED_TO_USED_BYTES_RATIO);
    }

    /** Returns whether the event at {@code offset} and all later ones need no read. */
    boolean isInMemory(long offset) {
        return offset > recentPages.getFloorOffset();
    }

    /** Returns the pages for the next step of {@code group}, which ends at or before {@code limitOffset}, or none if it must wait for a read. */
    List<EventPage> takePages(ReaderGroup group, long limitOffset, Lane lane) {
        List<EventPage> pages = new ArrayList<>();
        long offset = group.getOffset();
        long recentBytes = recentPages.getSharedBytes();
        long stepBytes = group.getStepBytes(recentBytes);
        for (long byteCount = 0; offset < limitOffset && byteCount < stepBytes; ) {
            EventPage page = takePage(offset + 1);
            if (page == null) {
                break;
            }
            pages.add(page.slice(offset, limitOffset));
            offset = pages.getLast().getLastOffset();
            byteCount += pages.getLast().getByteCount();
        }
        List<PageEncoder> encoders = offset < limitOffset ? group.listEncodersToPrepare(recentBytes) : List.of();
        if (!encoders.isEmpty()) {
            preparePages(group, offset, limitOffset, encoders);
        }
        if (offset < limitOffset && !lane.reading && (lane.readsAhead || pages.isEmpty())) {
            Set<String> callIds = group.collectFollowedCalls();
            if (callIds.isEmpty()) {
                readAhead(group, offset, limitOffset, lane);
            } else if (pages.isEmpty()) {
                skipOrRead(group, callIds, lane);
            }
        }
        return pages;
    }

    /**
     * Has helper threads render and encode the pages after {@code offset}, while the loop writes, serves other groups or waits
     * for the socket. Within a step they would work only while the loop waits for them.
     */
    private void preparePages(ReaderGroup group, long offset, long limitOffset, List<PageEncoder> encoders) {
        int maxBytes = Math.min(
                getMaxReadBytes(), PREPARED_STEP_COUNT * context.settings().stepBytes());
        // A full socket ends a group, and its successor would otherwise start with small reads.
        group.readBytes = Math.max(group.readBytes, maxBytes);
        List<Runnable> tasks = new ArrayList<>();
        long afterOffset = offset;
        for (long byteCount = 0; afterOffset < limitOffset && byteCount < maxBytes; ) {
            EventPage page = obtainPageToPrepare(afterOffset + 1);
            if (page == null) {
                break;
            }
            afterOffset = page.getLastOffset();
            byteCount += page.getByteCount();
            if (afterOffset > group.preparedOffset && !page.hasOutput(encoders)) {
                tasks.add(() -> page.prepareOutput(encoders));
            }
        }
        group.preparedOffset = Math.max(group.preparedOffset, afterOffset);
        if (!tasks.isEmpty()) {
            context.scheduler().offerToHelpers(tasks);
        }
    }

    private @Nullable EventPage obtainPageToPrepare(long offset) {
        EventPage page = findRenderedPage(offset);
        page = page != null ? page : preparedPages.findPage(offset);
        if (page != null) {
            return page;
        }
        EventPage loaded = loadedPages.findPage(offset);
        page = loaded != null ? new EventPage(loaded.getBatch()) : recentPages.createPage(offset);
        if (page == null) {
            return null;
        }
        preparedPages.addPage(page);
        onCacheChanged();
        return page;
    }

    private @Nullable EventPage findRenderedPage(long offset) {
        EventPage page = recentPages.findSharedPage(offset);
        return page != null ? page : usedPages.findPage(offset);
    }

    private @Nullable EventPage takePage(long offset) {
        EventPage page = findRenderedPage(offset);
        if (page != null) {

            return page;
        }
        EventPage loaded = loadedPages.takePage(offset);
        page = preparedPages.takePage(offset);
        page = page != null ? page : loaded;
        if (page == null) {
            page = recentPages.createPage(offset);
            if (page == null) {
                return null;
            }
        }
        usedPages.addPage(page);
        onCacheChanged();
        return page;
    }

    /** Reads the first missing page after {@code offset}, unless a whole read is loaded before it. */
    private void readAhead(ReaderGroup group, long offset, long limitOffset, Lane lane) {
        long floorOffset = recentPages.getFloorOffset();
        long afterOffset = offset;
        long byteCount = 0;
        while (afterOffset < floorOffset && byteCount <= group.readBytes) {
            EventPage page = loadedPages.findPage(afterOffset + 1);
            page = page != null ? page : usedPages.findPage(afterOffset + 1);
            if (page == null) {
                readPages(group, afterOffset, limitOffset, lane);
                return;
            }
            afterOffset = page.getLastOffset();
            byteCount += page.getByteCount();
        }
    }

    /** Asks the store's index for the next event of {@code callIds}. The reads stay small while it finds long distances. */
    private void skipOrRead(ReaderGroup group, Set<String> callIds, Lane lane) {
        long afterOffset = group.getOffset();
        DeliverySettings settings = context.settings();
        Runnable read = () -> readBatches(
                group, afterOffset, lane, Math.clamp(2L * group.readBytes, settings.pageBytes(), getMaxReadBytes()));
        if (group.getUnrelatedOffset() == afterOffset && afterOffset > 0) {
            read.run();
            return;
        }
        LongConsumer onFound = group.prepareSearch();
        this.<Long>callFeed(
                afterOffset,
                lane,
                (feed, callback) -> feed.findUnrelatedOffset(callIds, afterOffset, callback),
                foundOffset -> {
                    if (foundOffset == afterOffset) {
                        read.run();
                    } else {
                        group.readBytes =
                                foundOffset - afterOffset > group.readBytes / TYPICAL_EVENT_BYTES ? 0 : group.readBytes;
                        onFound.accept(foundOffset);
                    }
                    listener.onPagesLoaded();
                });
    }

    /**
     * A read crosses four threads and starts where the previous one ended, so a long scan needs large ones. A lane that changes its group
     * reads only to {@code limitOffset}, since the pages after it would probably be evicted unused.
     */
    private void readPages(ReaderGroup group, long afterOffset, long limitOffset, Lane lane) {
        long byteCount = lane.readsAhead ? 2L * group.readBytes : (limitOffset - afterOffset) * TYPICAL_EVENT_BYTES;
        readBatches(
                group,
                afterOffset,
                lane,
                Math.clamp(byteCount, context.settings().stepBytes(), getMaxReadBytes()));
    }

    private int getMaxReadBytes() {
        return context.settings().pageCacheBytes() / READS_PER_CACHE;
    }

    private void readBatches(ReaderGroup group, long afterOffset, Lane lane, int maxBytes) {
        if (!readingAfterOffsets.contains(afterOffset)) {
            group.readBytes = maxBytes;
        }
        this.<List<EventBatch>>callFeed(
                afterOffset, lane, (feed, callback) -> feed.readBatches(afterOffset, maxBytes, callback), batches -> {
                    lane.loadedOffset = batches.getLast().getLastOffset();
                    addBatches(afterOffset, batches);
                });
    }

    /** Has no effect while another operation for {@code afterOffset} runs, whose end wakes every group. */
    private <T> void callFeed(
            long afterOffset, Lane lane, BiConsumer<Feed, Consumer<Result<T>>> operation, Consumer<T> onSuccess) {
        if (!readingAfterOffsets.add(afterOffset)) {
            return;
        }
        lane.reading = true;
        Runnable finishRead = () -> {
            lane.reading = false;
            readingAfterOffsets.remove(afterOffset);
        };
        context.feedClient()
                .callFeed(
                        operation,
                        result -> {
                            finishRead.run();
                            onSuccess.accept(result);
                        },
                        problem -> {
                            finishRead.run();
                            listener.onReadFailed(afterOffset, problem);
                        });
    }

    private void addBatches(long afterOffset, List<EventBatch> batches) {
        EventBatch first = batches.getFirst();
        if (first.getEventCount() == 0) {
            listener.onReadFailed(
                    afterOffset,
                    new Problem(ErrorCode.UNAVAILABLE, "This gateway has no event after offset " + afterOffset + "."));
            return;
        }
        if (first.getFirstOffset() != afterOffset + 1) {
            throw new IllegalStateException(
                    "A read after offset " + afterOffset + " started at offset " + first.getFirstOffset());
        }
        // The awaited page is added last, so that an event larger than the cache cannot evict it.
        for (EventBatch page :
                dividePages(batches, context.settings().pageBytes()).reversed()) {
            loadedPages.addPage(new EventPage(page));
            context.metrics().pageReads.increment();
        }
        onCacheChanged();
        listener.onPagesLoaded();
    }

    /** Divides the large batches, and joins the small ones that a low rate leaves. */
    private static List<EventBatch> dividePages(List<EventBatch> batches, int pageBytes) {
        List<EventBatch> pages = new ArrayList<>();
        int startIndex = 0;
        long byteCount = 0;
        for (int index = 0; index < batches.size(); index++) {
            byteCount += batches.get(index).countBytes();
            if (byteCount >= pageBytes / 2 || index == batches.size() - 1) {
                EventBatch batch = EventBatch.concatenateBatches(
                        batches.get(startIndex).getFirstOffset(), batches.subList(startIndex, index + 1));
                int eventCount = batch.getEventCount();
                int eventsPerPage = Math.ceilDiv(eventCount, Math.clamp(byteCount / pageBytes, 1, eventCount));
                for (int start = 0; start < eventCount; start += eventsPerPage) {
                    pages.add(batch.slice(start, Math.min(start + eventsPerPage, eventCount)));
                }
                startIndex = index + 1;
                byteCount = 0;
            }
        }
        return pages;
    }

    private void onCacheChanged() {
        reportCacheSize();
        lastUseMicros = context.scheduler().getMonotonicMicros();
        if (!clearScheduled) {
            clearScheduled = true;
            context.scheduler().schedule(CACHE_IDLE_MICROS, this::clearIfIdle);
        }
    }

    private void clearIfIdle() {
        long remainingMicros =
                lastUseMicros + CACHE_IDLE_MICROS - context.scheduler().getMonotonicMicros();
        if (remainingMicros > 0) {
            context.scheduler().schedule(remainingMicros, this::clearIfIdle);
        } else {
            clearScheduled = false;
            clearCache();
        }
    }

    void clearCache() {
        loadedPages.clear();
        preparedPages.clear();
        usedPages.clear();
        reportCacheSize();
    }

    private void reportCacheSize() {
        long cacheBytes = loadedPages.getByteCount() + preparedPages.getByteCount() + usedPages.getByteCount();
        context.metrics().cachedBytes.add(cacheBytes - reportedCacheBytes);
        reportedCacheBytes = cacheBytes;
    }
}
