package io.callswitch.shard.owner.task;

import io.callswitch.protocol.Problem;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A command, signal or read at its owner. Its handler starts over each time that it runs. */
public final class RequestTask implements Task, Attempt {
    private final Attempt attempt;
    private final Consumer<RequestTask> handler;
    private ShardRequest request;
    private long joinStartedAtMicros;
    private long firstRunMicros;

    public RequestTask(Attempt attempt, Consumer<RequestTask> handler) {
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
        attempt.sendReply(reply);
    }

    @Override
    public void sendRedirect() {
        attempt.sendRedirect();
    }

    @Override
    public @Nullable Problem getSplitRefusal() {
        return attempt.getSplitRefusal();
    }

    /** Makes a following command address the call {@code callId} of the same shard. */
    public void setTarget(String callId) {
        request = request.withTarget(new Reply.Forward(callId, /* appliedVersion= */ 0));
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

    @Override
    public void run() {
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
