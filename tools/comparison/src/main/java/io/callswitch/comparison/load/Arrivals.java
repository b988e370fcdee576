package io.callswitch.comparison.load;

import io.callswitch.bench.measurement.RunClock;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import java.util.stream.LongStream;

/** The scheduled times of a run's events: a Poisson process that does not depend on the publisher's progress. */
public record Arrivals(double eventsPerSecond, long startMicros, long endMicros, long seed) {
    /** Returns the same times on every call. */
    public LongStream streamMicros() {
        var random = new SplittableRandom(seed);
        double meanIntervalMicros = RunClock.MICROS_PER_SECOND / eventsPerSecond;
        return DoubleStream.iterate(
                        (double) startMicros, micros -> micros + random.nextExponential() * meanIntervalMicros)
                .mapToLong(micros -> (long) micros)
                .takeWhile(micros -> micros < endMicros);
    }
}
