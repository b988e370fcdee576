package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.StoredAncestor;
import io.callswitch.shard.proto.StoredAncestorIds;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * An encoded {@link StoredAncestorIds}. A request id that is no UUIDv7 has no time that {@link DroppedIds} could cover, so a successor keeps its hash for as long as an ancestor stores its outcome.
 */
record AncestorIds(ByteString encoded) {
    static final AncestorIds NONE = new AncestorIds(ByteString.EMPTY);

    private static final int MAX_BYTES = 128 << 10;

    /** An ended call runs no command, and ended calls far outnumber the active ones. */
    private static final int MAX_ENDED_BYTES = 4 << 10;

    /** Describes the commands that ran on {@code call} itself, which closes at {@code clockMicros}. */
    static AncestorIds describeCall(String callId, CallRecord call, long clockMicros) {
        var hashes = new WireWriter(0);
        // One hash beyond MAX_BYTES suffices for mergeAll to omit the ancestor.
        LongConsumer appendHash = hash -> {
            if (hashes.getSizeBytes() <= MAX_BYTES) {
                hashes.appendFixed64(hash);
            }
        };
        call.getOutcomes().forEachUntimedHash(appendHash);
        boolean hasCallCommands = hashes.getSizeBytes() > 0;
        if (call.getImportedOutcomes().getSizeBytes() > 0) {
            var inheritedHashes = new LongOpenHashSet();
            call.getInheritance().outcomes().forEachUntimedHash(inheritedHashes::add);
            call.getImportedOutcomes().forEachUntimedHash(hash -> {
                if (!inheritedHashes.contains(hash)) {
                    appendHash.accept(hash);
                }
            });
        }
        if (hashes.getSizeBytes() == 0) {
            return NONE;
        }
        var ancestor = StoredAncestor.newBuilder()
                .setCallId(callId)
                .setHashes(hashes.toByteString())
                .setClosedAtMicros(clockMicros)
                .setHasCallCommands(hasCallCommands);
        return new AncestorIds(
                StoredAncestorIds.newBuilder().addAncestors(ancestor).build().toByteString());
    }

    /** Returns the ancestors of {@code parts} that have not expired by {@code clock}, as far as they fit. */
    static AncestorIds mergeAll(List<AncestorIds> parts, ShardClock clock) {
        long nowMicros = clock.getClockMicros();
        long cutoffMicros = clock.getOutcomeCutoffMicros(nowMicros);
        var ancestors = new ArrayList<StoredAncestor>();
        long overflowMicros = 0;
        long callOverflowMicros = 0;
        for (AncestorIds part : parts) {
            if (!part.encoded.isEmpty()) {
                StoredAncestorIds stored = Messages.parseMessage(StoredAncestorIds.parser(), part.encoded);
                ancestors.addAll(stored.getAncestorsList());
                overflowMicros = Math.max(overflowMicros, stored.getOverflowMicros());
                callOverflowMicros = Math.max(callOverflowMicros, stored.getCallOverflowMicros());
            }
        }
        // A conference id needs only the ancestors with call commands. After an overflow, the others spare no command
        // its 410.
        boolean keepsConferenceCommands = overflowMicros <= Math.max(0, cutoffMicros);
        ancestors.sort(Comparator.comparing(StoredAncestor::getHasCallCommands)
                .thenComparingLong(StoredAncestor::getClosedAtMicros)
                .reversed());
        var merged = StoredAncestorIds.newBuilder();
        var callIds = new HashSet<String>();
        int sizeBytes = 0;
        for (StoredAncestor ancestor : ancestors) {
            if (ancestor.getClosedAtMicros() <= cutoffMicros || !callIds.add(ancestor.getCallId())) {
                continue;
            }
            if (sizeBytes + ancestor.getSerializedSize() <= MAX_BYTES
                    && (keepsConferenceCommands || ancestor.getHasCallCommands())) {
                sizeBytes += ancestor.getSerializedSize();
                // A time that a wrong clock wrote would otherwise never expire.
                merged.addAncestors(
                        ancestor.getClosedAtMicros() <= nowMicros
                                ? ancestor
                                : ancestor.toBuilder()
                                        .setClosedAtMicros(nowMicros)
                                        .build());
            } else {
                overflowMicros = Math.max(overflowMicros, ancestor.getClosedAtMicros());
                callOverflowMicros =
                        Math.max(callOverflowMicros, ancestor.getHasCallCommands() ? ancestor.getClosedAtMicros() : 0);
            }
        }
        merged.setOverflowMicros(overflowMicros <= cutoffMicros ? 0 : Math.min(overflowMicros, nowMicros));
        merged.setCallOverflowMicros(callOverflowMicros <= cutoffMicros ? 0 : Math.min(callOverflowMicros, nowMicros));
        return new AncestorIds(merged.build().toByteString());
    }

