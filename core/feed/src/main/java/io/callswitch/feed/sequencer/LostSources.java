package io.callswitch.feed.sequencer;

import io.callswitch.calls.Directives;
import io.callswitch.feed.proto.MovedLeg;
import io.callswitch.feed.proto.SequencerState;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Truncation;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** What the feed knows, while it reconciles with the shards, about sources of joins whose last events are lost. */
public final class LostSources {
    private final Map<Integer, Truncation> truncationsByShard = new TreeMap<>();
    private final Map<String, Long> movedLegVersions = new TreeMap<>();

    LostSources(SequencerState state) {
        state.getTruncationsList().forEach(this::addTruncation);
        state.getMovedLegsList().forEach(leg -> movedLegVersions.put(leg.getLegId(), leg.getVersion()));
    }

    public boolean hasTruncations() {
        return !truncationsByShard.isEmpty();
    }

    /** Returns whether no join waits for any further event of {@code shard}. */
    public boolean isFullyTruncated(int shard) {
        return truncationsByShard
                        .getOrDefault(shard, Truncation.getDefaultInstance())
                        .getLastCallNumber()
                == Long.MAX_VALUE;
    }

    /** Returns the legs of {@code call} that have reappeared in a later call, through events that are lost. */
    public List<String> findMovedLegIds(CallState call) {
        return call.getLegsList().stream()
                .map(Leg::getLegId)
                .filter(legId -> movedLegVersions.getOrDefault(legId, 0L) > Directives.getVersion(call))
                .toList();
    }

    /** Returns whether the call's shard will publish no further event of it. */
    boolean isTruncated(String callId) {
        Truncation truncation = truncationsByShard.get(CallIds.parseShard(callId));
        long number = CallIds.parseCallNumber(callId);
        return truncation != null
                && number <= truncation.getLastCallNumber()
                && Collections.binarySearch(truncation.getContinuingCallNumbersList(), number) < 0;
    }

    void addTruncation(Truncation truncation) {
        truncationsByShard.put(truncation.getShard(), truncation);
    }

    void removeTruncations(Predicate<Integer> shardFilter) {
        truncationsByShard.keySet().removeIf(shardFilter);
    }

    void addMovedLegs(CallState joinTarget) {
        joinTarget
                .getLegsList()
                .forEach(leg -> movedLegVersions.merge(leg.getLegId(), Directives.getVersion(joinTarget), Math::max));
    }

    void clearMovedLegs() {
        movedLegVersions.clear();
    }

    void writeState(SequencerState.Builder state) {
        state.addAllTruncations(truncationsByShard.values());
        movedLegVersions.forEach((legId, version) ->
                state.addMovedLegs(MovedLeg.newBuilder().setLegId(legId).setVersion(version)));
    }
}
