package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Hands the events that the core thread applied in one cycle to every delivery loop, still encoded.
 */
public final class EventDispatcher implements FeedListener {

    private final Scheduler core;

    private final Feed feed;
    private final DeliveryMetrics metrics;
    private final List<DeliveryLoop> loops;
    private final int maxPageBytes;
    private final CycleEndTask dispatchTask;
    private final List<EventBatch> batches = new ArrayList<>();

    private long byteCount;
    private long lastOffset;

    public EventDispatcher(
            Scheduler core, Feed feed, List<DeliveryLoop> loops, DeliverySettings settings, DeliveryMetrics metrics) {
        this.metrics = metrics;
        this.core = core;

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

        var page = new RenderedPage(
                EventBatch.concatenateBatches(batches.getFirst().getFirstOffset(), batches), List.of());
        DeliveryMetrics.recordLatency(metrics.feedLatency, page, core.getWallMicros());
        if (metrics.openStreams.sum() == 0) {
            // No loop wakes for this page, so its delivery ends here.
            DeliveryMetrics.recordLatency(metrics.latency, page, core.getWallMicros());
        }

        batches.clear();
        byteCount = 0;
        for (DeliveryLoop loop : loops) {
            loop.getFanOut().submitPage(page);
        }
    }
}
