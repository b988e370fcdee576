package io.callswitch.comparison;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.JsonReport;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Formatter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.stream.Collectors;

/** Summarizes the runs of a comparison as a table and as JSON. */
final class Report {
    private static final String ROW_FORMAT = "%-26s %-5s %6s %26s %12s %5s %7s %24s %24s %12s %7s %12s %11s %10s%n";

    private final Mode mode;
    private final List<Run> runs = new ArrayList<>();

    /** One figure over the repetitions. The median of an even count is the upper of the two middle values. */
    record Spread(double median, double min, double max) {
        static Spread summarize(Collection<Measurement> measurements, ToDoubleFunction<Measurement> figure) {
            double[] values = measurements.stream().mapToDouble(figure).sorted().toArray();
            return values.length == 0
                    ? new Spread(0, 0, 0)
                    : new Spread(values[values.length / 2], values[0], values[values.length - 1]);
        }
    }

    /** One system under one fault. {@code repetitionCount} is the number of repetitions that have a result. */
    record Row(
            String system,
            LeaderFault fault,
            int repetitionCount,
            Spread eventsPerSecond,
            Spread deliveriesPerSecond,
            Spread meanEventBytes,
            Spread p50Ms,
            Spread p99Ms,
            Spread stallMs,
            Spread serverCpuCores,
            Spread serverRssMib,
            Spread clientCpuCores,
            long undeliveredCount,
            long violationCount) {}

    record Document(String mode, int coreCount, List<Row> rows, List<Run> runs) {}

    Report(Mode mode) {
        this.mode = mode;
    }

    void addRun(Run run) {
        runs.add(run);
    }

    /** A peer's overload or repeats are results. A run that could not be measured, or callswitch's violation, is a failure. */
    boolean hasFailure() {
        return runs.stream()
                .anyMatch(run -> run.measurement() == null
                        || (run.system().equals(CallswitchSystem.NAME)
                                && run.measurement().violationCount() > 0));
    }

    static String formatRun(Run run) {
        RunPlan plan = run.plan();
        String label = String.format(
                Locale.ROOT,
                "Repetition %d, %s, scale %.2f, fault %s: ",
                plan.repetition(),
                run.system(),
                plan.scale(),
                plan.fault().getName());
        Measurement measurement = run.measurement();
        if (measurement == null) {
            return label + "error: " + run.error();
        }
        return label
                + String.format(
                        Locale.ROOT,
                        "p99 %s ms, stall %s ms, %.2f server cores, %d undelivered, %d violations",
                        formatMillis(measurement.latencyMs().p99()),
                        formatMillis(measurement.latencyMs().max()),
                        measurement.serverCpuCores(),
                        measurement.undeliveredCount(),
                        measurement.violationCount());
    }

    String formatJson() {
        var document = new Document(
                mode.name().toLowerCase(Locale.ROOT), Runtime.getRuntime().availableProcessors(), listRows(), runs);
        return JsonReport.formatResult(document);
    }

    String formatTable() {
        var text = new Formatter(Locale.ROOT);
        text.format(
                ROW_FORMAT,
                "System",
                "Fault",
                "Repetitions",
                "Events/s",
                "Deliveries/s",
                "Bytes",
                "p50 ms",
                "p99 ms",
                "Stall ms",
                "Server cores",
                "RSS MiB",
                "Client cores",
                "Undelivered",
                "Violations");
        for (Row row : listRows()) {
            if (row.repetitionCount() == 0) {
                text.format("%-26s %-5s no result%n", row.system(), row.fault().getName());
                continue;
            }
            Spread rate = row.eventsPerSecond();
            text.format(
                    ROW_FORMAT,
                    row.system(),
                    row.fault().getName(),
                    row.repetitionCount(),
                    String.format(Locale.ROOT, "%.0f (%.0f-%.0f)", rate.median(), rate.min(), rate.max()),
                    Math.round(row.deliveriesPerSecond().median()),
                    Math.round(row.meanEventBytes().median()),
                    formatMillis(row.p50Ms().median()),
                    formatMillis(row.p99Ms()),
                    formatMillis(row.stallMs()),
                    String.format(Locale.ROOT, "%.2f", row.serverCpuCores().median()),
                    Math.round(row.serverRssMib().median()),
                    String.format(Locale.ROOT, "%.2f", row.clientCpuCores().median()),
                    row.undeliveredCount(),
                    row.violationCount());
        }
        return text.toString();
    }

    List<Row> listRows() {
        return runs.stream()
                .collect(Collectors.groupingBy(
                        run -> Map.entry(run.system(), run.plan().fault()), LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .map(this::summarizeRuns)
                .toList();
    }

    private Row summarizeRuns(List<Run> systemRuns) {
        // Each sustained probe of a rate search has a higher scale than the previous one, so the last is the result.
        Map<Integer, Measurement> resultsByRepetition = new LinkedHashMap<>();
        for (Run run : systemRuns) {
            if (run.measurement() != null && (mode != Mode.RATE || run.sustainsRate())) {
                resultsByRepetition.put(run.plan().repetition(), run.measurement());
            }
        }
        Collection<Measurement> results = resultsByRepetition.values();
        return new Row(
                systemRuns.getFirst().system(),
                systemRuns.getFirst().plan().fault(),
                results.size(),
                Spread.summarize(results, Measurement::eventsPerSecond),
                Spread.summarize(results, Measurement::deliveriesPerSecond),
                Spread.summarize(results, Measurement::meanEventBytes),
                Spread.summarize(results, result -> result.latencyMs().p50()),
                Spread.summarize(results, result -> result.latencyMs().p99()),
                Spread.summarize(results, result -> result.latencyMs().max()),
                Spread.summarize(results, Measurement::serverCpuCores),
                Spread.summarize(results, Measurement::serverRssMib),
                Spread.summarize(results, Measurement::clientCpuCores),
                results.stream().mapToLong(Measurement::undeliveredCount).sum(),
                results.stream().mapToLong(Measurement::violationCount).sum());
    }

    private static String formatMillis(Spread spread) {
        return formatMillis(spread.median()) + " (" + formatMillis(spread.min()) + "-" + formatMillis(spread.max())
                + ")";
    }

    private static String formatMillis(double millis) {
        return millis >= Latency.INFINITE_MICROS / 1e3
                ? "inf"
                : String.format(Locale.ROOT, millis < 100 ? "%.1f" : "%.0f", millis);
    }
}
