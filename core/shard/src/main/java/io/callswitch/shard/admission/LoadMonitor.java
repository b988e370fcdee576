package io.callswitch.shard.admission;

import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.shard.ShardSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Measures how long work queues at one node, from counters that the node keeps anyway. */
public final class LoadMonitor {
    private static final double SEVERE_SATURATED_FACTOR = 1.5;
    private static final double SEVERE_FACTOR = 5;
    private static final double SATURATED_FRACTION = 0.8;

    /** A process is slow until it has compiled the code that its first traffic runs. */
    private static final int COLD_SAMPLE_COUNT = 200;

    private static final int COLD_TARGET_FACTOR = 5;

    private final LongSupplier busyTime;
    private final LongSupplier inputDelay;
    private final long targetDelayMicros;
    private final List<QueueingDelay> stages = new ArrayList<>();
    private @Nullable QueueingDelay eventStage;
    private long busyMicros;
    private long delayMicros;
    /** Like {@link #delayMicros}, but without the age of events. */
    private long requestDelayMicros;

    private boolean saturated;

    /**
     * Both suppliers describe the core thread, in microseconds.
     *
     * @param busyTime its total time at work
     * @param inputDelay how long input has waited in its sockets since the previous call
     */
    public LoadMonitor(LongSupplier busyTime, LongSupplier inputDelay, ShardSettings.Overload settings) {
        this.inputDelay = inputDelay;
        this.targetDelayMicros = Math.max(1, settings.targetDelayMicros());
        this.busyTime = busyTime;
    }

    /** Adds the latencies of one stage of the main path. */
    public void addStage(LatencyHistogram latencies) {
        stages.add(new QueueingDelay(latencies));
    }

    /**
     * Adds the ages of events at their arrival, by this node's wall clock. One slow gateway raises them too, so they
     * limit a surge, but are never {@link #isSevere severe}.
     */
    public void addEventStage(LatencyHistogram ages) {
        addStage(ages);
        eventStage = stages.getLast();
    }

    void applyClockStep(long stepMicros) {
        if (eventStage != null) {
            eventStage.applyClockStep(stepMicros);
        }
    }

    /** Ends an interval of {@code intervalMicros}. */
    void sampleLoad(long intervalMicros) {
        long previousBusyMicros = busyMicros;
        busyMicros = busyTime.getAsLong();
        saturated = (double) (busyMicros - previousBusyMicros) > SATURATED_FRACTION * (double) intervalMicros;
        // A client that does not read its replies also has unread input, but leaves the thread idle.
        long inputDelayMicros = inputDelay.getAsLong();
        delayMicros = saturated ? inputDelayMicros : 0;
        requestDelayMicros = delayMicros;
        for (QueueingDelay stage : stages) {
            long stageDelayMicros = stage.sampleDelayMicros();
            delayMicros = Math.max(delayMicros, stageDelayMicros);
            if (!stage.equals(eventStage)) {
                requestDelayMicros = Math.max(requestDelayMicros, stageDelayMicros);
            }
        }
    }

    long getDelayMicros() {
        return delayMicros;
    }

    boolean isCold() {
        return stages.stream().allMatch(stage -> stage.getMeanCount() < COLD_SAMPLE_COUNT);
    }

    /** Returns the delay as a multiple of the target. */
    double getDelayFactor() {
        return computeFactor(delayMicros);
    }

    private double computeFactor(long micros) {
        return (double) micros / (double) (targetDelayMicros * (isCold() ? COLD_TARGET_FACTOR : 1));
    }

    /** A delay with spare CPU has more possible causes than the load, so it must be longer to count as severe. */
    boolean isSevere() {
        return computeFactor(requestDelayMicros) > (saturated ? SEVERE_SATURATED_FACTOR : SEVERE_FACTOR);
    }
}
