package io.callswitch.trunkclient;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.proto.LegRecord;
import io.callswitch.runtime.Messages;
import java.util.Collection;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The legs that an instance has, and those that it has had, so that a late directive rings none of them again. */
final class LegTable {
    private static final int MAX_PROBES_PER_RUN = 5_000;

    /** Stands for the record of a leg that another instance has adopted. It is no valid encoding of one. */
    private static final ByteString LOST = ByteString.copyFrom(new byte[1]);

    private final TrunkSettings settings;

    /** In the order of their next probes. */
    private final SequencedMap<String, TrunkLeg> legs = new LinkedHashMap<>();

    /** The encoded {@link LegRecord} of each former leg, oldest first. It is empty for a leg that had no phone. */
    private final SequencedMap<String, ByteString> recordsByFormerLeg = new LinkedHashMap<>();

    LegTable(TrunkSettings settings) {
        this.settings = settings;
    }

    @Nullable
    TrunkLeg findLeg(String legId) {
        return legs.get(legId);
    }

    Collection<TrunkLeg> getLegs() {
        return Collections.unmodifiableCollection(legs.values());
    }

    /** Returns whether this instance has released the leg, or another has adopted it. */
    boolean isFormerLeg(String legId) {
        return recordsByFormerLeg.containsKey(legId);
    }

    boolean isFinished(String legId) {
        return !LOST.equals(recordsByFormerLeg.getOrDefault(legId, LOST));
    }

    @Nullable
    LegRecord findLegRecord(String legId) {
        TrunkLeg leg = legs.get(legId);
        if (leg != null) {
            return leg.createLegRecord();
        }
        ByteString encoded = recordsByFormerLeg.getOrDefault(legId, ByteString.EMPTY);
        return encoded.isEmpty() || encoded.equals(LOST) ? null : Messages.parseMessage(LegRecord.parser(), encoded);
    }

    TrunkLeg addLeg(TrunkLeg leg, long nowMicros) {
        leg.probeAtMicros = nowMicros + settings.probeIntervalMicros();
        legs.putLast(leg.getLegId(), leg);
        return leg;
    }

    /** Returns false if {@code leg} was removed before. */
    boolean finishLeg(TrunkLeg leg) {
        LegRecord legRecord = leg.createLegRecord();
        return removeLeg(leg, legRecord == null ? ByteString.EMPTY : legRecord.toByteString());
    }

    void removeLostLeg(TrunkLeg leg) {
        removeLeg(leg, LOST);
    }

    /** Passes the legs whose probes are due to {@code probe}. */
    void probeLegs(long nowMicros, Consumer<TrunkLeg> probe) {
        for (int count = 0; count < MAX_PROBES_PER_RUN && !legs.isEmpty(); count++) {
            TrunkLeg leg = legs.sequencedValues().getFirst();
            if (leg.probeAtMicros > nowMicros) {
                return;
            }
            probe.accept(addLeg(leg, nowMicros));
        }
    }

    void makeAllProbesDue() {
        legs.values().forEach(leg -> leg.probeAtMicros = Long.MIN_VALUE);
    }

    private boolean removeLeg(TrunkLeg leg, ByteString encodedRecord) {
        if (!legs.remove(leg.getLegId(), leg)) {
            return false;
        }
        recordsByFormerLeg.putLast(leg.getLegId(), encodedRecord);
        if (recordsByFormerLeg.size() > settings.finishedLegCapacity()) {
            recordsByFormerLeg.pollFirstEntry();
        }
        return true;
    }
}
