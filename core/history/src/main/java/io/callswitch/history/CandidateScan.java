package io.callswitch.history;

import it.unimi.dsi.fastutil.longs.LongArrayList;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.LongUnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * Finds the {@link Candidates} with the highest positions up to a cursor, in steps on the worker. It visits calls by descending start
 * offset, and skips each chunk whose times are all above the cursor or below those of enough candidates.
 */
final class CandidateScan {
    /** Bounds one task of the worker, which also indexes the live events. */
    private static final int MAX_STEPS = 20_000;

    private static final int MAX_EVENTS = 4096;

    private final CallQuery query;
    private final CallPosition cursor;
    private final int maxCallCount;

    /** Up to {@code maxCallCount} candidates and the next cursor. Only a truncated call has a value. */
    private final NavigableMap<CallPosition, Optional<IndexedLiveCalls.Call>> selected = new TreeMap<>();

    /** The highest start offset that is not visited. */
    private long startOffset;

    sealed interface Outcome permits Candidates, Pending {}

    /** The reason why a step has no result. */
    enum Pending implements Outcome {
        NEEDS_STEP,
        NEEDS_SNAPSHOT
    }

    CandidateScan(CallQuery query, CallPosition cursor, int maxCallCount) {
        this.query = query;
        this.cursor = cursor;
        this.maxCallCount = maxCallCount;
        startOffset = Long.MAX_VALUE;
    }

    /** If {@code overdue}, the scan ends as soon as it can lower the cursor. */
    Outcome runStep(HistoryIndex index, boolean overdue) {
        List<IndexRun> runs = index.listRuns();
        startOffset = Math.min(startOffset, index.getLastOffset());
        scanRuns(runs, index.getLiveCalls(), index.getFloorOffset());
        CallPosition unvisited = startOffset == 0 ? null : findMaxUnvisitedPosition(runs);
        if (unvisited != null && !(overdue && unvisited.timeMicros() < cursor.timeMicros())) {
            return Pending.NEEDS_STEP;
        }
        if (!query.hasTimeRange()) {
            index.getLiveCalls()
                    .collectTruncatedCalls(index.getFloorOffset())
                    .forEach(call -> visitTruncatedCall(call, index.getFloorOffset()));
            // A call that the index lacks needs its position before the first page, or its next event would put it
            // above the cursor.
            if (!index.getLiveCalls().isComplete()) {
                return requestSnapshot(index);
            }
        }
        return collectCandidates(index, unvisited);
    }

    /** Intersects the conditions of the query: each lowers the start offset to its next match, until all agree. */
    private void scanRuns(List<IndexRun> runs, IndexedLiveCalls liveCalls, long floorOffset) {
        List<LongUnaryOperator> conditions = createConditions(runs);
        for (int step = 0; step < MAX_STEPS && startOffset > 0; step++) {
            long previousOffset = startOffset;
            for (LongUnaryOperator condition : conditions) {
                startOffset = condition.applyAsLong(startOffset);
            }
            if (startOffset == previousOffset) {
                var position = new CallPosition(findStartMicros(runs), startOffset);
                if (isSelectable(position)
                        && !liveCalls.isKeyed(startOffset)
                        && (startOffset > floorOffset
                                || !listEvents(runs, startOffset, floorOffset).isEmpty())) {
                    selectCall(position, null);
                }
                startOffset = startOffset - 1;
            }
        }
    }

    private void visitTruncatedCall(IndexedLiveCalls.Call call, long floorOffset) {
        CallPosition position = call.getPosition();
        if (isSelectable(position) && (selected.containsKey(position) || mayMatch(call, floorOffset))) {
            selectCall(position, call);
        }
    }

    /** {@link #scanRuns} finds a call whose events have all values of the query, unless it is keyed. */
    private boolean mayMatch(IndexedLiveCalls.Call call, long floorOffset) {
        byte[] state = call.findState(floorOffset);
        boolean hasEvents = call.lastOffset > floorOffset;
        if (state == null || query.values().isEmpty() || (hasEvents && call.isKeyed())) {
            return true;
        }
        return state.length > 0
                && new CallMatcher(query, call.getPosition()).matchStateValues(state)
                        >= (hasEvents ? 1 : query.values().size());
    }

    private boolean isFull() {
        return selected.size() > maxCallCount;
    }

    private boolean isSelectable(CallPosition position) {
        return position.compareTo(cursor) <= 0 && (!isFull() || position.compareTo(selected.firstKey()) >= 0);
    }

