package io.callswitch.delivery;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.Event;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import java.util.concurrent.atomic.LongAdder;

/** A gateway's metrics. The delivery loops update them, and the core thread reads them. */
public final class DeliveryMetrics {
    public final LatencyHistogram feedLatency = new LatencyHistogram();
    public final LatencyHistogram latency = new LatencyHistogram();
    public final LongAdder openStreams;
    public final LongAdder liveStreams;
    public final LongAdder blockedStreams;
    public final LongAdder cachedBytes;
    public final LongAdder responseBytes;
    public final LongAdder queryRefusals;
    public final LongAdder deliveredEvents;
    public final LongAdder writes;
    public final LongAdder fanOuts;

    public final LongAdder pageReads;
    public final LongAdder blocks;
    public final LongAdder ackPauses;
    public final LongAdder ackSaves;
    public final LongAdder supersededStreams;
    final LongAdder admissionRefusals;
    public final LongAdder cursorConflicts;
    public final LongAdder expiredCursors;

    DeliveryMetrics(Metrics metrics) {
        metrics.registerHistogram(
                "feed_commit_latency_seconds",
                "Time from an event's creation by its owner until this gateway has it from the committed feed.",
                feedLatency);
        metrics.registerHistogram(
                "delivery_latency_seconds",
                "Time from an event's creation by its owner until a delivery loop has sent it to the live streams.",
                latency);
        openStreams = createGauge(metrics, "streams", "Open event streams.");
        liveStreams = createGauge(metrics, "live_streams", "Streams that have no backlog.");
        blockedStreams = createGauge(metrics, "blocked_streams", "Streams that wait for their consumer.");
        cachedBytes = createGauge(metrics, "cached_bytes", "Encoded size of the cached catch-up pages.");
        responseBytes = createGauge(
                metrics, "response_bytes", "Size of the snapshots and pages that clients have yet to receive.");
        queryRefusals =
                createCounter(metrics, "query_refusals", "Snapshots and pages refused at an application's limits.");
        deliveredEvents = createCounter(metrics, "events", "Events sent to consumers.");
        writes = createCounter(metrics, "writes", "Batches of events sent to consumers.");
        fanOuts = createCounter(metrics, "fan_outs", "Fan-outs of live events, with at most one write per stream.");

        pageReads = createCounter(metrics, "page_reads", "Catch-up pages read from the feed.");
        blocks = createCounter(metrics, "blocks", "Times that a stream found its consumer's buffer full.");
        ackSaves = createCounter(metrics, "ack_saves", "Saves of merged acknowledgments.");
        ackPauses = createCounter(metrics, "ack_pauses", "Pauses at the limit of single acknowledgments.");
        supersededStreams = createCounter(metrics, "superseded_streams", "Streams that lost their subscription.");
        admissionRefusals = createCounter(metrics, "admission_refusals", "Streams refused at a gateway's limits.");
        cursorConflicts = createCounter(metrics, "cursor_conflicts", "Streams refused with cursor_conflict.");
        expiredCursors = createCounter(metrics, "expired_cursors", "Streams refused or closed with cursor_expired.");
    }

    /** Times one event for all of {@code page}, so that a gateway with no stream decodes no other. Its index varies, because the first event tends to be the oldest. */
    public static void recordLatency(LatencyHistogram histogram, EventBatch page, long wallMicros) {
        int index = Math.floorMod(page.getFirstOffset(), page.getEventCount());
        long timeMicros = page.wrapEvent(index, Event.TIME_MICROS_FIELD_NUMBER).getLong(Event.TIME_MICROS_FIELD_NUMBER);
        histogram.recordDuration(wallMicros - timeMicros, page.getEventCount());
    }

    private static LongAdder createGauge(Metrics metrics, String name, String help) {
        var value = new LongAdder();
        metrics.registerGauge("delivery_" + name, help, value::sum);
        return value;
    }

    private static LongAdder createCounter(Metrics metrics, String name, String help) {
        var value = new LongAdder();
        metrics.registerCounter("delivery_" + name, help, value::sum);
        return value;
    }
}
