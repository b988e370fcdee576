package io.callswitch.bench.measurement;

import java.util.Arrays;
import java.util.List;
import java.util.function.Supplier;

/**
 * Statistics of the measurement, and a second instance for the times outside it, which nothing reads. If code ran only during
 * the measurement, the JVM would discard and recompile the generator's hot methods in its first second.
 */
public final class MeasuredOnly<T> {
    private final List<T> instances;

    public MeasuredOnly(Supplier<T> factory) {
        // Unlike List.of, this takes no branch on the index.
        instances = Arrays.asList(factory.get(), factory.get());
    }

    public T selectByTime(RunClock clock, long micros) {
        return instances.get(clock.countIfMeasured(micros));
    }

    public T getMeasured() {
        return instances.get(1);
    }
}
