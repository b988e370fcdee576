package io.callswitch.shard.owner;

import io.callswitch.calls.Transition;
import io.callswitch.shard.state.NewOutcome;
import io.callswitch.shard.state.WireEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in flight, with what its owner does once it is applied. */
final class Proposal {
    final long logIndex;
    final long timeMicros;
    final WireEntry entry;
    final Transition transition;
    final @Nullable NewOutcome outcome;

    private @Nullable Callback firstCallback;
    private @Nullable List<Callback> laterCallbacks;

    Proposal(long logIndex, long timeMicros, WireEntry entry, Transition transition, @Nullable NewOutcome outcome) {
        this.logIndex = logIndex;
        this.timeMicros = timeMicros;
        this.entry = entry;
        this.transition = transition;
        this.outcome = outcome;
    }

    void addCallback(Callback callback) {
        if (firstCallback == null) {
            firstCallback = callback;
            return;
        }
        if (laterCallbacks == null) {
            laterCallbacks = new ArrayList<>();
        }
        laterCallbacks.add(callback);
    }

    void runCallbacks(boolean applied) {
        if (firstCallback != null) {
            firstCallback.onFinished(applied);
        }
        if (laterCallbacks != null) {
            laterCallbacks.forEach(callback -> callback.onFinished(applied));
        }
    }

    interface Callback {
        /** {@code applied} is false if the epoch ended first. */
        void onFinished(boolean applied);
    }
}
