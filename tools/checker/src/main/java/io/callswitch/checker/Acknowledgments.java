package io.callswitch.checker;

import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** The single calls that one consumer has acknowledged. Thread-safe. */
final class Acknowledgments {
    private static final int MAX_CALL_COUNT = 100_000;

    private final SequencedMap<String, CallAck> calls = new LinkedHashMap<>();
    private long connectionNumber;
    private volatile boolean hasCallAcks;

    /** Returns the number of the new connection. */
    synchronized long startConnection() {
        return ++connectionNumber;
    }

    synchronized void addCallAck(String callId, long sequence, boolean confirmed) {
        hasCallAcks = true;
        CallAck ack = calls.getOrDefault(callId, new CallAck(0, 0, 0));
        long sentSequence = Math.max(ack.sentSequence, sequence);
        calls.putLast(
                callId,
                confirmed && sequence > ack.confirmedSequence
                        ? new CallAck(sentSequence, sequence, connectionNumber)
                        : new CallAck(sentSequence, ack.confirmedSequence, ack.confirmedOnConnection));
        if (calls.size() > MAX_CALL_COUNT) {
            calls.pollFirstEntry();
        }
    }

    boolean hasCallAcks() {
        return hasCallAcks;
    }

    /** Returns whether a stream may omit {@code event}, because an acknowledgment of it may have been saved. */
    synchronized boolean permitsOmission(EventSummary event) {
        CallAck ack = calls.get(event.callId());
        return ack != null && event.sequence() <= ack.sentSequence;
    }

    /** Returns whether an acknowledgment of {@code event} was confirmed before connection {@code number} began. */
    synchronized boolean forbidsDelivery(@Nullable EventSummary event, long number) {
        if (event == null) {
            return false;
        }
        CallAck ack = calls.get(event.callId());
        return ack != null && event.sequence() <= ack.confirmedSequence && ack.confirmedOnConnection < number;
    }

    private record CallAck(long sentSequence, long confirmedSequence, long confirmedOnConnection) {}
}
