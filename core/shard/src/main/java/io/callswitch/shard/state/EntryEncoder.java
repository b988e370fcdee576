package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.Transition;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.ShardEntry;
import java.util.List;

/** Encodes the entries of all of a node's shards in one buffer. The caller uses its methods in their order here. */
public final class EntryEncoder {
    private static final int INITIAL_BYTES = 4096;

    private final WireWriter output = new WireWriter(INITIAL_BYTES);
    private final WireWriter eventBuffer = new WireWriter(INITIAL_BYTES);

    /** Returns the buffer for the events of the next entry. */
    public WireWriter getEventBuffer() {
        return eventBuffer;
    }

    /** {@code publishedIndex} is 0 if it has not advanced. */
    public void beginEntry(long clockMicros, long publishedIndex) {
        output.clear();
        output.writeVarint(ShardEntry.FORMAT_VERSION_FIELD_NUMBER, ShardFormat.FORMAT_VERSION);
        output.writeFixed64(ShardEntry.CLOCK_MICROS_FIELD_NUMBER, clockMicros);
        output.writeVarint(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER, publishedIndex);
    }

    public void addOutcome(NewOutcome outcome) {
        int start = output.beginMessage(ShardEntry.OUTCOME_FIELD_NUMBER);
        outcome.writeOutcome(output);
        output.endContent(start);
    }

    /** Adds the changed calls, which must all be of the entry's shard. The sources of a created call precede it. */
    public void addChanges(List<ChangedCall> changes, boolean adopted) {
        for (int index = 0; index < changes.size(); index++) {
            int start = output.beginMessage(ShardEntry.CHANGES_FIELD_NUMBER);
            WireChange.writeChange(output, changes.get(index), adopted);
            output.endContent(start);
        }
    }

    public void addReleases(List<LegDirective> directives, long clockMicros) {
        for (int index = 0; index < directives.size(); index++) {
            LegDirective directive = directives.get(index);
            if (directive.release()) {
                int start = output.beginMessage(ShardEntry.RELEASES_FIELD_NUMBER);
                output.writeFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER, LegLocations.toLegKey(directive.legId()));
                output.writeFixed64(PendingRelease.CREATED_AT_MICROS_FIELD_NUMBER, clockMicros);
                output.writeString(PendingRelease.TRUNK_FIELD_NUMBER, directive.trunk());
                output.writeContent(PendingRelease.DIRECTIVE_FIELD_NUMBER, directive.encoded());
                output.endContent(start);
            }
        }
    }

    public void addReleasedLeg(long legKey) {
        output.writeExplicitVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER, legKey);
    }

    public void addCleanup(Cleanup cleanup) {
        output.writeMessage(ShardEntry.CLEANUP_FIELD_NUMBER, cleanup);
    }

    /** The result is valid until the next entry begins. */
    public ByteString finishEntry(Control control, Transition transition) {
        if (control.getSerializedSize() > 0) {
            output.writeMessage(ShardEntry.CONTROL_FIELD_NUMBER, control);
        }
        if (transition.eventCount() > 0) {
            output.writeVarint(ShardEntry.EVENT_COUNT_FIELD_NUMBER, transition.eventCount());
            output.writeContent(ShardEntry.EVENT_BLOCK_FIELD_NUMBER, transition.eventBlock());
        }
        return output.toByteString();
    }
}
