package io.callswitch.feed.sequencer;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.LossState;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.SequencerState;
import io.callswitch.feed.proto.SequencerState.ShardPosition;
import io.callswitch.protocol.proto.ShardEvents;
import io.callswitch.protocol.proto.Truncation;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** The replicated state that takes each shard's events exactly once and releases them in causal order. */
public final class Sequencer {
    private final Int2ObjectMap<Position> positions = new Int2ObjectLinkedOpenHashMap<>();
    private final HoldbackQueue holdback;
    private final LostSources lostSources;
    private LossState losses;

    public Sequencer(SequencerState state) {
        lostSources = new LostSources(state);
        holdback = new HoldbackQueue(state, lostSources);
        losses = state.getLosses();
        for (ShardPosition shard : state.getShardsList()) {
            positions.put(shard.getShard(), new Position(shard.getLastIndex(), shard.getTakenEventCount()));
        }
    }

    /** Returns the last index of {@code shard} whose events are all taken. */
    public long getLastIndex(int shard) {
        return positions.getOrDefault(shard, Position.START).lastIndex();
    }

    /**
     * Takes a range if it continues its shard, and appends the events that get an offset to {@code released}.
     *
     * <p>A full holdback queue stops a range at the first event that would be held. The events before it are taken,
     * because a held join may be waiting for one of them.
     *
     * @return the event that found the holdback queue full, or null
     */
    public @Nullable EventHeader takeRange(ShardEvents range, long maxHoldbackBytes, List<ByteString> released) {
        Position position = positions.getOrDefault(range.getShard(), Position.START);
        if (range.getPreviousIndex() != position.lastIndex()) {
            return null;
        }
        if (range.hasGap()) {
            // The live calls bound these events, and held joins may be waiting for them.
            range.getEventsList().forEach(event -> holdback.addEvent(event, Long.MAX_VALUE, released));
            truncateShard(range.getGap(), range.getLastIndex(), released);
            startReconciliation();
            losses = losses.toBuilder().setEventsLost(true).build();
            return null;
        }
        for (int index = position.takenEventCount(); index < range.getEventsCount(); index++) {
            if (!holdback.addEvent(range.getEvents(index), maxHoldbackBytes, released)) {
                positions.put(range.getShard(), new Position(position.lastIndex(), index));
                return EventHeader.parse(range.getEvents(index));
            }
        }
        int takenEventCount = Math.max(0, position.takenEventCount() - range.getEventsCount());
        positions.put(range.getShard(), new Position(range.getLastIndex(), takenEventCount));
        return null;
    }

    /** Starts the reconciliation of a recovered feed. A shard that was recovering in this state may be serving by now. */
    public void startGeneration() {
        lostSources.removeTruncations(lostSources::isFullyTruncated);
        startReconciliation();
    }

    public void applyRecoveryStep(RecoveryStep step, List<ByteString> released) {
        if (step.getStart() && !losses.getReconciling()) {
            startReconciliation();
        }
        for (int shard : step.getTruncatedShardsList()) {
            truncateShard(
                    Truncation.newBuilder()
                            .setShard(shard)
                            .setLastCallNumber(Long.MAX_VALUE)
                            .build(),
                    getLastIndex(shard),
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

    private void truncateShard(Truncation truncation, long lastIndex, List<ByteString> released) {
        positions.put(truncation.getShard(), new Position(lastIndex, 0));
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
        return holdback.canAccept(header, maxHoldbackBytes);
    }

    public int getHeldEventCount() {
        return holdback.getHeldEventCount();
    }

    public long getHeldBytes() {
        return holdback.getHeldBytes();
    }

    /** Copies the state now. The result encodes it later, on any thread. */
    public Supplier<SequencerState> captureState() {
        var state = SequencerState.newBuilder().setLosses(losses);
        lostSources.writeState(state);
        for (var entry : positions.int2ObjectEntrySet()) {
            state.addShards(ShardPosition.newBuilder()
                    .setShard(entry.getIntKey())
                    .setLastIndex(entry.getValue().lastIndex())
                    .setTakenEventCount(entry.getValue().takenEventCount()));
        }
        SequencerState shardState = state.build();
        Consumer<SequencerState.Builder> holdbackState = holdback.captureState();
        return () -> {
            var completeState = shardState.toBuilder();
            holdbackState.accept(completeState);
            return completeState.build();
        };
    }

    private record Position(long lastIndex, int takenEventCount) {
        static final Position START = new Position(0, 0);
    }
}
