package io.callswitch.comparison.load;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.comparison.broker.Broker;
import io.callswitch.transport.affinity.ThreadPinning;
import java.util.LongSummaryStatistics;
import java.util.PrimitiveIterator;
import org.HdrHistogram.Histogram;

/** Publishes each event at its scheduled time, or as soon after it as the broker's client accepts it. */
public final class Publisher {
    private final Broker broker;
    private final EventFactory events;
    private final RunClock clock;
    private final Histogram schedulingDelays = Latency.createHistogram();
    private final LongSummaryStatistics eventSizes = new LongSummaryStatistics();

    public Publisher(Broker broker, EventFactory events, RunClock clock) {
        this.broker = broker;
        this.events = events;
        this.clock = clock;
    }

    /** Publishes one producer's events. Blocks until the last arrival, or until the thread is interrupted. */
    public void publishEvents(Arrivals arrivals, int producerIndex) {
        ThreadPinning.registerEventLoop();
        PrimitiveIterator.OfLong times = arrivals.streamMicros().iterator();
        PrimitiveIterator.OfInt keys = events.iterateKeys();
        for (int id = 0; times.hasNext() && !Thread.currentThread().isInterrupted(); id++) {
            var header = new EventHeader(id, keys.nextInt(), times.nextLong());
            if (broker.selectProducer(header.key()) == producerIndex) {
                publishEvent(header);
            }
        }
    }

    public synchronized double getMeanEventBytes() {
        return eventSizes.getAverage();
    }

    public synchronized Latency getSchedulingDelay() {
        return Latency.fromHistogram(schedulingDelays);
    }

    private void publishEvent(EventHeader header) {
        byte[] event = events.createEvent(header);
        clock.sleepUntil(header.scheduledMicros());
        recordEvent(header.scheduledMicros(), event.length);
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
