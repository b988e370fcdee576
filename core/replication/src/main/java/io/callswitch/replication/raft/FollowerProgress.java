package io.callswitch.replication.raft;

import io.callswitch.replication.message.AppendReply;

/** What the sender of a log knows about one receiver: how far it has sent, and what the receiver has confirmed. It does no I/O. */
public final class FollowerProgress {
    /** The last index that was sent, or from which the next probe starts. */
    private long sentIndex;

    /** The last index that the receiver has synced, and that matches the sender's log. */
    private long matchIndex;

    /** Identifies the appends since the last rewind, so that the rejections of earlier ones cause no second rewind. */
    private int rewindCount = 1;

    /** The size of the sent entries after {@link #windowStartIndex}, taking those of a partial reply as equal in size. */
    private long windowBytes;

    private long windowStartIndex;
    private long sentCommitIndex;
    private long sentConditionalCommitIndex;
    private long confirmedCommitIndex;
    private long readSequence;
    private long confirmedReadSequence;
    private boolean replied;
    private boolean lagging = true;
    private boolean partial;
    private boolean refusing;

    /** Assumes that the receiver holds the log through {@code sentIndex}. If it does not, it rejects the first append. */
    FollowerProgress(long sentIndex) {
        this.sentIndex = sentIndex;
        this.windowStartIndex = sentIndex;
    }

    public long getSentIndex() {
        return sentIndex;
    }

    long getMatchIndex() {
        return matchIndex;
    }

    long getConfirmedCommitIndex() {
        return confirmedCommitIndex;
    }

    int getRewindCount() {
        return rewindCount;
    }

    long getInFlightBytes() {
        return windowBytes;
    }

    long getReadSequence() {
        return readSequence;
    }

    long getConfirmedReadSequence() {
        return confirmedReadSequence;
    }

    boolean hasReplied() {
        return replied;
    }

    /** Returns true unless the receiver has reported, on its current connection, that its state machine has caught up. */
    boolean isLagging() {
        return lagging;
    }

    /** Returns whether the receiver is lagging only because it lacks old data outside the log. */
    boolean isPartial() {
        return partial;
    }

    /** Returns whether the latest reply says that the receiver drops entries. Probes continue, and show when that ends. */
    boolean isRefusing() {
        return refusing;
    }

    /** Returns whether a sent entry is committed, and the receiver has not been told. */
    boolean hasUnsentCommitIndex(long commitIndex) {
        return sentCommitIndex < Math.min(commitIndex, sentIndex);
    }

    /** Returns whether a conditional commit index covers {@code commitIndex}, and the receiver's syncs are at most one entry behind. */
    boolean willCommitUnaided(long commitIndex) {
        return commitIndex <= sentConditionalCommitIndex && matchIndex >= commitIndex - 1;
    }

    /** Returns whether {@code index} is higher than any conditional commit index that was sent. */
    boolean raiseConditionalCommitIndex(long index) {
        boolean raised = index > sentConditionalCommitIndex;
        sentConditionalCommitIndex = Math.max(sentConditionalCommitIndex, index);
        return raised;
    }

    /** Returns whether the receiver has caught up, and has confirmed both indexes and the latest read sequence. */
    boolean hasConfirmed(long lastIndex, long commitIndex) {
        return !lagging
                && !refusing
                && matchIndex >= lastIndex
                && confirmedCommitIndex >= commitIndex
                && confirmedReadSequence >= readSequence;
    }

    void setReadSequence(long readSequence) {
        this.readSequence = readSequence;
    }

    void onSent(int entryCount, int byteCount, long commitIndex) {
        sentIndex += entryCount;
        windowBytes += byteCount;
        sentCommitIndex = Math.min(commitIndex, sentIndex);
    }

    /** Discards the appends that were in flight on the previous connection. */
    void onReconnected() {
        lagging = true;
        partial = false;
        rewindTo(sentIndex);
    }

    /** Takes a reply, which may be late or repeated. Returns whether it caused a rewind. */
    boolean handleReply(AppendReply reply) {
        confirmedReadSequence = Math.max(confirmedReadSequence, reply.getReadSequence());
        refusing = reply.isRefusing();
        if (!reply.isRejected()) {
            handleAcknowledgment(reply);
        } else if (reply.getRewindCount() == rewindCount) {
            matchIndex = Math.min(matchIndex, reply.getIndex());
            rewindTo(reply.getIndex());
            return true;
        }
        return false;
    }

    private void handleAcknowledgment(AppendReply reply) {
        long index = reply.getIndex();
        replied = true;
        lagging = reply.isLagging();
        partial = reply.isPartial();
        confirmedCommitIndex = reply.getCommitIndex();
        matchIndex = Math.max(matchIndex, index);
        sentIndex = Math.max(sentIndex, index);
        if (index > windowStartIndex) {
            windowBytes = windowBytes * (sentIndex - index) / (sentIndex - windowStartIndex);
            windowStartIndex = index;
        }
    }

    private void rewindTo(long index) {
        rewindCount++;
        sentConditionalCommitIndex = 0;
        sentIndex = index;
        windowBytes = 0;
        windowStartIndex = index;
    }
}
