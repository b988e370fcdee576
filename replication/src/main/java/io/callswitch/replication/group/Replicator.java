package io.callswitch.replication.group;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.Append;
import io.callswitch.replication.proto.AppendReply;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.SnapshotReply;
import io.callswitch.storage.proto.LogEntry;
import java.util.ArrayList;
import java.util.List;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the local log to one member. Appends are pipelined up to a window of bytes. A lost one makes the member
 * reject the next, or the empty probe that follows a quiet tick, and the replicator then rewinds.
 *
 * <p>A learner with a relay gets its entries from a replicator of that relay, and only probes and snapshots from the leader.
 */
final class Replicator {
    /** One small append may be in flight on a congested connection, so that bulk traffic cannot starve a group. */
    private static final int CONGESTED_APPEND_BYTES = 4096;

    private final Replica replica;

    /** Null on a relay. */
    private final @Nullable Leader leader;

    private final NodeContext node;
    private final RaftLog log;
    private final Peer peer;
    private final long storageId;
    private final LongFunction<@Nullable LogEntry> cache;

    /** The end of the log at creation. Acknowledgments below it may date from an earlier membership of the node. */
    private final long creationIndex;

    private boolean voter;
    private int sessionNumber;
    private int silentTicks;
    private int generation = 1;
    private long sentIndex;
    private long matchIndex;

    /** The size of the sent entries after {@link #windowStartIndex}, taking those of a partial reply as equal in size. */
    private long windowBytes;

    private long windowStartIndex;
    private long sentCommitIndex;
    private long confirmedCommitIndex;
    private long readRound;
    private long confirmedReadRound;
    private boolean replied;
    private boolean relayed;
    private boolean lagging = true;
    private boolean probeRequested = true;
    private boolean sentSinceTick;
    private boolean reading;
    private boolean closed;
    private @Nullable SnapshotSender snapshotSender;

    Replicator(Replica replica, @Nullable Leader leader, GroupMember member) {
        this.replica = replica;
        this.leader = leader;
        this.node = replica.node;
        this.log = replica.log;
        this.peer = node.peers.getOrAddPeer(member.getNodeId());
        this.storageId = member.getStorageId();
        this.cache = log.getStore()::getCachedEntry;
        this.creationIndex = log.getLastIndex();
        this.voter = member.getVoter();
        this.sessionNumber = peer.getSessionNumber();
        this.sentIndex = getSendLimit();
        this.windowStartIndex = sentIndex;
    }

    Peer getPeer() {
        return peer;
    }

