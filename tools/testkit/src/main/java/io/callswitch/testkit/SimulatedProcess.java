package io.callswitch.testkit;

import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One run of a program on a machine, from its start until it stops. */
public final class SimulatedProcess {
    private static final long MAX_MONOTONIC_ORIGIN_MICROS = 1L << 40;

    private final Simulation simulation;
    private final SimulatedMachine machine;
    private final long monotonicOriginMicros;
    private final List<SimulatedScheduler> schedulers = new ArrayList<>();
    private final List<SimulatedScheduler> childLoops = new ArrayList<>();
    private final List<SimulatedWorker> workers = new ArrayList<>();
    private final SimulatedMetrics metrics = new SimulatedMetrics();
    private final Endpoint endpoint;
    private final Environment environment;
    private boolean started;
    private boolean paused;
    private boolean stopped;

    SimulatedProcess(Simulation simulation, SimulatedMachine machine) {
        this.simulation = simulation;
        this.machine = machine;
        monotonicOriginMicros = simulation.splitRandom().nextLong(MAX_MONOTONIC_ORIGIN_MICROS);
        var coreScheduler = new SimulatedScheduler(simulation, this);
        schedulers.add(coreScheduler);
        endpoint = simulation.getNetwork().openEndpoint(machine.getId(), coreScheduler, machine.getRelease());
        coreScheduler.setFlushTask(endpoint::flushMessages);
        environment = new Environment(machine.getId(), coreScheduler, endpoint, machine.getDisk(), metrics);
    }

    public Environment getEnvironment() {
        return environment;
    }

    public SimulatedMetrics getMetrics() {
        return metrics;
    }

    /** Adds a thread, such as a gateway's delivery thread, that pauses and stops with this process. */
    public Scheduler createScheduler() {
        var scheduler = new SimulatedScheduler(simulation, this);
        schedulers.add(scheduler);
        return scheduler;
    }

    /** Pauses one of the threads of {@link Scheduler#createChildLoops}, which must exist, and returns the task that resumes it. */
    public Runnable pauseChildLoop(RandomGenerator random) {
        SimulatedScheduler loop = childLoops.get(random.nextInt(childLoops.size()));
        loop.setPaused(true);
        return () -> loop.setPaused(false);
    }

    Scheduler createChildLoop() {
        childLoops.add((SimulatedScheduler) createScheduler());
        return childLoops.getLast();
    }

    public boolean isStopped() {
        return stopped;
    }

    boolean isStarted() {
        return started;
    }

    boolean isRunnable() {
        return !paused && !stopped;
    }

    SimulatedMachine getMachine() {
        return machine;
    }

    long getMonotonicMicros() {
        return monotonicOriginMicros + simulation.getNowMicros();
    }

    SimulatedWorker createWorker(SimulatedScheduler scheduler) {
        var worker = new SimulatedWorker(simulation, this, scheduler);
        workers.add(worker);
        return worker;
    }

    <T> Optional<T> runMain(Function<Environment, T> main) {
        try {
            Optional<T> result = Optional.of(main.apply(environment));
            started = true;
            return result;
        } catch (RuntimeException | PowerLossError cause) {
            handleFailure(cause);
            return Optional.empty();
        }
    }

    void handleFailure(Throwable cause) {
        if (cause instanceof PowerLossError) {
            machine.losePower();
            return;
        }
        if (!stopped) {
            machine.crash();
        }
        simulation.recordFailure(machine.getId(), cause);
    }

    void setPaused(boolean paused) {
        this.paused = paused;
        resumeThreads();
    }

    void resumeThreads() {
        schedulers.forEach(SimulatedScheduler::requestCycle);
        workers.forEach(SimulatedWorker::scheduleNextTask);
    }

    void stop(boolean closesConnections) {
        stopped = true;
        workers.forEach(SimulatedWorker::interruptTask);
        simulation.getNetwork().closeEndpoint(endpoint, closesConnections);
    }
}
