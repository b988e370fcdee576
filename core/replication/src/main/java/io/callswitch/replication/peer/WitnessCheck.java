package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.DiskPosition;
import io.callswitch.replication.proto.GroupVoters;
import io.callswitch.replication.proto.Heartbeat;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;

/**
 * Detects a disk that was rolled back, by comparing its position with the positions that peers have seen. At start-up
 * such a disk is quarantined before it is used. Evidence that arrives later stops the node, and the next start
 * quarantines the disk.
 */
public final class WitnessCheck {
    private static final String ROLLBACK_KEY = "replication/rollback";

    private final String localNodeId;
    private final Storage storage;
    private final PeerTable peers;
    private final RecoveryGossip recovery;
    private final Set<String> answeredNodeIds = new HashSet<>();

    /** For each stored group, its stored voters, or later ones that a peer knows to be committed. */
    private final Map<Integer, GroupVoters> latestVotersByGroupId = new HashMap<>();

    private List<GroupVoters> groups = List.of();
    private Runnable callback = () -> {};
    private State state = State.WAITING;
    private int remainingTicks;
    private long rollbackCount;

    private enum State {
        /** The storage is changing, or the check has not begun. */
        WAITING,
        CHECKING,
        PASSED
    }

    WitnessCheck(Environment environment, Storage storage, PeerTable peers, RecoveryGossip recovery, int timeoutTicks) {
        this.localNodeId = environment.nodeId();
        this.storage = storage;
        this.peers = peers;
        this.recovery = recovery;
        this.remainingTicks = timeoutTicks;
        answeredNodeIds.add(localNodeId);
        environment.metrics().registerCounter("disk_rollbacks", "Old disks found by witnesses.", () -> rollbackCount);
        environment
                .metrics()
                .registerGauge(
                        "disk_verified",
                        "1 once enough witnesses have confirmed that the disk is not old.",
                        () -> hasPassed() ? 1 : 0);
    }

    /** Runs {@code callback} once the storage is active, either with its data or empty under a new storage id. */
    void start(List<GroupVoters> groups, Runnable callback) {
        this.groups = groups;
        groups.forEach(voters -> latestVotersByGroupId.put(voters.getGroupId(), voters));
        this.callback = callback;
        state = State.CHECKING;
        ByteString reason = storage.getValues().get(ROLLBACK_KEY);
        if (reason != null) {
            quarantineStorage(reason.toStringUtf8());
        } else {
            finishIfComplete();
        }
    }

    boolean hasPassed() {
        return state == State.PASSED;
    }

    void onTick() {
        if (state == State.CHECKING) {
            remainingTicks--;
            finishIfComplete();
        }
    }

    /** Takes the highest position that {@code peer} has seen for the local storage id, and its groups' voters. */
    void handleAnswer(Peer peer, Heartbeat heartbeat) {
        if (state == State.WAITING) {
            return;
        }
        DiskPosition position = heartbeat.getWitnessedPosition();
        // A position of this boot may be one that this process advertised. One of an earlier boot cannot be.
        Storage.Position localPosition = storage.getSyncedPosition();
        if (state == State.CHECKING || position.getBootCount() < localPosition.bootCount()) {
            localPosition = storage.getRecoveredPosition();
        }
        if (position.getBootCount() > localPosition.bootCount()
                || position.getBatchNumber() > localPosition.batchNumber()) {
            // Copies of a running cluster witness each other's later states, so a quarantine could leave no seed.
            if (heartbeat.getUnconfirmedCopy() && recovery.markOutdatedIfCopy()) {
                countAnswer(peer, heartbeat);
                return;
            }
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

    private void countAnswer(Peer peer, Heartbeat heartbeat) {
        if (state == State.CHECKING) {
            answeredNodeIds.add(peer.getNodeId());
            for (GroupVoters voters : heartbeat.getCommittedVotersList()) {
                latestVotersByGroupId.computeIfPresent(voters.getGroupId(), (_, known) -> selectLater(known, voters));
            }
            finishIfComplete();
        }
    }

    private void handleRollback(String reason) {
        if (state == State.CHECKING) {
            quarantineStorage(reason);
            return;
        }
        state = State.WAITING;
        storage.putValue(ROLLBACK_KEY, ByteString.copyFromUtf8(reason));
        storage.runAfterSync(() -> {
            throw new IllegalStateException(reason + ". Restart the node to quarantine the disk and rebuild it.");
        });
    }

    private void quarantineStorage(String reason) {
        state = State.WAITING;
        rollbackCount++;
        storage.quarantine(reason, this::activateStorage);
    }

    private void activateStorage() {
        state = State.WAITING;
        storage.activate(() -> {
            state = State.PASSED;
            callback.run();
        });
    }

    private void finishIfComplete() {
        // A disk with no group names no witness, so it waits for the peers that contact it.
        boolean allAnswered = !groups.isEmpty()
                && peers.getPeers().stream().allMatch(peer -> answeredNodeIds.contains(peer.getNodeId()));
        if (allAnswered || (remainingTicks <= 0 && groups.stream().allMatch(this::hasEnoughAnswers))) {
            activateStorage();
        }
    }

    /** If the group has moved while this node was down, a majority of {@code storedVoters} may no longer exist. */
    private boolean hasEnoughAnswers(GroupVoters storedVoters) {
        return isQuorumSatisfied(storedVoters)
                || isQuorumSatisfied(latestVotersByGroupId.getOrDefault(storedVoters.getGroupId(), storedVoters));
    }

    private boolean isQuorumSatisfied(GroupVoters voters) {
        List<String> nodeIds = voters.getNodeIdsList();
        return !nodeIds.contains(localNodeId)
                || nodeIds.stream().filter(answeredNodeIds::contains).count() > nodeIds.size() / 2;
    }

    private static GroupVoters selectLater(GroupVoters first, GroupVoters second) {
        boolean secondIsLater = first.getTerm() == second.getTerm()
                ? first.getIndex() < second.getIndex()
                : first.getTerm() < second.getTerm();
        return secondIsLater ? second : first;
    }
}
