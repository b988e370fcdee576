package io.callswitch.replication.raft;

import com.google.protobuf.ByteString;
import io.callswitch.replication.proto.GroupVoters;
import io.callswitch.replication.proto.HardState;
import io.callswitch.runtime.Messages;
import io.callswitch.storage.EntryRecord;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.GroupStore.SnapshotHeader;
import io.callswitch.storage.proto.LogEntry;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Supplier;

/** The stored state of one replica: its term, vote, commit index, entries and the configurations among them. */
public final class RaftLog {
    private final int groupId;
    private final GroupStore store;
    private final NavigableMap<Long, Members> configurations = new TreeMap<>();
    private HardState hardState;
    private Members members;
    private long commitIndex;
    private long appliedIndex;
    private boolean savingSnapshot;

    // Copies of the stored values, which save a cache miss for each message.
    private long currentTerm;
    private long snapshotIndex;

    private Runnable membersListener = () -> {};

    /** Reads the state of {@code store} without changing it. */
    public RaftLog(int groupId, GroupStore store) {
        this.groupId = groupId;
        this.store = store;
        hardState = Messages.parseMessage(HardState.parser(), store.getHardState());
        var snapshot = store.getSnapshotHeader();
        // A snapshot is saved outside the write-ahead log, so it can be durable before the term that preceded it.
        if (snapshot.term() > hardState.getTerm()) {
            hardState = hardState.toBuilder()
                    .setTerm(snapshot.term())
                    .clearVotedStorageId()
                    .build();
        }
        currentTerm = hardState.getTerm();
        snapshotIndex = snapshot.index();
        commitIndex = Math.max(snapshot.index(), Math.min(hardState.getCommitIndex(), store.getLastIndex()));
        members = Members.parseFrom(snapshot.configuration());
        configurations.put(snapshot.index(), members);
        for (long index : store.getConfigurationIndexes()) {
            members = Members.parseFrom(
                    Objects.requireNonNull(store.getCachedEntry(index)).getConfiguration());
            configurations.put(index, members);
        }
    }

    void setMembersListener(Runnable listener) {
        membersListener = listener;
    }

    public GroupStore getStore() {
        return store;
    }

    public long getTerm() {
        return currentTerm;
    }

    long getVotedStorageId() {
        return hardState.getVotedStorageId();
    }

    public void setTermAndVote(long term, long votedStorageId) {
        boolean changesVote = getVotedStorageId() != 0 && getVotedStorageId() != votedStorageId;
        if (term < currentTerm || (term == currentTerm && changesVote)) {
            throw new IllegalStateException(
                    "Term %d with a vote for %d would undo the stored term or its vote for %d: %s"
                            .formatted(term, votedStorageId, getVotedStorageId(), this));
        }
        saveHardState(hardState.toBuilder().setTerm(term).setVotedStorageId(votedStorageId));
    }

    public long getCommitIndex() {
        return commitIndex;
    }

    /** Raises the commit index in memory, and returns whether it changed. */
    public boolean commitThrough(long index) {
        if (index <= commitIndex) {
            return false;
        }
        commitIndex = index;
        return true;
    }

    /**
     * Raises the commit index to the last entry that {@code lastIndexesByTerm}, committed positions, prove. An entry of a term is in the
     * log of that term's leader, which is committed through each such position of the term.
     */
    void commitProvenEntries(Map<Long, Long> lastIndexesByTerm) {
        for (long index = getLastIndex(); index > commitIndex; index--) {
            if (index <= lastIndexesByTerm.getOrDefault(store.getTerm(index), 0L)) {
                commitIndex = index;
            }
        }
    }

    /** Returns the last index that the state machine has, or 0 while {@link #isRestoring}. It is not stored. */
    long getAppliedIndex() {
        return appliedIndex;
    }

    void markApplied(long index) {
        appliedIndex = index;
    }

    /** Returns whether the state machine has yet to get the snapshot that was stored at start-up. */
    boolean isRestoring() {
        return appliedIndex < snapshotIndex;
    }

    public void saveCommitIndex() {
        if (commitIndex != hardState.getCommitIndex()) {
            saveHardState(hardState.toBuilder());
        }
    }

    public long getLastIndex() {
        return store.getLastIndex();
    }

    public long getLastTerm() {
        return store.getTerm(store.getLastIndex());
    }

    LogPosition getLastPosition() {
        return new LogPosition(getLastTerm(), getLastIndex());
    }

    /** Returns the committed position at which this replica last dropped its log. */
    LogPosition getRemovalPosition() {
        return new LogPosition(hardState.getRemovalTerm(), hardState.getRemovalIndex());
    }

