package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;
import static io.callswitch.checker.Checker.NO_VERSION;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** Orders one leg's hold signals against its commands, and computes its time on hold. */
final class HoldRules {
    /** A signal that precedes this many holds makes the bill an estimate. */
    static final int RETAINED_HOLD_COUNT = 16;

    private final List<Change> changes = new ArrayList<>(0);
    private final List<Command> commands = new ArrayList<>(0);

    /** Whether the leg is on the trunk {@code manual}, where a signal without a version applies when it arrives. */
    private boolean posted;

    /** {@code certain} is false for a signal that the bill may count or ignore. */
    record Change(long timeMicros, boolean held, boolean certain) {}

    record Total(long micros, long toleranceMicros) {}

    private record Command(long timeMicros, long version) {}

    void applyEvent(Event event, long billedMicros, long version) {
        changes.add(new Change(billedMicros, event.type().equals("leg.held"), /* certain= */ true));
        if (event.signalSequence() == 0) {
            commands.add(new Command(billedMicros, version));
        }
    }

    void setPosted(boolean posted) {
        this.posted = posted;
    }

    int getChangeCount() {
        return changes.size();
    }

    boolean hasCommands() {
        return !commands.isEmpty();
    }

    /** Returns whether the phone had not received the latest command so far, so that {@code signal} must have no event. */
    boolean isOverruled(Observation.Signal signal) {
        return hasCommands()
                && signal.appliedVersion() != NO_VERSION
                && signal.appliedVersion() < commands.getLast().version();
    }

    /** Also true for a connected trunk's signal that precedes the latest command, if the history lacks either version. */
    boolean mayBeOverruled(Observation.Signal signal) {
        return isOverruled(signal)
                || (hasCommands()
                        && (signal.appliedVersion() == NO_VERSION
                                ? !posted
                                : commands.getLast().version() == NO_VERSION)
                        && signal.occurredAtMicros() != 0
                        && signal.occurredAtMicros() < commands.getLast().timeMicros());
    }

    /**
     * Adds to {@code skipped} what a signal without an event means for the bill. It counts if it occurred before the command that overruled
     * it. The history does not show which of the commands that its phone had not received was the latest at its arrival.
     */
    void addSkippedSignal(List<Change> skipped, Observation.Signal signal, long billedMicros, boolean confirmed) {
        if (mayBeOverruled(signal) && billedMicros < commands.getLast().timeMicros()) {
            boolean certain = confirmed
                    && commands.stream()
                            .noneMatch(command -> signal.appliedVersion() != NO_VERSION
                                    && command.version() > signal.appliedVersion()
                                    && command.timeMicros() <= billedMicros);
            skipped.add(new Change(billedMicros, signal.type().equals("hold"), certain));
        }
    }

    /** Returns the time on hold before {@code endMicros}, which is exact if {@code skipped} is empty. */
    Total sumHolds(List<Change> skipped, long endMicros) {
        if (skipped.isEmpty()) {
            return new Total(sumIntervals(changes, endMicros), 0);
        }
        List<Change> merged = new ArrayList<>();
        long toleranceMicros = skipped.size() * TOLERANCE_MICROS;
        long latestMicros = 0;
        for (Change change : changes) {
            // A signal that races with a command applies after it, but is billed from its own time.
            latestMicros = Math.max(latestMicros, change.timeMicros());
            toleranceMicros += latestMicros - change.timeMicros();
            merged.add(new Change(latestMicros, change.held(), /* certain= */ true));
        }
        merged.addAll(skipped);
        merged.sort(Comparator.comparingLong(Change::timeMicros));
        long nextMicros = endMicros;
        for (Change change : merged.reversed()) {
            toleranceMicros += change.certain() ? 0 : Math.max(0, nextMicros - change.timeMicros());
            nextMicros = Math.min(nextMicros, change.timeMicros());
        }
        return new Total(sumIntervals(merged, endMicros), toleranceMicros);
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
