package io.callswitch.replication.raft;

import io.callswitch.replication.message.Append;
import io.callswitch.replication.message.AppendReply;
import io.callswitch.replication.message.MessageWriter;
import io.callswitch.replication.peer.Peer;
import io.callswitch.storage.EntryRecord;
import java.util.function.LongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Sends the local log to one member. Appends are pipelined up to a window of bytes. A lost one makes the member reject the next
 * one, or the empty probe that follows a tick with no append, and the sender then rewinds.
 */
public final class AppendSender {
    /** One small append may be in flight on a congested connection, so that bulk traffic cannot starve a group. */
    private static final int CONGESTED_APPEND_BYTES = 4096;

    private final GroupContext group;
    private final NodeContext node;
    private final RaftLog log;
    private final Peer peer;
    private final long storageId;
    private final Source source;
    private final FollowerProgress progress;
    private final LongFunction<@Nullable EntryRecord> cache;
    private final Runnable commitAnnouncement = this::announceCommits;

    private int sessionNumber;
    private boolean probeRequested = true;
    private boolean sentSinceTick;
    private boolean reading;
    private boolean closed;

    /** The leader or the relay on whose behalf the appends are sent. */
    public interface Source {
        /** Returns the last index that the member may receive. */
        long getSendLimit();

        /** Returns the last index whose commit lacks only the member's own sync, or 0. */
        default long getConditionalCommitIndex() {
            return 0;
        }

        /** Returns whether the member should learn of the next commit at once. */
        default boolean hasPromptEntry() {
            return false;
        }

        /** Returns whether the next entries count toward the {@link CatchUpBudget}. */
        default boolean isRateLimited() {
            return false;
        }

        /** Returns how many appends one read from the disk supplies. A member has one read at a time. */
        default int getAppendsPerRead() {
            return 1;
        }

        default void onAppendAdded(Append append) {}
    }

    /** Starts with a probe at {@code firstProbeIndex}. */
    public AppendSender(GroupContext group, Peer peer, long storageId, long firstProbeIndex, Source source) {
        this.group = group;
        this.node = group.getNode();
        this.log = group.getLog();
        this.peer = peer;
        this.storageId = storageId;
        this.source = source;
        this.progress = new FollowerProgress(firstProbeIndex);
        this.cache = log.getStore()::findCachedRecord;
        this.sessionNumber = peer.getSessionNumber();
    }

    public Peer getPeer() {
        return peer;
    }

    public long getStorageId() {
        return storageId;
    }

    public FollowerProgress getProgress() {
        return progress;
    }

    public boolean isReachable() {
        return !closed && peer.isReachable() && peer.getStorageId() == storageId;
    }

    /** Returns whether the member's next entry is only in the snapshot. */
    public boolean needsSnapshot() {
        return progress.getSentIndex() < log.getSnapshotIndex();
    }

    /** Returns whether the peer has reconnected since the last {@link #resetSession}. */
    public boolean hasNewSession() {
        return sessionNumber != peer.getSessionNumber();
    }

    public void resetSession() {
        sessionNumber = peer.getSessionNumber();
        progress.onReconnected();
        probeRequested = true;
    }

    boolean isProbeRequested() {
        return probeRequested;
    }

    /** Makes the next flush send an append that the member must answer, even if there is no entry to send. */
    void requestProbe() {
        probeRequested = true;
    }

    public void close() {
        closed = true;
    }

    /** Sends the entries that fit in the window, or else a probe or a new commit index. {@link #needsSnapshot} must be false. */
    public void flush() {
        sendPendingEntries();
        flushProbe();
        if (peer.needsPromptCommits() || source.hasPromptEntry()) {
            announceCommits();
        } else {
            group.getPacing().offerCommitAnnouncement(commitAnnouncement);
        }
    }

    private void announceCommits() {
        long commitIndex = log.getCommitIndex();
        if (progress.hasUnsentCommitIndex(commitIndex) && !progress.willCommitUnaided(commitIndex)) {
            addAppend(node.outbox.getWriter(peer)).markCommitOnly();
            progress.onSent(0, 0, commitIndex);
        }
        long conditionalIndex = Math.min(source.getConditionalCommitIndex(), progress.getSentIndex());
        if (conditionalIndex > commitIndex && progress.raiseConditionalCommitIndex(conditionalIndex)) {
            addAppend(node.outbox.getWriter(peer))
                    .setCommitIndex(conditionalIndex)
                    .markCommitOnly()
                    .markCommitConditional();
        }
    }

    void flushProbe() {
        if (probeRequested) {
            addAppend(node.outbox.getWriter(peer));
            onAppendSent(0, 0);
        }
    }

