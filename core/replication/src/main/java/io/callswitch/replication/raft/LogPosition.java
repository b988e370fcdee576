package io.callswitch.replication.raft;

/** The end of a log, ordered as Raft orders logs in an election. */
record LogPosition(long term, long index) {
    boolean isBefore(LogPosition other) {
        return term < other.term || (term == other.term && index < other.index);
    }
}
