package io.callswitch.server.commands;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.runtime.LatencyHistogram;
import java.util.Set;

/**
 * The times until the replies to the commands that entered at this node.
 *
 * @param served omits the waits for an owner, a trunk or a lock, which say nothing about the load
 */
public record CommandLatencies(LatencyHistogram all, LatencyHistogram served) {
    private static final Set<ErrorCode> TIMEOUT_CODES = Set.of(ErrorCode.CALL_OFFLINE, ErrorCode.UNAVAILABLE);

    public CommandLatencies() {
        this(new LatencyHistogram(), new LatencyHistogram());
    }

    void recordReply(Result<CommandResult> result, long durationMicros) {
        all.recordDuration(durationMicros, 1);
        if (!(result instanceof Result.Failure<?> failure
                && TIMEOUT_CODES.contains(failure.problem().code()))) {
            long waitMicros =
                    result instanceof Result.Success<CommandResult>(CommandResult value) ? value.getWaitMicros() : 0;
            served.recordDuration(durationMicros - waitMicros, 1);
        }
    }
}
