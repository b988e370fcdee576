package io.callswitch.shard.owner.proposal;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.Transition;
import io.callswitch.shard.owner.budget.InFlightBudget;
import io.callswitch.shard.state.WireEntry;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An entry in flight, with what its owner does once it is applied. */
public final class Proposal {
    public final WireEntry entry;
    public final long timeMicros;
    final List<ChangedCall> changes;
    public final List<LegDirective> directives;
    public final long retainedBytes;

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

    public void runCallbacks(boolean applied) {
        if (firstCallback != null) {
            firstCallback.onFinished(applied);
        }
        if (laterCallbacks != null) {
            laterCallbacks.forEach(callback -> callback.onFinished(applied));
        }
    }

    public interface Callback {
        /** {@code applied} is false if the epoch ended first. */
        void onFinished(boolean applied);
    }
}
