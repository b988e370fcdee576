package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.ReleasedEvents;
import io.callswitch.feed.codec.WireFeedEntry;
import io.callswitch.feed.proto.FeedGeneration;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Worker;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Applies the feed's log to the replicated state, and passes the effects to the event store and the listener.
 *
 * <p><b>An offset names one event.</b> An entry holds the events themselves, and {@code Sequencer} derives their offsets from the
 * committed log alone. So all replicas agree, and none needs a shard to fill an offset.
 *
 * <p><b>A saved event stays on a majority's disks until it expires.</b> It moves from its shard's log to the feed's log, and from
 * there to segments. Each step drops a copy only after the next one is durable:
 *
 * <ol>
 *   <li>A shard compacts only through an index that the feed's leader has reported. The leader reports its applied state, so a
 *       majority of the feed's voters has synced those events.
 *   <li>A replica compacts the feed's log only once its own segments are synced that far ({@link #canCompactThrough}).
 *   <li>A replica that installs a snapshot skips events. It appends no entry and does not campaign ({@link #canAcceptEntries}), and is not
 *       promoted ({@link #isReadyForPromotion}), until it has copied and synced them, or else the later ones while it backfills the rest.
 *   <li>The skipped events were committed, so a majority of the voters had them without that replica, and its votes on later entries take
 *       them from no disk. Only a change of the voters could. Each change therefore needs a majority of the new voters that do not backfill ({@link #hasPartialData}).
 *   <li>That majority may hold them only in its logs, without knowing that they are committed, and the sender of a snapshot may lack
 *       them. So a snapshot names the committed entries ({@link TermEnds}), and its receiver first applies those that it holds and syncs
 *       their events ({@link #prepareForSnapshot}). That needs format 4, and so does a backfill.
 * </ol>
 *
 * <p>The simulation's {@code FeedDurabilityCheck} verifies the result.
 */
final class FeedStateMachine implements StateMachine {
    /** One compresses about 200 MB/s. */
    private static final int COMPRESSOR_COUNT = 3;

    private final Environment environment;
    private final Replication replication;
    private final FeedSettings settings;
    private final ClusterView cluster;
    private final EventStore store;
    private final FeedSpace space;
    private final OperationForwarder forwarder;
    private final Availability availability;
    private final FeedListener listener;
    private final List<Worker> compressors;

    private FeedState state;
    private TermEnds termEnds = new TermEnds(FeedSnapshot.getDefaultInstance());
    private @Nullable ReplicatedLog log;
    private @Nullable FeedLeader leader;
    private long capturedOffset;
    private long capturedMicros;
    private long refusedEntryCount;

    FeedStateMachine(
            Environment environment,
            Replication replication,
            FeedSettings settings,
            ClusterView cluster,
            EventStore store,
            FeedSpace space,
            OperationForwarder forwarder,
            Availability availability,
            FeedListener listener) {
        this.environment = environment;
        this.replication = replication;
        this.settings = settings;
        this.cluster = cluster;
        this.store = store;
        this.space = space;
        this.forwarder = forwarder;
        this.availability = availability;
        this.listener = listener;
        compressors = Stream.generate(() -> environment.scheduler().createWorker("feed-compressor"))
                .limit(COMPRESSOR_COUNT)
                .toList();
        state = new FeedState(FeedSnapshot.getDefaultInstance(), environment.scheduler(), listener);
        environment
                .metrics()
                .registerCounter(
                        "feed_shard_pauses",
                        "Times that a full holdback queue paused a shard.",
                        () -> refusedEntryCount);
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
        var entry = new WireFeedEntry(payload);
        List<RecoveryStep> recoverySteps = entry.getRecoverySteps();
        List<OperationBatch> operationBatches = entry.getOperationBatches();
        Retention retention = entry.getRetention();
        PublicationReader publication = entry.readPublication(
                leader == null ? null : leader.getProposer().takePlainEvents(index));
        state.setClock(entry.getTimeMicros());
        termEnds.recordEntry(index, term);
        state.recordTerm(term, entry.getTimeMicros());
        if (state.applyOffsetBase(term, recoverySteps)) {
            state.getSequencer().startGeneration();
            discardSupersededEvents();
        }
        applyPublications(entry, publication, recoverySteps);
        for (OperationBatch batch : operationBatches) {
            var results = state.applyOperations(batch);
            if (results != null && batch.getNodeId().equals(environment.nodeId())) {
                forwarder.onBatchApplied(batch.getBatchId(), results);
            }
        }
        if (retention != null) {
            applyRetention(retention);
        }
    }

    private void applyRetention(Retention retention) {
        boolean reportsLoss = retention.getLostOffset() > state.getFloorOffset();
        state.raiseFloor(Math.max(retention.getForcedOffset(), retention.getLostOffset()));
        // Cursors are checked here, not when proposing, because a seek or a put may have been applied in between.
        state.raiseFloor(state.limitToCursors(retention.getAgedOffset()));
        store.removeThrough(state.getOffsets().toStored(state.getFloorOffset()));
        if (reportsLoss) {
            state.getSequencer().recordLostCalls();
        }
        // Even after the lost events, a filter would miss the successors of its calls, and a consumer the ends of lost
        // calls.
        if (reportsLoss && retention.getLineageLost()) {
            availability.reset("every replica has lost the joins of live calls");
            state.expireAllOffsets();
        }
    }

    private void discardSupersededEvents() {
        List<FeedGeneration> generations = state.getOffsets().history().getGenerationsList();
        if (!generations.isEmpty()) {
            store.discardSupersededEvents(generations);
        }
    }

    private void applyPublications(WireFeedEntry entry, PublicationReader published, List<RecoveryStep> recoverySteps) {
        var releasedEvents = new ReleasedEvents(published.getEventArray());
        long maxHoldbackBytes = entry.getMaxHoldbackBytes();
        while (published.readEntry()) {
            if (published.getGap() != null
                    && published.getPreviousIndex() == state.getSequencer().getLastIndex(published.getShard())) {
                availability.reset("a shard has lost events that the feed lacks");
                state.expireAllOffsets();
            }
            EventHeader refusedEvent = state.getSequencer().takeEntry(published, maxHoldbackBytes, releasedEvents);
            if (refusedEvent != null) {
                refusedEntryCount++;
            }
            if (leader != null) {
                leader.getIntake().onEntryApplied(published, refusedEvent);
            }
        }
        for (RecoveryStep step : recoverySteps) {
            state.getSequencer().applyRecoveryStep(step, releasedEvents);
        }
        if (leader != null) {
            leader.getIntake().resumeShards();
        }
        if (!releasedEvents.isEmpty()) {
            EventBatch batch = state.assignOffsets(releasedEvents, entry);
            store.appendEvents(state.getOffsets().toStoredBatch(batch));
            listener.onEvents(batch);
        }
    }

    @Override
    public Supplier<ByteString> captureSnapshot() {
        capturedOffset = state.getOffsets().toStored(state.getEndOffset());
        capturedMicros = environment.scheduler().getMonotonicMicros();
        store.syncThrough(capturedOffset);
        Supplier<ByteString> content = state.captureSnapshot();
        ByteString terms =
                environment.network().getFormats().canWriteFormat4() ? termEnds.encodeFields() : ByteString.EMPTY;
        return () -> content.get().concat(terms);
    }

    @Override
    public Map<Long, Long> readLastIndexesByTerm(ByteString content) {
        return FeedState.parseSnapshot(content).getLastIndexByTermMap();
    }

    @Override
    public boolean prepareForSnapshot(long commitIndex) {
        return Objects.requireNonNull(log).getAppliedIndex() >= commitIndex && store.syncAppendedEvents();
    }

    @Override
    public boolean canCompactThrough(long index) {
        return store.isSyncedThrough(capturedOffset)
                && environment.scheduler().getMonotonicMicros() - capturedMicros >= settings.trailingLogMicros();
    }

    @Override
    public void restoreSnapshot(long index, ByteString content) {
        replaceState(FeedState.parseSnapshot(content));
    }

    @Override
    public void onRemoved() {
        log = null;
        leader = null;
        store.resetFloor();
        replaceState(FeedSnapshot.getDefaultInstance());
    }

    private void replaceState(FeedSnapshot snapshot) {
        availability.reset("a snapshot or its removal replaces its state");
        forwarder.failOperations("Node " + environment.nodeId() + " replaced its state of the feed");
        termEnds = new TermEnds(snapshot);
        state = new FeedState(snapshot, environment.scheduler(), listener);
        store.requireThrough(state.getOffsets().toStored(state.getEndOffset()));
        discardSupersededEvents();
        store.removeThrough(state.getOffsets().toStored(state.getFloorOffset()));
    }

    @Override
    public void onLeadershipAcquired(long term) {
        leader = new FeedLeader(
                environment,
                replication,
                settings,
                cluster,
                Objects.requireNonNull(log),
                state,
                store,
                space,
                compressors);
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

    /** The log's bounds count compressed bytes, which can be a thousandth of the events' size. */
    @Override
    public boolean canApplyEntry() {
        return store.canCacheEvents();
    }

    @Override
    public boolean isReadyForPromotion() {
        return store.isComplete();
    }

    @Override
    public boolean hasPartialData() {
        return store.isBackfilling();
    }

    @Override
    public boolean canAcceptEntries() {
        return store.canAcceptEvents() && !store.isDiskExhausted();
    }

    /** A recovery's seed must lead to add the nodes from which it copies its gap. It proposes no event until then. */
    @Override
    public boolean canLead(int voterCount) {
        return canAcceptEntries() || (voterCount == 1 && store.hasGap() && !store.isDiskExhausted());
    }

    @Override
    public boolean hasTimeCriticalLearners() {
        return true;
    }

    @Override
    public boolean needsImmediateCommits() {
        return true;
    }
}
