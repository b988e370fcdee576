package io.callswitch.bench.report;

import java.util.Formatter;
import java.util.List;
import java.util.Locale;
import org.jspecify.annotations.Nullable;

/** Formats the faults of a run for {@link TextReport}. */
final class FaultTables {
    private static final String ROW = "%8s%10s%10s%10s%8s%8s%11s%11s%10s%18s  %s%n";

    private FaultTables() {}

    static void formatFaults(Formatter text, List<FaultResult> faults) {
        if (!faults.isEmpty()) {
            text.format("%nFaults, with times in ms%n");
            text.format(
                    ROW,
                    "calls",
                    "duration",
                    "recovery",
                    "catch-up",
                    "stall",
                    "others",
                    "p99 (3 s+)",
                    "elections",
                    "handoffs",
                    "reconnects",
                    "");
        }
        for (FaultResult fault : faults) {
            text.format(
                    ROW,
                    formatNumber((double) fault.callCount()),
                    formatNumber(fault.durationMs()),
                    formatNumber(fault.recoveryMs()),
                    formatNumber(fault.catchUpMs()),
                    formatNumber(fault.stallMs()),
                    formatNumber(fault.otherCallsStallMs()),
                    formatNumber(fault.sustainedP99Ms()),
                    fault.electionCount(),
                    fault.handoffCount(),
                    fault.reconnectCount() + " in " + formatNumber(fault.reconnectMs()),
                    fault.type() + " " + fault.target());
            fault.groups()
                    .forEach(group -> text.format(
                            "    %s was behind for %,.0f ms, at %,.0f actions/s; the live groups' p99 was %s%n",
                            group.name(),
                            group.durationMs(),
                            group.actionsPerSecond(),
                            formatNumber(fault.liveP99Ms())));
            FaultResult.Surge surge = fault.surge();
            if (surge != null) {
                text.format(
                        "    Offered %,.0f events/s; delivered %,.0f to %,.0f%n",
                        surge.offeredEventsPerSecond(), surge.lowestEventsPerSecond(), surge.capacityEventsPerSecond());
            }
        }
    }

    static String formatOptional(String format, @Nullable Double value) {
        return value == null ? "-" : String.format(Locale.ROOT, format, value);
    }

    private static String formatNumber(@Nullable Double value) {
        return formatOptional("%,.0f", value);
    }
}
