package io.callswitch.feed.segment;

import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.LineageState;
import it.unimi.dsi.fastutil.longs.Long2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Keeps the ancestry of the calls that have an estimated bill after those have closed, because a filter that matched the hangup
 * must match its correction.
 */
final class EstimatedCalls {
    /** An hour more than a shard waits for a correction. */
    private static final long LIFETIME_MICROS = TimeUnit.HOURS.toMicros(25);

    /** Every checkpoint repeats about 70 bytes for each call. */
    private static final int MAX_CALL_COUNT = 20_000;

    /** Oldest first. */
    private final Long2LongLinkedOpenHashMap timeMicrosByCallKey = new Long2LongLinkedOpenHashMap();

    EstimatedCalls(LineageState state) {
        for (int index = 0; index < state.getEstimatedCallKeysCount(); index++) {
            addCall(state.getEstimatedCallKeys(index), state.getEstimateTimesMicros(index));
        }
    }

    /** Returns the estimated calls of {@code state} that descend from {@code callIds}, or from a call with one of {@code interactionIds}. */
    static List<String> findSuccessors(LineageState state, List<String> callIds, List<String> interactionIds) {
        LongSet estimatedKeys = new LongOpenHashSet(state.getEstimatedCallKeysList());
        return PackedEdges.decodeEdges(LineageState.newBuilder()
                        .setSegmentEdges(state.getEstimateEdges())
                        .build())
                .findSuccessors(callIds, interactionIds)
                .stream()
                .filter(callId -> estimatedKeys.contains(CallKeys.toCallKey(callId)))
                .toList();
    }

    void addCall(long callKey, long timeMicros) {
        timeMicrosByCallKey.putAndMoveToLast(callKey, timeMicros);
        if (timeMicrosByCallKey.size() > MAX_CALL_COUNT) {
            timeMicrosByCallKey.removeFirstLong();
        }
    }

    /** Adds the calls that have not expired at {@code nowMicros} to {@code next}, with their edges from {@code previous}. */
    void writeCalls(LineageState previous, long nowMicros, LineageState.Builder next) {
        timeMicrosByCallKey.values().removeIf(timeMicros -> timeMicros < nowMicros - LIFETIME_MICROS);
        if (timeMicrosByCallKey.isEmpty()) {
            return;
        }
        // Each of the two lists has an edge after those that lead to it, and so has their concatenation.
        PackedEdges edges = PackedEdges.decodeEdges(previous.toBuilder()
                .setPackedEdges(previous.getEstimateEdges().concat(previous.getPackedEdges()))
                .build());
        next.addAllEstimatedCallKeys(timeMicrosByCallKey.keySet())
                .addAllEstimateTimesMicros(timeMicrosByCallKey.values())
                .setEstimateEdges(edges.encodeRequiredEdges(new LongOpenHashSet(timeMicrosByCallKey.keySet())));
    }
}
