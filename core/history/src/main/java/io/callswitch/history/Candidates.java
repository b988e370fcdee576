package io.callswitch.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * The calls that may match a query, newest first. Only their events show which do.
 *
 * @param nextCursor as in {@link CallPage}
 */
record Candidates(List<Call> calls, long nextCursor) {
    /** Bounds one task of the worker, which also indexes the live events. */
    private static final int MAX_STEPS = 20_000;

    private static final int MAX_EVENTS = 4096;

    /** {@code eventOffsets} ascend, and are retained. */
    record Call(long startOffset, LongList eventOffsets) {}

    /** Intersects the conditions of {@code query}: each lowers the start offset to its next match, until all agree. */
    static Candidates findCalls(HistoryIndex index, CallQuery query, long cursor, int maxCallCount) {
        List<IndexRun> runs = index.listRuns();
        List<Condition> conditions = createConditions(runs, query);
        List<Call> calls = new ArrayList<>();
        long startOffset = Math.min(cursor, index.getLastOffset());
        int eventCount = 0;
        for (int step = 0;
                step < MAX_STEPS && startOffset > 0 && calls.size() < maxCallCount && eventCount < MAX_EVENTS;
                step++) {
            long previousOffset = startOffset;
            for (Condition condition : conditions) {
                startOffset = condition.findMatch(startOffset);
            }
            if (startOffset == previousOffset) {
                LongList eventOffsets = new LongArrayList();
                runs.forEach(run -> run.visitEvents(previousOffset, eventOffsets::add));
                eventOffsets.removeIf((long offset) -> offset <= index.getFloorOffset());
                if (!eventOffsets.isEmpty()) {
                    calls.add(new Call(startOffset, eventOffsets));
                    eventCount += eventOffsets.size();
                }
                startOffset--;
            }
        }
        return new Candidates(calls, startOffset);
    }

    private static List<Condition> createConditions(List<IndexRun> runs, CallQuery query) {
        List<Condition> conditions = new ArrayList<>();
        if (query.hasTimeRange()) {
            conditions.add(new Condition(
                    runs,
                    (run, maxOffset) -> run.findOffsetInTimeRange(query.fromMicros(), query.toMicros(), maxOffset)));
        }
        query.values().forEach((field, value) -> {
            long valueHash = field.hashValue(value);
            conditions.add(new Condition(runs, (run, maxOffset) -> run.findCallWithValue(valueHash, maxOffset)));
        });
        if (query.values().isEmpty()) {
            conditions.add(new Condition(runs, IndexRun::findCall));
        }
        return conditions;
    }

    private interface RunLookup {
        /** Returns the run's highest matching start offset up to {@code maxOffset}, or 0. */
        long findMatch(IndexRun run, long maxOffset);
    }

    /** Merges the matches of all runs. The arguments of {@link #findMatch} must not rise. */
    private static final class Condition {
        private final List<IndexRun> runs;
        private final RunLookup lookup;
        private final long[] lastMatches;

        Condition(List<IndexRun> runs, RunLookup lookup) {
            this.runs = runs;
            this.lookup = lookup;
            lastMatches = new long[runs.size()];
            Arrays.fill(lastMatches, Long.MAX_VALUE);
        }

        long findMatch(long maxOffset) {
            long match = 0;
            for (int index = runs.size() - 1; index >= 0; index--) {
                IndexRun run = runs.get(index);
                long maxOffsetInRun = Math.min(maxOffset, run.getLastOffset());
                if (match >= maxOffsetInRun) {
                    break;
                }
                if (lastMatches[index] > maxOffset) {
                    lastMatches[index] = lookup.findMatch(run, maxOffsetInRun);
                }
                match = Math.max(match, lastMatches[index]);
            }
            return match;
        }
    }
}
