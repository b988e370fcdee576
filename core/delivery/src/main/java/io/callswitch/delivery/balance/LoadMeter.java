package io.callswitch.delivery.balance;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.runtime.Scheduler;
import java.util.List;

/** Measures whether this gateway can take more streams. Runs on the core thread. */
final class LoadMeter {
    /** A thread can start about four times as many streams in a tick. Balancing moves half as many. */
    private static final int STORM_STREAMS_PER_TICK = 500;
    /** A thread makes fewer writes when it is short of time, so only one that is nearly always busy has no room. */
    private static final double SATURATED_UTILIZATION = 0.9;

    private final Scheduler core;
    private final List<DeliveryLoop> loops;
    private long tickMicros;
    private long tickCoreBusyMicros;
    private long tickLoopBusyMicros;
    private int tickStreamCount;

    /**
     * The state since the previous tick.
     *
     * @param saturated whether the gateway is short of CPU time. A single replay keeps a thread busy too, but delays no other stream.
     * @param hasCapacity whether its threads have spare time, and few of its streams are connecting or behind
     */
    record Measurement(boolean saturated, boolean hasCapacity) {}

    LoadMeter(Scheduler core, List<DeliveryLoop> loops) {
        this.core = core;
        this.loops = loops;
        tickMicros = core.getMonotonicMicros();
        tickCoreBusyMicros = core.getBusyMicros();
    }

    Measurement measureLoad(List<StreamMover.Sample> samples) {
        long intervalMicros = Math.max(1, core.getMonotonicMicros() - tickMicros);
        long coreBusyMicros = core.getBusyMicros() - tickCoreBusyMicros;
        long loopBusyMicros = loops.stream()
                        .mapToLong(loop -> loop.getScheduler().getBusyMicros())
                        .sum()
                - tickLoopBusyMicros;
        int newStreamCount = loops.getFirst().getContext().metrics().openStreams.intValue() - tickStreamCount;
        tickMicros += intervalMicros;
        tickCoreBusyMicros += coreBusyMicros;
        tickLoopBusyMicros += loopBusyMicros;
        tickStreamCount += newStreamCount;

        double maxBusyMicros = SATURATED_UTILIZATION * (double) intervalMicros;
        boolean loopsBusy = (double) loopBusyMicros / loops.size() >= maxBusyMicros;
        boolean saturated = (double) coreBusyMicros >= maxBusyMicros
                || (loopsBusy
                        && loops.stream().anyMatch(loop -> loop.getFanOut().wasBusyWithin(intervalMicros)));
        return new Measurement(
                saturated,
                !saturated
                        && !loopsBusy
                        && newStreamCount < STORM_STREAMS_PER_TICK
                        && !ShedPlanner.hasBacklog(samples)
                        && ShedPlanner.selectForLink(samples).isEmpty());
    }
}
