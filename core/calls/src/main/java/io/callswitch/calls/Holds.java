package io.callswitch.calls;

import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.proto.RecentHolds.Hold;

/** Keeps a leg's last holds, so that its bill can omit the time on hold after an end that an outage delayed. */
final class Holds {
    private static final int RETAINED_HOLD_COUNT = 16;

    private Holds() {}

    static RecentHolds appendHold(WireLeg leg, long durationMicros) {
        RecentHolds.Builder holds = leg.getRecentHolds().toBuilder();
        if (holds.getHoldsCount() == RETAINED_HOLD_COUNT) {
            holds.removeHolds(0);
        }
        return holds.addHolds(
                        Hold.newBuilder().setStartMicros(leg.getHeldAtMicros()).setDurationMicros(durationMicros))
                .build();
    }

    /** Returns the duration of the finished holds of {@code leg} that precedes {@code endMicros}. */
    static long sumHoldsBefore(WireLeg leg, long endMicros) {
        long totalMicros = leg.getHoldMicros();
        for (Hold hold : leg.getRecentHolds().getHoldsList()) {
            long durationMicros = hold.getDurationMicros();
            totalMicros -= Math.clamp(hold.getStartMicros() + durationMicros - endMicros, 0, durationMicros);
        }
        return totalMicros;
    }
}
