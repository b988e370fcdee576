package io.callswitch.shard.owner.task;

import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.function.Consumer;

/** A command, signal or read at its owner. Its handler starts over each time that it runs. */
public final class RequestTask implements Task, Attempt {
    private final SwitchContext node;

    private final Attempt attempt;
    private final ShardRequest request;
    private final Consumer<RequestTask> handler;
    private long joinStartedAtMicros;
    private long firstRunMicros;
    private long waitStartMicros = Long.MAX_VALUE;
    private long waitMicros;

    public RequestTask(SwitchContext node, Attempt attempt, Consumer<RequestTask> handler) {
        this.node = node;

        this.request = attempt.getRequest();
        this.attempt = attempt;
        this.handler = handler;
    }

    @Override
    public ShardRequest getRequest() {
        return request;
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

    /** Returns the {@code nowMicros} of the first call, so that a restarted join keeps its age. */
    public long assignJoinStart(long nowMicros) {
        if (joinStartedAtMicros == 0) {
            joinStartedAtMicros = nowMicros;
        }
        return joinStartedAtMicros;
    }

    /** Returns the {@code nowMicros} of the first call, so that a command waits only for the signals that preceded it. */
    public long assignFirstRun(long nowMicros) {
        if (firstRunMicros == 0) {
            firstRunMicros = nowMicros;
        }
        return Math.min(firstRunMicros, nowMicros);
    }

    /** Extends the reply's {@code wait_micros} until now. A request runs again only after it has waited. */
    public void recordRun() {
        long nowMicros = node.getMonotonicMicros();
        waitStartMicros = Math.min(waitStartMicros, nowMicros);
        waitMicros = nowMicros - waitStartMicros;
    }

    @Override
    public void run() {
        recordRun();
        handler.accept(this);
    }

    @Override
    public long getCallNumber() {
        return request.getTargetNumber();
    }

    @Override
    public void onNotServed() {
        sendRedirect();
    }

    @Override
    public void onRefused(Problem refusal) {
        sendFailure(refusal);
    }
}
