package io.callswitch.simulation;

import java.util.List;
import java.util.SortedMap;
import org.jspecify.annotations.Nullable;

/**
 * The outcome of one seed.
 *
 * @param failure the broken promise, invariant or progress requirement, or null if the seed passed
 * @param traceHash a hash of everything that happened, which is equal for two runs of one seed on one build
 * @param counters the sum of each counter metric over all processes, and the count of each event type
 * @param trace the faults with their times, and the final state of each node
 */
public record SeedResult(
        long seed,
        @Nullable Throwable failure,
        long simulatedMicros,
        long traceHash,
        SortedMap<String, Double> counters,
        List<String> trace) {}
