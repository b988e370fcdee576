package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.Directives;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.ShardEntry;
import it.unimi.dsi.fastutil.bytes.ByteArrays;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import org.jspecify.annotations.Nullable;

/**
 * An owner's view of its calls: the applied state plus the entries in flight. It writes each entry's effect into the
 * entry, so that no replica has to decode an event.
 */
public final class ProposedCalls {
    private final ShardState state;
    private final Long2ObjectMap<ProposedCall> calls = new Long2ObjectOpenHashMap<>();
    private final Long2LongMap conferences = new Long2LongOpenHashMap();

    public ProposedCalls(ShardState state) {
        this.state = state;
    }

    public @Nullable CallState findCall(long number) {
        ProposedCall proposed = calls.get(number);
        if (proposed != null) {
            return proposed.call;
        }
        CallRecord applied = state.getCalls().findCall(number);
        return applied == null ? null : applied.decodeState();
    }

    /** The same as {@link CallTable#resolveCallNumber}, after the entries in flight. */
    public long resolveCallNumber(String targetId) {
        long proposedNumber = CallIds.isConferenceId(targetId) ? conferences.get(CallIds.parseCallNumber(targetId)) : 0;
        return proposedNumber != 0 ? proposedNumber : state.getCalls().resolveCallNumber(targetId);
    }

    /** Adds the changes and releases of {@code effect} to the next entry, whose clock must be set. */
    public void addEntry(ShardEntry.Builder entry, EntryEffect effect) {
        for (int index = 0; index < effect.calls().size(); index++) {
            entry.addChanges(addCall(effect.calls().get(index), effect, entry.hasAdoptedCallNumber()));
        }
        for (int index = 0; index < effect.events().size(); index++) {
            Event event = effect.events().get(index);
            if (event.getType() == EventType.LEG_HANGUP) {
                Directives.collectChanges(
                        effect.getCall(event),
                        event,
                        (trunk, directive) -> entry.addReleases(PendingRelease.newBuilder()
                                .setTrunk(trunk)
                                .setDirective(directive)
                                .setCreatedAtMicros(entry.getClockMicros())));
            }
        }
    }

    /** Forgets the oldest entry in flight. */
    public void removeEntry(ShardEntry entry) {
        for (int index = 0; index < entry.getChangesCount(); index++) {
            long number = entry.getChanges(index).getNumber();
            ProposedCall proposed = calls.get(number);
            proposed.entryCount--;
            if (proposed.entryCount == 0) {
                calls.remove(number);
            }
            if (!proposed.call.getConferenceId().isEmpty()) {
                conferences.remove(CallIds.parseCallNumber(proposed.call.getConferenceId()), number);
            }
        }
    }

    private CallChange addCall(CallState call, EntryEffect effect, boolean adopted) {
        long number = CallIds.parseCallNumber(call.getCallId());
        var proposed = new ProposedCall(call);
        ProposedCall previous = calls.put(number, proposed);
        proposed.entryCount = previous == null ? 1 : previous.entryCount + 1;
        if (!call.getConferenceId().isEmpty()) {
            conferences.mergeLong(CallIds.parseCallNumber(call.getConferenceId()), number, Math::max);
        }
        CallChange.Builder change = CallChange.newBuilder()
                .setNumber(number)
                .setStateSize(proposed.encoded.length)
                .setStatus(call.getStatus());
        if (effect.createsCall(call)) {
            addParents(change.setCreated(true), effect.events().getFirst());
        }
        ByteString patch;
        if (change.getCreated() || adopted) {
            patch = StatePatch.createPatch(ByteArrays.EMPTY_ARRAY, 0, proposed.encoded);
        } else if (previous != null) {
            patch = StatePatch.createPatch(previous.encoded, previous.encoded.length, proposed.encoded);
        } else {
            patch = state.getCalls().getCall(number).createPatch(proposed.encoded);
        }
        return change.setPatch(patch).build();
    }

    /** If a join or split creates a call, that event is the entry's first. */
    private void addParents(CallChange.Builder change, Event firstEvent) {
        for (RelatedCall source : firstEvent.getSourcesList()) {
            if (state.isLocal(source.getCallId())) {
                change.addParents(CallIds.parseCallNumber(source.getCallId()));
            }
        }
    }

    /** A call after the last of its entries in flight. */
    private static final class ProposedCall {
        final CallState call;
        final byte[] encoded;
        int entryCount;

        ProposedCall(CallState call) {
            this.call = call;
            this.encoded = call.toByteArray();
        }
    }
}
