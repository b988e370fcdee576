package io.callswitch.shard.owner;

import io.callswitch.calls.LegDirective;
import io.callswitch.calls.WireCall;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.state.NewOutcome;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in flight, with what its owner does once it is applied. */
final class Proposal {
    final long logIndex;
    final long timeMicros;
    final Control control;

    /** The state of each changed call, in the order of the entry's changes. */
    final WireCall[] calls;

    final List<LegDirective> directives;
    final @Nullable NewOutcome outcome;

    private @Nullable Callback firstCallback;
    private @Nullable List<Callback> laterCallbacks;

    Proposal(
            long logIndex,
            long timeMicros,
            Control control,
            WireCall[] calls,
            List<LegDirective> directives,
            @Nullable NewOutcome outcome) {
        this.logIndex = logIndex;
        this.timeMicros = timeMicros;
        this.control = control;
        this.calls = calls;
        this.directives = directives;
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