    private void selectCall(CallPosition position, IndexedLiveCalls.@Nullable Call truncatedCall) {
        selected.put(position, Optional.ofNullable(truncatedCall));
        if (selected.size() > maxCallCount + 1) {
            selected.pollFirstEntry();
        }
    }

    private long getMinTimeMicros() {
        return Math.max(query.fromMicros(), isFull() ? selected.firstKey().timeMicros() : Long.MIN_VALUE);
    }

    /** Returns an exclusive bound. */
    private long getEndTimeMicros() {
        return cursor.timeMicros() < query.toMicros() ? cursor.timeMicros() + 1 : query.toMicros();
    }

    private CallPosition findMaxUnvisitedPosition(List<IndexRun> runs) {
        long maxMicros = runs.getFirst().maxEarlierStartMicros;
        for (IndexRun run : runs) {
            maxMicros = Math.max(maxMicros, run.findMaxTime(getEndTimeMicros(), startOffset));
        }
        return new CallPosition(maxMicros, startOffset);
    }

    private Outcome collectCandidates(HistoryIndex index, @Nullable CallPosition unvisited) {
        List<IndexRun> runs = index.listRuns();
        List<Candidates.Call> calls = new ArrayList<>();
        int callCount = 0;
        int eventCount = 0;
        for (var entry : (unvisited == null ? selected : selected.tailMap(unvisited, false))
                .descendingMap()
                .entrySet()) {
            CallPosition position = entry.getKey();
            if (callCount++ == maxCallCount || eventCount >= MAX_EVENTS) {
                return new Candidates(calls, position);
            }
            var matcher = new CallMatcher(query, position);
            long callStartOffset = position.startOffset();
            if (entry.getValue().isPresent()) {
                byte[] state = entry.getValue().get().findState(index.getFloorOffset());
                if (state == null) {
                    return requestSnapshot(index);
                }
                if (state.length > 0) {
                    matcher.applyState(state);
                }
                callStartOffset = Math.abs(entry.getValue().get().signedStartOffset);
            }
            LongList eventOffsets =
                    callStartOffset == 0 ? LongList.of() : listEvents(runs, callStartOffset, index.getFloorOffset());
            calls.add(new Candidates.Call(matcher, eventOffsets));
            eventCount += eventOffsets.size();
        }
        return new Candidates(calls, unvisited);
    }

    /** Restarts the scan, because calls that the snapshot will exclude may have displaced others. */
    private Pending requestSnapshot(HistoryIndex index) {
        selected.clear();
        startOffset = Long.MAX_VALUE;
        index.getLiveCalls().prepareSnapshot(index.getLastOffset());
        return Pending.NEEDS_SNAPSHOT;
    }

    private long findStartMicros(List<IndexRun> runs) {
        for (IndexRun run : runs) {
            long startMicros = run.findStartMicros(startOffset);
            if (startMicros >= 0) {
                return startMicros;
            }
        }
        return 0;
    }

    private static LongList listEvents(List<IndexRun> runs, long callStartOffset, long floorOffset) {
        LongList eventOffsets = new LongArrayList();
        runs.forEach(run -> run.visitEvents(callStartOffset, eventOffsets::add));
        eventOffsets.removeIf((long offset) -> offset <= floorOffset);
        return eventOffsets;
    }

    private List<LongUnaryOperator> createConditions(List<IndexRun> runs) {
        List<LongUnaryOperator> conditions = new ArrayList<>();
        var times = new Condition(
                runs, (run, maxOffset) -> run.findOffsetInTimeRange(getMinTimeMicros(), getEndTimeMicros(), maxOffset));
        IndexRun firstRun = runs.getFirst();
        conditions.add(maxOffset -> {
            long match = times.findMatch(maxOffset);
            // No chunk has the times of the calls that started before the first run.
            return match == 0 && !query.hasTimeRange() && firstRun.maxEarlierStartMicros >= getMinTimeMicros()
                    ? Math.min(maxOffset, firstRun.firstOffset - 1)
                    : match;
        });
        Map<SearchField, String> values = query.getIndexedValues();
        values.forEach((field, value) -> {
            long valueHash = field.hashValue(value);
            conditions.add(
                    new Condition(runs, (run, maxOffset) -> run.findCallWithValue(valueHash, maxOffset))::findMatch);
        });
        if (values.isEmpty()) {
            conditions.add(new Condition(runs, IndexRun::findCall)::findMatch);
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
