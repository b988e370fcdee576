package io.callswitch.testkit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class SimulatedProcessTest {
    private final Simulation simulation = new Simulation(7);
    private final SimulatedMachine machine = simulation.addMachine("a");
    private final Scheduler scheduler = machine.start(Environment::scheduler);
    private final List<String> calls = new ArrayList<>();

    @Test
    void runsCycleEndTasksAfterReadyTasks() {
        scheduler.execute(() -> scheduler.runAtCycleEnd(() -> {
            scheduler.execute(() -> calls.add("next cycle"));
            scheduler.runAtCycleEnd(() -> calls.add("cycle end"));
        }));
        scheduler.execute(() -> calls.add("ready"));
        simulation.runFor(1_000);
        assertThat(calls).containsExactly("ready", "cycle end", "next cycle");
    }

    @Test
    void pauseDelaysEveryThreadAndKeepsDueTimersCancellable() {
        Scheduler.Timer timer = scheduler.schedule(10, () -> calls.add("cancelled"));
        machine.getProcess().createScheduler().schedule(10, () -> calls.add("timer"));
        scheduler.createWorker("worker").submit(() -> "worker", calls::add);
        machine.pause();
        simulation.runFor(10_000);
        assertThat(calls).isEmpty();
        timer.cancel();
        machine.resume();
        simulation.runFor(10_000);
        assertThat(calls).containsExactly("timer", "worker");
    }

    @Test
    void stalledDiskDelaysWorkerTasks() {
        machine.getDisk().setStalled(true);
        scheduler.createWorker("worker").submit(() -> "worker", calls::add);
        assertThat(simulation.tryRunUntil(() -> !calls.isEmpty(), 10_000)).isFalse();
        machine.getDisk().setStalled(false);
        assertThat(simulation.tryRunUntil(() -> !calls.isEmpty(), 10_000)).isTrue();
    }

    @Test
    void exceptionStopsProcessAndKeepsItsCounters() {
        machine.getProcess().getMetrics().registerCounter("elections", "Elections.", () -> 3);
        scheduler.execute(() -> {
            throw new IllegalStateException("planted");
        });
        scheduler.execute(() -> calls.add("after failure"));
        assertThatThrownBy(() -> simulation.runFor(1_000)).hasMessageContainingAll("seed 7", "planted");
        simulation.runFor(1_000);
        assertThat(calls).isEmpty();
        assertThat(machine.isRunning()).isFalse();
        assertThat(simulation.getFailures()).hasSize(1);
        assertThat(simulation.getCounterTotals()).containsEntry("elections", 3.0);
    }

    @Test
    void wallClockJumpDoesNotAffectMonotonicTime() {
        long monotonicMicros = scheduler.getMonotonicMicros();
        machine.jumpWallClock(-5_000);
        assertThat(scheduler.getWallMicros()).isEqualTo(SimulatedMachine.WALL_ORIGIN_MICROS - 5_000);
        assertThat(scheduler.getMonotonicMicros()).isEqualTo(monotonicMicros);
    }
}
