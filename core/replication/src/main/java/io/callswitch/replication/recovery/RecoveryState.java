package io.callswitch.replication.recovery;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.peer.RecoveryGossip;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StoredSeeds;
import io.callswitch.replication.raft.Members;
import io.callswitch.replication.raft.RaftLog;
import io.callswitch.replication.raft.ReplicaGate;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.FileBinding;
import io.callswitch.storage.Storage;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Collection;
import java.util.List;
import java.util.function.IntPredicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Decides which replicas may run, from the latest seed of each recovered group. The seed continues from its committed
 * entries as the only voter. Every other replica of an earlier generation stays on disk, closed, until the new leader
 * rebuilds it.
 *
 * <p>Every node saves the seeds and includes them in its announcement, so an old voter learns of a recovery from the
 * first heartbeat that it receives, before it can count that peer toward a majority.
 */
public final class RecoveryState implements ReplicaGate, RecoveryGossip {
    private static final Logger LOGGER = LoggerFactory.getLogger(RecoveryState.class);
    private static final String STORAGE_KEY = "replication/restarts";
    private static final String ROLLBACK_KEY = "replication/rollback";
    private static final String RESTORE_GENERATION_KEY = "replication/restore-generation";

    private final String nodeId;
    private final Storage storage;
    private final Int2ObjectMap<GroupSeed> seeds = new Int2ObjectLinkedOpenHashMap<>();
    /** The storage id at the start if the directory was a copy, and otherwise 0. A quarantine changes the storage id. */
    private final long copiedStorageId;

    private Reservation reservation = Reservation.getDefaultInstance();
    private Runnable seedListener = () -> {};
    private boolean copyConfirmed;
    private boolean keptOutdatedData;

    /** The storage id of which a peer has seen a later state, or 0. */
    private long outdatedStorageId;

    private int restoreGeneration;

    public RecoveryState(Environment environment, Storage storage) {
        this.nodeId = environment.nodeId();
        this.storage = storage;
        this.copiedStorageId = FileBinding.isCopy(environment.disk()) ? storage.getStorageId() : 0;
        this.outdatedStorageId = storage.getValues().containsKey(ROLLBACK_KEY) ? storage.getStorageId() : 0;
        ByteString storedGeneration = storage.getValues().get(RESTORE_GENERATION_KEY);
        this.restoreGeneration = storedGeneration == null ? 0 : Integer.parseInt(storedGeneration.toStringUtf8());
        seeds.defaultReturnValue(GroupSeed.getDefaultInstance());
    }

    /** Records in a new data directory that a restore has started {@code groupIds} in {@code generation}. */
    public static void storeRestoredSeeds(Storage storage, List<Integer> groupIds, Generation generation) {
        var stored = StoredSeeds.newBuilder();
        for (int groupId : groupIds) {
            stored.addSeeds(GroupSeed.newBuilder()
                    .setGroupId(groupId)
                    .setGeneration(generation.number())
                    .setCause(RecoveryCause.COPIED_DIRECTORIES));
        }
        storage.putValue(STORAGE_KEY, stored.build().toByteString());
    }

    @Override
    public boolean isCurrent(int groupId, long term) {
        return Generation.ofTerm(term).number() == getSeed(groupId).getGeneration();
    }

    @Override
    public boolean canOpenReplicas() {
        return !isUnconfirmedCopy();
    }

    @Override
    public void seedLogs(IntPredicate isClosed) {
        // A crash keeps a prefix of the changes, so no log is ever of a later generation than the stored seeds.
        saveState();
        for (GroupSeed seed : seeds.values()) {
            if (seed.getCause() != RecoveryCause.LOST_DISKS && seed.getGeneration() > restoreGeneration) {
                restoreGeneration = seed.getGeneration();
                storage.putValue(RESTORE_GENERATION_KEY, ByteString.copyFromUtf8(Integer.toString(restoreGeneration)));
            }
            if (isLocal(seed) && isClosed.test(seed.getGroupId())) {
                var log = new RaftLog(seed.getGroupId(), storage.openGroup(seed.getGroupId()));
                if (!isCurrent(seed.getGroupId(), log.getTerm())) {
                    startGeneration(seed, log);
                }
            }
        }
    }

    @Override
    public Collection<GroupSeed> getSeeds() {
        return seeds.values();
    }

