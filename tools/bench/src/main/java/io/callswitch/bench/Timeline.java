package io.callswitch.bench;

import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.consumers.FeedCounts;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.BenchResult.Second;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** Samples a run once a second. */
final class Timeline {
    private final RunClock clock;
    private final ConsumerFleet consumers;
    private final BenchListener listener;
    private final List<Second> samples = new CopyOnWriteArrayList<>();
    private long lastEventCount;

    Timeline(RunClock clock, ConsumerFleet consumers, BenchListener listener) {
        this.clock = clock;
        this.consumers = consumers;
        this.listener = listener;
    }

    /** Waits for the end of the current second, and samples it. */
    void sampleSecond() {
        int second = RunClock.toSecondIndex(clock.getMicros());
        clock.sleepUntil(RunClock.toMicros(second + 1));
        FeedCounts counts = consumers.getFeedCounts();
        samples.add(new Second(
                second,
                clock.isMeasured(RunClock.toMicros(second + 0.5)),
                counts.liveCallCount(),
                counts.eventCount() - lastEventCount,
                consumers.takeRecentLatency(),
                Map.of()));
        lastEventCount = counts.eventCount();
        listener.onSecond(samples.getLast());
    }

    /** Returns the samples, each with the latency of the actions that were scheduled, not delivered, in its second. */
    List<Second> collectSeconds(LatencyTimeline latencies) {
        return samples.stream()
                .map(sample -> new Second(
                        sample.second(),
                        sample.measured(),
                        sample.liveCalls(),
                        sample.events(),
                        latencies.getLatency(sample.second(), sample.second()),
                        consumers.getOtherCallsStalls(sample.second(), sample.second())))
                .toList();
    }
}
