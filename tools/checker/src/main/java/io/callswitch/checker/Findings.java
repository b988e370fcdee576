package io.callswitch.checker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations and keeps the first of each rule. Thread-safe. */
final class Findings {
    private static final int MAX_EXAMPLES_PER_RULE = 5;

    private final Map<Rule, Long> countsByRule = new EnumMap<>(Rule.class);
    private final List<Violation> examples = new ArrayList<>();
    private final Map<UnverifiedCause, Long> unverifiedCounts = new EnumMap<>(UnverifiedCause.class);

    synchronized void report(Rule rule, String detail) {
        if (countsByRule.merge(rule, 1L, Long::sum) <= MAX_EXAMPLES_PER_RULE) {
            examples.add(new Violation(rule, detail));
        }
    }

    synchronized void countUnverified(UnverifiedCause cause) {
        unverifiedCounts.merge(cause, 1L, Long::sum);
    }

    synchronized Map<UnverifiedCause, Long> getUnverifiedCounts() {
        return Collections.unmodifiableMap(new EnumMap<>(unverifiedCounts));
    }

    synchronized List<Violation> getExamples() {
        return List.copyOf(examples);
    }

    synchronized Map<Promise, Long> getCountsByPromise() {
        Map<Promise, Long> counts = new EnumMap<>(Promise.class);
        for (Rule rule : Rule.values()) {
            counts.merge(rule.getPromise(), countsByRule.getOrDefault(rule, 0L), Long::sum);
        }
        return Collections.unmodifiableMap(counts);
    }
}
