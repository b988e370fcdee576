package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.Messages;
import io.callswitch.feed.proto.FeedEntry;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.protocol.proto.ShardEvents;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Environment;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Applies the feed's log to the replicated state, and passes the effects to the event store and the listener. */
final class FeedStateMachine implements StateMachine {
    private final Environment environment;
    private final FeedSettings settings;
    private final EventStore store;
    private final OperationForwarder forwarder;
    private final Availability availability;
    private final FeedListener listener;
    private final List<ByteString> releasedEvents = new ArrayList<>();
    private FeedState state;
    private @Nullable ReplicatedLog log;
    private @Nullable FeedLeader leader;
    private long capturedOffset;
    private long refusedRangeCount;

    FeedStateMachine(
            Environment environment,
            FeedSettings settings,
            EventStore store,
            OperationForwarder forwarder,
            Availability availability,
            FeedListener listener) {
        this.environment = environment;
        this.settings = settings;
        this.store = store;
        this.forwarder = forwarder;
        this.availability = availability;
        this.listener = listener;
        state = new FeedState(FeedSnapshot.getDefaultInstance(), environment.scheduler(), listener);
        environment
                .metrics()
                .registerCounter(
                        "feed_shard_pauses",
                        "Times that a full holdback queue paused a shard.",
                        () -> refusedRangeCount);
    }

    void attachLog(ReplicatedLog attachedLog) {
        log = attachedLog;
        store.open();
    }

    FeedState getState() {
        return state;
    }

    @Nullable
    ReplicatedLog getLog() {
        return log;
    }

    @Nullable
    FeedLeader getLeader() {
        return leader;
    }

    @Override
    public void applyEntry(long index, long term, ByteString payload) {
        FeedEntry entry = Messages.parse(FeedEntry.parser(), payload);
        state.setClock(entry.getTimeMicros());
        applyPublications(entry);
        for (OperationBatch batch : entry.getOperationBatchesList()) {
            var results = state.applyOperations(batch);
            if (!results.isEmpty() && batch.getNodeId().equals(environment.nodeId())) {
                forwarder.onBatchApplied(batch.getBatchId(), results);
            }
        }
        if (entry.hasRetention()) {
            // Cursors are checked here, not when proposing, because a seek or a put may have been applied in between.
            state.raiseFloor(entry.getRetention().getForcedOffset());
            state.raiseFloor(state.limitToCursors(entry.getRetention().getAgedOffset()));
            store.removeThrough(state.getFloorOffset());
        }
    }

    private void applyPublications(FeedEntry entry) {
        for (ShardEvents range : entry.getPublicationsList()) {
            EventHeader refusedEvent =
                    state.getSequencer().takeRange(range, entry.getMaxHoldbackBytes(), releasedEvents);
            if (refusedEvent != null) {
                refusedRangeCount++;
            }
            if (leader != null) {
                leader.getIntake().onRangeApplied(range.getShard(), refusedEvent);
            }
        }
        if (leader != null) {
            leader.getIntake().resumeShards();
        }
        if (!releasedEvents.isEmpty()) {
            EventBatch batch = state.assignOffsets(releasedEvents, entry.getTimeMicros());
            releasedEvents.clear();
            store.appendEvents(batch);
            listener.onEvents(batch);
        }
    }

    @Override
    public Supplier<ByteString> captureSnapshot() {
        capturedOffset = state.getEndOffset();
        store.syncThrough(capturedOffset);
        return state.captureSnapshot();
    }

    @Override
    public boolean canCompactThrough(long index) {
        return store.isSyncedThrough(capturedOffset);
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        replaceState(FeedState.parseSnapshot(content));
    }

    @Override
    public void onRemoved() {
        log = null;
        leader = null;
        replaceState(FeedSnapshot.getDefaultInstance());
    }

    private void replaceState(FeedSnapshot snapshot) {
        availability.reset();
        forwarder.failOperations("Node " + environment.nodeId() + " replaced its state of the feed");
        state = new FeedState(snapshot, environment.scheduler(), listener);
        store.requireThrough(state.getEndOffset());
        store.removeThrough(state.getFloorOffset());
    }

    @Override
    public void onLeadershipAcquired(long term) {
        leader = new FeedLeader(environment, settings, Objects.requireNonNull(log), state, store);
    }

    @Override
    public void onLeadershipLost() {
        leader = null;
    }

    @Override
    public void onProposalsResumed() {
        if (leader != null) {
            leader.resumeProposals();
        }
    }

    @Override
    public boolean isReadyForPromotion() {
        return store.isComplete();
    }

    @Override
    public boolean canAcceptEntries() {
        return store.canAcceptEvents();
    }

    @Override
    public boolean needsImmediateCommits() {
        return true;
    }
}
