package io.callswitch.calls.signal;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ReleasedLeg;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;

/** Keeps the last saved signal number of each released leg, so that a signal which its release overtook is not confirmed. */
public final class ReleasedLegs {
    private ReleasedLegs() {}

    /**
     * {@code releaseMicros} is 0 if the phone hung up, which needs a record only to fence the leg's earlier instances. A call keeps as
     * many records as one action can release legs.
     */
    public static void recordRelease(WireCall call, WireLeg leg, long releaseMicros, CallPatch changes) {
        long epoch = leg.getEpoch();
        if (releaseMicros == 0 && epoch == 0) {
            return;
        }
        List<WireMessage> records = listRecords(call);
        if (records.size() >= CallLimits.MAX_LEG_COUNT) {
            changes.removeReleasedLeg(records.getFirst());
        }
        changes.addReleasedLeg(ReleasedLeg.newBuilder()
                .setLegId(leg.getLegId())
                .setInstanceId(epoch == 0 ? InstanceKey.OLDEST : leg.getInstanceId())
                .setEpoch(epoch)
                .setLastSignalSequence(releaseMicros == 0 ? Long.MAX_VALUE : leg.getLastSignalSequence())
                .setReleasedAtMicros(SignalTime.toTrunkMicros(leg, releaseMicros))
                .build());
    }

    /** Returns the result of {@code signal}, whose leg has hung up in {@code call}. */
    static SignalResult classifySignal(WireCall call, Signal signal) {
        ReleasedLeg released = findRecord(call, signal.getLegId());
        SignalResult senderResult = Adoptions.checkSender(released.getInstanceId(), released.getEpoch(), signal);
        if (senderResult != null) {
            return senderResult;
        }
        if (signal.getSignalSequence() == 0 && !signal.getAdoptsLeg()) {
            return new SignalResult.UnknownLeg();
        }
        if (released.getLegId().isEmpty() || signal.getSignalSequence() <= released.getLastSignalSequence()) {
            return new SignalResult.Duplicate();
        }
        long raceStartMicros =
                released.getReleasedAtMicros() - (isReplacedByRelease(signal) ? SignalTime.MAX_CLOCK_SKEW_MICROS : 0);
        return new SignalResult.Discarded(
                signal.getOccurredAtMicros() > 0 && signal.getOccurredAtMicros() < raceStartMicros);
    }

    /** Returns the default instance if there is none. */
    private static ReleasedLeg findRecord(WireCall call, String legId) {
        for (WireMessage released : listRecords(call)) {
            if (released.getString(ReleasedLeg.LEG_ID_FIELD_NUMBER).equals(legId)) {
                return released.parseMessage(ReleasedLeg.parser());
            }
        }
        return ReleasedLeg.getDefaultInstance();
    }

    /** Returns whether a release emits the event of {@code signal} itself, so that a race between them loses nothing. */
    private static boolean isReplacedByRelease(Signal signal) {
        return signal.getType() == Signal.Type.HANGUP || signal.getType() == Signal.Type.PLAYBACK_FINISHED;
    }

    private static List<WireMessage> listRecords(WireCall call) {
        return call.listMessages(CallState.RELEASED_LEGS_FIELD_NUMBER, ReleasedLeg.EPOCH_FIELD_NUMBER);
    }
}
