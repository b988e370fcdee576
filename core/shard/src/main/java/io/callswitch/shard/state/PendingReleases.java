package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.LegDirective;
import io.callswitch.protocol.wire.Wire;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The directives of the legs that hung up, until their trunks acknowledge them. */
public final class PendingReleases {
    private static final int LAST_FIELD = PendingRelease.DIRECTIVE_FIELD_NUMBER;

    /** Encoded {@link PendingRelease} messages, oldest first. */
    private final Long2ObjectLinkedOpenHashMap<byte[]> releasesByLegKey = new Long2ObjectLinkedOpenHashMap<>();

    public boolean containsLeg(String legId) {
        return releasesByLegKey.containsKey(LegLocations.toLegKey(legId));
    }

    public List<LegDirective> listDirectives() {
        return encodeReleases().stream()
                .map(encoded -> Messages.parseMessage(PendingRelease.parser(), encoded))
                .map(release -> LegDirective.encodeDirective(release.getTrunk(), release.getDirective()))
                .toList();
    }

    List<ByteString> encodeReleases() {
        return releasesByLegKey.values().stream()
                .map(UnsafeByteOperations::unsafeWrap)
                .toList();
    }

    void restoreRelease(ByteString encoded) {
        addRelease(WireMessage.wrapContent(encoded, LAST_FIELD));
    }

    void addReleases(WireEntry entry) {
        entry.listMessages(ShardEntry.RELEASES_FIELD_NUMBER, LAST_FIELD).forEach(this::addRelease);
    }

    void removeAcknowledgedReleases(WireEntry entry) {
        for (long legKey : entry.listElements(
                ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER,
                (bytes, offset) -> Wire.readVarint(bytes, Wire.skipVarint(bytes, offset)))) {
            releasesByLegKey.remove(legKey);
        }
    }

    /** Removes those created by {@code cutoffMicros}. Returns when the oldest other one was, or {@link Long#MAX_VALUE}. */
    long expireReleases(long cutoffMicros, LongUnaryOperator toRetentionStart) {
        while (!releasesByLegKey.isEmpty()) {
            byte[] oldest = releasesByLegKey.get(releasesByLegKey.firstLongKey());
            long createdAtMicros = toRetentionStart.applyAsLong(new WireMessage(oldest, 0, oldest.length, LAST_FIELD)
                    .getLong(PendingRelease.CREATED_AT_MICROS_FIELD_NUMBER));
            if (createdAtMicros > cutoffMicros) {
                return createdAtMicros;
            }
            releasesByLegKey.removeFirst();
        }
        return Long.MAX_VALUE;
    }

    private void addRelease(WireMessage release) {
        releasesByLegKey.put(release.getLong(PendingRelease.LEG_KEY_FIELD_NUMBER), release.toByteArray());
    }
}
