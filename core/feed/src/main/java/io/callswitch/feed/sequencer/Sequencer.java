package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.proto.LossState;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.SequencerState;
import io.callswitch.feed.proto.SequencerState.ShardPosition;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Truncation;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.ints.Int2LongLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The replicated state that takes each shard's events exactly once and releases them in causal order. */
public final class Sequencer {
    private final Int2LongMap lastIndexes = new Int2LongLinkedOpenHashMap();
    private final Int2LongMap lastTerms = new Int2LongLinkedOpenHashMap();
    private final HoldbackQueue holdback;
    private final LostSources lostSources;
    private LossState losses;

    public Sequencer(SequencerState state) {
        lostSources = new LostSources(state);
        losses = state.getLosses();
        state.getShardsList().forEach(shard -> lastIndexes.put(shard.getShard(), shard.getLastIndex()));
        state.getShardsList().forEach(shard -> lastTerms.put(shard.getShard(), shard.getLastTerm()));
        holdback = new HoldbackQueue(state.getHeldEventsList(), lastIndexes, lostSources);
    }

    /** Returns the last index of {@code shard} whose events are taken. */
    public long getLastIndex(int shard) {
        return lastIndexes.get(shard);
    }

    /**
     * Takes the current entry of {@code entry} if it continues its shard, and appends the events that get an offset to {@code released}. Its events
     * are read only if one of them may have to wait.
     *
     * @return the event that found the holdback queue full, which leaves the whole entry untaken, or null
     */
    public @Nullable EventHeader takeEntry(PublicationReader entry, long maxHoldbackBytes, ReleasedEvents released) {
        if (entry.getPreviousIndex() != getLastIndex(entry.getShard())) {
            return null;
        }
        Truncation gap = entry.getGap();
        if (entry.hasRemoteSource() || holdback.holdsCallOfShard(entry.getShard()) || lostSources.hasTruncations()) {

            // A gap entry has at most one event per live call, and held joins may be waiting for it.
            EventHeader refusedEvent =
                    gap == null && getHeldBytes() >= maxHoldbackBytes ? findEventToHold(entry) : null;
            if (refusedEvent != null) {
                return refusedEvent;
            }
            for (int start = entry.getEventsStart(); start < entry.getEventsEnd(); ) {
                EventHeader header = EventHeader.readDelimited(entry.getEventArray(), start);
                if (holdback.admitEvent(header)) {
                    released.addRun(start, header.getEnd(), 1);
                }
                start = header.getEnd();
            }
        } else {
            released.addRun(entry.getEventsStart(), entry.getEventsEnd(), entry.getEventCount());
        }
        lastIndexes.put(entry.getShard(), entry.getIndex());
        lastTerms.put(entry.getShard(), entry.readTerm());
        if (gap != null) {
            truncateShard(gap, released);
            startReconciliation();
            losses = losses.toBuilder().setEventsLost(true).build();
        }
        holdback.onEntryTaken(entry.getShard(), entry.getIndex(), released);
        return null;
    }

    /** Starts the reconciliation of a recovered feed. A shard that was recovering in this state may be serving by now. */
    public void startGeneration() {
        lostSources.removeTruncations(lostSources::isFullyTruncated);
        startReconciliation();
    }

    /** Starts a reconciliation in which the shards report the calls whose states every replica has lost. */
    public void recordLostCalls() {
        startReconciliation();
        losses = losses.toBuilder().setCallsLost(true).build();
    }

    public void applyRecoveryStep(RecoveryStep step, ReleasedEvents released) {
        if (step.getStart() && !losses.getReconciling()) {
            startReconciliation();
        }
        for (int shard : step.getTruncatedShardsList()) {
            truncateShard(
                    Truncation.newBuilder()
                            .setShard(shard)
                            .setLastCallNumber(Long.MAX_VALUE)
                            .build(),
                    released);
        }
        if (step.getLossCount() == losses.getLossCount()) {
            if (step.getClearTruncations()) {
                lostSources.removeTruncations(_ -> true);
            } else if (step.getFinish()) {
                lostSources.clearMovedLegs();
                losses = LossState.newBuilder()
                        .setLossCount(losses.getLossCount())
                        .build();
            }
        }
    }

    public LossState getLosses() {
        return losses;
    }

    public LostSources getLostSources() {
        return lostSources;
    }

    private @Nullable EventHeader findEventToHold(PublicationReader entry) {
        var events = new EventBatch(
                0, entry.getEventCount(), entry.getEventArray(), entry.getEventsStart(), entry.getEventsEnd());
        return events.getEvents().stream()
                .map(EventHeader::copyEvent)
                .filter(holdback::mustHold)
                .findFirst()
                .orElse(null);
    }

    private void truncateShard(Truncation truncation, ReleasedEvents released) {
        lostSources.addTruncation(truncation);
        holdback.recheckJoins(released);
    }

    private void startReconciliation() {
        losses = losses.toBuilder()
                .setReconciling(true)
                .setLossCount(losses.getLossCount() + 1)
                .build();
    }

    boolean canTake(EventHeader header, long maxHoldbackBytes) {
        return getHeldBytes() < maxHoldbackBytes || !holdback.mustHold(header);
    }

    /** Returns null unless an event of that call is held. */
    public @Nullable String findTenantOfHeldCall(String callId) {
        return !holdback.holdsCall(callId)
                ? null
                : holdback.getHeldEvents().stream()
                        .map(event -> WireMessage.wrapContent(event, Event.TENANT_FIELD_NUMBER))
                        .filter(event -> event.matchesAscii(Event.CALL_ID_FIELD_NUMBER, callId))
                        .map(event -> event.getString(Event.TENANT_FIELD_NUMBER))
                        .findFirst()
                        .orElse(null);
    }

    /** Returns the held events, in arrival order. */
    public List<ByteString> listHeldEvents() {
        return List.copyOf(holdback.getHeldEvents());
    }

    public int getHeldEventCount() {
        return holdback.getHeldEvents().size();
    }

    public long getHeldBytes() {
        return holdback.getHeldBytes();
    }

    public SequencerState captureState() {
        var state = SequencerState.newBuilder().setLosses(losses).addAllHeldEvents(holdback.getHeldEvents());
        lostSources.writeState(state);
        return state.addAllShards(listPositions()).build();
    }

    public List<ShardPosition> listPositions() {
        return lastIndexes.int2LongEntrySet().stream()
                .map(entry -> ShardPosition.newBuilder()
                        .setShard(entry.getIntKey())
                        .setLastIndex(entry.getLongValue())
                        .setLastTerm(lastTerms.get(entry.getIntKey()))
                        .build())
                .toList();
    }
}
