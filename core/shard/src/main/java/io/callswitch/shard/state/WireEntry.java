package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.Message;
import com.google.protobuf.Parser;
import io.callswitch.calls.Transition;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.Cleanup;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.proto.ShardEntry;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A {@link ShardEntry} whose call states, patches and events stay encoded. Its owner builds it, and the other replicas decode it. */
public final class WireEntry {
    private static final WireChange[] NO_CHANGES = {};

    private final long clockMicros;
    private final long publishedIndex;
    private final @Nullable NewOutcome outcome;
    private final WireChange[] changes;
    private final WireReader releaseFields;
    private final List<TransactionId> finishedTransactions;
    private final @Nullable Cleanup cleanup;
    private final @Nullable JoinStep joinStep;
    private final @Nullable Control control;
    private final int eventCount;
    private final long eventBytes;
    private ByteString eventBlock;
    private long sizeBytes;

    /** Describes a new entry. Every call that {@code transition} changes must be of the entry's shard. */
    public WireEntry(
            long clockMicros,
            Transition transition,
            @Nullable NewOutcome outcome,
            @Nullable JoinStep joinStep,
            Control control,
            Bookkeeping bookkeeping) {
        this.clockMicros = clockMicros;
        this.outcome = outcome;
        this.joinStep = joinStep;
        this.control = control.equals(Control.getDefaultInstance()) ? null : control;
        publishedIndex = bookkeeping.publishedIndex();
        changes = new WireChange[transition.changes().size()];
        for (int index = 0; index < changes.length; index++) {
            changes[index] = WireChange.describeChange(transition.changes().get(index), control.hasAdoptedCallNumber());
        }
        releaseFields =
                PendingReleases.encodeFields(transition.directives(), bookkeeping.releasedLegKeys(), clockMicros);
        finishedTransactions = bookkeeping.finishedTransactions();
        cleanup = bookkeeping.cleanup();
        eventCount = transition.eventCount();
        eventBlock = transition.eventBlock();
        eventBytes = eventBlock.size();
    }

    private WireEntry(WireReader input, boolean hasEvents) {
        int inputBytes = input.getRemainingBytes();
        ShardFormat.requireFormatVersion((int) input.readVarint(ShardEntry.FORMAT_VERSION_FIELD_NUMBER));
        clockMicros = input.readFixed64(ShardEntry.CLOCK_MICROS_FIELD_NUMBER);
        publishedIndex = input.readVarint(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER);
        WireReader encodedOutcome = input.readContent(ShardEntry.OUTCOME_FIELD_NUMBER);
        outcome = encodedOutcome == null ? null : NewOutcome.readOutcome(encodedOutcome);
        changes = readChanges(input);
        releaseFields = input.readFieldsBefore(ShardEntry.CLEANUP_FIELD_NUMBER);
        WireReader cleanupFields = input.readMessage(ShardEntry.CLEANUP_FIELD_NUMBER);
        finishedTransactions = readTransactions(cleanupFields);
        cleanup = parseContent(cleanupFields, Cleanup.parser());
        WireReader controlFields = input.readMessage(ShardEntry.CONTROL_FIELD_NUMBER);
        joinStep = JoinStep.readStep(controlFields);
        control = parseContent(controlFields, Control.parser());
        eventCount = (int) input.readVarint(ShardEntry.EVENT_COUNT_FIELD_NUMBER);
        eventBytes = input.readHeader(ShardEntry.EVENT_BLOCK_FIELD_NUMBER);
        eventBlock = hasEvents ? input.readRange(eventBytes).toByteString() : ByteString.EMPTY;
        sizeBytes = inputBytes + (hasEvents ? 0 : eventBytes);
        ShardFormat.requireEnd("ShardEntry", input);
    }

    public static WireEntry wrapPayload(ByteString payload) {
        return new WireEntry(WireReader.wrapContent(payload), /* hasEvents= */ true);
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
        return new WireEntry(input.readRange(input.readRawVarint()), /* hasEvents= */ false);
    }

