package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.StoredInheritance;
import java.nio.ByteBuffer;
import java.util.List;

/**
 * The request ids that a call received from its sources. It is immutable.
 *
 * @param outcomes the latest outcomes of the lineage, oldest first; empty once the call is closed
 * @param hashes a 32-bit hash of each of those outcomes, once the call is closed
 */
record Inheritance(OutcomeLog outcomes, ByteString hashes, DroppedIds droppedIds) {
    /** Of a call without sources, and of a successor that release 0.1.0 created. */
    static final Inheritance NONE = new Inheritance(OutcomeLog.EMPTY, ByteString.EMPTY, new DroppedIds());

    Inheritance(List<Outcome> outcomes, DroppedIds droppedIds) {
        this(OutcomeLog.packOutcomes(outcomes), ByteString.EMPTY, droppedIds);
    }

    static Inheritance decodeInheritance(ByteString encoded) {
        if (encoded.isEmpty()) {
            return NONE;
        }
        StoredInheritance stored = Messages.parseMessage(StoredInheritance.parser(), encoded);
        return new Inheritance(
                OutcomeLog.decodeLog(stored.getOutcomes()),
                // A copy, so that a restored call does not retain its snapshot.
                UnsafeByteOperations.unsafeWrap(stored.getHashes().toByteArray()),
                DroppedIds.decodeRanges(stored.getDroppedIdsList()));
    }

    ByteString encodeInheritance() {
        return StoredInheritance.newBuilder()
                .setOutcomes(outcomes.encodeLog())
                .setHashes(hashes)
                .addAllDroppedIds(droppedIds.encodeRanges())
                .build()
                .toByteString();
    }

    int getSizeBytes() {
        return outcomes.getSizeBytes() + hashes.size();
    }

    boolean hasOutcomes() {
        return outcomes.getSizeBytes() > 0;
    }

    /** Returns the form for a closed call, whose ancestors store the outcomes themselves. */
    Inheritance reduceToHashes() {
        if (!hasOutcomes()) {
            return this;
        }
        List<Outcome> all = outcomes.listOutcomes();
        ByteBuffer buffer = ByteBuffer.allocate(all.size() * Integer.BYTES);
        all.forEach(outcome -> buffer.putInt(hashCommand(outcome.key(), outcome.fingerprint())));
        return new Inheritance(OutcomeLog.EMPTY, UnsafeByteOperations.unsafeWrap(buffer.array()), droppedIds);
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

    private static int hashCommand(long key, int fingerprint) {
        return (int) key ^ fingerprint;
    }
}