    /** Returns the form for the successor of an absorbed conference, whose new conference id does not store these outcomes. */
    AncestorIds convertToCallCommands() {
        StoredAncestorIds.Builder stored = Messages.parseMessage(StoredAncestorIds.parser(), encoded).toBuilder();
        stored.getAncestorsBuilderList().forEach(ancestor -> ancestor.setHasCallCommands(true));
        return new AncestorIds(
                stored.setCallOverflowMicros(stored.getOverflowMicros()).build().toByteString());
    }

    static long hashCommand(long key, int fingerprint, boolean rejected) {
        return ((key ^ fingerprint) << 1) | (rejected ? 1 : 0);
    }

    /** Returns the id of an ancestor that stores the command's outcome. It prefers a success, as {@link Outcome#preferSuccess} does. */
    @Nullable
    String findCallId(long key, int fingerprint) {
        long successHash = hashCommand(key, fingerprint, /* rejected= */ false);
        long rejectionHash = hashCommand(key, fingerprint, /* rejected= */ true);
        String rejectingCallId = null;
        WireReader input = WireReader.wrapContent(encoded);
        input.readFieldsBefore(StoredAncestorIds.ANCESTORS_FIELD_NUMBER);
        WireReader ancestor;
        while ((ancestor = input.readContent(StoredAncestorIds.ANCESTORS_FIELD_NUMBER)) != null) {
            ByteString callId = ancestor.readBytes(StoredAncestor.CALL_ID_FIELD_NUMBER);
            WireReader hashes = ancestor.readMessage(StoredAncestor.HASHES_FIELD_NUMBER);
            while (hashes.getRemainingBytes() > 0) {
                long hash = hashes.readRawFixed64();
                if (hash == successHash) {
                    return callId.toStringUtf8();
                }
                rejectingCallId = hash == rejectionHash ? callId.toStringUtf8() : rejectingCallId;
            }
        }
        return rejectingCallId;
    }

    /**
     * Returns whether an ancestor that closed after {@code cutoffMicros} was omitted.
     *
     * @param addressesConference whether only commands to call ids matter, because a conference stores its own outcomes
     */
    boolean hasOverflowed(boolean addressesConference, long cutoffMicros) {
        WireReader input = WireReader.wrapContent(encoded);
        long overflowMicros = input.readFixed64(StoredAncestorIds.OVERFLOW_MICROS_FIELD_NUMBER);
        long callOverflowMicros = input.readFixed64(StoredAncestorIds.CALL_OVERFLOW_MICROS_FIELD_NUMBER);
        return (addressesConference ? callOverflowMicros : overflowMicros) > Math.max(0, cutoffMicros);
    }

    /** Returns the form for a call that ends at {@code clockMicros}. */
    AncestorIds reduceForEndedCall(long clockMicros) {
        return encoded.size() <= MAX_ENDED_BYTES
                ? this
                : new AncestorIds(StoredAncestorIds.newBuilder()
                        .setOverflowMicros(clockMicros)
                        .setCallOverflowMicros(clockMicros)
                        .build()
                        .toByteString());
    }
}
