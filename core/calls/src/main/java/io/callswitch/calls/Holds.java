package io.callswitch.calls;

import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.proto.RecentHolds.Hold;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;

/** Keeps a leg's last holds, so that its bill can omit the time on hold after an end that an outage delayed. */
final class Holds {
    private static final int RETAINED_HOLD_COUNT = 16;
    private static final int MAX_HOLD_BYTES = 22;

    private Holds() {}

    /** Returns the encoded {@link RecentHolds} of {@code leg} after its current hold has lasted {@code durationMicros}. */
    static WireWriter appendHold(WireLeg leg, long durationMicros) {
        WireReader holds = leg.readRecentHolds();
        int holdCount = 0;
        for (WireReader scanner = holds.copyReader(); scanner.readContent(RecentHolds.HOLDS_FIELD_NUMBER) != null; ) {
            holdCount++;
        }
        if (holdCount == RETAINED_HOLD_COUNT) {
            holds.readContent(RecentHolds.HOLDS_FIELD_NUMBER);
        }
        var output = new WireWriter(holds.getRemainingBytes() + MAX_HOLD_BYTES);
        output.appendRemainder(holds);
        int start = output.beginMessage(RecentHolds.HOLDS_FIELD_NUMBER);
        output.writeFixed64(Hold.START_MICROS_FIELD_NUMBER, leg.getHeldAtMicros());
        output.writeVarint(Hold.DURATION_MICROS_FIELD_NUMBER, durationMicros);
        output.endContent(start);
        return output;
    }

    /** Returns the duration of the finished holds of {@code leg} that precedes {@code endMicros}. */
    static long sumHoldsBefore(WireLeg leg, long endMicros) {
        long totalMicros = leg.getHoldMicros();
        WireReader holds = leg.readRecentHolds();
        WireReader hold;
        while ((hold = holds.readContent(RecentHolds.HOLDS_FIELD_NUMBER)) != null) {
            long startMicros = hold.readFixed64(Hold.START_MICROS_FIELD_NUMBER);
            long durationMicros = hold.readVarint(Hold.DURATION_MICROS_FIELD_NUMBER);
            totalMicros -= Math.clamp(startMicros + durationMicros - endMicros, 0, durationMicros);
        }
        return totalMicros;
    }
}
