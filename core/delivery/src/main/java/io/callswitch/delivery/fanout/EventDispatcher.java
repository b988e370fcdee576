package io.callswitch.delivery.fanout;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.delivery.page.RecentPages;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedListener;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/** Adds the events that the core thread applied in one cycle to {@link RecentPages}, still encoded, and wakes the loops. */
public final class EventDispatcher implements FeedListener {

    private final Scheduler core;
    private final Feed feed;
    private final DeliveryMetrics metrics;
    private final List<DeliveryLoop> loops;
    private final RecentPages recentPages;
    private final int maxPageBytes;
    private final CycleEndTask dispatchTask;
    private final List<EventBatch> batches = new ArrayList<>();

    private long byteCount;
    private long lastOffset;

    public EventDispatcher(
            Scheduler core,
            Feed feed,
            RecentPages recentPages,
            List<DeliveryLoop> loops,
            DeliverySettings settings,
            DeliveryMetrics metrics) {
        this.core = core;
        this.feed = feed;
        this.recentPages = recentPages;
        this.metrics = metrics;
        this.loops = loops;
        maxPageBytes = settings.pageBytes();
        dispatchTask = new CycleEndTask(core, this::dispatchEvents);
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
                addPage();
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
            addPage();
            lastOffset = offset;
            recentPages.restartAfter(offset);
            loops.forEach(loop -> loop.getFanOut().onFeedRestarted());
        }
    }

    private void dispatchEvents() {
        addPage();
        loops.forEach(loop -> loop.getFanOut().onFeedAdvanced());
    }

    private void addPage() {
        if (batches.isEmpty()) {
            return;
        }

        EventBatch batch = EventBatch.concatenateBatches(batches.getFirst().getFirstOffset(), batches);
        metrics.recordArrival(batch, core.getWallMicros());
        if (metrics.openStreams.sum() == 0 && feed.isAvailable()) {
            // No loop wakes for this page, so its delivery ends here. A replica that is catching up delays no consumer.
            metrics.recordDelivery(batch);
        }

        batches.clear();
        byteCount = 0;
        recentPages.addBatch(batch, core.getMonotonicMicros());
    }
}
