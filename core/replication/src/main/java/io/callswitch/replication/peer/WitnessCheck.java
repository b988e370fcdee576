package io.callswitch.replication.peer;

import io.callswitch.replication.proto.DiskPosition;
import io.callswitch.replication.proto.GroupVoters;
import io.callswitch.replication.proto.Heartbeat;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects a disk that was rolled back, by comparing its position with the positions that peers have seen. Such a disk is
 * marked as outdated, and opens no replica. Evidence that arrives after it has opened one stops the node.
 */
public final class WitnessCheck {
    private static final Logger LOGGER = LoggerFactory.getLogger(WitnessCheck.class);

    /** A node that cannot open all its groups waits this many timeouts for further witnesses, or for leaders. */
    private static final int PARTIAL_START_TIMEOUT_COUNT = 3;

    /** After this many, any peer of its cluster is enough, since only started nodes can recover from the loss of all other sites. */
    private static final int MINORITY_START_TIMEOUT_COUNT = 10;

    private final String localNodeId;
    private final Storage storage;
    private final PeerTable peers;
    private final RecoveryGossip recovery;
    private final int timeoutTicks;
    private final WitnessQuorums quorums;
    private final PendingWitnesses pendingWitnesses;
    private Runnable callback = () -> {};
    private Runnable verificationListener = () -> {};
    private State state = State.WAITING;
    private boolean hasGroups;

    /** Whether this disk and that of an answering peer have been in one cluster. */
    private boolean hasRelatedPeer;

    private boolean hasUnrelatedPeer;
    private long elapsedTicks;
    private long rollbackCount;

    private enum State {
        /** The storage is changing, or the check has not begun. */
        WAITING,
        CHECKING,
        FINISHED
    }

    WitnessCheck(Environment environment, Storage storage, PeerTable peers, RecoveryGossip recovery, int timeoutTicks) {
        this.localNodeId = environment.nodeId();
        this.storage = storage;
        this.peers = peers;
        this.recovery = recovery;
        this.timeoutTicks = timeoutTicks;
        this.quorums = new WitnessQuorums(localNodeId);
        this.pendingWitnesses = new PendingWitnesses(storage);
        environment.metrics().registerCounter("disk_rollbacks", "Old disks found by witnesses.", () -> rollbackCount);
        environment
                .metrics()
                .registerGauge(
                        "disk_verified",
                        "1 once enough witnesses have confirmed that the disk is not old.",
                        () -> hasFinished() && !recovery.isOutdated() && !hasUnverifiedGroups() ? 1 : 0);
    }

    /**
     * Runs {@code callback} once the storage is active, either with its data or empty under a new storage id. Runs {@code
     * verificationListener} whenever {@link #isVerified} becomes true for a group after that.
     */
    void start(List<GroupVoters> groups, Runnable callback, Runnable verificationListener) {
        hasGroups = !groups.isEmpty();
        groups.forEach(quorums::addGroup);
        this.callback = callback;
        this.verificationListener = verificationListener;
        rollbackCount += recovery.isOutdated() ? 1 : 0;
        state = State.CHECKING;
        finishIfComplete();
    }

    boolean hasFinished() {
        return state == State.FINISHED;
    }

    boolean hasUnverifiedGroups() {
        return quorums.hasUnverifiedGroups();
    }

    /** Returns false if this node votes in the group, and no majority of its voters has answered. */
    public boolean isVerified(int groupId) {
        return quorums.isVerified(groupId);
    }

    /** Takes a group whose stored replica will never vote again, so that it needs no witnesses. */
    public void removeGroup(int groupId) {
        quorums.removeGroup(groupId);
    }

    /** Returns whether the storage is neither active nor changing. */
    public boolean canQuarantineStorage() {
        return state == State.CHECKING;
    }

    public void quarantineStorage(String reason) {
        state = State.WAITING;
        storage.getGroupIds().forEach(this::removeGroup);
        storage.quarantine(reason, this::activateStorage);
    }

    void onTick() {
        if (state != State.CHECKING) {
            return;
        }
        elapsedTicks++;
        if (isForeign() && elapsedTicks % (10L * timeoutTicks) == 0) {
            LOGGER.error(
                    "No answering node has been in a cluster with the data directory of {}, so it stays closed. If it"
                            + " belongs to another cluster, start the node with its own directory or an empty one.",
                    localNodeId);
        }
        finishIfComplete();
    }

