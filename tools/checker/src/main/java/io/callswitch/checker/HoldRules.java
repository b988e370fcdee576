package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Computes one leg's time on hold from its events, and from its phone's signals that a command overtook. */
final class HoldRules {
    /** A signal that precedes this many holds makes the bill an estimate. */
    static final int RETAINED_HOLD_COUNT = 16;

    private final List<Change> changes = new ArrayList<>(0);

    record Change(long timeMicros, boolean held) {}

    record Total(long micros, long toleranceMicros) {}

    void addChange(long billedMicros, boolean held) {
        changes.add(new Change(billedMicros, held));
    }

    int getChangeCount() {
        return changes.size();
    }

    /** Returns the time on hold before {@code endMicros}, which is exact if {@code overtaken} is empty. */
    Total sumHolds(List<Change> overtaken, long endMicros) {
        if (overtaken.isEmpty()) {
            return new Total(sumIntervals(changes, endMicros), 0);
        }
        List<Change> merged = new ArrayList<>();
        long toleranceMicros = 0;
        long latestMicros = 0;
        for (Change change : changes) {
            // A signal that races with a command applies after it, but is billed from its own time.
            latestMicros = Math.max(latestMicros, change.timeMicros());
            toleranceMicros += latestMicros - change.timeMicros();
            merged.add(new Change(latestMicros, change.held()));
        }
        merged.addAll(overtaken);
        merged.sort(Comparator.comparingLong(Change::timeMicros));
        return new Total(sumIntervals(merged, endMicros), toleranceMicros + overtaken.size() * TOLERANCE_MICROS);
    }

    private static long sumIntervals(List<Change> changes, long endMicros) {
        long totalMicros = 0;
        long heldAtMicros = 0;
        for (Change change : changes) {
            if (change.held() && heldAtMicros == 0) {
                heldAtMicros = change.timeMicros();
            } else if (!change.held() && heldAtMicros != 0) {
                totalMicros += Math.max(0, Math.min(change.timeMicros(), endMicros) - heldAtMicros);
                heldAtMicros = 0;
            }
        }
        return totalMicros + (heldAtMicros == 0 ? 0 : Math.max(0, endMicros - heldAtMicros));
    }
}
