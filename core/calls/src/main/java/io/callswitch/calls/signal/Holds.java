package io.callswitch.calls.signal;

import io.callswitch.calls.WireLeg;
import io.callswitch.calls.encoding.LegPatch;
import io.callswitch.protocol.proto.RecentHolds;
import io.callswitch.protocol.proto.RecentHolds.Hold;
import io.callswitch.protocol.wire.WireReader;
import io.callswitch.protocol.wire.WireWriter;
import java.util.ArrayList;
import java.util.List;

/** Keeps a leg's last holds, so that its bill can place a hold, unhold or end that an outage delayed. */
public final class Holds {
    private static final int RETAINED_HOLD_COUNT = 16;
    private static final int MAX_HOLD_BYTES = 22;

    private Holds() {}

    /** Returns the encoded {@link RecentHolds} of {@code leg} after its current hold has lasted {@code durationMicros}. */
    public static WireWriter appendHold(WireLeg leg, long durationMicros) {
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
    public static long sumHoldsBefore(WireLeg leg, long endMicros) {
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

    /** Returns when the state of {@code leg} last changed to or from held, or 0. */
    static long getLastChangeMicros(WireLeg leg) {
        List<Hold> holds = leg.getRecentHolds().getHoldsList();
        return Math.max(leg.getHeldAtMicros(), holds.isEmpty() ? 0 : getEndMicros(holds.getLast()));
    }

    /** Returns whether {@code leg} may have dropped a hold that ended after {@code timeMicros}. */
    static boolean precedesRetainedHolds(WireLeg leg, long timeMicros) {
        List<Hold> holds = leg.getRecentHolds().getHoldsList();
        return holds.size() == RETAINED_HOLD_COUNT
                && timeMicros < holds.getFirst().getStartMicros();
    }

    /** Returns whether {@link #sumHoldsBefore} may be wrong for {@code endMicros}. */
    public static boolean isSumEstimated(WireLeg leg, long endMicros) {
        // With no retained hold before endMicros, any remaining time is that of dropped holds.
        return leg.hasIncompleteHolds()
                || (leg.getHoldMicros() > 0
                        && precedesRetainedHolds(leg, endMicros)
                        && sumHoldsBefore(leg, endMicros) > 0);
    }

    /** Sets the state to {@code held} from {@code timeMicros}, which precedes {@link #getLastChangeMicros}, until the next change. */
    static void insertChange(WireLeg leg, boolean held, long timeMicros, LegPatch changes) {
        var holds = new ArrayList<>(leg.getRecentHolds().getHoldsList());
        int index = 0;
        while (index < holds.size() && getEndMicros(holds.get(index)) <= timeMicros) {
            index++;
        }
        long nextStartMicros = index < holds.size() ? holds.get(index).getStartMicros() : leg.getHeldAtMicros();
        boolean wasHeld = nextStartMicros <= timeMicros;
        if (held == wasHeld) {
            return;
        }
        long totalMicros = leg.getHoldMicros();
        if (held) {
            holds.add(index, createHold(timeMicros, nextStartMicros));
            totalMicros += nextStartMicros - timeMicros;
        } else {
            long endMicros = getEndMicros(holds.get(index));
            holds.set(index, createHold(nextStartMicros, timeMicros));
            // The empty hold keeps endMicros, at which a further delayed hold must end.
            holds.add(index + 1, createHold(endMicros, endMicros));
            totalMicros -= endMicros - timeMicros;
        }
        changes.setFinishedHolds(
                totalMicros,
                RecentHolds.newBuilder()
                        .addAllHolds(holds.subList(Math.max(0, holds.size() - RETAINED_HOLD_COUNT), holds.size()))
                        .build());
    }

    private static Hold createHold(long startMicros, long endMicros) {
        return Hold.newBuilder()
                .setStartMicros(startMicros)
                .setDurationMicros(endMicros - startMicros)
                .build();
    }

    private static long getEndMicros(Hold hold) {
        return hold.getStartMicros() + hold.getDurationMicros();
    }
}
