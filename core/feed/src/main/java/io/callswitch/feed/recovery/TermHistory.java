package io.callswitch.feed.recovery;

import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.TermStart;
import java.util.ArrayList;
import java.util.List;

/** The offsets at which the feed's latest terms began. A rollback restarts the nodes, so it begins a term at an earlier offset. */
public final class TermHistory {
    private static final int MAX_TERM_COUNT = 256;

    private final List<TermStart> starts;

    /** 0 if unknown. The next entry may then be in the middle of its term. */
    private long lastTerm;

    public TermHistory(FeedSnapshot snapshot) {
        starts = new ArrayList<>(snapshot.getTermStartsList());
        lastTerm = starts.isEmpty() ? 0 : starts.getLast().getTerm();
    }

    /** Returns whether {@code current} is known not to continue {@code earlier}. Both must have the same offset shift. */
    public static boolean isRolledBack(FeedSnapshot earlier, FeedSnapshot current) {
        if (current.getEndOffset() < earlier.getEndOffset()) {
            return true;
        }
        if (earlier.getTermStartsCount() == 0 || current.getTermStartsCount() == 0) {
            // Time samples are only appended and thinned out, so a continuation has no other sample of these offsets.
            return current.getTimeSamplesList().stream()
                    .anyMatch(sample -> sample.getFirstOffset() <= earlier.getEndOffset()
                            && !earlier.getTimeSamplesList().contains(sample));
        }
        TermStart last = earlier.getTermStartsList().getLast();
        List<TermStart> currentStarts = current.getTermStartsList();
        return (currentStarts.getFirst().getTerm() <= last.getTerm() && !currentStarts.contains(last))
                || currentStarts.stream()
                        .anyMatch(start ->
                                start.getTerm() > last.getTerm() && start.getEndOffset() < earlier.getEndOffset());
    }

    public void recordEntry(long term, long endOffset, long timeMicros) {
        if (term != lastTerm && lastTerm != 0) {
            starts.add(TermStart.newBuilder()
                    .setTerm(term)
                    .setEndOffset(endOffset)
                    .setTimeMicros(timeMicros)
                    .build());
            if (starts.size() > MAX_TERM_COUNT) {
                starts.removeFirst();
            }
        }
        lastTerm = term;
    }

    public void writeState(FeedSnapshot.Builder snapshot) {
        snapshot.addAllTermStarts(starts);
    }
}
