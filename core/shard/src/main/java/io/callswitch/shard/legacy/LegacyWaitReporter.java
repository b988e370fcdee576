package io.callswitch.shard.legacy;

import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;

/**
 * Adds {@code wait_micros} to a command's reply. An entry node of release 0.3.0 refuses new calls by the latency of its commands, less
 * that wait for a trunk or a lock.
 */
public final class LegacyWaitReporter implements Attempt {
    private final Attempt attempt;
    private long firstRunMicros = Long.MAX_VALUE;
    private long waitMicros;

    public LegacyWaitReporter(Attempt attempt) {
        this.attempt = attempt;
    }

    public static CommandResult removeWait(CommandResult result) {
        return result.getWaitMicros() == 0
                ? result
                : result.toBuilder().clearWaitMicros().build();
    }

    /** A request runs again only after it has waited. */
    public void recordRun(long nowMicros) {
        firstRunMicros = Math.min(firstRunMicros, nowMicros);
        waitMicros = nowMicros - firstRunMicros;
    }

    @Override
    public ShardRequest getRequest() {
        return attempt.getRequest();
    }

    @Override
    public void sendReply(Reply reply) {
        attempt.sendReply(
                waitMicros > 0 && reply instanceof Reply.Succeeded(CommandResult result)
                        ? new Reply.Succeeded(
                                result.toBuilder().setWaitMicros(waitMicros).build())
                        : reply);
    }

    @Override
    public void sendRedirect() {
        attempt.sendRedirect();
    }
}
