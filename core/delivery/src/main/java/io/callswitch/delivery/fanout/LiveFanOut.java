package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.PageCache;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.delivery.partition.BarrierScanners;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.runtime.CycleEndTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/**
 * Sends new events to the streams that have no backlog, in fan-outs of at most one write per stream. Each commit of the
 * feed starts a fan-out. The commits that arrive during a fan-out share the next one, so a loop that is short of time makes
 * fewer and larger writes.
 */
public final class LiveFanOut {
    /** Keeps the pages that arrive while a causal stream waits for an acknowledgment, at ten times the peak rate. */
    private static final int WAITING_RECENT_BYTES_FACTOR = 16;

    /** The speed of rendering, and of each encoder, in encoded events. */
    private static final int PREPARED_BYTES_PER_MICROSECOND = 180;

    private final LoopContext context;
    private final DeliverySettings settings;
    private final StreamGroups groups;
    private final BarrierScanners scanners = new BarrierScanners();
    private final FeedRate rate;
    private final PageCache recentPages;
    private final Queue<RenderedPage> pendingPages = new ArrayDeque<>();
    private final CycleEndTask fanOutTask;
    /** The core thread's changes, which a fan-out applies when it starts. */
    private final Queue<Runnable> submittedChanges = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean fanOutRequested = new AtomicBoolean();

    /** The encoders that the latest fan-out applied to whole pages. */
    private final Set<PageEncoder> fanOutEncoders = new LinkedHashSet<>();

    private int delayedStreamCount;
    private long pendingBytes;
    private long sentBytes;
    private long totalWriteCount;
    private volatile long offset;
    private volatile boolean active;

    /** The size of the pages that the core thread has submitted since it last requested a fan-out. */
    private long unrequestedBytes;

    public LiveFanOut(LoopContext context, long offset) {
        this.context = context;
        this.settings = context.settings();
        this.offset = offset;
        groups = new StreamGroups(context.scheduler().getMonotonicMicros());
        rate = new FeedRate(settings, context.scheduler().getMonotonicMicros());
        recentPages = new PageCache(() -> (long) settings.recentBytes()
                * (delayedStreamCount > 0 ? WAITING_RECENT_BYTES_FACTOR : rate.getMultiple()));
        fanOutTask = new CycleEndTask(context.scheduler(), this::runFanOut);
    }

    /** Returns the last offset of the latest fan-out. Thread-safe. */
    public long getOffset() {
        return offset;
    }

    public BarrierScanners getScanners() {
        return scanners;
    }

    /** Counts the causal streams that wait at a barrier or catch up. */
    public void addDelayedStreams(int delta) {
        delayedStreamCount += delta;
    }

    /** Returns whether the live streams are tens of milliseconds behind. */
    boolean isBehind() {
        return pendingBytes > (long) settings.recentBytes() * rate.getMultiple() / 4;
    }

    int getBatchFactor() {
        return rate.getBatchFactor();
    }

    /** A reader gets one read per round trip to the store, so the size of a read must follow the rate of the feed. */
    int getPagesPerRead() {
        return settings.pagesPerRead() * rate.getBatchFactor();
    }

    long getTotalWriteCount() {
        return totalWriteCount;
    }

    /** Returns the encoded size of the events of all fan-outs so far. */
    long getSentBytes() {
        return sentBytes;
    }

    @Nullable
    EventPage findRecentPage(long eventOffset) {
        return recentPages.findPage(eventOffset);
    }

    public void recordEncoder(PageEncoder encoder) {
        fanOutEncoders.add(encoder);
    }

    /** Adds a stream whose position is at least {@link #getOffset}. */
    public void addStream(EventStream stream) {
        groups.addStream(stream);
        context.metrics().liveStreams.increment();
    }

    public void removeStream(EventStream stream) {
        groups.removeStream(stream);
        context.metrics().liveStreams.decrement();
    }

    /** Sets whether each commit starts a fan-out. Otherwise only {@link DeliverySettings#fanOutBytes} of events do. */
    public void setActive(boolean active) {
        this.active = active;
        requestFanOut();
    }

    /** Returns whether streams wait for a fan-out to finish. Thread-safe. */
    public boolean isBusy() {
        return active && fanOutRequested.get();
    }