    long getStorageId() {
        return storageId;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getConfirmedReadRound() {
        return confirmedReadRound;
    }

    void setVoter(boolean voter) {
        this.voter = voter;
    }

    /** Sets whether another member sends the entries. */
    void setRelayed(boolean relayed) {
        if (this.relayed != relayed) {
            this.relayed = relayed;
            requestProbe();
        }
    }

    boolean isRelayed() {
        return relayed;
    }

    /** Assumes that the member has caught up until it first replies, so that a new leader uses relays at once. */
    boolean canRelay() {
        return isReachable() && !(replied && lagging);
    }

    boolean isReachable() {
        return !closed && peer.isReachable() && peer.getStorageId() == storageId;
    }

    boolean hasCaughtUpWith(long index) {
        return isReachable()
                && sessionNumber == peer.getSessionNumber()
                && !lagging
                && matchIndex >= Math.max(index, creationIndex);
    }

    int getSilentTicks() {
        return silentTicks;
    }

    boolean hasUnsentMessages() {
        return probeRequested || (!relayed && sentIndex < getSendLimit()) || sessionNumber != peer.getSessionNumber();
    }

    void requestProbe() {
        probeRequested = true;
        replica.work.requestFlush();
    }

    void close() {
        closed = true;
        stopSnapshot();
    }

    void flush(long currentReadRound) {
        if (!isReachable()) {
            stopSnapshot();
            return;
        }
        if (sessionNumber != peer.getSessionNumber()) {
            sessionNumber = peer.getSessionNumber();
            lagging = true;
            stopSnapshot();
            rewindTo(sentIndex);
        }
        if (voter && currentReadRound > readRound) {
            readRound = currentReadRound;
            probeRequested = true;
        }
        if (leader == null && sentIndex > log.getCommitIndex()) {
            // An earlier source has brought the learner further than this relay.
            return;
        }
        if (sentIndex < log.getSnapshotIndex()) {
            if (snapshotSender == null && leader != null) {
                snapshotSender = new SnapshotSender(replica, this);
            }
            return;
        }
        if (!relayed) {
            sendPendingEntries();
        }
        if (probeRequested) {
            sendAppend(List.of(), /* commitOnly= */ false);
        } else if (!relayed
                && replica.needsImmediateCommits()
                && sentCommitIndex < Math.min(log.getCommitIndex(), sentIndex)) {
            sendAppend(List.of(), /* commitOnly= */ true);
        }
    }

    void handleReply(AppendReply reply) {
        confirmedReadRound = Math.max(confirmedReadRound, reply.getReadRound());
        silentTicks = 0;
        long index = reply.getIndex();
        if (reply.getRejected()) {
            if (reply.getGeneration() == generation) {
                node.incrementCounter(Counter.APPEND_REWINDS);
                matchIndex = Math.min(matchIndex, index);
                rewindTo(index);
            }
            return;
        }
        replied = true;
        lagging = reply.getLagging();
        confirmedCommitIndex = reply.getCommitIndex();
        matchIndex = Math.max(matchIndex, index);
        sentIndex = Math.max(sentIndex, index);
        if (index > windowStartIndex) {
            windowBytes = windowBytes * (sentIndex - index) / (sentIndex - windowStartIndex);
            windowStartIndex = index;
        }
        if (snapshotSender != null && snapshotSender.isCoveredBy(index)) {
            stopSnapshot();
            probeRequested = true;
        }
    }

    void handleSnapshotReply(SnapshotReply reply) {
        if (snapshotSender != null) {
            snapshotSender.handleReply(reply);
        }
    }

    /** Returns whether the member is reachable and has not confirmed everything. */
    boolean onTick() {
        boolean quiet = !sentSinceTick;
        sentSinceTick = false;
        silentTicks++;
        if (!isReachable()) {
            return false;
        }
        if (snapshotSender != null) {
            if (!snapshotSender.onTick()) {
                stopSnapshot();
                requestProbe();
            }
            return true;
        }
        boolean busy = lagging
                || matchIndex < getSendLimit()
                || confirmedCommitIndex < log.getCommitIndex()
                || confirmedReadRound < readRound;
        if (busy && (quiet || relayed)) {
            requestProbe();
        }
        return busy;
    }

    /** A learner gets only committed entries, so one message brings it an entry and the right to apply it. */
    private long getSendLimit() {
        return voter && leader != null ? leader.getReleasedIndex() : log.getCommitIndex();
    }

    private void rewindTo(long index) {
        generation++;
        sentIndex = index;
        probeRequested = true;
        windowBytes = 0;
        windowStartIndex = index;
    }

    private void sendPendingEntries() {
        while (sentIndex < getSendLimit() && windowBytes < node.settings.flow().maxInFlightBytes() && !reading) {
            boolean congested = !node.outbox.isWritable(peer);
            if (congested && windowBytes > 0) {
                replica.work.requestRetry();
                return;
            }
            if (!sendEntries(cache, congested)) {
                reading = true;
                node.catchUpReads.submitJob(this::sendEntriesFromDisk);
            }
        }
    }

    private void sendEntriesFromDisk(Runnable completion) {
        long firstIndex = sentIndex + 1;
        Runnable finish = () -> {
            reading = false;
            replica.work.requestFlush();
            completion.run();
        };
        if (!isReachable() || firstIndex <= log.getSnapshotIndex() || firstIndex > log.getLastIndex()) {
            finish.run();
            return;
        }
        node.incrementCounter(Counter.CATCH_UP_READS);
        log.getStore().readEntries(firstIndex, node.settings.flow().maxAppendBytes(), entries -> {
            if (isReachable() && firstIndex == sentIndex + 1 && !entries.isEmpty()) {
                sendEntries(
                        index -> index - firstIndex < entries.size() ? entries.get((int) (index - firstIndex)) : null,
                        !node.outbox.isWritable(peer));
            }
            finish.run();
        });
    }

    /** Sends one append with the next entries that {@code source} has, and returns whether it had any. */
    private boolean sendEntries(LongFunction<@Nullable LogEntry> source, boolean congested) {
        List<LogEntry> entries = new ArrayList<>(1);
        long limit = getSendLimit();
        int maxBytes = congested ? CONGESTED_APPEND_BYTES : node.settings.flow().maxAppendBytes();
        int bytes = 0;
        while (sentIndex + entries.size() < limit && bytes < maxBytes) {
            LogEntry entry = source.apply(sentIndex + entries.size() + 1);
            if (entry == null) {
                break;
            }
            entries.add(entry);
            bytes += entry.getSerializedSize();
        }
        if (bytes > 0) {
            windowBytes += bytes;
            sendAppend(entries, /* commitOnly= */ false);
        }
        return bytes > 0;
    }

    private void sendAppend(List<LogEntry> entries, boolean commitOnly) {
        var append = Append.newBuilder()
                .setPreviousIndex(sentIndex)
                .setPreviousTerm(log.getStore().getTerm(sentIndex))
                .setCommitIndex(log.getCommitIndex())
                .setGeneration(generation)
                .setReadRound(readRound)
                .setCommitOnly(commitOnly)
                .setRelayed(leader == null)
                .addAllEntries(entries);
        sentIndex += entries.size();
        sentCommitIndex = Math.min(log.getCommitIndex(), sentIndex);
        probeRequested = false;
        sentSinceTick |= !commitOnly;
        if (append.getRelayed()) {
            node.incrementCounter(Counter.APPENDS_RELAYED);
        }
        replica.sendMessage(peer, GroupMessage.newBuilder().setAppend(append));
    }

    private void stopSnapshot() {
        if (snapshotSender != null) {
            snapshotSender.stop();
            snapshotSender = null;
        }
    }
}
