package io.callswitch.calls.signal;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.CallPatch;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ReleasedLeg;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.wire.WireMessage;
import java.util.List;

/** Keeps the last saved signal number of each released leg, so that a signal which its release overtook is not confirmed. */
public final class ReleasedLegs {
    private ReleasedLegs() {}

    /** Does nothing if {@code releaseMicros} is 0. A call keeps as many records as one action can release legs. */
    public static void recordRelease(WireCall call, WireLeg leg, long releaseMicros, CallPatch changes) {
        if (releaseMicros == 0) {
            return;
        }
        List<WireMessage> records = listRecords(call);
        if (records.size() >= CallLimits.MAX_LEG_COUNT) {
            changes.removeReleasedLeg(records.getFirst());
        }
        changes.addReleasedLeg(ReleasedLeg.newBuilder()
                .setLegId(leg.getLegId())
                .setLastSignalSequence(leg.getLastSignalSequence())
                .setReleasedAtMicros(SignalTime.toTrunkMicros(leg, releaseMicros))
                .build());
    }

    /** Returns the result of {@code signal}, whose leg has hung up in {@code call}. */
    static SignalResult classifySignal(WireCall call, Signal signal) {
        for (WireMessage released : listRecords(call)) {
            if (released.getString(ReleasedLeg.LEG_ID_FIELD_NUMBER).equals(signal.getLegId())
                    && signal.getSignalSequence() > released.getLong(ReleasedLeg.LAST_SIGNAL_SEQUENCE_FIELD_NUMBER)) {
                long raceStartMicros = released.getLong(ReleasedLeg.RELEASED_AT_MICROS_FIELD_NUMBER)
                        - (isReplacedByRelease(signal) ? SignalTime.MAX_CLOCK_SKEW_MICROS : 0);
                return new SignalResult.Discarded(
                        signal.getOccurredAtMicros() > 0 && signal.getOccurredAtMicros() < raceStartMicros);
            }
        }
        return new SignalResult.Duplicate();
    }

    /** Returns whether a release emits the event of {@code signal} itself, so that a race between them loses nothing. */
    private static boolean isReplacedByRelease(Signal signal) {
        return signal.getType() == Signal.Type.HANGUP || signal.getType() == Signal.Type.PLAYBACK_FINISHED;
    }

    private static List<WireMessage> listRecords(WireCall call) {
        return call.listMessages(CallState.RELEASED_LEGS_FIELD_NUMBER, ReleasedLeg.RELEASED_AT_MICROS_FIELD_NUMBER);
    }
}
