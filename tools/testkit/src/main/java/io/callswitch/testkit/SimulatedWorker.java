package io.callswitch.testkit;

import io.callswitch.runtime.Worker;
import java.util.ArrayDeque;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Runs each task in one step at the end of its random duration, or in part if the process stops before then. */
final class SimulatedWorker implements Worker {
    private final Simulation simulation;
    private final SimulatedProcess process;
    private final SimulatedScheduler scheduler;
    /** Each task returns its callback. */
    private final ArrayDeque<Supplier<Runnable>> tasks = new ArrayDeque<>();

    private boolean taskScheduled;

    SimulatedWorker(Simulation simulation, SimulatedProcess process, SimulatedScheduler scheduler) {
        this.simulation = simulation;
        this.process = process;
        this.scheduler = scheduler;
    }

    @Override
    public <T> void submit(Supplier<T> task, Consumer<T> callback) {
        tasks.add(() -> {
            T result = task.get();
            return () -> callback.accept(result);
        });
        scheduleNextTask();
    }

    void scheduleNextTask() {
        if (!taskScheduled && !tasks.isEmpty() && canRunTask()) {
            taskScheduled = true;
            long durationMicros = process.getMachine().getWorkerDelay().drawMicros(scheduler.getRandom());
            simulation.schedule(durationMicros, this::runNextTask);
        }
    }

    /** Performs a random prefix of the current task's disk operations, so that a crash can precede its sync. */
    void interruptTask() {
        Supplier<Runnable> task = tasks.poll();
        tasks.clear();
        if (task != null) {
            process.getMachine().getDisk().runPartially(task);
        }
    }

    private boolean canRunTask() {
        return process.isRunnable() && !process.getMachine().getDisk().isStalled();
    }

    private void runNextTask() {
        taskScheduled = false;
        if (!canRunTask()) {
            return;
        }
        Runnable callback;
        try {
            callback = tasks.remove().get();
        } catch (RuntimeException | PowerLossError cause) {
            tasks.clear();
            process.handleFailure(cause);
            return;
        }
        scheduleNextTask();
        scheduler.handleInput(callback);
    }
}
