package io.callswitch.bench.traffic;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.checker.Checker;
import io.callswitch.client.Administration;
import io.callswitch.launcher.LaunchException;
import io.callswitch.trunkclient.TrunkClient;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;

/** Faults of the instances of all generators' trunks at once. Each method blocks until its fault has ended. */
public final class TrunkFaults {
    private static final double POLL_SECONDS = TrunkClient.DRAIN_INTERVAL_MICROS / 1e6;

    /** The time for an instance to connect, or for its last status to arrive. */
    private static final double SETTLING_SECONDS = 0.5;

    private static final double TIMEOUT_SECONDS = 120;

    private final List<Generator> generators;
    private final Administration administration;
    private final Checker checker;
    private final RunClock clock;

    TrunkFaults(List<Generator> generators, Administration administration, Checker checker, RunClock clock) {
        this.generators = generators;
        this.administration = administration;
        this.checker = checker;
        this.clock = clock;
    }

    /** Starts a further instance of each trunk, which keeps running. */
    public void duplicateInstances() {
        runOnEach(TrunkInstances::addInstance);
        clock.sleepFor(SETTLING_SECONDS);
    }

    /** Replaces each instance in turn: starts another, hands off the phones and stops. */
    public void restartInstances() {
        for (int count = callOnEach(TrunkInstances::getCount).getFirst(); count > 0; count--) {
            duplicateInstances();
            waitUntil(
                    "the handoff of every phone",
                    () -> !callOnEach(TrunkInstances::continueDrain).contains(false));
            clock.sleepFor(SETTLING_SECONDS);
            runOnEach(TrunkInstances::closeOldest);
        }
    }

    public void pauseInstances(double seconds) {
        disturbInstances(FaultyNetwork.State.PAUSED, seconds);
    }

    public void cutInstances(double seconds) {
        disturbInstances(FaultyNetwork.State.CUT, seconds);
    }

    /** Kills the oldest instance of each trunk, starts another, and waits until the nodes have ended the lost legs. */
    public void killInstances() {
        checker.recordInstanceFaults();
        var killedIds = new ArrayList<String>();
        for (TrunkInstances.KilledInstance killed : callOnEach(TrunkInstances::killOldest)) {
            checker.recordLostRecords(killed.legIds());
            killedIds.add(killed.id());
        }
        runOnEach(TrunkInstances::addInstance);
        // A node lists an instance until it has applied the hangups of its legs.
        waitUntil("the end of the lost legs", () -> {
            clock.sleepFor(5 * POLL_SECONDS);
            return administration.listTrunks().join().findValuesAsString("id").stream()
                    .noneMatch(killedIds::contains);
        });
    }

    private void disturbInstances(FaultyNetwork.State state, double seconds) {
        checker.recordInstanceFaults();
        runOnEach(instances -> instances.setOldestState(state));
        clock.sleepFor(seconds);
        runOnEach(instances -> instances.setOldestState(FaultyNetwork.State.HEALTHY));
    }

    private void waitUntil(String description, BooleanSupplier condition) {
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(TIMEOUT_SECONDS);
        while (!condition.getAsBoolean()) {
            if (clock.getMicros() > deadlineMicros) {
                throw new LaunchException("Timeout while waiting for " + description + ".");
            }
            clock.sleepFor(POLL_SECONDS);
        }
    }

    private void runOnEach(Consumer<TrunkInstances> task) {
        generators.forEach(generator -> generator.scheduler.runAndWait(() -> task.accept(generator.instances)));
    }

    private <T> List<T> callOnEach(Function<TrunkInstances, T> task) {
        return generators.stream()
                .map(generator -> generator.scheduler.callAndWait(() -> task.apply(generator.instances)))
                .toList();
    }
}
