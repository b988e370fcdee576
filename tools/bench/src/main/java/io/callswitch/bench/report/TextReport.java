package io.callswitch.bench.report;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.workload.Limit;
import java.util.Formatter;
import java.util.Locale;

/** Formats a run for a terminal. */
public final class TextReport {
    private TextReport() {}

    public static String formatSecond(BenchResult.Second second) {
        return String.format(
                Locale.ROOT,
                "%4d s  %,7d calls  %,7d events/s   p50 %7.1f ms   p99 %7.1f ms   max %7.1f ms",
                second.second(),
                second.liveCalls(),
                second.events(),
                second.latencyMs().p50(),
                second.latencyMs().p99(),
                second.latencyMs().max());
    }

    public static String formatResult(BenchResult result) {
        var text = new Formatter(Locale.ROOT);
        text.format(
                "%s at scale %s, seed %d, measured for %.0f s%n",
                result.workload(), result.scale(), result.seed(), result.durationSeconds());
        text.format(
                "  %,d live calls, %,.0f actions/s, %,.0f events/s of %.0f bytes, %,.0f cross-node transfers/s%n",
                result.liveCalls(),
                result.actionsPerSecond(),
                result.eventsPerSecond(),
                result.meanEventBytes(),
                result.crossNodeTransfersPerSecond());
        text.format(
                "  %,d consumers, %,.0f deliveries/s, %,d unfinished actions, %,d skipped activities%n",
                result.consumerCount(),
                result.deliveriesPerSecond(),
                result.unfinishedActions(),
                result.skippedActivities());
        text.format(
                "  Servers: %.2f cores, %,.0f MiB, %d elections, %d handoffs. Generator: %.2f cores%n",
                result.serverCpuCores(),
                result.serverRssMib(),
                result.electionCount(),
                result.handoffCount(),
                result.generatorCpuCores());
        formatLatencies(text, result);
        text.format("%s", result.serverProfile().formatTables());
        FaultTables.formatFaults(text, result.faults());
        SiteTables.formatSites(text, result);
        formatLimits(text, result);
        formatVerdict(text, result);
        return text.toString();
    }

    private static void formatLatencies(Formatter text, BenchResult result) {
        text.format("%n%-36s%10s%10s%10s%10s%n", "Latency in ms", "p50", "p99", "p99.9", "max");
        formatLatency(text, "Action to consumer, worst group", result.latencyMs());
        result.consumerGroups()
                .forEach(group -> formatLatency(
                        text,
                        "  " + group.name() + " (" + group.consumerCount() + (group.live() ? ")" : ", not live)"),
                        group.latencyMs()));
        formatLatency(text, "Attended transfer to consumer", result.transferLatencyMs());
        formatLatency(text, "Command to confirmation", result.commandLatencyMs());
        if (result.refusalsPerSecond() > 0) {
            formatLatency(
                    text,
                    String.format(Locale.ROOT, "New call to refusal (%,.0f/s)", result.refusalsPerSecond()),
                    result.refusalLatencyMs());
        }
        formatLatency(text, "First minute, with the warm-up", result.coldStartLatencyMs());
        formatLatency(text, "Generator's scheduling delay", result.schedulingDelayMs());
    }

    private static void formatLatency(Formatter text, String label, Latency latency) {
        text.format(
                "  %-34s %9.1f %9.1f %9.1f %9.1f%n",
                label, latency.p50(), latency.p99(), latency.p999(), latency.max());
    }

    private static void formatLimits(Formatter text, BenchResult result) {
        if (!result.limits().isEmpty()) {
            text.format("%nLimits%n");
        }
        for (LimitResult verdict : result.getLimitResults()) {
            Limit limit = verdict.limit();
            text.format(
                    "  %-7s%-44s%12s  %s%n",
                    verdict.value() == null ? "-" : verdict.missed() ? "MISSED" : "HELD",
                    limit.formatLabel(),
                    FaultTables.formatOptional("%,.2f", verdict.value()),
                    limit.max() == null ? "at least " + limit.min() : "at most " + limit.max());
        }
    }

    private static void formatVerdict(Formatter text, BenchResult result) {
        BenchResult.Checked checked = result.checked();
        text.format(
                "%nChecked %,d events, %,d deliveries, %,d commands, %,d signals and %,d phones; %,d unverified%s%n",
                checked.events(),
                checked.deliveries(),
                checked.commands(),
                checked.signals(),
                checked.phones(),
                checked.unverified(),
                checked.unverified() == 0 ? "" : " " + checked.unverifiedByCause());
        result.promises()
                .forEach(promise ->
                        text.format("  %s  %s%n", promise.violations() == 0 ? "PASS" : "FAIL", promise.description()));
        result.violationExamples().forEach(example -> text.format("Violation: %s%n", example));
        result.doubts().forEach(doubt -> text.format("Doubtful: %s%n", doubt));
        result.errors().forEach(error -> text.format("Error: %s%n", error));
        text.format(
                "%n%s: %,d violations, %,d errors, %,d unfinished actions%n",
                result.passed() ? "PASSED" : "FAILED",
                result.violations(),
                result.errors().size(),
                result.unfinishedActions());
    }
}
