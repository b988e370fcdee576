package io.callswitch.delivery.fanout;

import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.filter.FilterIndex;
import io.callswitch.delivery.page.EventPage;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.page.PageEncoder;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.stream.IntStream;

/** Finds the {@link Selection}s of each event of a group, in time that does not depend on the number of the others. */
final class SelectionIndex {
    private final Scheduler scheduler;
    private final long sharedPageBytes;

    /** These have no state, so several threads can match pages at once. */
    private final FilterIndex<Selection> statelessIndex;

    /** These change with each join that they follow, so the loop matches them in offset order. */
    private final FilterIndex<Selection> lineageIndex;

    private final List<Selection> unfiltered = new ArrayList<>(0);
    private final Set<Selection> selectionsWithClosedCalls = new LinkedHashSet<>();
    private int statelessCount;
    private int lineageCount;

    /** The part of the previous pages that had to be rendered. */
    private double selectedFraction = 1;

    /** Element {@code i} of {@code selections} selects element {@code i} of {@code events}. */
    private record PageMatches(List<Selection> selections, List<FeedEvent> events) {}

    SelectionIndex(LoopContext context) {
        scheduler = context.scheduler();
        sharedPageBytes = context.settings().pageBytes() / 2;
        statelessIndex = new FilterIndex<>(scheduler.getMonotonicMicros());
        lineageIndex = new FilterIndex<>(scheduler.getMonotonicMicros());
    }

    void addSelection(Selection selection) {
        if (selection.isUnfiltered()) {
            unfiltered.add(selection);
        } else if (selection.matcher.followsLineage()) {
            lineageCount++;
            indexLineage(selection);
        } else {
            statelessCount++;
            selection.removeFromIndex = statelessIndex.addFilter(selection.matcher, selection);
        }
    }

    void removeSelection(Selection selection) {
        selection.removeFromIndex.run();
        if (selection.isUnfiltered()) {
            unfiltered.remove(selection);
        } else if (selection.matcher.followsLineage()) {
            lineageCount--;
            selectionsWithClosedCalls.remove(selection);
        } else {
            statelessCount--;
        }
    }

    /** Returns the part of the previous pages that was selected, or 1 before the first. */
    double getSelectedFraction() {
        return unfiltered.isEmpty() ? selectedFraction : 1;
    }

    /** Returns the encoders of the unfiltered selections, or none unless those will probably need every event of the next pages. */
    List<PageEncoder> listWholePageEncoders() {
        return selectedFraction == 1 ? listEncoders() : List.of();
    }

    private List<PageEncoder> listEncoders() {
        return unfiltered.stream().map(selection -> selection.key.encoder()).toList();
    }

    /** Returns whether {@code pages} are large enough to be encoded one by one, on several threads and once for all loops. */
    boolean areWorthEncoding(List<EventPage> pages) {
        return countBytes(pages) >= sharedPageBytes * pages.size();
    }

    /** Adds the events of {@code pages} to their selections, rendered. {@code onFirstEvent} gets those that had no pending event. */
    void matchPages(List<EventPage> pages, Consumer<Selection> onFirstEvent, WorkBudget budget) {
        if (statelessCount > 0 || !unfiltered.isEmpty()) {
            List<PageMatches> results = matchInParallel(pages, budget);
            for (PageMatches matches : results) {
                for (int index = 0; index < matches.events().size(); index++) {
                    Selection selection = matches.selections().get(index);
                    if (selection.addEvent(matches.events().get(index))) {
                        onFirstEvent.accept(selection);
                    }
                }
            }
        }
        if (lineageCount > 0) {
            budget.chargeBytes(countBytes(pages), WorkBudget.MATCHED_BYTES_PER_MICROSECOND);
            pages.forEach(page -> matchLineages(page, onFirstEvent));
        }
    }

    /**
     * Makes the matchers stop following the calls that have closed. No stream may read the matched events again, so this is
     * only for the group at the end, whose offset no matcher has passed, and only while it has no pending event.
     */
    void forgetClosedCalls() {
        for (Selection selection : selectionsWithClosedCalls) {
            selection.matcher.forgetClosedCalls();
            indexLineage(selection);
        }
        selectionsWithClosedCalls.clear();
    }

