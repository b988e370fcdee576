package io.callswitch.shard.state;

import io.callswitch.calls.ChangedCall;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.Transition;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.shard.proto.CallChange;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.SavedOutcome;
import io.callswitch.shard.proto.ShardEntry;
import java.util.List;

/** Encodes the entries of all of a node's shards in one buffer. The caller uses its methods in their order here. */
public final class EntryEncoder {
    private static final int INITIAL_BYTES = 4096;

    private final WireWriter output = new WireWriter(INITIAL_BYTES);

    /** {@code publishedIndex} is 0 if it has not advanced. */
    public void beginEntry(long clockMicros, long publishedIndex) {
        output.clear();
        output.writeVarint(ShardEntry.FORMAT_VERSION_FIELD_NUMBER, ShardFormat.FORMAT_VERSION);
        output.writeFixed64(ShardEntry.CLOCK_MICROS_FIELD_NUMBER, clockMicros);
        output.writeVarint(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER, publishedIndex);
    }

    public void addOutcome(NewOutcome outcome) {
        int start = output.beginMessage(ShardEntry.OUTCOME_FIELD_NUMBER);
        output.writeFixed64(SavedOutcome.KEY_FIELD_NUMBER, outcome.key());
        output.writeVarint(SavedOutcome.FINGERPRINT_FIELD_NUMBER, Integer.toUnsignedLong(outcome.fingerprint()));
        output.writeVarint(SavedOutcome.CALL_NUMBER_FIELD_NUMBER, outcome.callNumber());
        output.writeVarint(SavedOutcome.CONFERENCE_NUMBER_FIELD_NUMBER, outcome.conferenceNumber());
        switch (outcome.kind()) {
            case CREATION ->
                output.writeExplicitVarint(SavedOutcome.CREATION_ID_TIME_MICROS_FIELD_NUMBER, outcome.idTimeMicros());
            case SUCCESS -> output.writeContent(SavedOutcome.RESULT_FIELD_NUMBER, outcome.body());
            case REJECTION -> output.writeContent(SavedOutcome.REJECTION_FIELD_NUMBER, outcome.body());
        }
        output.writeVarint(SavedOutcome.APPLICATION_KEY_FIELD_NUMBER, Integer.toUnsignedLong(outcome.applicationKey()));
        if (outcome.kind() != NewOutcome.Kind.CREATION && outcome.idTimeMicros() != RequestIds.NO_TIME) {
            output.writeVarint(SavedOutcome.COMMAND_ID_TIME_MILLIS_FIELD_NUMBER, outcome.idTimeMicros() / 1000);
        }
        output.endContent(start);
    }

    /** Adds the changed calls, which must all be of the entry's shard. The sources of a created call precede it. */
    public void addChanges(List<ChangedCall> changes, boolean adopted) {
        for (int index = 0; index < changes.size(); index++) {
            ChangedCall change = changes.get(index);
            WireCall call = change.call();
            int start = output.beginMessage(ShardEntry.CHANGES_FIELD_NUMBER);
            output.writeVarint(CallChange.NUMBER_FIELD_NUMBER, call.getNumber());
            if (change.patch() == null || adopted) {
                output.writeMessage(CallChange.STATE_FIELD_NUMBER, call);
            } else {
                output.writeContent(CallChange.PATCH_FIELD_NUMBER, change.patch());
                output.writeVarint(CallChange.STATE_SIZE_FIELD_NUMBER, call.getSizeBytes());
            }
            output.writeBoolean(CallChange.CREATED_FIELD_NUMBER, change.created());
            if (change.deadlineChanged() || adopted) {
                output.writeFixed64(CallChange.DEADLINE_MICROS_FIELD_NUMBER, call.getNextDeadlineMicros());
            }
            output.writeBoolean(CallChange.HAS_DIRECTIVES_FIELD_NUMBER, change.hasDirectives());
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

    public WireEntry finishEntry(Control control, Transition transition) {
        if (control.getSerializedSize() > 0) {
            output.writeMessage(ShardEntry.CONTROL_FIELD_NUMBER, control);
        }
        if (transition.eventCount() > 0) {
            output.writeVarint(ShardEntry.EVENT_COUNT_FIELD_NUMBER, transition.eventCount());
            output.writeContent(ShardEntry.EVENT_BLOCK_FIELD_NUMBER, transition.eventBlock());
        }
        return new WireEntry(
                new WireMessage(output.toByteArray(), 0, output.getSizeBytes(), WireEntry.LAST_FIELD), control);
    }
}
