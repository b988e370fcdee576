package io.callswitch.server.commands;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.LatencyHistogram;

/**
 * The times until the replies to the commands that entered at this node.
 *
 * @param served omits {@code call_offline}, whose fixed timeout says nothing about the load
 */
public record CommandLatencies(LatencyHistogram all, LatencyHistogram served) {
    public CommandLatencies() {
        this(new LatencyHistogram(), new LatencyHistogram());
    }

    void recordReply(Result<?> result, long durationMicros) {
        all.recordDuration(durationMicros, 1);
        if (!(result instanceof Result.Failure<?> failure && failure.problem().code() == ErrorCode.CALL_OFFLINE)) {
            served.recordDuration(durationMicros, 1);
        }
    }
}