    public void handleReply(AppendReply reply) {
        if (progress.handleReply(reply)) {
            node.incrementCounter(Counter.APPEND_REWINDS);
            probeRequested = true;
        }
    }

    /** Returns whether an append that needs a reply was sent since the previous call. */
    public boolean pollSent() {
        boolean sent = sentSinceTick;
        sentSinceTick = false;
        return sent;
    }

    /** Returns whether the member has anything to confirm. If so, probes it, unless {@code replyExpected}. */
    public boolean probeIfUnconfirmed(boolean replyExpected) {
        boolean unconfirmed = !progress.hasConfirmed(source.getSendLimit(), log.getCommitIndex());
        if (unconfirmed && !replyExpected) {
            probeRequested = true;
            group.requestFlush();
        }
        return unconfirmed;
    }

    private void sendPendingEntries() {
        while (progress.getSentIndex() < source.getSendLimit()
                && progress.getInFlightBytes() < node.settings.flow().maxInFlightBytes()
                && !progress.isRefusing()
                && !reading) {
            if (isOverBudget()) {
                // The next proposal, reply or tick flushes again.
                return;
            }
            boolean congested = !node.outbox.isWritable(peer);
            if (congested && progress.getInFlightBytes() > 0) {
                group.requestRetry();
                return;
            }
            if (!sendEntries(cache, congested)) {
                reading = true;
                node.catchUpReads.submitJob(this::sendEntriesFromDisk);
            }
        }
    }

    private boolean isOverBudget() {
        return source.isRateLimited() && !node.catchUpBudget.hasCapacity();
    }

    private void sendEntriesFromDisk(Runnable completion) {
        long firstIndex = progress.getSentIndex() + 1;
        Runnable finish = () -> {
            reading = false;
            group.requestFlush();
            completion.run();
        };
        if (!isReachable() || needsSnapshot() || firstIndex > log.getLastIndex() || isOverBudget()) {
            finish.run();
            return;
        }
        node.incrementCounter(Counter.CATCH_UP_READS);
        int readBytes = source.getAppendsPerRead() * node.settings.flow().maxAppendBytes();
        log.getStore().readRecords(firstIndex, readBytes, entries -> {
            if (isReachable() && firstIndex == progress.getSentIndex() + 1) {
                boolean congested = !node.outbox.isWritable(peer);
                for (int count = congested ? 1 : source.getAppendsPerRead(); count > 0; count--) {
                    sendEntries(
                            index -> index - firstIndex < entries.size()
                                    ? entries.get((int) (index - firstIndex))
                                    : null,
                            congested);
                }
            }
            finish.run();
        });
    }

    /** Sends one append with the next entries that {@code entryByIndex} has, and returns whether it had any. */
    private boolean sendEntries(LongFunction<@Nullable EntryRecord> entryByIndex, boolean congested) {
        long firstIndex = progress.getSentIndex() + 1;
        long availableCount = source.getSendLimit() - progress.getSentIndex();
        EntryRecord entry = availableCount > 0 ? entryByIndex.apply(firstIndex) : null;
        if (entry == null) {
            return false;
        }
        MessageWriter writer = node.outbox.getWriter(peer);
        addAppend(writer);
        int maxBytes = congested ? CONGESTED_APPEND_BYTES : node.settings.flow().maxAppendBytes();
        int entryCount = 0;
        int byteCount = 0;
        while (entry != null) {
            writer.addEntry(entry);
            entryCount++;
            byteCount += entry.getRecordBytes();
            entry = entryCount < availableCount && byteCount < maxBytes
                    ? entryByIndex.apply(firstIndex + entryCount)
                    : null;
        }
        if (source.isRateLimited()) {
            node.catchUpBudget.takeBytes(byteCount);
        }
        onAppendSent(entryCount, byteCount);
        node.outbox.sendBatchIfFull(peer);
        return true;
    }

    private Append addAppend(MessageWriter writer) {
        Append append = writer.addAppend(group.getGroupId(), log.getTerm())
                .setPreviousIndex(progress.getSentIndex())
                .setPreviousTerm(log.getStore().getTerm(progress.getSentIndex()))
                .setCommitIndex(log.getCommitIndex())
                .setRewindCount(progress.getRewindCount())
                .setReadSequence(progress.getReadSequence());
        source.onAppendAdded(append);
        return append;
    }

    private void onAppendSent(int entryCount, int entryBytes) {
        progress.onSent(entryCount, entryBytes, log.getCommitIndex());
        probeRequested = false;
        sentSinceTick = true;
    }
}