    public long getSnapshotIndex() {
        return snapshotIndex;
    }

    /** Returns the latest configuration, which is in effect whether or not it is committed. */
    public Members getMembers() {
        return members;
    }

    long getMembersIndex() {
        return configurations.lastKey();
    }

    Members getMembersAt(long index) {
        return Objects.requireNonNull(configurations.floorEntry(index)).getValue();
    }

    GroupVoters describeVotersAt(long index) {
        return GroupVoters.newBuilder()
                .setGroupId(groupId)
                .setTerm(store.getTerm(index))
                .setIndex(index)
                .addAllNodeIds(getMembersAt(index).getVoterNodeIds())
                .build();
    }

    /**
     * Returns whether the log or the snapshot holds the leader's entry at {@code index}.
     *
     * @throws IllegalStateException if a different entry is committed there
     */
    boolean containsEntry(long index, long term) {
        if (index > getLastIndex()) {
            return false;
        }
        boolean matches =
                index < snapshotIndex ? term <= store.getSnapshotHeader().term() : store.getTerm(index) == term;
        if (!matches && index <= commitIndex) {
            throw new IllegalStateException(
                    "The leader of group %d has term %d at index %d, which conflicts with the local log, committed through index %d. The node stops and keeps its data."
                            .formatted(groupId, term, index, commitIndex));
        }
        return matches;
    }

    public void appendEntry(LogEntry entry) {
        appendRecord(EntryRecord.encode(groupId, getLastIndex() + 1, entry));
    }

    void appendRecord(EntryRecord entry) {
        store.appendRecord(entry);
        if (!entry.hasPayload() && entry.parseEntry().hasConfiguration()) {
            configurations.put(
                    getLastIndex(), Members.parseFrom(entry.parseEntry().getConfiguration()));
            updateMembers();
        }
    }

    /** Appends a payload in the current term, and returns the size of its record. */
    int appendProposal(ByteString payload) {
        return store.appendPayload(currentTerm, payload);
    }

    public void truncateAfter(long index) {
        if (index < commitIndex) {
            throw new IllegalStateException(
                    "A truncation after index %d would remove committed entries: %s".formatted(index, this));
        }
        store.truncateAfter(index);
        configurations.tailMap(index, false).clear();
        updateMembers();
    }

    boolean isSavingSnapshot() {
        return savingSnapshot;
    }

    /** Saves a local or a received snapshot, drops the entries that it covers or contradicts, and runs {@code callback}. */
    void saveSnapshot(SnapshotHeader header, Supplier<ByteString> content, Runnable callback) {
        savingSnapshot = true;
        store.saveSnapshot(header, content, () -> {
            savingSnapshot = false;
            adoptSnapshot();
            callback.run();
        });
    }

    void checkInvariants() {
        if ((appliedIndex != 0 && appliedIndex < snapshotIndex)
                || appliedIndex > commitIndex
                || commitIndex > getLastIndex()) {
            throw new IllegalStateException(
                    "A log needs snapshotIndex <= appliedIndex <= commitIndex <= lastIndex: " + this);
        }
    }

    @Override
    public String toString() {
        return "group %d, term %d, snapshotIndex %d, appliedIndex %d, commitIndex %d, lastIndex %d"
                .formatted(groupId, currentTerm, snapshotIndex, appliedIndex, commitIndex, getLastIndex());
    }

    private void adoptSnapshot() {
        var snapshot = store.getSnapshotHeader();
        snapshotIndex = snapshot.index();
        commitThrough(snapshot.index());
        configurations.headMap(snapshot.index(), true).clear();
        configurations.tailMap(getLastIndex(), false).clear();
        configurations.put(snapshot.index(), Members.parseFrom(snapshot.configuration()));
        updateMembers();
    }

    /** Drops a log whose acknowledgments no longer count: that of an earlier generation or storage id. */
    public void clear() {
        clear(new LogPosition(0, 0));
    }

    /** Drops the entries and the snapshot. The instance must not be used afterwards. */
    void clear(LogPosition removalPosition) {
        commitIndex = 0;
        saveHardState(
                hardState.toBuilder().setRemovalTerm(removalPosition.term()).setRemovalIndex(removalPosition.index()));
        store.clear();
    }

    private void updateMembers() {
        Members latestMembers = getMembersAt(Long.MAX_VALUE);
        if (!latestMembers.getConfiguration().equals(members.getConfiguration())) {
            members = latestMembers;
            membersListener.run();
        }
    }

    private void saveHardState(HardState.Builder builder) {
        hardState = builder.setCommitIndex(commitIndex).build();
        currentTerm = hardState.getTerm();
        store.setHardState(hardState.toByteString());
    }
}
