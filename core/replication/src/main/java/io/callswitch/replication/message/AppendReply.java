package io.callswitch.replication.message;

/** A follower's progress. */
public final class AppendReply extends MessageView {
    static final byte KIND = 2;
    static final int FIXED_BYTES = HEADER_BYTES + 28;

    private static final int INDEX_OFFSET = HEADER_BYTES;
    private static final int COMMIT_INDEX_OFFSET = HEADER_BYTES + 8;
    private static final int READ_SEQUENCE_OFFSET = HEADER_BYTES + 16;
    private static final int REWIND_COUNT_OFFSET = HEADER_BYTES + 24;
    private static final int REJECTED_FLAG = 1;
    private static final int LAGGING_FLAG = 2;
    private static final int REFUSING_FLAG = 4;
    private static final int PARTIAL_FLAG = 8;

    AppendReply() {}

    /** Returns the last synced index that matches the leader's log, or in a rejection, the next previous index. */
    public long getIndex() {
        return buffer.getLong(offset + INDEX_OFFSET);
    }

    public AppendReply setIndex(long value) {
        buffer.putLong(offset + INDEX_OFFSET, value);
        return this;
    }

    public long getCommitIndex() {
        return buffer.getLong(offset + COMMIT_INDEX_OFFSET);
    }

    public AppendReply setCommitIndex(long value) {
        buffer.putLong(offset + COMMIT_INDEX_OFFSET, value);
        return this;
    }

    public long getReadSequence() {
        return buffer.getLong(offset + READ_SEQUENCE_OFFSET);
    }

    public AppendReply setReadSequence(long value) {
        buffer.putLong(offset + READ_SEQUENCE_OFFSET, value);
        return this;
    }

    /** Returns the rewind count of the rejected append. */
    public int getRewindCount() {
        return buffer.getInt(offset + REWIND_COUNT_OFFSET);
    }

    public AppendReply setRewindCount(int value) {
        buffer.putInt(offset + REWIND_COUNT_OFFSET, value);
        return this;
    }

    /** Returns whether the follower lacks the append's previous entry. */
    public boolean isRejected() {
        return hasFlag(REJECTED_FLAG);
    }

    public AppendReply markRejected() {
        addFlag(REJECTED_FLAG);
        return this;
    }

    /** Returns whether the follower's state machine is still catching up. */
    public boolean isLagging() {
        return hasFlag(LAGGING_FLAG);
    }

    public AppendReply markLagging() {
        addFlag(LAGGING_FLAG);
        return this;
    }

    /** Returns whether the follower drops entries for now, so that sending them would only load the link. */
    public boolean isRefusing() {
        return hasFlag(REFUSING_FLAG);
    }

    public AppendReply markRefusing() {
        addFlag(REFUSING_FLAG);
        return this;
    }

    /** Returns whether the follower is lagging only because it lacks old data outside the log. Release 0.3.0 ignores this flag. */
    public boolean isPartial() {
        return hasFlag(PARTIAL_FLAG);
    }

    public AppendReply markPartial() {
        addFlag(PARTIAL_FLAG);
        return this;
    }
}
