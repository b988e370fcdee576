package io.callswitch.shard.owner;

import io.callswitch.shard.proto.Failure;
import io.callswitch.shard.proto.Request;
import io.callswitch.shard.routing.Attempt;
import java.util.function.Consumer;

/** A command, signal or read at its owner. Its handler starts over each time that it runs. */
final class RequestTask implements Task {
    private final Attempt attempt;
    private final Consumer<RequestTask> handler;
    private long joinStartedAtMicros;

    RequestTask(Attempt attempt, Consumer<RequestTask> handler) {
        this.attempt = attempt;
        this.handler = handler;
    }

    Attempt getAttempt() {
        return attempt;
    }

    Request getRequest() {
        return attempt.getRequest();
    }

    /** Returns the {@code nowMicros} of the first call, so that a restarted join keeps its age. */
    long assignJoinStart(long nowMicros) {
        if (joinStartedAtMicros == 0) {
            joinStartedAtMicros = nowMicros;
        }
        return joinStartedAtMicros;
    }

    @Override
    public void run() {
        handler.accept(this);
    }

    @Override
    public void onNotServed() {
        attempt.sendRedirect();
    }

    @Override
    public void onRefused(Failure refusal) {
        attempt.sendFailure(refusal);
    }
}
