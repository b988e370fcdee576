package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import io.callswitch.calls.LegDirective;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.runtime.Messages;
import io.callswitch.shard.proto.PendingRelease;
import io.callswitch.shard.proto.ShardEntry;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The directives of the legs that hung up, until their trunks acknowledge them. */
public final class PendingReleases {
    private static final int USUAL_RELEASE_BYTES = 160;
    private static final int RELEASED_KEY_BYTES = 1 + WireWriter.MAX_VARINT_BYTES;

    /** Oldest first. */
    private final Long2ObjectLinkedOpenHashMap<ChargedRelease> releasesByLegKey = new Long2ObjectLinkedOpenHashMap<>();

    private final CallTable calls;

    PendingReleases(CallTable calls) {
        this.calls = calls;
    }

    public boolean containsLeg(String legId) {
        return releasesByLegKey.containsKey(LegLocations.toLegKey(legId));
    }

    /** Decodes one release at a time. */
    public Stream<LegDirective> streamDirectives() {
        return releasesByLegKey.values().stream().map(release -> decodeDirective(release.encoded()));
    }

    /** Requires {@link #containsLeg}. */
    public LegDirective getDirective(String legId) {
        return decodeDirective(
                releasesByLegKey.get(LegLocations.toLegKey(legId)).encoded());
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
                output.writeString(
                        PendingRelease.TRUNK_FIELD_NUMBER, directive.instance().trunk());
                output.writeContent(PendingRelease.DIRECTIVE_FIELD_NUMBER, directive.encoded());
                output.writeFixed64(
                        PendingRelease.INSTANCE_ID_FIELD_NUMBER,
                        directive.instance().id());
                output.endContent(start);
            }
        }
        for (long legKey : releasedLegKeys) {
            output.writeExplicitVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER, legKey);
        }
        return output.createReader();
    }

    List<ByteString> encodeReleases() {
        return releasesByLegKey.values().stream().map(ChargedRelease::encoded).toList();
    }

    void restoreRelease(ByteString encoded) {
        CallRecord call = calls.findCall(decodeDirective(encoded).callNumber());
        addRelease(WireReader.wrapContent(encoded), call == null ? 0 : call.getApplicationKey());
    }

    /** Adds the new releases of {@code entry} and removes its acknowledged ones. Returns whether it added any. */
    boolean applyEntry(WireEntry entry, int applicationKey) {
        WireReader input = entry.readReleaseFields();
        boolean added = false;
        WireReader release;
        while ((release = input.readContent(ShardEntry.RELEASES_FIELD_NUMBER)) != null) {
            addRelease(release, applicationKey);
            added = true;
        }
        while (input.hasVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER)) {
            countRelease(releasesByLegKey.remove(input.readVarint(ShardEntry.RELEASED_LEG_KEYS_FIELD_NUMBER)), -1);
        }
        ShardFormat.requireEnd("ShardEntry", input);
        return added;
    }

    /** Removes those created by {@code cutoffMicros}. Returns when the oldest other one was, or {@link Long#MAX_VALUE}. */
    long expireReleases(long cutoffMicros, LongUnaryOperator toRetentionStart) {
        while (!releasesByLegKey.isEmpty()) {
            WireReader release = WireReader.wrapContent(
                    releasesByLegKey.get(releasesByLegKey.firstLongKey()).encoded());
            release.readFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER);
            long createdAtMicros =
                    toRetentionStart.applyAsLong(release.readFixed64(PendingRelease.CREATED_AT_MICROS_FIELD_NUMBER));
            if (createdAtMicros > cutoffMicros) {
                return createdAtMicros;
            }
            countRelease(releasesByLegKey.removeFirst(), -1);
        }
        return Long.MAX_VALUE;
    }

    private void addRelease(WireReader release, int applicationKey) {
        var added = new ChargedRelease(UnsafeByteOperations.unsafeWrap(release.toByteArray()), applicationKey);
        countRelease(added, 1);
        countRelease(releasesByLegKey.put(release.readFixed64(PendingRelease.LEG_KEY_FIELD_NUMBER), added), -1);
    }

    /** Adds {@code release} to the memory usage if {@code sign} is 1, and subtracts it if it is -1. */
    private void countRelease(@Nullable ChargedRelease release, long sign) {
        if (release != null) {
            calls.getMemoryUsage().addBytes(release.applicationKey(), sign * release.estimateMemoryBytes());
        }
    }

    private static LegDirective decodeDirective(ByteString encoded) {
        PendingRelease release = Messages.parseMessage(PendingRelease.parser(), encoded);
        return LegDirective.encodeDirective(
                new InstanceKey(release.getTrunk(), release.getInstanceId()), release.getDirective());
    }

    /** An encoded {@link PendingRelease}, and the application that is charged for it, which no snapshot stores. */
    private record ChargedRelease(ByteString encoded, int applicationKey) {
        private static final int OVERHEAD_BYTES = 128;

        /** The content counts twice, because an encoded snapshot copies it. */
        long estimateMemoryBytes() {
            return OVERHEAD_BYTES + 2L * encoded.size();
        }
    }
}
