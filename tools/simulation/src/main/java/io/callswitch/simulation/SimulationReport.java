package io.callswitch.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.TreeMap;

/** The totals of many seeds: which failed, and how often each counted path was reached. Not thread-safe. */
public final class SimulationReport {
    private final List<Long> failedSeeds = new ArrayList<>();
    private final Map<String, PathCount> countsByPath = new TreeMap<>();
    private long runCount;
    private long simulatedMicros;

    void addResult(SeedResult result) {
        runCount++;
        simulatedMicros += result.simulatedMicros();
        if (result.failure() != null) {
            failedSeeds.add(result.seed());
        }
        result.counters()
                .forEach((path, count) ->
                        countsByPath.merge(path, new PathCount(count > 0 ? 1 : 0, count.longValue()), PathCount::add));
    }

    public long getRunCount() {
        return runCount;
    }

    /** Returns the seeds in ascending order. */
    public List<Long> getFailedSeeds() {
        return failedSeeds.stream().sorted().toList();
    }

    /** Returns the counters and event types that at least one seed reached. */
    public List<String> getReachedPaths() {
        return countsByPath.entrySet().stream()
                .filter(entry -> entry.getValue().seedCount() > 0)
                .map(Map.Entry::getKey)
                .toList();
    }

    /** Returns a table of the paths, rarest first. */
    public String formatPaths() {
        var table = new StringBuilder(String.format(Locale.ROOT, "%-40s %10s %14s%n", "PATH", "SEEDS", "TIMES"));
        countsByPath.entrySet().stream()
                .sorted(Map.Entry.comparingByValue(
                        (first, second) -> Long.compare(first.seedCount(), second.seedCount())))
                .forEach(entry -> table.append(String.format(
                        Locale.ROOT,
                        "%-40s %,10d %,14d%n",
                        entry.getKey(),
                        entry.getValue().seedCount(),
                        entry.getValue().totalCount())));
        return table.toString();
    }

    public String formatSummary() {
        return String.format(
                Locale.ROOT,
                "%,d of %,d seeds passed, in %,d simulated seconds.",
                runCount - failedSeeds.size(),
                runCount,
                simulatedMicros / 1_000_000);
    }

    private record PathCount(long seedCount, long totalCount) {
        PathCount add(PathCount other) {
            return new PathCount(seedCount + other.seedCount, totalCount + other.totalCount);
        }
    }
}
