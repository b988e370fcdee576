package io.callswitch.delivery;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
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
 * Sends new events to the streams that have no backlog, in rounds of at most one write per stream. A socket write costs
 * more than the events in it, so each round delays the next in proportion to its writes. An idle loop sends at once.
 *
 * <p>After that delay, the next round starts with the next commit, whose events then do not wait at all. A timer starts it
 * if no commit follows.
 */
final class LiveFanOut {
    private static final long MICROS_PER_SECOND = 1_000_000;

    /** The shortest interval between two rounds, as a fraction of the longest. */
    private static final double MIN_INTERVAL_FRACTION = 0.625;

    private final LoopContext context;
    private final DeliverySettings settings;
    private final StreamGroups groups = new StreamGroups();
    private final PageCache recentPages;
    private final Queue<RenderedPage> pendingPages = new ArrayDeque<>();
    private final CycleEndTask roundTask;
    /** The core thread's changes, which a round applies when it starts. */
    private final Queue<Runnable> submittedChanges = new ConcurrentLinkedQueue<>();

    private final AtomicBoolean roundRequested = new AtomicBoolean();

    private final Set<PageEncoder> roundEncoders = new LinkedHashSet<>();
    private volatile List<PageEncoder> latestEncoders = List.of();
    private long pendingBytes;
    private long sentBytes;
    private long totalWriteCount;
    private long offset;
    private volatile long nextRoundMicros;
    private Scheduler.Timer deadlineTimer = () -> {};

    LiveFanOut(LoopContext context, long offset) {
        this.context = context;
        this.settings = context.settings();
        this.offset = offset;
        nextRoundMicros = context.scheduler().getMonotonicMicros();
        recentPages = new PageCache(settings.recentBytes());
        roundTask = new CycleEndTask(context.scheduler(), this::runRound);
    }

    /** Returns the last offset of the latest round. */
    long getOffset() {
        return offset;
    }

    long getTotalWriteCount() {
        return totalWriteCount;
    }

    /** Returns the encoded size of the events of all rounds so far. */
    long getSentBytes() {
        return sentBytes;
    }

    @Nullable
    EventPage findRecentPage(long eventOffset) {
        return recentPages.findPage(eventOffset);
    }

    /** Returns the encoders that the latest round applied to whole pages. Thread-safe. */
    List<PageEncoder> getLatestEncoders() {
        return latestEncoders;
    }

    void recordEncoder(PageEncoder encoder) {
        roundEncoders.add(encoder);
    }

    /** Adds a stream whose position is at least {@link #getOffset}. */
    void addStream(EventStream stream) {
        groups.addStream(stream);
        context.metrics().liveStreams.increment();
    }

    void removeStream(EventStream stream) {
        groups.removeStream(stream);
        context.metrics().liveStreams.decrement();
    }

    /** Adds the events that directly follow those added before. Thread-safe. */
    void submitPage(RenderedPage page) {
        submitChange(() -> addPage(page));
    }

    /** Continues after {@code newOffset}. The live streams read the events up to it from the feed. Thread-safe. */
    void submitSkip(long newOffset) {
        submitChange(() -> skipTo(newOffset));
    }

    /** Wakes the loop only if a round is due, so a busy loop wakes per round and not per commit. */
    private void submitChange(Runnable change) {
        submittedChanges.add(change);
        requestRoundIfDue();
    }

    private void requestRoundIfDue() {
        if (context.scheduler().getMonotonicMicros() >= nextRoundMicros
                && !submittedChanges.isEmpty()
                && !roundRequested.getAndSet(true)) {
            context.scheduler().execute(roundTask::requestRun);
        }
    }

    private void addPage(RenderedPage page) {
        if (pendingBytes > settings.maxPendingBytes()) {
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

    private void runRound() {
        roundRequested.set(true);
        for (Runnable change = submittedChanges.poll(); change != null; change = submittedChanges.poll()) {
            change.run();
        }
        List<RenderedPage> pages = new ArrayList<>();
        long roundBytes = 0;
        while (!pendingPages.isEmpty() && roundBytes < settings.roundBytes()) {
            RenderedPage page = pendingPages.remove();
            pages.add(page);
            recentPages.addPage(page);
            roundBytes += page.getByteCount();
        }
        pendingBytes -= roundBytes;
        sentBytes += roundBytes;
        if (!pages.isEmpty()) {
            if (!groups.isEmpty()) {
                sendPages(pages, roundBytes / pages.size() >= settings.getLargePageBytes() ? pages : List.of());
            }
            latestEncoders = List.copyOf(roundEncoders);
            roundEncoders.clear();
            pages.forEach(this::recordLatency);
            offset = pages.getLast().getLastOffset();
        }
        scheduleNextRound();
    }

    private void scheduleNextRound() {
        if (!pendingPages.isEmpty()) {
            // The next cycle, so that the sockets are flushed in between.
            context.scheduler().execute(roundTask::requestRun);
        } else {
            roundRequested.set(false);
            requestRoundIfDue();
        }
    }

    private void recordLatency(RenderedPage page) {
        DeliveryMetrics.recordLatency(
                context.metrics().latency, page, context.scheduler().getWallMicros());
    }

    private void sendPages(List<RenderedPage> pages, List<RenderedPage> sharedPages) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        long writeCount = 0;
        List<EventStream> fullStreams = new ArrayList<>();
        for (StreamGroups.Match match : groups.matchPages(pages)) {
            for (EventStream stream : match.streams()) {
                if (stream.trySendRound(match.events(), sharedPages, nowMicros)) {
                    writeCount++;
                } else {
                    fullStreams.add(stream);
                }
            }
        }
        fullStreams.forEach(EventStream::startCatchUp);
        totalWriteCount += writeCount;
        delayNextRound(nowMicros, writeCount);
        context.metrics().rounds.increment();
    }

    private void delayNextRound(long startMicros, long writeCount) {
        long minIntervalMicros =
                Math.min(writeCount * MICROS_PER_SECOND / context.divideLimit(settings.writesPerSecond()), (long)
                        (settings.maxRoundIntervalMicros() * MIN_INTERVAL_FRACTION));
        long elapsedMicros = context.scheduler().getMonotonicMicros() - startMicros;
        nextRoundMicros = startMicros + minIntervalMicros;
        deadlineTimer.cancel();
        if (elapsedMicros < minIntervalMicros) {
            long maxIntervalMicros = (long) (minIntervalMicros / MIN_INTERVAL_FRACTION);
            deadlineTimer = context.scheduler().schedule(maxIntervalMicros - elapsedMicros, roundTask::requestRun);
        }
    }
}
