package io.callswitch.feed;

import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.Retention;
import io.callswitch.feed.recovery.GapEntries;
import io.callswitch.feed.recovery.Reconciliation;
import io.callswitch.feed.sequencer.EntryProposer;
import io.callswitch.feed.sequencer.PublicationIntake;
import io.callswitch.feed.store.EventStore;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.PublicationReader;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Worker;
import java.util.List;

/** What the feed's leader does in one term. */
final class FeedLeader {
    private final String nodeId;
    private final PeerFormats formats;
    private final ClusterView cluster;
    private final ReplicatedLog log;
    private final FeedState state;
    private final EventStore store;
    private final FeedSpace space;
    private final PublicationIntake intake;
    private final EntryProposer proposer;
    private final Reconciliation reconciliation;
    private final GapEntries gapEntries;

    FeedLeader(
            Environment environment,
            Replication replication,
            FeedSettings settings,
            ClusterView cluster,
            ReplicatedLog log,
            FeedState state,
            EventStore store,
            FeedSpace space,
            List<Worker> compressors) {
        nodeId = environment.nodeId();
        formats = environment.network().getFormats();
        this.cluster = cluster;
        this.log = log;
        this.state = state;
        this.store = store;
        this.space = space;
        intake = new PublicationIntake(environment, state.getSequencer(), settings.maxHoldbackBytes());
        long firstEntryMicros = environment.scheduler().getMonotonicMicros()
                + state.getOffsets().getBaseDelayMicros(state.getEndOffset() - state.getFloorOffset());
        proposer = new EntryProposer(
                environment.scheduler(),
                log,
                state.getClockOffsetMicros(),
                settings,
                compressors,
                () -> store.canAcceptEvents() && environment.scheduler().getMonotonicMicros() >= firstEntryMicros);
        reconciliation = new Reconciliation(
                environment, replication, state.getSequencer(), store, proposer, cluster::getShardCount);
        gapEntries = new GapEntries(state.getSequencer(), store);
        if (state.getOffsets().needsBase(log.getTerm())) {
            proposer.addRecoveryStep(state.getOffsets()
                    .planBase(
                            state.getEndOffset(),
                            replication,
                            environment.scheduler().getRandom()));
        }
    }

    PublicationIntake getIntake() {
        return intake;
    }

    EntryProposer getProposer() {
        return proposer;
    }

    void handlePublications(String senderId, PublicationMessage message) {
        boolean hasAcceptedEntry = false;
        var entry = new PublicationReader(message.getPublication());
        boolean refusingEvents = space.isRefusingEvents();
        while (!refusingEvents && !proposer.isFull() && entry.readEntry()) {
            PublicationReader prepared = gapEntries.prepareEntry(entry);
            if (prepared != null && intake.acceptEntry(senderId, prepared)) {
                proposer.addShardEntry(prepared);
                hasAcceptedEntry = true;
            }
        }
        if (!message.getFollowerPublication().isEmpty()) {
            entry = new PublicationReader(message.getFollowerPublication());
            while (!refusingEvents && !proposer.isFull() && entry.readEntry()) {
                if (intake.acceptFollowerEntry(senderId, entry)) {
                    proposer.addShardEntry(entry);
                    hasAcceptedEntry = true;
                }
            }
        }
        // A resend request would only make the owners send what must be dropped. Their timeouts ask again.
        for (int index = 0;
                !refusingEvents && !proposer.isFull() && index + 1 < message.getUnsentEntriesCount();
                index += 2) {
            intake.checkUnsentEntry(
                    senderId, (int) message.getUnsentEntries(index), message.getUnsentEntries(index + 1));
        }
        if (hasAcceptedEntry) {
            proposer.finishPublication(
                    senderId,
                    message.getRoundIntervalMicros(),
                    cluster.getSites().isDistant(senderId));
        }
        if (message.getReconciliationNeeded()) {
            reconciliation.requestStart();
        }
        message.getInventoriesList().forEach(reconciliation::handleInventory);
    }

    void handleOperations(OperationBatch batch) {
        if (!proposer.isFull()) {
            proposer.addOperations(batch);
        }
    }

    void reconcileShards() {
        gapEntries.onTick();
        reconciliation.onTick();
    }

    void resumeProposals() {
        proposer.resumeProposals();
    }

    /** Proposes a higher retention floor if age or size calls for one. */
    void enforceRetention() {
        long agedOffset = cluster.hasCurrentSettings()
                ? state.findExpiredOffset(cluster.getSettings().getValue(ClusterSetting.EVENT_RETENTION))
                : 0;
        long forcedOffset = Math.min(state.getOffsets().toPublic(store.getSizeFloorOffset()), state.getEndOffset());
        long floorOffset = state.getFloorOffset();
        if (forcedOffset > floorOffset
                || (agedOffset > floorOffset && state.limitToCursors(agedOffset) > floorOffset)) {
            var retention = Retention.newBuilder().setAgedOffset(agedOffset).setForcedOffset(forcedOffset);
            long lostOffset = Math.min(state.getOffsets().toPublic(store.getSkippedOffset()), state.getEndOffset());
            if (lostOffset > floorOffset && formats.canWriteFormat4()) {
                retention
                        .setLostOffset(lostOffset)
                        .setLineageLost(state.getOffsets().toPublic(store.getLostLineageOffset()) > floorOffset);
            }
            proposer.setRetention(retention.build());
        }
    }

    /** Hands the leadership over while this replica copies earlier events or has no space. */
    void transferIfIncomplete() {
        if ((!store.isComplete() || store.isBackfilling() || store.isDiskExhausted()) && log.canPropose()) {
            log.getMembers().stream()
                    .filter(member -> member.voter()
                            && member.caughtUp()
                            && !member.nodeId().equals(nodeId))
                    .forEach(member -> log.transferLeadership(member.nodeId()));
        }
    }
}
