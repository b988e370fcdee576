package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.page.CompactPage;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCache;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.RenderedEventCache;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.delivery.page.ScanBudget;
import io.callswitch.delivery.page.SharedMatchers;
import io.callswitch.feed.EventBatch;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.FairQueue;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Schedules the readers of stored events on one loop. Applications take turns within a small budget per cycle, and so do
 * the readers of each. A live fan-out therefore waits for at most that much work, however many readers there are. A
 * reader whose consumer is slow is not here at all.
 */
public final class CatchUp {
    private static final int CACHED_READ_COUNT = 5;

    /** JSON is about twice as large, so catch-up may read at about three times the feed's rate. */
    private static final int JSON_BYTES_PER_LIVE_BYTE = 6;

    /** This many live socket writes take about as long as one budget of catch-up. */
    private static final int LIVE_WRITES_PER_BUDGET = 24;

    private static final int MAX_BUDGETS_PER_CYCLE = 10;

    private static final int BUSY_READER_COUNT = 24;
    private static final long BUSY_DURATION_MICROS = 100_000;
    private static final long EXPECTATION_MICROS = 500_000;
    private static final long INDEXING_INTERVAL_MICROS = 200_000;

    private final LoopContext context;
    private final LiveFanOut fanOut;
    private final PageLoader renderedLoader;
    private final PageLoader compactLoader;
    private final CycleEndTask readTask;
    private final RenderedEventCache renderedEvents = new RenderedEventCache();
    private final FairQueue<BacklogReader> readyReaders = new FairQueue<>();

    /** The ready readers whose next page is recent. They go first, so that a short block does not put a live stream behind a storm. */
    private final FairQueue<BacklogReader> nearlyLiveReaders = new FairQueue<>();

    private long previousLiveBytes;
    private long previousWriteCount;
    private volatile long busyUntilMicros = Long.MIN_VALUE;

    /** Workers apply the latest reader's encoder. A reader with another one encodes on the loop. */
    private List<PageEncoder> expectedEncoders = List.of();

    /** Workers stop applying it at this time, shortly after that reader's last turn. */
    private long encodeUntilMicros = Long.MIN_VALUE;

    private SharedMatchers expectedMatchers = SharedMatchers.NONE;
    private long nextIndexingMicros = Long.MIN_VALUE;

    public CatchUp(LoopContext context, LiveFanOut fanOut) {
        this.context = context;
        this.fanOut = fanOut;
        DeliverySettings settings = context.settings();
        LongSupplier readAheadBytes = () -> (long) CACHED_READ_COUNT * fanOut.getPagesPerRead() * settings.pageBytes();
        var renderedCache = new PageCache(readAheadBytes);
        var compactCache = new PageCache(
                () -> Math.max(readAheadBytes.getAsLong(), context.divideLimit(settings.pageCacheBytes())));
        renderedLoader = new PageLoader(context, fanOut, renderedCache, this::createRenderedPage, this::addReader);
        compactLoader = new PageLoader(
                context, fanOut, compactCache, batch -> new CompactPage(batch, renderedEvents), this::addReader);
        readTask = new CycleEndTask(context.scheduler(), this::serveReaders);
    }

    /** Returns whether a recent cycle ended with many readers. Thread-safe. */
    public boolean isBusy() {
        return context.scheduler().getMonotonicMicros() < busyUntilMicros;
    }

    private boolean isIdle() {
        return readyReaders.isEmpty()
                && nearlyLiveReaders.isEmpty()
                && renderedLoader.isIdle()
                && compactLoader.isIdle();
    }

    /** Adds a reader, and calls none of its methods before returning. */
    public void addReader(BacklogReader reader) {
        selectQueue(reader).addLast(reader.getApplication(), reader);
        readTask.requestRun();
    }

    private FairQueue<BacklogReader> selectQueue(BacklogReader reader) {
        return renderedLoader.isRecent(reader.getPosition() + 1) ? nearlyLiveReaders : readyReaders;
    }

    private void serveReaders() {
        renderedLoader.selectPriorityReaders(findReadyReaders(renderedLoader));
        compactLoader.selectPriorityReaders(findReadyReaders(compactLoader));
        int multiplier = takeBudgetMultiplier();
        serveQueue(nearlyLiveReaders, new ScanBudget(context.settings(), multiplier));
        serveQueue(readyReaders, new ScanBudget(context.settings(), fanOut.isBehind() ? 1 : multiplier));
        int readerCount = readyReaders.copyElements().size()
                + nearlyLiveReaders.copyElements().size()
                + renderedLoader.countWaitingReaders()
                + compactLoader.countWaitingReaders();
        if (readerCount >= BUSY_READER_COUNT) {
            busyUntilMicros = context.scheduler().getMonotonicMicros() + BUSY_DURATION_MICROS;
        }
        if (!readyReaders.isEmpty() || !nearlyLiveReaders.isEmpty()) {
            context.scheduler().execute(readTask::requestRun);
        } else if (isIdle()) {
            renderedEvents.clear();
            expectedMatchers = SharedMatchers.NONE;
            nextIndexingMicros = Long.MIN_VALUE;
        }
    }