    /** Takes the highest position that {@code peer} has seen for the local storage id. */
    void handleAnswer(Peer peer, Heartbeat heartbeat) {
        if (state == State.WAITING) {
            return;
        }
        DiskPosition position = heartbeat.getWitnessedPosition();
        Storage.Position localPosition = getHighestSentPosition(peer, position.getBootCount());
        if (position.getRestoreGeneration() >= recovery.getRestoreGeneration()
                && (position.getBootCount() > localPosition.bootCount()
                        || position.getBatchNumber() > localPosition.batchNumber())
                && !recovery.isOutdated()) {
            handleRollback("The disk of %s was rolled back: it has boot %d, batch %d, but %s has seen boot %d, batch %d"
                    .formatted(
                            localNodeId,
                            localPosition.bootCount(),
                            localPosition.batchNumber(),
                            peer.getNodeId(),
                            position.getBootCount(),
                            position.getBatchNumber()));
        } else {
            countAnswer(peer, heartbeat);
        }
    }

    private Storage.Position getHighestSentPosition(Peer peer, long witnessedBootCount) {
        Storage.Position pendingPosition = pendingWitnesses.findPosition(peer);
        if (pendingPosition != null) {
            return pendingPosition;
        }
        // A position of this boot may be one that this process advertised. One of an earlier boot cannot be.
        return state == State.CHECKING
                        || witnessedBootCount < storage.getSyncedPosition().bootCount()
                ? storage.getRecoveredPosition()
                : storage.getSyncedPosition();
    }

    private void countAnswer(Peer peer, Heartbeat heartbeat) {
        pendingWitnesses.removePeer(peer);
        boolean verifiedGroup = quorums.countAnswer(peer, heartbeat.getCommittedVotersList());
        if (state == State.CHECKING) {
            hasRelatedPeer |= peer.memberStorageIds.contains(peer.storageId)
                    || !heartbeat.getWitnessedPosition().equals(DiskPosition.getDefaultInstance())
                    || (heartbeat.getCommittedVotersCount() > 0 && !heartbeat.getTargetUnlisted());
            hasUnrelatedPeer |= heartbeat.getTargetUnlisted()
                    && heartbeat.getCommittedVotersList().stream()
                            .anyMatch(voters -> quorums.hasGroup(voters.getGroupId()));
            finishIfComplete();
        } else if (verifiedGroup) {
            verificationListener.run();
        }
    }

    private void handleRollback(String reason) {
        boolean replicasClosed = state == State.CHECKING || recovery.isUnconfirmedCopy();
        recovery.markOutdated(reason);
        if (replicasClosed) {
            rollbackCount++;
            if (state == State.FINISHED) {
                storage.runAfterSync(() -> {});
            }
            return;
        }
        state = State.WAITING;
        storage.runAfterSync(() -> {
            throw new IllegalStateException(reason + ". Restart the node to rebuild it.");
        });
    }

    private void activateStorage() {
        state = State.WAITING;
        pendingWitnesses.setPeers(listUnansweredPeers());
        storage.activate(() -> {
            state = State.FINISHED;
            callback.run();
        });
    }

    private void finishIfComplete() {
        int unansweredCount = listUnansweredPeers().size();
        // A disk with no group names no witness, so it waits for the peers that contact it.
        boolean verified =
                (hasGroups && unansweredCount == 0) || (elapsedTicks >= timeoutTicks && !hasUnverifiedGroups());
        // The others need a started node for its verified groups, for their majority of nodes, or for a recovery.
        boolean required = quorums.hasReachedAnyQuorum()
                || 2 * unansweredCount <= peers.getPeers().size()
                || recovery.isOutdated()
                || (hasRelatedPeer && elapsedTicks >= (long) MINORITY_START_TIMEOUT_COUNT * timeoutTicks);
        if (!isForeign()
                && ((verified && !recovery.isOutdated())
                        || (required && elapsedTicks >= (long) PARTIAL_START_TIMEOUT_COUNT * timeoutTicks))) {
            activateStorage();
        }
    }

    /** Terms and indexes start at the same values in every cluster, so a leader would take a foreign log for its own. */
    private boolean isForeign() {
        return hasGroups && hasUnrelatedPeer && !hasRelatedPeer;
    }

    private List<Peer> listUnansweredPeers() {
        return peers.getPeers().stream()
                .filter(peer -> !quorums.hasAnswered(peer))
                .toList();
    }
}
