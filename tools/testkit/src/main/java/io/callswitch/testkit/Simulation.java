package io.callswitch.testkit;

import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/** Machines, a network and time on one thread. Everything that happens is a function of the seed. */
public final class Simulation {
    private static final long TRACE_MULTIPLIER = 0x9E3779B97F4A7C15L;

    private final long seed;
    private final SplittableRandom rootRandom;
    private final RandomGenerator testRandom;
    private final EventQueue events = new EventQueue();
    private final SimulatedNetwork network;
    private final Map<String, SimulatedMachine> machines = new LinkedHashMap<>();
    private final List<ProcessFailure> failures = new ArrayList<>();
    private Consumer<ProcessFailure> failureHandler = this::throwFailure;
    private long traceHash;

    public Simulation(long seed) {
        this.seed = seed;
        rootRandom = new SplittableRandom(seed);
        testRandom = rootRandom.split();
        network = new SimulatedNetwork(this, rootRandom.split());
    }

    public long getSeed() {
        return seed;
    }

    /** Returns the simulated time, which starts at 0. */
    public long getNowMicros() {
        return events.getNowMicros();
    }

    /** Returns the generator for the test's own choices. */
    public RandomGenerator getRandom() {
        return testRandom;
    }

    public SimulatedNetwork getNetwork() {
        return network;
    }

    /** Adds a machine with an empty disk and no process. {@code id} is also the peer id of its processes. */
    public SimulatedMachine addMachine(String id) {
        if (machines.containsKey(id)) {
            throw new IllegalArgumentException("machine " + id + " already exists");
        }
        var machine = new SimulatedMachine(this, id);
        machines.put(id, machine);
        return machine;
    }

    public SimulatedMachine getMachine(String id) {
        SimulatedMachine machine = machines.get(id);
        if (machine == null) {
            throw new IllegalArgumentException("machine " + id + " is not one of " + machines.keySet());
        }
        return machine;
    }

    /** Returns the machines in the order in which they were added. */
    public List<SimulatedMachine> getMachines() {
        return List.copyOf(machines.values());
    }

    /** Schedules a task of the test, which belongs to no process. Its exceptions propagate from the run methods. */
    public Scheduler.Timer schedule(long delayMicros, Runnable task) {
        return events.schedule(delayMicros, task);
    }

    public void runFor(long durationMicros) {
        var _ = tryRunUntil(() -> false, durationMicros);
    }

    /** Runs until {@code condition} holds, and throws an {@link AssertionError} after {@code timeoutMicros}. */
    public void runUntil(BooleanSupplier condition, long timeoutMicros) {
        if (!tryRunUntil(condition, timeoutMicros)) {
            throw new AssertionError("seed %d: condition is still false at %d us, after timeoutMicros %d"
                    .formatted(seed, getNowMicros(), timeoutMicros));
        }
    }

    /** Evaluates {@code condition} after every event, and returns whether it held within {@code timeoutMicros}. */
    public boolean tryRunUntil(BooleanSupplier condition, long timeoutMicros) {
        long deadlineMicros = Math.addExact(getNowMicros(), timeoutMicros);
        while (!condition.getAsBoolean()) {
            if (!events.runNextEvent(deadlineMicros)) {
                return condition.getAsBoolean();
            }
            addToTrace(getNowMicros());
        }
        return true;
    }

    /**
     * Sets the handler of exceptions that escape a process's task, which is called once that process has stopped. The
     * default handler throws an {@link AssertionError} that names the seed.
     */
    public void setFailureHandler(Consumer<ProcessFailure> handler) {
        failureHandler = handler;
    }

    public List<ProcessFailure> getFailures() {
        return List.copyOf(failures);
    }

    /** Returns each counter's sum over all machines and all their processes, stopped ones included. */
    public SortedMap<String, Double> getCounterTotals() {
        var totals = new TreeMap<String, Double>();
        machines.values().forEach(machine -> machine.addCountersTo(totals));
        return totals;
    }

    /** Returns a hash of every event and message so far. Two runs of one seed have equal hashes. */
    public long getTraceHash() {
        return traceHash;
    }

    /** Mixes {@code value}, such as the hash of a result, into the trace hash. */
    public void addToTrace(long value) {
        traceHash = (Long.rotateLeft(traceHash, 23) ^ value) * TRACE_MULTIPLIER + 1;
    }

    RandomGenerator splitRandom() {
        return rootRandom.split();
    }

    void recordFailure(String machineId, Throwable cause) {
        var failure = new ProcessFailure(machineId, getNowMicros(), cause);
        failures.add(failure);
        failureHandler.accept(failure);
    }

    private void throwFailure(ProcessFailure failure) {
        throw new AssertionError(
                "seed %d: process %s failed at %d us: %s"
                        .formatted(seed, failure.machineId(), failure.timeMicros(), failure.cause()),
                failure.cause());
    }
}
