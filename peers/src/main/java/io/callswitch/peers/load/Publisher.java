package io.callswitch.peers.load;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.peers.broker.Broker;
import java.util.LongSummaryStatistics;
import org.HdrHistogram.Histogram;

/** Publishes each event at its scheduled time, or as soon after it as the broker's client accepts it. */
public final class Publisher {
    private final Broker broker;
    private final EventFactory events;
    private final RunClock clock;
    private final Histogram schedulingDelays = Latency.createHistogram();
    private final LongSummaryStatistics eventSizes = new LongSummaryStatistics();
    private int nextId;

    public Publisher(Broker broker, EventFactory events, RunClock clock) {
        this.broker = broker;
        this.events = events;
        this.clock = clock;
    }

    /** Blocks until the last arrival, or until the thread is interrupted. */
    public void publishEvents(Arrivals arrivals) {
        arrivals.streamMicros()
                .takeWhile(_ -> !Thread.currentThread().isInterrupted())
                .forEachOrdered(this::publishEvent);
    }

    public synchronized double getMeanEventBytes() {
        return eventSizes.getAverage();
    }

    public synchronized Latency getSchedulingDelay() {
        return Latency.fromHistogram(schedulingDelays);
    }

    private void publishEvent(long scheduledMicros) {
        var header = new EventHeader(nextId++, events.drawKey(), scheduledMicros);
        byte[] event = events.createEvent(header);
        clock.sleepUntil(scheduledMicros);
        recordEvent(scheduledMicros, event.length);
        broker.publishEvent(header.id(), header.key(), event);
    }

    private synchronized void recordEvent(long scheduledMicros, int byteCount) {
        eventSizes.accept(byteCount);
        long nowMicros = clock.getMicros();
        if (clock.isMeasured(nowMicros)) {
            schedulingDelays.recordValue(nowMicros - scheduledMicros);
        }
    }
}
