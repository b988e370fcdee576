package io.callswitch.delivery;

import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;

/**
 * Hands the events that the core thread applied in one cycle to every delivery loop, still encoded. While a loop is busy with
 * earlier pages, workers render and compress the large ones. The loops do whatever the workers have not started.
 */
final class EventDispatcher implements FeedListener {
    private static final int WORKER_COUNT = 3;
    private static final int MAX_PREPARING_PAGES = 32;

    private final Scheduler core;
    private final Queue<Worker> workers = new ArrayDeque<>();
    private final int largePageBytes;
    private final Feed feed;
    private final DeliveryMetrics metrics;
    private final List<DeliveryLoop> loops;
    private final int maxPageBytes;
    private final CycleEndTask dispatchTask;
    private final List<EventBatch> batches = new ArrayList<>();
    private int preparingCount;
    private long byteCount;
    private long lastOffset;

    EventDispatcher(
            Scheduler core, Feed feed, List<DeliveryLoop> loops, DeliverySettings settings, DeliveryMetrics metrics) {
        this.metrics = metrics;
        this.core = core;
        largePageBytes = settings.getLargePageBytes();
        this.feed = feed;
        this.loops = loops;
        maxPageBytes = settings.fanOutBytes() / 4;
        dispatchTask = new CycleEndTask(core, this::dispatchPage);
        lastOffset = feed.getEndOffset();
    }

    @Override
    public void onEvents(EventBatch batch) {
        skipTo(batch.getFirstOffset() - 1);
        while (lastOffset < batch.getLastOffset()) {
            EventBatch prefix = batch.sliceAfter(lastOffset).slicePrefix(maxPageBytes - byteCount);
            batches.add(prefix);
            lastOffset = prefix.getLastOffset();
            byteCount += prefix.countBytes();
            if (byteCount >= maxPageBytes) {
                dispatchPage();
            }
        }
        dispatchTask.requestRun();
    }

    @Override
    public void onAvailabilityChanged(boolean available) {
        skipTo(feed.getEndOffset());
    }

    /** Handles the offsets that a replica skips when it installs a snapshot. */
    private void skipTo(long offset) {
        if (offset != lastOffset) {
            dispatchPage();
            lastOffset = offset;
            for (DeliveryLoop loop : loops) {
                loop.getFanOut().submitSkip(offset);
            }
        }
    }

    private void dispatchPage() {
        if (batches.isEmpty()) {
            return;
        }
        boolean usesWorker = byteCount >= largePageBytes
                && preparingCount < MAX_PREPARING_PAGES
                && metrics.liveStreams.sum() > 0
                && loops.stream().anyMatch(loop -> loop.getFanOut().isBusy());
        List<PageEncoder> encoders = !usesWorker
                ? List.of()
                : loops.stream()
                        .flatMap(loop -> loop.getFanOut().getLatestEncoders().stream())
                        .distinct()
                        .toList();
        var page = new RenderedPage(
                EventBatch.concatenateBatches(batches.getFirst().getFirstOffset(), batches), encoders);
        DeliveryMetrics.recordLatency(metrics.feedLatency, page, core.getWallMicros());
        if (metrics.openStreams.sum() == 0) {
            // No loop wakes for this page, so its delivery ends here.
            DeliveryMetrics.recordLatency(metrics.latency, page, core.getWallMicros());
        }
        if (usesWorker) {
            Worker worker = workers.size() < WORKER_COUNT ? core.createWorker("render") : workers.remove();
            workers.add(worker);
            preparingCount++;
            worker.execute(page::prepare, () -> preparingCount--);
        }
        batches.clear();
        byteCount = 0;
        for (DeliveryLoop loop : loops) {
            loop.getFanOut().submitPage(page);
        }
    }
}
