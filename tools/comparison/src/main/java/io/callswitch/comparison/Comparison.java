package io.callswitch.comparison;

import io.callswitch.bench.LocalRun;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Consumer;

/** Runs the systems in turn, and gives the peers the traffic shape of the latest callswitch run. */
final class Comparison {
    private final Mode mode;
    private final List<SystemUnderTest> systems;
    private final Consumer<Run> listener;
    private TrafficShape shape = TrafficShape.DEFAULT;

    Comparison(Mode mode, List<SystemUnderTest> systems, Consumer<Run> listener) {
        this.mode = mode;
        this.systems = systems;
        this.listener = listener;
    }

    void runRepetition(RunPlan plan) {
        for (SystemUnderTest system : systems) {
            switch (mode) {
                case LATENCY -> runSystem(system, plan);
                case SITES -> runSystem(system, plan.withWorkload("three-sites"));
                case RATE ->
                    RateSearch.probeScales(
                            plan.scale(),
                            scale -> runSystem(system, plan.withScale(scale)).sustainsRate());
                case FAILOVER -> {
                    runSystem(system, plan.withFault(LeaderFault.KILL));
                    runSystem(system, plan.withFault(LeaderFault.PAUSE));
                }
            }
        }
    }

    private Run runSystem(SystemUnderTest system, RunPlan plan) {
        Path directory = LocalRun.createTemporaryDirectory();
        Run run;
        try {
            Measurement measurement = system.measureRun(plan, shape, directory);
            // An overloaded run's deliveries lag behind its events, which would understate their ratio.
            if (system.getName().equals(CallswitchSystem.NAME) && measurement.sustainsRate()) {
                shape = TrafficShape.fromMeasurement(measurement);
            }
            run = new Run(system.getName(), plan, measurement, null);
        } catch (LaunchException failure) {
            run = new Run(system.getName(), plan, null, failure.getMessage());
        } finally {
            FileOperations.deleteRecursively(directory);
        }
        listener.accept(run);
        return run;
    }
}
