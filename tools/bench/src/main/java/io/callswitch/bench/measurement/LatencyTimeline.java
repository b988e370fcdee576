package io.callswitch.bench.measurement;

import it.unimi.dsi.fastutil.ints.Int2IntOpenHashMap;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.HdrHistogram.Histogram;
import org.HdrHistogram.IntCountsHistogram;

/** Latencies by the second in which their actions were scheduled, and the times at which actions finished late. */
public final class LatencyTimeline {
    /** The latency from which an action counts as late. */
    public static final long LATE_MICROS = RunClock.MICROS_PER_SECOND;

    /** A stream that was late is live again once its latency stays below this. */
    private static final long LIVE_MICROS = 200_000;

    private static final int SIGNIFICANT_DIGITS = 2;
    private static final int MICROS_PER_LATE_SLOT = 10_000;

    private final List<IntCountsHistogram> latenciesBySecond = new ArrayList<>();
    private final BitSet lateSlots = new BitSet();
    /** By slot, the number of actions that finished with a latency of at least {@link #LIVE_MICROS}. */
    private final Int2IntOpenHashMap behindCountsBySlot = new Int2IntOpenHashMap();

    public void recordAction(long scheduledMicros, long nowMicros) {
        getSecond(RunClock.toSecondIndex(scheduledMicros)).recordValue(nowMicros - scheduledMicros);
        if (nowMicros - scheduledMicros >= LIVE_MICROS) {
            behindCountsBySlot.addTo(toSlot(nowMicros), 1);
        }
        if (nowMicros - scheduledMicros >= LATE_MICROS) {
            recordLateAction(nowMicros);
        }
    }

    public void recordLateAction(long nowMicros) {
        lateSlots.set(toSlot(nowMicros));
    }

    public void addAll(LatencyTimeline other) {
        for (int second = 0; second < other.latenciesBySecond.size(); second++) {
            getSecond(second).add(other.latenciesBySecond.get(second));
        }
        lateSlots.or(other.lateSlots);
        other.behindCountsBySlot
                .int2IntEntrySet()
                .forEach(slot -> behindCountsBySlot.addTo(slot.getIntKey(), slot.getIntValue()));
    }

    /** Returns the latency of the actions scheduled from {@code firstSecond} through {@code lastSecond}. */
    public Latency getLatency(int firstSecond, int lastSecond) {
        return Latency.fromHistogram(collectLatencies(firstSecond, lastSecond));
    }

    /** Adds each bucket at its highest value. {@link Histogram#add} uses the lowest, which understates a maximum. */
    public Histogram collectLatencies(int firstSecond, int lastSecond) {
        Histogram total = Latency.createHistogram();
        for (int second = firstSecond; second <= lastSecond; second++) {
            getSecond(second)
                    .recordedValues()
                    .forEach(bucket -> total.recordValueWithCount(
                            bucket.getValueIteratedTo(), bucket.getCountAtValueIteratedTo()));
        }
        return total;
    }

    /** Returns the milliseconds from {@code startMicros} to the last late action before {@code endMicros}, or 0. */
    public double getRecoveryMillis(long startMicros, long endMicros) {
        long lastLateMicros = (long) lateSlots.previousSetBit(toSlot(endMicros)) * MICROS_PER_LATE_SLOT;
        return Math.max(0, lastLateMicros - startMicros) / 1e3;
    }

    /**
     * Returns the milliseconds from {@code startMicros} until the latency is below {@link #LIVE_MICROS} again, at most until
     * {@code endMicros}. That is after the last late action, at the first gap of {@link #LATE_MICROS} between slower actions.
     */
    public double getCatchUpMillis(long startMicros, long endMicros) {
        int lastSlot = Math.max(toSlot(startMicros) - 1, lateSlots.previousSetBit(toSlot(endMicros)));
        for (int slot = lastSlot + 1; slot <= Math.min(toSlot(endMicros), lastSlot + toSlot(LATE_MICROS)); slot++) {
            lastSlot = behindCountsBySlot.containsKey(slot) ? slot : lastSlot;
        }
        return Math.max(0, (long) lastSlot * MICROS_PER_LATE_SLOT - startMicros) / 1e3;
    }

    /** Counts the actions that finished in the interval with a latency of at least {@link #LIVE_MICROS}. */
    public long countBehindActions(long startMicros, long endMicros) {
        return IntStream.rangeClosed(toSlot(startMicros), toSlot(endMicros))
                .mapToLong(behindCountsBySlot::get)
                .sum();
    }

    private IntCountsHistogram getSecond(int secondIndex) {
        while (latenciesBySecond.size() <= secondIndex) {
            latenciesBySecond.add(new IntCountsHistogram(SIGNIFICANT_DIGITS));
        }
        return latenciesBySecond.get(secondIndex);
    }

    private static int toSlot(long micros) {
        return (int) Math.ceilDiv(micros, MICROS_PER_LATE_SLOT);
    }
}
