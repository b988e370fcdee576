package io.callswitch.shard.state;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.CallIds;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** An owner's view of its calls: the applied state plus the entries in flight. */
public final class ProposedCalls {
    private final CallTable appliedCalls;
    /** Each call after the last of its entries in flight. */
    private final Long2ObjectOpenHashMap<WireCall> calls = new Long2ObjectOpenHashMap<>(4);

    private final Long2LongOpenHashMap conferences = new Long2LongOpenHashMap();

    public ProposedCalls(CallTable appliedCalls) {
        this.appliedCalls = appliedCalls;
    }

    /** The result is valid until the next entry is applied. */
    public @Nullable WireCall findCall(long number) {
        WireCall proposed = calls.isEmpty() ? null : calls.get(number);
        if (proposed != null) {
            return proposed;
        }
        CallRecord applied = appliedCalls.findCall(number);
        return applied == null ? null : applied.wrapState();
    }

    /** The same as {@link CallTable#resolveCallNumber}, after the entries in flight. */
    public long resolveCallNumber(String targetId) {
        long proposedNumber = CallIds.isConferenceId(targetId) ? conferences.get(CallIds.parseCallNumber(targetId)) : 0;
        return proposedNumber != 0 ? proposedNumber : appliedCalls.resolveCallNumber(targetId);
    }

    /** Returns the new states, for {@link #removeChanges}. */
    public WireCall[] addChanges(List<ChangedCall> changes) {
        var states = new WireCall[changes.size()];
        for (int index = 0; index < states.length; index++) {
            ChangedCall change = changes.get(index);
            WireCall call = change.call();
            states[index] = call;
            calls.put(call.getNumber(), call);
            if (change.created() && call.isConference()) {
                conferences.put(CallIds.parseCallNumber(call.getConferenceId()), call.getNumber());
            }
        }
        return states;
    }

    /** Forgets the oldest entry in flight. */
    @SuppressWarnings("ReferenceEquality") // A later entry in flight has another instance.
    public void removeChanges(WireEntry entry, WireCall[] states) {
        for (int index = 0; index < states.length; index++) {
            WireChange change = entry.getChange(index);
            if (calls.get(change.number()) == states[index]) {
                calls.remove(change.number());
            }
            if (change.created() && states[index].isConference()) {
                conferences.remove(CallIds.parseCallNumber(states[index].getConferenceId()), change.number());
            }
        }
    }
}
