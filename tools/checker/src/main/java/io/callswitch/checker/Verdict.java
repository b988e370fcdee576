package io.callswitch.checker;

import java.util.List;
import java.util.Locale;
import java.util.Map;

/**
 * The result of checking a history.
 *
 * @param violationCounts the count for every promise
 * @param examples the first violations of each rule
 * @param unverifiedCounts the observations that lay outside the recorded events or a window of {@link CheckerSettings}
 */
public record Verdict(
        Map<Promise, Long> violationCounts,
        List<Violation> examples,
        long eventCount,
        long deliveryCount,
        long commandCount,
        long signalCount,
        long phoneCount,
        Map<UnverifiedCause, Long> unverifiedCounts) {
    public long getUnverifiedCount() {
        return unverifiedCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public long getViolationCount() {
        return violationCounts.values().stream().mapToLong(Long::longValue).sum();
    }

    public boolean isValid() {
        return getViolationCount() == 0;
    }

    /** Returns what was checked, one line per promise and the examples. */
    public String formatReport() {
        var report = new StringBuilder(String.format(
                Locale.ROOT,
                "Checked %,d events, %,d deliveries, %,d commands, %,d signals and %,d phones; %,d unverified.%n",
                eventCount,
                deliveryCount,
                commandCount,
                signalCount,
                phoneCount,
                getUnverifiedCount()));
        violationCounts.forEach((promise, count) -> report.append(
                count == 0
                        ? "  PASS  %s%n".formatted(promise.getDescription())
                        : "  FAIL  %s: %d violations%n".formatted(promise.getDescription(), count)));
        examples.forEach(example -> report.append("%s%n".formatted(example)));
        return report.toString();
    }
}
