package io.callswitch.feed;

import io.callswitch.calls.LiveCall;
import io.callswitch.protocol.proto.CallState;
import java.util.List;

/**
 * Live calls after the event at {@code offset}, oldest first.
 *
 * @param calls all that match the requested filter, and possibly others
 * @param descendants the calls that the requested filter follows at {@code offset}
 * @param unknownCalls without a filter, the calls that have not ended and whose states were lost on every replica
 */
public record LiveCallsSnapshot(
        long offset, List<LiveCall> calls, Descendants descendants, List<CallState> unknownCalls) {
    public LiveCallsSnapshot(long offset, List<LiveCall> calls, Descendants descendants) {
        this(offset, calls, descendants, List.of());
    }
}
