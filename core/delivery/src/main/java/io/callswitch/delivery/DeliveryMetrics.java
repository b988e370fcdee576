package io.callswitch.delivery;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.ToLongFunction;

/** A gateway's metrics. The delivery loops update them, and the core thread reads them. */
public final class DeliveryMetrics {
    public final LatencyHistogram feedLatency = new LatencyHistogram();
    private final LatencyHistogram latency = new LatencyHistogram();
    private final ToLongFunction<String> nodeClocks;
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

    DeliveryMetrics(Metrics metrics, ToLongFunction<String> nodeClocks) {
        this.nodeClocks = nodeClocks;
        metrics.registerHistogram(
                "feed_commit_latency_seconds",
                "Time from an event's creation by its owner until this gateway has it from the committed feed.",
                feedLatency);
        metrics.registerHistogram(
                "delivery_latency_seconds",
                "Time from an event's creation by its owner until a delivery loop has sent it to the streams that were waiting for it.",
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

    /** Records that {@code page} has reached this gateway at {@code wallMicros}. */
    public void recordArrival(EventBatch page, long wallMicros) {
        feedLatency.recordDuration(
                wallMicros - sampleEvent(page).getLong(Event.TIME_MICROS_FIELD_NUMBER), page.getEventCount());
    }

    /** Records that a group has sent {@code page}, by the clock of an event's owner. */
    public void recordDelivery(EventBatch page) {
        WireMessage event = sampleEvent(page);
        long ownerMicros = nodeClocks.applyAsLong(event.getString(Event.OWNER_FIELD_NUMBER));
        latency.recordDuration(ownerMicros - event.getLong(Event.TIME_MICROS_FIELD_NUMBER), page.getEventCount());
    }

    /** One event stands for all of {@code page}. Its index varies, because the first event tends to be the oldest. */
    private static WireMessage sampleEvent(EventBatch page) {
        return page.wrapEvent(
                Math.floorMod(page.getFirstOffset(), page.getEventCount()), Event.TIME_MICROS_FIELD_NUMBER);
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
