package io.callswitch.delivery;

import io.callswitch.protocol.proto.Event;

import io.callswitch.runtime.CycleEndTask;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * Sends new events to the streams that have no backlog, in rounds of at most one write per stream. A socket write costs
 * more than the events in it, so each round delays the next in proportion to its writes. An idle loop sends at once.
 */
final class LiveFanOut {
    private static final long MICROS_PER_SECOND = 1_000_000;

    private final LoopContext context;
    private final DeliverySettings settings;
    private final StreamGroups groups = new StreamGroups();
    private final PageCache recentPages;
    private final Queue<RenderedPage> pendingPages = new ArrayDeque<>();
    private final CycleEndTask roundTask;
    private long pendingBytes;
    private long offset;
    private long nextRoundMicros = Long.MIN_VALUE;
    private boolean roundScheduled;

    LiveFanOut(LoopContext context, long offset) {
        this.context = context;
        this.settings = context.settings();
        this.offset = offset;
        recentPages = new PageCache(settings.recentBytes());
        roundTask = new CycleEndTask(context.scheduler(), this::runRound);
    }

    /** Returns the last offset of the latest round. */
    long getOffset() {
        return offset;
    }

    @Nullable
    EventPage findRecentPage(long eventOffset) {
        return recentPages.findPage(eventOffset);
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

    /** Adds the events that directly follow those added before. */
    void addPage(RenderedPage page) {
        if (pendingBytes > settings.maxPendingBytes()) {
            context.metrics().liveOverflows.increment();
            skipTo(page.getFirstOffset() - 1);
        }
        pendingPages.add(page);
        pendingBytes += page.getByteCount();
        if (!roundScheduled) {
            roundScheduled = true;
            long nowMicros = context.scheduler().getMonotonicMicros();
            if (nowMicros >= nextRoundMicros) {
                roundTask.requestRun();
            } else {
                context.scheduler().schedule(nextRoundMicros - nowMicros, roundTask::requestRun);
            }
        }
    }

    /** Continues after {@code newOffset}. The live streams read the events up to it from the feed. */
    void skipTo(long newOffset) {
        groups.copyStreams().forEach(EventStream::startCatchUp);
        pendingPages.clear();
        pendingBytes = 0;
        offset = newOffset;
    }

    private void runRound() {
        List<RenderedPage> pages = new ArrayList<>();
        long roundBytes = 0;
        while (!pendingPages.isEmpty() && roundBytes < settings.roundBytes()) {
            RenderedPage page = pendingPages.remove();
            pages.add(page);
            recentPages.addPage(page);
            roundBytes += page.getByteCount();
        }
        pendingBytes -= roundBytes;
        if (!pages.isEmpty()) {
            if (!groups.isEmpty()) {
                sendPages(pages);
            }
            pages.forEach(this::recordLatency);
            offset = pages.getLast().getLastOffset();
        }
        roundScheduled = !pendingPages.isEmpty();
        if (roundScheduled) {
            // The next cycle, so that the sockets are flushed in between.
            context.scheduler().execute(roundTask::requestRun);
        }
    }

    /** The first event stands for its page, so that a gateway with no stream decodes no other. */
    private void recordLatency(RenderedPage page) {
        long latencyMicros = context.scheduler().getWallMicros()
                - page.getEncodedEvent(0).getLong(Event.TIME_MICROS_FIELD_NUMBER);
        context.metrics().latency.recordDuration(latencyMicros, page.getEventCount());
    }

    private void sendPages(List<RenderedPage> pages) {
        long nowMicros = context.scheduler().getMonotonicMicros();
        long writeCount = 0;
        List<EventStream> fullStreams = new ArrayList<>();
        for (StreamGroups.Match match : groups.matchPages(pages)) {
            for (EventStream stream : match.streams()) {
                if (stream.trySendRound(match.events(), nowMicros)) {
                    writeCount++;
                } else {
                    fullStreams.add(stream);
                }
            }
        }
        fullStreams.forEach(EventStream::startCatchUp);
        long intervalMicros = writeCount * MICROS_PER_SECOND / context.divideLimit(settings.writesPerSecond());
        nextRoundMicros = nowMicros + Math.min(intervalMicros, settings.maxRoundIntervalMicros());
        context.metrics().rounds.increment();
    }
}
