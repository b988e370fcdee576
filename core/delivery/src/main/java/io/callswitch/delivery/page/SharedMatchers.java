package io.callswitch.delivery.page;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.FilterIndex;
import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.ints.IntList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * The matchers of a loop's readers in one index, with which workers match each page for all of them at once. None may follow
 * lineage, which would change it. Thread-safe.
 */
public final class SharedMatchers {
    public static final SharedMatchers NONE = new SharedMatchers(Set.of(), /* hashSeed= */ 0);

    private final Set<EventMatcher> matchers;
    private final FilterIndex<Entry> index;

    private record Entry(EventMatcher matcher, boolean decidedByIndex) {}

    public SharedMatchers(Set<EventMatcher> matchers, long hashSeed) {
        this.matchers = matchers;
        index = new FilterIndex<>(hashSeed);
        matchers.forEach(matcher -> index.addFilter(matcher, new Entry(matcher, matcher.isDecidedByIndex())));
    }

    /** The caller must not modify the result. */
    public Set<EventMatcher> getMatchers() {
        return matchers;
    }

    /** Returns the ascending indexes of each matcher's events. A matcher with none is absent. */
    Map<EventMatcher, IntList> matchEvents(List<FeedEvent> events) {
        Map<EventMatcher, IntList> matches = new HashMap<>();
        for (int position = 0; position < events.size() && !matchers.isEmpty(); position++) {
            int eventIndex = position;
            FeedEvent event = events.get(eventIndex);
            index.visitCandidates(event.getEncoded(), entry -> {
                if (entry.decidedByIndex() || entry.matcher().matchesEvent(event.getKeys())) {
                    IntList indexes = matches.computeIfAbsent(entry.matcher(), _ -> new IntArrayList());
                    if (indexes.isEmpty() || indexes.getInt(indexes.size() - 1) != eventIndex) {
                        indexes.add(eventIndex);
                    }
                }
            });
        }
        return matches;
    }
}
