package io.callswitch.feed;

import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.RecoveryStep;
import io.callswitch.feed.proto.Retention;
import io.callswitch.feed.recovery.Reconciliation;
import io.callswitch.feed.sequencer.EntryProposer;
import io.callswitch.feed.sequencer.PublicationIntake;
import io.callswitch.feed.store.EventStore;
import io.callswitch.protocol.PublishedEntry;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Worker;

/** What the feed's leader does in one term. */
final class FeedLeader {
    private final String nodeId;
    private final FeedSettings settings;
    private final ReplicatedLog log;
    private final FeedState state;
    private final EventStore store;
    private final PublicationIntake intake;
    private final EntryProposer proposer;
    private final Reconciliation reconciliation;

    FeedLeader(
            Environment environment,
            Replication replication,
            FeedSettings settings,
            int shardCount,
            ReplicatedLog log,
            FeedState state,
            EventStore store,
            Worker compressor) {
        nodeId = environment.nodeId();
        this.settings = settings;
        this.log = log;
        this.state = state;
        this.store = store;
        intake = new PublicationIntake(environment, state.getSequencer(), settings.maxHoldbackBytes());
        proposer = new EntryProposer(
                environment.scheduler(),
                log,
                state.getClockOffsetMicros(),
                settings,
                compressor,
                store::canAcceptEvents);
        reconciliation =
                new Reconciliation(environment, replication, state.getSequencer(), store, proposer, shardCount);
        if (state.isBehindGenerationOf(log.getTerm())) {
            // Any entry of this term starts its generation.
            proposer.addRecoveryStep(RecoveryStep.newBuilder());
        }
    }

    PublicationIntake getIntake() {
        return intake;
    }

    EntryProposer getProposer() {
        return proposer;
    }

    void handlePublications(String senderId, PublicationMessage message) {
        for (PublishedEntry entry : PublishedEntry.decodeEntries(message.getPublication())) {
            if (!proposer.isFull() && intake.acceptEntry(senderId, entry)) {
                proposer.addShardEntry(entry);
            }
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
        reconciliation.onTick();
    }

    void resumeProposals() {
        proposer.resumeProposals();
    }

    /** Proposes a higher retention floor if age or size calls for one. */
    void enforceRetention() {
        long agedOffset = state.findExpiredOffset(settings.retentionMicros());
        long forcedOffset = Math.min(state.getOffsets().toPublic(store.getSizeFloorOffset()), state.getEndOffset());
        long floorOffset = state.getFloorOffset();
        if (forcedOffset > floorOffset
                || (agedOffset > floorOffset && state.limitToCursors(agedOffset) > floorOffset)) {
            proposer.setRetention(Retention.newBuilder()
                    .setAgedOffset(agedOffset)
                    .setForcedOffset(forcedOffset)
                    .build());
        }
    }

    /** Hands the leadership over while this replica copies events, since it cannot propose until it has them all. */
    void transferIfIncomplete() {
        if (!store.isComplete() && log.canPropose()) {
            log.getMembers().stream()
                    .filter(member -> member.voter()
                            && member.caughtUp()
                            && !member.nodeId().equals(nodeId))
                    .forEach(member -> log.transferLeadership(member.nodeId()));
        }
    }
}
