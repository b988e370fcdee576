package io.callswitch.calls;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Estimate;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireWriter;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The effect of one action, which belongs in one log entry.
 *
 * @param eventBlock the encoded events in journal order, each after its length as a varint
 * @param changes every affected call, equal to what {@link CallReducer} derives. The sources of a join or split precede
 *     its targets, and a join also lists a source of another shard
 * @param directives what the trunks must be told once the entry is committed
 * @param unconfirmedLegs the legs whose trunks may hold earlier signals, which could change the action or which it would discard
 * @param estimate what a later correction of the action's estimated bills needs, or null if it has none that can be corrected
 * @param result a command's response, or the default instance for any other action
 */
public record Transition(
        ByteString eventBlock,
        int eventCount,
        List<ChangedCall> changes,
        List<LegDirective> directives,
        List<WireLeg> unconfirmedLegs,
        @Nullable Estimate estimate,
        CommandResult result) {
    public static final Transition EMPTY = new Transition(
            ByteString.EMPTY,
            0,
            List.of(),
            List.of(),
            List.of(),
            /* estimate= */ null,
            CommandResult.getDefaultInstance());

    /** Returns a transition that only publishes the events of {@code previous}, and then {@code event}. */
    public static Transition ofEvents(Transition previous, Event event) {
        var block = new WireWriter(event.getSerializedSize());
        block.appendDelimited(event.toByteString());
        return new Transition(
                ByteString.copyFrom(
                        previous.eventBlock.concat(block.toByteString()).toByteArray()),
                previous.eventCount + 1,
                List.of(),
                List.of(),
                List.of(),
                /* estimate= */ null,
                CommandResult.getDefaultInstance());
    }

    public Transition withoutEstimate() {
        return new Transition(
                eventBlock, eventCount, changes, directives, unconfirmedLegs, /* estimate= */ null, result);
    }

    public Transition withChanges(List<ChangedCall> newChanges) {
        return new Transition(eventBlock, eventCount, newChanges, directives, unconfirmedLegs, estimate, result);
    }
}
