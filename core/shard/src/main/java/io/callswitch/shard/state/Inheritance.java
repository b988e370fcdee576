package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.DroppedIdRange;
import io.callswitch.shard.proto.StoredInheritance;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The request ids that a call received from its sources. It is immutable.
 *
 * @param outcomes the latest outcomes of the lineage, oldest first; empty once the call is closed
 * @param hashes a 32-bit hash of each of those outcomes, once the call is closed
 */
record Inheritance(OutcomeLog outcomes, ByteString hashes, DroppedIds droppedIds, AncestorIds ancestorIds) {
    /** Of a call without sources, and of a successor that release 0.1.0 created. */
    static final Inheritance NONE =
            new Inheritance(OutcomeLog.EMPTY, ByteString.EMPTY, new DroppedIds(), AncestorIds.NONE);

    Inheritance(List<OutcomeLog.Entry> outcomes, DroppedIds droppedIds, AncestorIds ancestorIds) {
        this(OutcomeLog.packOutcomes(outcomes), ByteString.EMPTY, droppedIds, ancestorIds);
    }

    static Inheritance decodeInheritance(ByteString encoded) {
        if (encoded.isEmpty()) {
            return NONE;
        }
        WireReader input = WireReader.wrapContent(encoded);
        OutcomeLog outcomes = OutcomeLog.decodeLog(input.readBytes(StoredInheritance.OUTCOMES_FIELD_NUMBER));
        // A copy, so that a restored call does not retain its snapshot.
        byte[] hashes = input.readMessage(StoredInheritance.HASHES_FIELD_NUMBER).toByteArray();
        StoredInheritance remainder = input.getRemainingBytes() == 0
                ? StoredInheritance.getDefaultInstance()
                : Messages.parseMessage(
                        StoredInheritance.parser(), UnsafeByteOperations.unsafeWrap(input.toByteArray()));
        return new Inheritance(
                outcomes,
                UnsafeByteOperations.unsafeWrap(hashes),
                DroppedIds.decodeRanges(remainder.getDroppedIdsList()),
                new AncestorIds(remainder.getAncestorIds()));
    }

    ByteString encodeInheritance() {
        var output = new WireWriter(getSizeBytes() + 2 * WireWriter.MAX_VARINT_BYTES);
        writeInheritance(output);
        return output.toByteString();
    }

    /** Writes the fields of a {@link StoredInheritance}. */
    void writeInheritance(WireWriter output) {
        outcomes.writeLog(output, StoredInheritance.OUTCOMES_FIELD_NUMBER);
        if (!hashes.isEmpty()) {
            output.writeContent(StoredInheritance.HASHES_FIELD_NUMBER, hashes);
        }
        for (DroppedIdRange range : droppedIds.encodeRanges()) {
            output.writeMessage(StoredInheritance.DROPPED_IDS_FIELD_NUMBER, range);
        }
        if (!ancestorIds.encoded().isEmpty()) {
            output.writeContent(StoredInheritance.ANCESTOR_IDS_FIELD_NUMBER, ancestorIds.encoded());
        }
    }

    int getSizeBytes() {
        return outcomes.getSizeBytes() + hashes.size() + ancestorIds.encoded().size();
    }

    boolean hasOutcomes() {
        return outcomes.getSizeBytes() > 0;
    }

    /** Returns the form for a closed call, whose ancestors store the outcomes themselves. */
    Inheritance reduceToHashes(AncestorIds keptAncestorIds) {
        if (!hasOutcomes()) {
            return this;
        }
        return new Inheritance(
                OutcomeLog.EMPTY,
                UnsafeByteOperations.unsafeWrap(outcomes.hashCommands()),
                droppedIds,
                keptAncestorIds);
    }

    boolean containsHash(long key, int fingerprint) {
        int expectedHash = hashCommand(key, fingerprint);
        for (ByteBuffer buffer = hashes.asReadOnlyByteBuffer(); buffer.hasRemaining(); ) {
            if (buffer.getInt() == expectedHash) {
                return true;
            }
        }
        return false;
    }

    static int hashCommand(long key, int fingerprint) {
        return (int) key ^ fingerprint;
    }
}
