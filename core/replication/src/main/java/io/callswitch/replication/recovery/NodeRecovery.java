package io.callswitch.replication.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.replication.proto.StoredReplica;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.replication.raft.ReplicaHost;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.Storage;
import io.callswitch.storage.proto.LogEntry;
import java.util.List;
import java.util.function.Consumer;

/** Implements {@link GroupRecovery} on a node's stored replicas. */
public final class NodeRecovery implements GroupRecovery {
    private static final int READ_BYTES = 256 << 10;

    private final Storage storage;
    private final RecoveryState state;
    private final ReplicaHost host;
    private final CopyCheck copyCheck;

    public NodeRecovery(Environment environment, Storage storage, RecoveryState state, ReplicaHost host) {
        this.storage = storage;
        this.state = state;
        this.host = host;
        this.copyCheck = new CopyCheck(environment, storage, state, host);
    }

    /** Call it before {@link ReplicaHost#start}. */
    public void start() {
        state.loadState(() -> {
            host.getExchange().getDirectory().sendAnnouncement();
            host.refreshReplicas();
        });
        copyCheck.start();
    }

    @Override
    public StorageReport inspectStorage() {
        var report = StorageReport.newBuilder()
                .setStorageId(storage.getStorageId())
                .setReservation(state.getReservation())
                .setUnconfirmedCopy(state.isUnconfirmedCopy())
                .setOutdatedCopy(state.isOutdated())
                .setSeedGeneration(getLatestGeneration());
        for (int groupId : ReplicaHost.getStoredGroupIds(storage)) {
            var log = new RaftLog(groupId, storage.openGroup(groupId));
            boolean superseded = !state.isCurrent(groupId, log.getTerm());
            // Entries that one recovery has discarded must not be restored by the next one.
            if (!superseded || log.getCommitIndex() <= state.getSeed(groupId).getCommitIndex()) {
                report.addReplicas(StoredReplica.newBuilder()
                        .setGroupId(groupId)
                        .setSuperseded(superseded)
                        .setCommitIndex(log.getCommitIndex())
                        .setCommitTerm(log.getStore().getTerm(log.getCommitIndex()))
                        .setLastIndex(log.getLastIndex())
                        .setLastTerm(log.getLastTerm())
                        .addAllVoters(log.getMembers().getVoters()));
            }
        }
        return report.build();
    }

    @Override
    public void readStoredLog(
            int groupId,
            Consumer<ByteString> snapshotConsumer,
            Consumer<ByteString> payloadConsumer,
            Runnable callback) {
        GroupStore store = storage.openGroup(groupId);
        long firstIndex = store.getSnapshotHeader().index() + 1;
        if (firstIndex == 1) {
            readPayloads(store, firstIndex, payloadConsumer, callback);
        } else {
            store.readSnapshot(
                    snapshotConsumer.andThen(_ -> readPayloads(store, firstIndex, payloadConsumer, callback)));
        }
    }

    private static void readPayloads(
            GroupStore store, long firstIndex, Consumer<ByteString> consumer, Runnable callback) {
        if (firstIndex > store.getLastIndex()
                || firstIndex <= store.getSnapshotHeader().index()) {
            callback.run();
            return;
        }
        store.readEntries(firstIndex, READ_BYTES, entries -> {
            entries.stream()
                    .filter(LogEntry::hasPayload)
                    .map(LogEntry::getPayload)
                    .forEach(consumer);
            readPayloads(store, firstIndex + entries.size(), consumer, callback);
        });
    }

    @Override
    public int getLatestGeneration() {
        return state.getSeeds().stream()
                .mapToInt(GroupSeed::getGeneration)
                .max()
                .orElse(0);
    }

    @Override
    public void reserveGeneration(Reservation reservation, Runnable callback) {
        state.reserveGeneration(reservation);
        if (host.getExchange().isStarted()) {
            state.saveState();
        }
        storage.runAfterSync(callback);
    }

    @Override
    public void seedGroups(List<GroupSeed> seeds) {
        state.addSeeds(seeds);
    }

    @Override
    public RecoveryCause getCause(int groupId) {
        return state.getSeed(groupId).getCause();
    }

    @Override
    public List<String> listReachablePeerIds() {
        return host.getExchange().getPeers().listReachableIds();
    }

    @Override
    public boolean isStarted() {
        return host.getExchange().isStarted();
    }

    @Override
    public boolean isWaitingAsCopy() {
        return isStarted() && state.isUnconfirmedCopy();
    }

    @Override
    public void confirmMove() {
        if (isWaitingAsCopy() && !state.isOutdated()) {
            copyCheck.confirmCopy();
        }
    }
}
