package io.callswitch.client.transport;

import io.callswitch.client.model.CallswitchException;
import tools.jackson.databind.JsonNode;

/** One transmission of a request to one node, which ends at most once. Confined to one event loop. */
abstract class Attempt {
    final Endpoint endpoint;
    final long startNanos = System.nanoTime();
    private Runnable cleanup = () -> {};
    private boolean done;
    private boolean cancelled;

    Attempt(Endpoint endpoint) {
        this.endpoint = endpoint;
    }

    abstract void onSuccess(JsonNode body);

    abstract void onFailure(CallswitchException failure);

    /** Sets what releases the attempt's resources. It runs before the outcome is reported. */
    final void setCleanup(Runnable cleanup) {
        this.cleanup = cleanup;
    }

    final void complete(int status, JsonNode body) {
        if (status / 100 != 2) {
            fail(CallswitchException.fromResponse(status, body));
        } else if (tryFinish()) {
            onSuccess(body);
        }
    }

    final void fail(CallswitchException failure) {
        if (tryFinish()) {
            onFailure(failure);
        }
    }

    /** Ends the attempt without reporting an outcome. */
    final void cancel() {
        cancelled = !done;
        tryFinish();
    }

    final boolean isDone() {
        return done;
    }

    final boolean isCancelled() {
        return cancelled;
    }

    private boolean tryFinish() {
        if (done) {
            return false;
        }
        done = true;
        cleanup.run();
        return true;
    }
}
