package io.callswitch.replication.peer;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.DiskPosition;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import java.util.HashSet;
import java.util.List;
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
    private final Set<String> answeredNodeIds = new HashSet<>();
    private List<Voters> groups = List.of();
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

    /** The nodes that vote in one stored group. */
    public record Voters(int groupId, List<String> nodeIds) {}

    WitnessCheck(Environment environment, Storage storage, PeerTable peers, int timeoutTicks) {
        this.localNodeId = environment.nodeId();
        this.storage = storage;
        this.peers = peers;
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
    void start(List<Voters> groups, Runnable callback) {
        this.groups = groups;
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

    /** Takes the highest position that {@code peer} has seen for the local storage id. */
    void handleAnswer(Peer peer, DiskPosition position) {
        if (state == State.WAITING) {
            return;
        }
        // A position of this boot may be one that this process advertised. One of an earlier boot cannot be.
        Storage.Position localPosition = storage.getSyncedPosition();
        if (state == State.CHECKING || position.getBootCount() < localPosition.bootCount()) {
            localPosition = storage.getRecoveredPosition();
        }
        if (position.getBootCount() > localPosition.bootCount()
                || position.getBatchNumber() > localPosition.batchNumber()) {
            handleRollback("The disk of %s was rolled back: it has boot %d, batch %d, but %s has seen boot %d, batch %d"
                    .formatted(
                            localNodeId,
                            localPosition.bootCount(),
                            localPosition.batchNumber(),
                            peer.getNodeId(),
                            position.getBootCount(),
                            position.getBatchNumber()));
        } else if (state == State.CHECKING) {
            answeredNodeIds.add(peer.getNodeId());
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

    private boolean hasEnoughAnswers(Voters voters) {
        List<String> nodeIds = voters.nodeIds();
        long answerCount = nodeIds.stream().filter(answeredNodeIds::contains).count();
        if (!nodeIds.contains(localNodeId) || answerCount > nodeIds.size() / 2) {
            return true;
        }
        // The group has moved to other nodes, and the stored voters may no longer exist.
        // A node that stopped during a move has stored four voters, of which two may be left.
        return peers.getPeers().stream()
                .anyMatch(peer -> peer.leadsGroup(voters.groupId(), 1)
                        && answeredNodeIds.contains(peer.getNodeId())
                        && (!nodeIds.contains(peer.getNodeId()) || 2 * answerCount == nodeIds.size()));
    }
}