    private List<PageMatches> matchInParallel(List<EventPage> pages, WorkBudget budget) {
        List<PageEncoder> encoders = areWorthEncoding(pages) ? listEncoders() : List.of();
        long encoderCount = encoders.stream()
                .filter(encoder -> !encoder.equals(PageEncoder.NONE))
                .count();
        long byteCount = countBytes(pages);
        long unpreparedBytes = 0;
        for (EventPage page : pages) {
            unpreparedBytes += page.hasOutput(encoders) ? 0 : page.getByteCount();
        }
        var results = new PageMatches[pages.size()];
        IntConsumer part = index -> {
            if (index < results.length) {
                results[index] = matchPage(pages.get(index), encoders);
            }
        };
        int partCount = scheduler.countParallelParts(estimateMicros(byteCount, unpreparedBytes, encoderCount));
        if (partCount > 1 && pages.size() > 1) {
            scheduler.runInParallel(Math.max(partCount, pages.size()), part);
        } else {
            IntStream.range(0, pages.size()).forEach(part);
        }
        long matchCount = 0;
        for (PageMatches matches : results) {
            matchCount += matches.events().size();
        }
        long eventCount = pages.getLast().getLastOffset() + 1 - pages.getFirst().getFirstOffset();
        selectedFraction = Math.min(1, (double) matchCount / (double) eventCount);

        budget.chargeMicros(estimateMicros(byteCount, unpreparedBytes, encoderCount));
        return List.of(results);
    }

    private long estimateMicros(long byteCount, long unpreparedBytes, long encoderCount) {
        return 1
                + byteCount / WorkBudget.MATCHED_BYTES_PER_MICROSECOND
                + (long) ((double) unpreparedBytes * (selectedFraction + (double) encoderCount))
                        / WorkBudget.RENDERED_BYTES_PER_MICROSECOND;
    }

    /** Runs on any thread, while the loop waits. */
    private PageMatches matchPage(EventPage page, List<PageEncoder> encoders) {
        var matches = new PageMatches(new ArrayList<>(), new ArrayList<>());
        boolean selectsWholePage = true;
        for (Selection selection : unfiltered) {
            List<FeedEvent> events = page.listEventsOfTenant(selection.matcher);
            selectsWholePage &= events.size() == page.getEventCount();
            matches.selections().addAll(Collections.nCopies(events.size(), selection));
            matches.events().addAll(events);
        }
        if (statelessCount > 0) {
            page.visitCandidates(statelessIndex, (selection, event) -> {
                if (selection.acceptsCandidate(event)) {
                    matches.selections().add(selection);
                    matches.events().add(event);
                }
            });
        }
        page.renderEvents(matches.events());
        if (selectsWholePage) {
            encoders.forEach(page::encodeOnce);
        }
        return matches;
    }

    private void matchLineages(EventPage page, Consumer<Selection> onFirstEvent) {
        int[] fieldIndex = EventPage.createFieldIndex();
        List<Selection> candidates = new ArrayList<>();
        for (int index = 0; index < page.getEventCount(); index++) {
            lineageIndex.visitCandidates(page.peekEvent(index, fieldIndex), candidates::add);
            for (Selection selection : candidates) {
                FeedEvent event = page.getEvent(index);
                if (selection.matcher.followEvent(event.getKeys())) {
                    indexLineage(selection);
                }
                if (selection.matcher.hasClosedCalls()) {
                    selectionsWithClosedCalls.add(selection);
                }
                if (selection.acceptsCandidate(event) && selection.addEvent(event)) {
                    onFirstEvent.accept(selection);
                }
            }
            candidates.clear();
        }
    }

    private void indexLineage(Selection selection) {
        selection.removeFromIndex.run();
        selection.removeFromIndex = lineageIndex.addFilter(selection.matcher, selection);
    }

    static long countBytes(List<EventPage> pages) {
        long byteCount = 0;
        for (EventPage page : pages) {
            byteCount += page.getByteCount();
        }
        return byteCount;
    }
}