    /** Replaces the content of {@code output} with the entry's payload. */
    public void writePayload(WireWriter output) {
        output.clear();
        output.writeVarint(ShardEntry.FORMAT_VERSION_FIELD_NUMBER, ShardFormat.FORMAT_VERSION);
        output.writeFixed64(ShardEntry.CLOCK_MICROS_FIELD_NUMBER, clockMicros);
        output.writeVarint(ShardEntry.PUBLISHED_INDEX_FIELD_NUMBER, publishedIndex);
        if (outcome != null) {
            int start = output.beginMessage(ShardEntry.OUTCOME_FIELD_NUMBER);
            outcome.writeOutcome(output);
            output.endContent(start);
        }
        for (WireChange change : changes) {
            int start = output.beginMessage(ShardEntry.CHANGES_FIELD_NUMBER);
            change.writeChange(output);
            output.endContent(start);
        }
        output.appendRemainder(releaseFields);
        writeCleanup(output);
        writeControl(output);
        if (eventCount > 0) {
            output.writeVarint(ShardEntry.EVENT_COUNT_FIELD_NUMBER, eventCount);
            output.writeContent(ShardEntry.EVENT_BLOCK_FIELD_NUMBER, eventBlock);
        }
    }

    /** Takes the events of a new entry from its committed {@code payload}, since later actions have reused their buffer.
     * {@link #getEventBlock} is then valid for as long as {@code payload} is. */
    public void attachPayload(ByteString payload) {
        sizeBytes = payload.size();
        eventBlock = payload.substring((int) (sizeBytes - eventBytes));
    }

    public boolean hasControl() {
        return control != null;
    }

    public Control getControl() {
        return control == null ? Control.getDefaultInstance() : control;
    }

    public @Nullable JoinStep getJoinStep() {
        return joinStep;
    }

    /** Returns whether the entry has a join with a source in another shard. */
    public boolean hasDecision() {
        return joinStep instanceof JoinStep.Decide;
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
        return eventBlock;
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

    List<TransactionId> getFinishedTransactions() {
        return finishedTransactions;
    }

    long getEventBytes() {
        return eventBytes;
    }

    /** Returns the size of the payload in the log. */
    public long getSizeBytes() {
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

    private static List<TransactionId> readTransactions(WireReader input) {
        if (input.getRemainingBytes() == 0) {
            return List.of();
        }
        var transactions = new ArrayList<TransactionId>(1);
        while (input.hasContent(Cleanup.FINISHED_TRANSACTIONS_FIELD_NUMBER)) {
            transactions.add(TransactionId.readField(input, Cleanup.FINISHED_TRANSACTIONS_FIELD_NUMBER));
        }
        return transactions;
    }

    private void writeCleanup(WireWriter output) {
        if (cleanup != null || !finishedTransactions.isEmpty()) {
            int start = output.beginMessage(ShardEntry.CLEANUP_FIELD_NUMBER);
            for (TransactionId transaction : finishedTransactions) {
                transaction.writeField(output, Cleanup.FINISHED_TRANSACTIONS_FIELD_NUMBER);
            }
            output.appendBytes(cleanup == null ? ByteString.EMPTY : cleanup.toByteString());
            output.endContent(start);
        }
    }

    private void writeControl(WireWriter output) {
        if (joinStep != null || control != null) {
            int start = output.beginMessage(ShardEntry.CONTROL_FIELD_NUMBER);
            if (joinStep != null) {
                joinStep.writeStep(output);
            }
            output.appendBytes(control == null ? ByteString.EMPTY : control.toByteString());
            output.endContent(start);
        }
    }

    private static <M extends Message> @Nullable M parseContent(WireReader content, Parser<M> parser) {
        return content.getRemainingBytes() == 0 ? null : Messages.parseKnownMessage(parser, content.toByteString());
    }
}
