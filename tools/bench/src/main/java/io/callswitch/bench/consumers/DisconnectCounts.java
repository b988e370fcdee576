package io.callswitch.bench.consumers;

import io.callswitch.client.model.CallswitchException;
import java.util.Map;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** Counts the consumers' failed connections and attempts by cause. Thread-safe. */
final class DisconnectCounts {
    /** The parts in which the messages of one cause differ. */
    private static final Pattern VARIABLE_PART = Pattern.compile("https?://\\S+|[0-9]+");

    private Map<String, Long> countsByCause = new TreeMap<>();

    synchronized void addFailure(CallswitchException failure) {
        countsByCause.merge(
                VARIABLE_PART.matcher(String.valueOf(failure.getMessage())).replaceAll("_"), 1L, Long::sum);
    }

    synchronized Map<String, Long> takeCounts() {
        Map<String, Long> counts = countsByCause;
        countsByCause = new TreeMap<>();
        return counts;
    }
}
