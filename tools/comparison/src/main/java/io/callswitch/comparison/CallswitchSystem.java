package io.callswitch.comparison;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.workload.Fault;
import io.callswitch.client.model.Json;
import io.callswitch.comparison.broker.Processes;
import io.callswitch.config.ConfigFiles;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.transport.disk.FileOperations;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/** Runs {@code callswitch bench} in its own process, with the shipped defaults and without the peers' libraries. */
record CallswitchSystem(List<String> launcherCommand, int basePort) implements SystemUnderTest {
    static final String NAME = "callswitch";

    /** Long enough that the failover ends a stall, not the repair. */
    private static final int OUTAGE_SECONDS = 10;

    @Override
    public String getName() {
        return NAME;
    }

    @Override
    public Measurement measureRun(RunPlan plan, TrafficShape shape, Path directory) {
        Path workloadFile = directory.resolve("workload.yaml");
        Path resultFile = directory.resolve("result.json");
        FileOperations.runUnchecked("write", workloadFile, () -> Files.writeString(workloadFile, formatWorkload(plan)));
        List<String> command = new ArrayList<>(launcherCommand);
        command.addAll(List.of(
                "bench",
                "--workload=" + workloadFile,
                "--scale=" + plan.scale(),
                "--duration=" + plan.durationSeconds(),
                "--seed=" + plan.repetition(),
                "--base-port=" + basePort,
                "--data-dir=" + directory.resolve("cluster"),
                "--json=" + resultFile));
        ChildProcess bench = Processes.startProcess("bench", command, directory);
        bench.waitForExit();
        if (!Files.exists(resultFile)) {
            throw bench.createFailure("wrote no result");
        }
        BenchResult result = Json.MAPPER.readValue(resultFile, BenchResult.class);
        var measurement = new Measurement(
                result.eventsPerSecond(),
                result.deliveriesPerSecond(),
                result.meanEventBytes(),
                getLatency(result),
                result.schedulingDelayMs(),
                result.serverCpuCores(),
                result.serverRssMib(),
                result.generatorCpuCores(),
                result.unfinishedActions(),
                result.violations(),
                result.serverProfile());
        if (!result.passed() && measurement.hasExactDelivery()) {
            throw bench.createFailure("reported errors");
        }
        return measurement;
    }

    /** Returns the worst group's percentiles, with the longest latency of any group. */
    private static Latency getLatency(BenchResult result) {
        Latency worstGroup = result.latencyMs();
        double maxMs = result.consumerGroups().stream()
                .mapToDouble(group -> group.latencyMs().max())
                .max()
                .orElseThrow();
        return new Latency(worstGroup.p50(), worstGroup.p99(), worstGroup.p999(), maxMs);
    }

    static String formatWorkload(RunPlan plan) {
        List<Fault> faults = switch (plan.fault()) {
            case NONE -> List.of();
            case KILL -> createFaults(Fault.Type.KILL);
            case PAUSE -> createFaults(Fault.Type.PAUSE);
        };
        return ConfigFiles.formatYaml(Map.of(
                "extends",
                plan.workload(),
                "fill_seconds",
                plan.warmUpSeconds() / 2.0,
                "warm_up_seconds",
                plan.warmUpSeconds(),
                "faults",
                faults));
    }

    /** An event passes two leaders, its call's owner and the sequencer, so each fails in turn. */
    private static List<Fault> createFaults(Fault.Type type) {
        return List.of(
                Fault.create(type, "switch-1", LeaderFault.DELAY_SECONDS, OUTAGE_SECONDS),
                Fault.create(type, Fault.FEED_LEADER, OUTAGE_SECONDS, OUTAGE_SECONDS));
    }
}
