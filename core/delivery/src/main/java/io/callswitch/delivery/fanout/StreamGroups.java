package io.callswitch.delivery.fanout;

import io.callswitch.delivery.filter.EventMatcher;
import io.callswitch.delivery.filter.FilterIndex;
import io.callswitch.delivery.filter.FilterKeys;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.RenderedPage;
import io.callswitch.delivery.partition.Partition;
import io.callswitch.delivery.stream.EventStream;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The live streams of one loop, grouped by filter, so that equal filters are matched and framed once. */
final class StreamGroups {
    /** The key of the one group that is not in the index. */
    private static final String UNFILTERED_KEY = "unfiltered";

    private final FilterIndex<Group> index;

    /** The key is the filter, or the stream's own matcher if the filter follows lineage, which is a stream's state. */
    private final Map<Object, Group> groups = new LinkedHashMap<>();

    private final List<Group> matchedGroups = new ArrayList<>();
    private final List<Group> extendedGroups = new ArrayList<>();
    private final Set<Group> groupsWithClosedCalls = new LinkedHashSet<>();

    /** The events of one fan-out that {@code streams} match. */
    record Match(List<FeedEvent> events, List<EventStream> streams) {}

    private static final class Group {
        final EventMatcher matcher;
        final boolean decidedByIndex;
        final Map<Partition, List<EventStream>> streams = new LinkedHashMap<>(2);

        /** The value of {@link Partition#ALL} while that is the only key of {@code streams}, whose entries are cache misses. */
        @Nullable
        List<EventStream> onlyStreams;

        Runnable removeFromIndex = () -> {};
        List<FeedEvent> matches = List.of();
        long lastVisitedOffset;

        Group(EventMatcher matcher) {
            this.matcher = matcher;
            decidedByIndex = matcher.isDecidedByIndex();
        }

        void updateOnlyStreams() {
            onlyStreams = streams.size() == 1 ? streams.get(Partition.ALL) : null;
        }
    }

    StreamGroups(long hashSeed) {
        index = new FilterIndex<>(hashSeed);
    }

    boolean isEmpty() {
        return groups.isEmpty();
    }

    List<EventStream> copyStreams() {
        return groups.values().stream()
                .flatMap(group -> group.streams.values().stream())
                .flatMap(List::stream)
                .toList();
    }

    void addStream(EventStream stream) {
        Group group = groups.computeIfAbsent(getKey(stream), _ -> new Group(stream.getMatcher()));
        if (group.streams.isEmpty() && !group.matcher.matchesAll()) {
            indexGroup(group);
        }
        group.streams
                .computeIfAbsent(stream.getPartition(), _ -> new ArrayList<>(1))
                .add(stream);
        group.updateOnlyStreams();
    }

    void removeStream(EventStream stream) {
        Group group = Objects.requireNonNull(groups.get(getKey(stream)));
        group.streams.computeIfPresent(
                stream.getPartition(), (_, streams) -> streams.remove(stream) && streams.isEmpty() ? null : streams);
        group.updateOnlyStreams();
        if (group.streams.isEmpty()) {
            groups.remove(getKey(stream));
            groupsWithClosedCalls.remove(group);
            group.removeFromIndex.run();
        }
    }

    /** Matches the next fan-out. The streams that missed the previous fan-out must have been removed. */
    List<Match> matchPages(List<RenderedPage> pages) {
        forgetClosedCalls();
        Group unfiltered = groups.get(UNFILTERED_KEY);
        if (unfiltered != null) {
            unfiltered.matches = new ArrayList<>();
            pages.forEach(page -> unfiltered.matches.addAll(page.getEvents()));
            matchedGroups.add(unfiltered);
        }
        if (unfiltered == null || groups.size() > 1) {
            pages.forEach(this::matchFilters);
        }
        List<Match> matches = new ArrayList<>(matchedGroups.size());
        for (Group group : matchedGroups) {
            if (group.onlyStreams != null) {
                matches.add(new Match(group.matches, group.onlyStreams));
            } else {
                group.streams.forEach((partition, streams) -> {
                    List<FeedEvent> events = partition.selectEvents(group.matches);
                    if (!events.isEmpty()) {
                        matches.add(new Match(events, streams));
                    }
                });
            }
            group.matches = List.of();
        }
        matchedGroups.clear();
        return matches;
    }

    private void matchFilters(RenderedPage page) {
        for (FeedEvent event : page.getEvents()) {
            index.visitCandidates(event.getEncoded(), group -> matchEvent(group, event));
            while (!extendedGroups.isEmpty()) {
                indexGroup(extendedGroups.removeLast());
            }
        }
    }

    private void matchEvent(Group group, FeedEvent event) {
        if (group.lastVisitedOffset == event.getOffset()) {
            return;
        }
        group.lastVisitedOffset = event.getOffset();
        if (group.decidedByIndex || applyMatcher(group, event.getKeys())) {
            if (group.matches.isEmpty()) {
                group.matches = new ArrayList<>();
                matchedGroups.add(group);
            }
            group.matches.add(event);
        }
    }

    private boolean applyMatcher(Group group, FilterKeys event) {
        if (group.matcher.followEvent(event)) {
            extendedGroups.add(group);
        }
        if (group.matcher.hasClosedCalls()) {
            groupsWithClosedCalls.add(group);
        }
        return group.matcher.matchesEvent(event);
    }

    /** Deferred by a fan-out, because a stream that misses a fan-out matches its events again. */
    private void forgetClosedCalls() {
        for (Group group : groupsWithClosedCalls) {
            group.matcher.forgetClosedCalls();
            indexGroup(group);
        }
        groupsWithClosedCalls.clear();
    }

    private void indexGroup(Group group) {
        group.removeFromIndex.run();
        group.removeFromIndex = index.addFilter(group.matcher, group);
    }

    private static Object getKey(EventStream stream) {
        EventMatcher matcher = stream.getMatcher();
        if (matcher.matchesAll()) {
            return UNFILTERED_KEY;
        }
        return matcher.followsLineage() ? matcher : matcher.getFilter();
    }
}