    /** Adds the events that directly follow those added before. Called on the core thread. */
    void submitPage(RenderedPage page) {
        submittedChanges.add(() -> addPage(page));
        unrequestedBytes += page.getByteCount();
        if (active || unrequestedBytes >= settings.fanOutBytes()) {
            unrequestedBytes = 0;
            requestFanOut();
        }
    }

    /** Continues after {@code newOffset}. The live streams read the events up to it from the feed. Thread-safe. */
    void submitSkip(long newOffset) {
        submittedChanges.add(() -> skipTo(newOffset));
        requestFanOut();
    }

    private void requestFanOut() {
        if (!submittedChanges.isEmpty() && !fanOutRequested.getAndSet(true)) {
            context.scheduler().execute(fanOutTask::requestRun);
        }
    }

    private void addPage(RenderedPage page) {
        if (pendingBytes > (long) settings.maxPendingBytes() * rate.getMultiple()) {
            context.metrics().liveOverflows.increment();
            skipTo(page.getFirstOffset() - 1);
        }
        pendingPages.add(page);
        pendingBytes += page.getByteCount();
    }

    private void skipTo(long newOffset) {
        groups.copyStreams().forEach(EventStream::startCatchUp);
        pendingPages.clear();
        pendingBytes = 0;
        offset = newOffset;
    }

    private void runFanOut() {
        for (Runnable change = submittedChanges.poll(); change != null; change = submittedChanges.poll()) {
            change.run();
        }
        List<RenderedPage> pages = new ArrayList<>();
        long fanOutBytes = 0;
        while (!pendingPages.isEmpty() && fanOutBytes < (long) settings.fanOutBytes() * rate.getBatchFactor()) {
            RenderedPage page = pendingPages.remove();
            pages.add(page);
            recentPages.addPage(page);
            fanOutBytes += page.getByteCount();
        }
        pendingBytes -= fanOutBytes;
        sentBytes += fanOutBytes;
        rate.addBytes(fanOutBytes, context.scheduler().getMonotonicMicros());
        if (!pages.isEmpty()) {
            scanners.scanLivePages(pages);
            if (!groups.isEmpty()) {
                boolean large = fanOutBytes / pages.size() >= settings.getLargePageBytes();
                preparePages(pages, large ? List.copyOf(fanOutEncoders) : List.of());
                fanOutEncoders.clear();
                sendPages(pages, large ? pages : List.of());
            }

            if (active) {
                // Runs after the sinks' own end-of-cycle tasks, which write to the sockets.
                context.scheduler().runAtCycleEnd(() -> pages.forEach(this::recordLatency));
            }
            offset = pages.getLast().getLastOffset();
        }
        scanners.resumeReading();
        scheduleNextFanOut();
    }

    private void scheduleNextFanOut() {
        if (!pendingPages.isEmpty()) {
            // The next cycle, so that the sockets are flushed in between.
            context.scheduler().execute(fanOutTask::requestRun);
        } else {
            fanOutRequested.set(false);
            requestFanOut();
        }
    }

    private void recordLatency(RenderedPage page) {
        DeliveryMetrics.recordLatency(
                context.metrics().latency, page, context.scheduler().getWallMicros());
    }

    /** Renders and encodes the pages that no other loop has rendered, on several threads if that takes long. */
    private void preparePages(List<RenderedPage> pages, List<PageEncoder> encoders) {
        long byteCount = 0;
        for (RenderedPage page : pages) {
            byteCount += page.isRendered() ? 0 : page.getByteCount() * (1 + encoders.size());
        }
        int partCount = context.scheduler().countParallelParts(byteCount / PREPARED_BYTES_PER_MICROSECOND);
        if (partCount > 1) {
            context.scheduler().runInParallel(Math.max(partCount, pages.size()), index -> {
                if (index < pages.size()) {
                    pages.get(index).prepare(encoders);
                }
            });
        }
    }

    private void sendPages(List<RenderedPage> pages, List<RenderedPage> sharedPages) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        long writeCount = 0;
        List<EventStream> fullStreams = new ArrayList<>();
        for (StreamGroups.Match match : groups.matchPages(pages)) {
            for (EventStream stream : match.streams()) {
                if (stream.trySendLiveEvents(match.events(), sharedPages, nowMicros)) {
                    writeCount++;
                } else {
                    fullStreams.add(stream);
                }
            }
        }
        fullStreams.forEach(EventStream::startCatchUp);
        totalWriteCount += writeCount;
        context.metrics().fanOuts.increment();
    }
}
