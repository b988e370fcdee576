package io.callswitch.replication.peer;

import io.callswitch.storage.proto.LogEntry;
import java.util.List;

/** The two messages that every entry needs. {@link LogMessageCodec} gives them a flat format. */
public sealed interface LogMessage {
    int groupId();

    /** Returns the sender's current term. */
    long term();

    /**
     * Entries that follow {@code previousIndex} in the leader's log.
     *
     * @param generation rises each time the leader rewinds, so that it can ignore the rejections of earlier appends
     * @param readRound the latest round of leadership confirmations
     * @param commitOnly whether the message only carries {@code commitIndex}, and gets no reply unless it is rejected
     * @param relayed whether the sender is a follower, which sends only committed entries
     */
    record Append(
            int groupId,
            long term,
            long previousIndex,
            long previousTerm,
            long commitIndex,
            int generation,
            long readRound,
            boolean commitOnly,
            boolean relayed,
            List<LogEntry> entries)
            implements LogMessage {}

    /**
     * A follower's progress.
     *
     * @param index the last synced index that matches the leader's log; if {@code rejected}, the next previous index
     * @param generation that of the rejected append
     * @param lagging whether the sender's state machine is still catching up
     */
    record AppendReply(
            int groupId,
            long term,
            long index,
            long commitIndex,
            int generation,
            long readRound,
            boolean rejected,
            boolean lagging)
            implements LogMessage {}
}
