package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.LegDirective;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;

/** The directives of the legs that hung up, until their trunks acknowledge them. */
public final class PendingReleases {
    private static final int USUAL_RELEASE_BYTES = 160;
    private static final int RELEASED_KEY_BYTES = 1 + WireWriter.MAX_VARINT_BYTES;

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

    /** Returns the fields of an entry that add the releases among {@code directives} and remove {@code releasedLegKeys}. */
    static WireReader encodeFields(List<LegDirective> directives, long[] releasedLegKeys, long clockMicros) {
        int capacityBytes = releasedLegKeys.length * RELEASED_KEY_BYTES;
        for (int index = 0; index < directives.size(); index++) {
            capacityBytes += directives.get(index).release() ? USUAL_RELEASE_BYTES : 0;
        }
        if (capacityBytes == 0) {
            return WireReader.EMPTY;
        }
        var output = new WireWriter(capacityBytes);
        for (LegDirective directive : directives) {
            if (directive.release()) {
                int start = output.beginMessage(ShardEntry.RELEASES_FIELD_NUMBER);
                output.writeFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER, LegLocations.toLegKey(directive.legId()));
                output.writeFixed64(PendingRelease.CREATED_AT_MICROS_FIELD_NUMBER, clockMicros);
                output.writeString(PendingRelease.TRUNK_FIELD_NUMBER, directive.trunk());
                output.writeContent(PendingRelease.DIRECTIVE_FIELD_NUMBER, directive.encoded());
                output.endContent(start);
            }
        }
        for (long legKey : releasedLegKeys) {
            output.writeExplicitVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER, legKey);
        }
        return output.createReader();
    }

    List<ByteString> encodeReleases() {
        return releasesByLegKey.values().stream()
                .map(UnsafeByteOperations::unsafeWrap)
                .toList();
    }

    void restoreRelease(ByteString encoded) {
        addRelease(WireReader.wrapContent(encoded));
    }

    /** Adds the new releases of {@code entry} and removes its acknowledged ones. Returns whether it added any. */
    boolean applyEntry(WireEntry entry) {
        WireReader input = entry.readReleaseFields();
        boolean added = false;
        WireReader release;
        while ((release = input.readContent(ShardEntry.RELEASES_FIELD_NUMBER)) != null) {
            addRelease(release);
            added = true;
        }
        while (input.hasVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER)) {
            releasesByLegKey.remove(input.readVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER));
        }
        ShardFormat.requireEnd("ShardEntry", input);
        return added;
    }

    /** Removes those created by {@code cutoffMicros}. Returns when the oldest other one was, or {@link Long#MAX_VALUE}. */
    long expireReleases(long cutoffMicros, LongUnaryOperator toRetentionStart) {
        while (!releasesByLegKey.isEmpty()) {
            byte[] oldest = releasesByLegKey.get(releasesByLegKey.firstLongKey());
            var release = new WireReader(oldest, 0, oldest.length);
            release.readFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER);
            long createdAtMicros =
                    toRetentionStart.applyAsLong(release.readFixed64(PendingRelease.CREATED_AT_MICROS_FIELD_NUMBER));
            if (createdAtMicros > cutoffMicros) {
                return createdAtMicros;
            }
            releasesByLegKey.removeFirst();
        }
        return Long.MAX_VALUE;
    }

    private void addRelease(WireReader release) {
        byte[] encoded = release.toByteArray();
        releasesByLegKey.put(release.readFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER), encoded);
    }
}
