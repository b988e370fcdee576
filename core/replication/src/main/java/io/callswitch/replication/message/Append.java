package io.callswitch.replication.message;

import io.callswitch.storage.EntryRecord;

/** The entries that follow the previous index in the leader's log, as the records of its write-ahead log. */
public final class Append extends MessageView {
    static final byte KIND = 1;
    static final int FIXED_BYTES = HEADER_BYTES + 36;

    private static final int PREVIOUS_INDEX_OFFSET = HEADER_BYTES;
    private static final int PREVIOUS_TERM_OFFSET = HEADER_BYTES + 8;
    private static final int COMMIT_INDEX_OFFSET = HEADER_BYTES + 16;
    private static final int READ_SEQUENCE_OFFSET = HEADER_BYTES + 24;
    private static final int REWIND_COUNT_OFFSET = HEADER_BYTES + 32;
    private static final int COMMIT_ONLY_FLAG = 1;
    private static final int RELAYED_FLAG = 2;
    private static final int CONDITIONAL_COMMIT_FLAG = 4;

    private final EntryRecord entry = new EntryRecord();

    Append() {}

    public long getPreviousIndex() {
        return buffer.getLong(offset + PREVIOUS_INDEX_OFFSET);
    }

    public Append setPreviousIndex(long value) {
        buffer.putLong(offset + PREVIOUS_INDEX_OFFSET, value);
        return this;
    }

    public long getPreviousTerm() {
        return buffer.getLong(offset + PREVIOUS_TERM_OFFSET);
    }

    public Append setPreviousTerm(long value) {
        buffer.putLong(offset + PREVIOUS_TERM_OFFSET, value);
        return this;
    }

    public long getCommitIndex() {
        return buffer.getLong(offset + COMMIT_INDEX_OFFSET);
    }

    public Append setCommitIndex(long value) {
        buffer.putLong(offset + COMMIT_INDEX_OFFSET, value);
        return this;
    }

    /** Returns a number that rises for each batch of reads that waits for a confirmation of the leadership. */
    public long getReadSequence() {
        return buffer.getLong(offset + READ_SEQUENCE_OFFSET);
    }

    public Append setReadSequence(long value) {
        buffer.putLong(offset + READ_SEQUENCE_OFFSET, value);
        return this;
    }

    /** Returns how often the sender has rewound, by which it ignores the rejections of earlier appends. */
    public int getRewindCount() {
        return buffer.getInt(offset + REWIND_COUNT_OFFSET);
    }

    public Append setRewindCount(int value) {
        buffer.putInt(offset + REWIND_COUNT_OFFSET, value);
        return this;
    }

    /** Returns whether the message only announces a commit, and gets no reply unless it is rejected. */
    public boolean isCommitOnly() {
        return hasFlag(COMMIT_ONLY_FLAG);
    }

    public Append markCommitOnly() {
        addFlag(COMMIT_ONLY_FLAG);
        return this;
    }

    /** Returns whether the entries through the commit index are committed only once the receiver has synced them. */
    public boolean isCommitConditional() {
        return hasFlag(CONDITIONAL_COMMIT_FLAG);
    }

    public Append markCommitConditional() {
        addFlag(CONDITIONAL_COMMIT_FLAG);
        return this;
    }

    /** Returns whether the sender is a follower, which sends only committed entries. */
    public boolean isRelayed() {
        return hasFlag(RELAYED_FLAG);
    }

    public Append markRelayed() {
        addFlag(RELAYED_FLAG);
        return this;
    }

    public int getEntryBytes() {
        return getMessageBytes() - FIXED_BYTES;
    }

    /** Returns whether every record matches the checksum that its leader computed. */
    public boolean hasIntactEntries() {
        int entryBytes = getEntryBytes();
        for (int position = 0; position < entryBytes; position += entry.getRecordBytes()) {
            if (!getEntryAt(position).isIntact(entryBytes - position)) {
                return false;
            }
        }
        return true;
    }

    /** Returns the record that starts {@code position} bytes into the entries. It is valid until the next call. */
    public EntryRecord getEntryAt(int position) {
        return entry.wrap(buffer, offset + FIXED_BYTES + position);
    }
}
