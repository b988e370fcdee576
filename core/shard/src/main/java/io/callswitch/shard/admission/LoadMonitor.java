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

    /** A queue grows if its delay rises by {@link #GROWTH_RATIO} in one interval, between at least these delay factors. */
    private static final double GROWTH_START_FACTOR = 0.05;

    private static final double GROWTH_END_FACTOR = 0.2;
    private static final double GROWTH_RATIO = 1.2;

    /** A process is slow until it has compiled the code that its first traffic runs. */
    private static final int COLD_SAMPLE_COUNT = 200;

    private static final int COLD_TARGET_FACTOR = 5;

    private final LongSupplier busyTime;
    private final LongSupplier inputDelay;
    private final long targetDelayMicros;
    private final List<QueueingDelay> stages = new ArrayList<>();
    private @Nullable QueueingDelay eventStage;
    private long busyMicros;
    private long eventDelayMicros;
    private long requestDelayMicros;
    private long previousRequestDelayMicros;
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
     * Adds the ages of events at their arrival, by this node's wall clock. A slow gateway raises them too, so they
     * count only in {@link #getEventDelayFactor}.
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

    /** Ends an interval of {@code intervalMicros}. A node that neither {@code ownsCalls} nor takes commands is busy only with consumers. */
    void sampleLoad(long intervalMicros, boolean ownsCalls) {
        boolean servesCalls =
                ownsCalls || stages.stream().anyMatch(stage -> !stage.equals(eventStage) && stage.hasNewMean());
        long previousBusyMicros = busyMicros;
        busyMicros = busyTime.getAsLong();
        saturated = servesCalls
                && (double) (busyMicros - previousBusyMicros) > SATURATED_FRACTION * (double) intervalMicros;
        // A client that does not read its replies also has unread input, but leaves the thread idle.
        long inputDelayMicros = inputDelay.getAsLong();
        previousRequestDelayMicros = requestDelayMicros;
        requestDelayMicros = saturated ? inputDelayMicros : 0;
        for (QueueingDelay stage : stages) {
            long stageDelayMicros = stage.sampleDelayMicros(saturated);
            if (stage.equals(eventStage)) {
                eventDelayMicros = stageDelayMicros;
            } else {
                requestDelayMicros = Math.max(requestDelayMicros, stageDelayMicros);
            }
        }
    }

    long getDelayMicros() {
        return Math.max(requestDelayMicros, eventDelayMicros);
    }

    boolean isCold() {
        return stages.stream().allMatch(stage -> stage.getMeanCount() < COLD_SAMPLE_COUNT);
    }

    /** Returns the delay of requests as a multiple of the target. */
    double getDelayFactor() {
        return computeFactor(requestDelayMicros);
    }

    double getEventDelayFactor() {
        return computeFactor(eventDelayMicros);
    }

    /** A single pause, or a step in a link's latency, is no growth. */
    boolean isQueueGrowing() {
        double previousFactor = computeFactor(previousRequestDelayMicros);
        return previousFactor > GROWTH_START_FACTOR
                && getDelayFactor() > Math.max(GROWTH_END_FACTOR, GROWTH_RATIO * previousFactor);
    }

    boolean isSaturated() {
        return saturated;
    }

    private double computeFactor(long micros) {
        return (double) micros / (double) (targetDelayMicros * (isCold() ? COLD_TARGET_FACTOR : 1));
    }

    /** A delay with spare CPU has more possible causes than the load, so it must be longer to count as severe. */
    boolean isSevere() {
        return computeFactor(requestDelayMicros) > (saturated ? SEVERE_SATURATED_FACTOR : SEVERE_FACTOR);
    }
}
