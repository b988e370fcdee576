package io.callswitch.shard.owner;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.Transition;
import io.callswitch.shard.state.WireEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in flight, with what its owner does once it is applied. */
final class Proposal {
    final WireEntry entry;
    final long timeMicros;
    final List<ChangedCall> changes;
    final List<LegDirective> directives;
    final long retainedBytes;
    long logIndex;

    @Nullable
    Proposal next;

    private @Nullable Callback firstCallback;
    private @Nullable List<Callback> laterCallbacks;

    Proposal(WireEntry entry, long timeMicros, Transition transition) {
        this.entry = entry;
        this.timeMicros = timeMicros;
        this.changes = transition.changes();
        this.directives = transition.directives();
        this.retainedBytes = InFlightBudget.estimateBytes(transition);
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