    @Override
    public void addSeeds(List<GroupSeed> candidates) {
        boolean changed = false;
        for (GroupSeed candidate : candidates) {
            if (candidate.getGeneration() > getSeed(candidate.getGroupId()).getGeneration()) {
                seeds.put(candidate.getGroupId(), candidate);
                reserveGeneration(Reservation.newBuilder()
                        .setGeneration(candidate.getGeneration())
                        .build());
                changed = true;
            }
        }
        if (changed) {
            seedListener.run();
        }
    }

    @Override
    public boolean isUnconfirmedCopy() {
        return (isCopy() && !copyConfirmed) || isOutdated();
    }

    @Override
    public boolean isOutdated() {
        return outdatedStorageId == storage.getStorageId();
    }

    @Override
    public void markOutdated(String reason) {
        outdatedStorageId = storage.getStorageId();
        storage.putValue(ROLLBACK_KEY, ByteString.copyFromUtf8(reason));
    }

    @Override
    public int getRestoreGeneration() {
        return restoreGeneration;
    }

    String getRollbackReason() {
        return storage.getValues().getOrDefault(ROLLBACK_KEY, ByteString.EMPTY).toStringUtf8();
    }

    /** The outdated disk has forgotten votes and acknowledgments, so it continues as a new member of every group. */
    void replaceOutdatedStorageId() {
        keptOutdatedData = true;
        storage.replaceStorageId();
        storage.putValue(ROLLBACK_KEY, ByteString.EMPTY);
    }

    void confirmCopy() {
        copyConfirmed = true;
    }

    /** Returns a seed with generation 0 for a group that was never recovered. */
    GroupSeed getSeed(int groupId) {
        return seeds.isEmpty() ? GroupSeed.getDefaultInstance() : seeds.get(groupId);
    }

    /** Returns the highest generation that is reserved or in use. */
    Reservation getReservation() {
        return reservation;
    }

    void reserveGeneration(Reservation candidate) {
        if (candidate.getGeneration() > reservation.getGeneration()) {
            reservation = candidate;
        }
    }

    /** Loads the stored seeds. {@code listener} runs if there are any, and after each later change of the seeds. */
    void loadState(Runnable listener) {
        seedListener = listener;
        var stored = Messages.parseMessage(
                StoredSeeds.parser(), storage.getValues().getOrDefault(STORAGE_KEY, ByteString.EMPTY));
        reserveGeneration(stored.getReservation());
        addSeeds(stored.getSeedsList());
    }

    /** The storage must be active. */
    void saveState() {
        if (reservation.getGeneration() > 0) {
            var stored = StoredSeeds.newBuilder().setReservation(reservation).addAllSeeds(getSeeds());
            storage.putValue(STORAGE_KEY, stored.build().toByteString());
            storage.runAfterSync(() -> {});
        }
    }

    private boolean isLocal(GroupSeed seed) {
        return seed.getStorageId() == storage.getStorageId()
                || (outdatedStorageId != 0 && seed.getStorageId() == outdatedStorageId && keptOutdatedData);
    }

    private boolean isCopy() {
        return copiedStorageId != 0 && copiedStorageId == storage.getStorageId();
    }

    private void startGeneration(GroupSeed seed, RaftLog log) {
        // The feed may have shown more entries to be committed than this replica knew.
        log.commitThrough(Math.min(seed.getCommitIndex(), log.getLastIndex()));
        LOGGER.warn(
                "{} continues group {} after index {}, in generation {}",
                nodeId,
                seed.getGroupId(),
                log.getCommitIndex(),
                seed.getGeneration());
        var configuration = log.getMembers().getConfiguration().toBuilder()
                .clearMembers()
                .clearPairedStorageIds()
                .addMembers(GroupMember.newBuilder()
                        .setNodeId(nodeId)
                        .setStorageId(storage.getStorageId())
                        .setVoter(true));
        if (configuration.getDesiredVotersCount() == 0) {
            configuration.addDesiredVoters(nodeId);
        }
        // A later leader may have replaced the other entries, and other groups may have acted on its version.
        log.truncateAfter(log.getCommitIndex());
        // The entry precedes the term, so that a crash between the two repeats this method.
        long term = new Generation(seed.getGeneration()).getFirstTerm();
        log.appendEntry(new Members(configuration.build()).toEntry(term));
        log.setTermAndVote(term, storage.getStorageId());
    }
}
