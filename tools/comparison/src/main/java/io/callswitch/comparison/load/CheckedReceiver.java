package io.callswitch.comparison.load;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import java.util.BitSet;
import org.HdrHistogram.Histogram;

/** Times and checks every delivery to one consumer. Thread-safe. */
public final class CheckedReceiver {
    private final RunClock clock;
    private final Histogram latencies = Latency.createHistogram();
    private final BitSet receivedIds = new BitSet();
    private final int[] highestIdsByKey;
    private long distinctCount;
    private long measuredCount;
    private long violationCount;

    public CheckedReceiver(int keyCount, RunClock clock) {
        this.clock = clock;
        highestIdsByKey = new int[keyCount];
    }

    public synchronized void receiveEvent(byte[] event) {
        long nowMicros = clock.getMicros();
        EventHeader header = EventHeader.readFrom(event);
        if (receivedIds.get(header.id())) {
            violationCount++;
            return;
        }
        receivedIds.set(header.id());
        distinctCount++;
        if (header.id() < highestIdsByKey[header.key()]) {
            violationCount++;
        } else {
            highestIdsByKey[header.key()] = header.id();
        }
        if (clock.isMeasured(nowMicros)) {
            measuredCount++;
        }
        if (clock.isMeasured(header.scheduledMicros())) {
            latencies.recordValue(nowMicros - header.scheduledMicros());
        }
    }

    /** Returns the number of different events received. Any shortfall from the scheduled count is a gap. */
    public synchronized long getDistinctCount() {
        return distinctCount;
    }

    /** Returns the number of different events that arrived during the measurement. */
    public synchronized long getMeasuredCount() {
        return measuredCount;
    }

    /** Returns the number of repeats, plus the events that arrived after a later one with the same key. */
    public synchronized long getViolationCount() {
        return violationCount;
    }

    /** Adds the latencies of the events that were scheduled during the measurement. */
    public synchronized void addLatenciesTo(Histogram total) {
        total.add(latencies);
    }
}
