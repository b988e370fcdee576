package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.ShardEntry;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A {@link ShardEntry} whose call states, patches and events stay encoded in its payload. */
public final class WireEntry {
    private static final WireChange[] NO_CHANGES = {};

    private final long clockMicros;
    private final long publishedIndex;
    private final @Nullable NewOutcome outcome;
    private final WireChange[] changes;
    private final WireReader releaseFields;
    private final @Nullable Cleanup cleanup;
    private final @Nullable Control control;
    private final int eventCount;
    private final long eventBytes;
    private final WireReader eventBlock;
    private final long sizeBytes;

    private WireEntry(WireReader input, @Nullable Control proposedControl, boolean hasEvents) {
        int inputBytes = input.getRemainingBytes();
        ShardFormat.requireFormatVersion((int) input.readVarint(ShardEntry.FORMAT_VERSION_FIELD_NUMBER));
        clockMicros = input.readFixed64(ShardEntry.CLOCK_MICROS_FIELD_NUMBER);
        publishedIndex = input.readVarint(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER);
        WireReader encodedOutcome = input.readContent(ShardEntry.OUTCOME_FIELD_NUMBER);
        outcome = encodedOutcome == null ? null : NewOutcome.readOutcome(encodedOutcome);
        changes = readChanges(input);
        releaseFields = input.readFieldsBefore(ShardEntry.CLEANUP_FIELD_NUMBER);
        cleanup = parseContent(input.readContent(ShardEntry.CLEANUP_FIELD_NUMBER), Cleanup.parser());
        WireReader encodedControl = input.readContent(ShardEntry.CONTROL_FIELD_NUMBER);
        control = encodedControl != null && proposedControl != null
                ? proposedControl
                : parseContent(encodedControl, Control.parser());
        eventCount = (int) input.readVarint(ShardEntry.EVENT_COUNT_FIELD_NUMBER);
        eventBytes = input.readHeader(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
        eventBlock = input.readRange(hasEvents ? eventBytes : 0);
        sizeBytes = inputBytes + (hasEvents ? 0 : eventBytes);
        ShardFormat.requireEnd("ShardEntry", input);
    }

    public static WireEntry wrapPayload(ByteString payload) {
        return new WireEntry(WireReader.wrapContent(payload), null, /* hasEvents= */ true);
    }

    /** Reads an entry that this node encoded with {@code control}. */
    public static WireEntry wrapProposal(ByteString payload, Control control) {
        return new WireEntry(WireReader.wrapContent(payload), control, /* hasEvents= */ true);
    }

    /** Appends the part of {@code payload} that a replica applies, after its length. */
    public static void appendWithoutEvents(WireWriter output, ByteString payload) {
        WireReader entry = WireReader.wrapContent(payload);
        WireReader scanner = entry.copyReader();
        scanner.readFieldsBefore(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
        long eventBytes = scanner.readHeader(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
        scanner.readRange(eventBytes);
        ShardFormat.requireEnd("ShardEntry", scanner);
        long keptBytes = entry.getRemainingBytes() - eventBytes;
        output.appendVarint(keptBytes);
        output.appendRemainder(entry.readRange(keptBytes));
    }

    /** Reads what {@link #appendWithoutEvents} appended. The result's event block is empty. */
    public static WireEntry readWithoutEvents(WireReader input) {
        return new WireEntry(input.readRange(input.readRawVarint()), null, /* hasEvents= */ false);
    }

    public boolean hasControl() {
        return control != null;
    }

    public Control getControl() {
        return control == null ? Control.getDefaultInstance() : control;
    }

    public @Nullable NewOutcome getOutcome() {
        return outcome;
    }

    public int getChangeCount() {
        return changes.length;
    }

    public WireChange getChange(int index) {
        return changes[index];
    }

    public int getEventCount() {
        return eventCount;
    }

    public ByteString getEventBlock() {
        return eventBlock.toByteString();
    }

    long getClockMicros() {
        return clockMicros;
    }

    /** Returns 0 if the published index has not advanced. */
    long getPublishedIndex() {
        return publishedIndex;
    }

    boolean hasReleaseFields() {
        return releaseFields.getRemainingBytes() > 0;
    }

    /** Returns a reader of the new releases and then the keys of the acknowledged ones. */
    WireReader readReleaseFields() {
        return releaseFields.copyReader();
    }

    @Nullable
    Cleanup getCleanup() {
        return cleanup;
    }

    long getEventBytes() {
        return eventBytes;
    }

    /** Returns the size of the payload in the log. */
    long getSizeBytes() {
        return sizeBytes;
    }

    private static WireChange[] readChanges(WireReader input) {
        WireChange[] changes = NO_CHANGES;
        WireReader encoded;
        while ((encoded = input.readContent(ShardEntry.CHANGES_FIELD_NUMBER)) != null) {
            changes = changes.length == 0 ? new WireChange[1] : Arrays.copyOf(changes, changes.length + 1);
            changes[changes.length - 1] = WireChange.readChange(encoded);
        }
        return changes;
    }

    private static <M extends Message> @Nullable M parseContent(@Nullable WireReader content, Parser<M> parser) {
        return content == null ? null : Messages.parseKnownMessage(parser, content.toByteString());
    }
}