    private void serveQueue(FairQueue<BacklogReader> readers, ScanBudget budget) {
        while (!readers.isEmpty() && !budget.isSpent()) {
            BacklogReader reader = readers.removeNext();
            serveReader(reader, budget);
            reader.finishTurn();
        }
    }

    /** A busy loop has few cycles with large fan-outs, where a fixed budget would read more slowly than the feed grows. */
    private int takeBudgetMultiplier() {
        DeliverySettings settings = context.settings();
        long liveBytes = fanOut.getSentBytes() - previousLiveBytes;
        long writeCount = fanOut.getTotalWriteCount() - previousWriteCount;
        previousLiveBytes += liveBytes;
        previousWriteCount += writeCount;
        long multiplier = fanOut.getBatchFactor()
                + writeCount / LIVE_WRITES_PER_BUDGET
                + liveBytes * JSON_BYTES_PER_LIVE_BYTE / settings.catchUpJsonBytesPerCycle();
        return (int) Math.min(multiplier, MAX_BUDGETS_PER_CYCLE);
    }

    private List<BacklogReader> findReadyReaders(PageLoader loader) {
        return readyReaders.copyElements().stream()
                .filter(reader -> selectLoader(reader).equals(loader))
                .toList();
    }

    private RenderedPage createRenderedPage(EventBatch batch) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        if (nowMicros >= nextIndexingMicros) {
            nextIndexingMicros = nowMicros + INDEXING_INTERVAL_MICROS;
            indexMatchers(nowMicros);
        }
        return new RenderedPage(batch, nowMicros < encodeUntilMicros ? expectedEncoders : List.of(), expectedMatchers);
    }

    private void indexMatchers(long hashSeed) {
        Set<EventMatcher> matchers = Stream.concat(
                        findReadyReaders(renderedLoader).stream(), renderedLoader.copyWaitingReaders().stream())
                .flatMap(reader -> Stream.ofNullable(reader.findFilteringMatcher()))
                .filter(matcher -> !matcher.followsLineage())
                .collect(Collectors.toCollection(LinkedHashSet::new));
        Set<EventMatcher> previous = expectedMatchers.getMatchers();
        // A reader whose socket is full is absent for a moment, so the index shrinks only when half of it is unused.
        if (previous.size() <= 2 * matchers.size()) {
            matchers.addAll(previous);
        }
        if (!matchers.equals(previous)) {
            expectedMatchers = new SharedMatchers(matchers, hashSeed);
        }
    }

    /** At a high rate, the loop has no time to render the matches in compact pages, and the store none to read each page twice. */
    private PageLoader selectLoader(BacklogReader reader) {
        return reader.findPageEncoder() != null || fanOut.getBatchFactor() > 1 ? renderedLoader : compactLoader;
    }

    /**
     * A turn is one stored page, so that readers that start together stay together and share rendered events. At high rates
     * it is several, because a write for each page would cost more than the live streams do. It takes
     * any number of recent pages, which are so small that new ones would outpace a reader that got one a turn.
     */
    private void serveReader(BacklogReader reader, ScanBudget budget) {
        PageLoader loader = selectLoader(reader);
        PageEncoder encoder = reader.findPageEncoder();

        if (encoder != null) {
            expectedEncoders = List.of(encoder);
            encodeUntilMicros = context.scheduler().getMonotonicMicros() + EXPECTATION_MICROS;
        }
        int remainingPageCount = fanOut.getBatchFactor() * fanOut.getBatchFactor();
        boolean turnFinished = false;
        while (reader.continueReading()) {
            if (turnFinished || budget.isSpent()) {
                if (turnFinished || loader.isRecent(reader.getPosition() + 1)) {
                    selectQueue(reader).addLast(reader.getApplication(), reader);
                } else {
                    readyReaders.addFirst(reader.getApplication(), reader);
                }
                return;
            }
            EventPage page = loader.findLoadedPage(reader.getPosition() + 1);
            if (page == null) {
                loader.waitForPage(reader);
                return;
            }
            reader.readPage(page, budget);
            // Also for a reader whose socket is now full, which returns within a cycle or two.
            if (reader.getPosition() < fanOut.getOffset() && !loader.isRecent(reader.getPosition() + 1)) {
                loader.requestPages(reader);
            }
            boolean pageFinished =
                    reader.getPosition() == page.getLastOffset() && !loader.isRecent(reader.getPosition());
            turnFinished = pageFinished && --remainingPageCount == 0;
            if (pageFinished && isIdle()) {
                // No other reader needs it, and the garbage collector would copy it while it stayed cached.
                renderedLoader.evictPage(page);
            }
        }
    }
}
