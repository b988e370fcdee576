package io.callswitch.cli.testing;

import io.callswitch.bench.Bench;
import io.callswitch.bench.BenchListener;
import io.callswitch.bench.BenchOptions;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.traffic.Partition;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.cli.support.CommandException;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.TlsPlan;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Runs a checked workload. */
@Command(
        name = "bench",
        sortOptions = false,
        description = {
            "Run a checked workload on a new local cluster, or on a running one.",
            "Exits with 1 on any violation, error or unfinished action."
        })
public final class BenchCommand implements Callable<Integer> {
    private static final List<String> NEW_CLUSTER_OPTIONS =
            List.of("--nodes", "--gateways", "--base-port", "--data-dir", "--tls", "--set", "--jvm-option");

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--workload",
            required = true,
            paramLabel = "NAME_OR_FILE",
            completionCandidates = WorkloadNames.class,
            description = "A YAML file, or one of: ${COMPLETION-CANDIDATES}.")
    private String workload;

    @Option(names = "--scale", paramLabel = "F", description = "Multiplies calls, agents and rates.")
    private double scale = 1;

    @Option(
            names = "--duration",
            paramLabel = "SECONDS",
            description = "The measured time, instead of the workload's. Faults may extend it.")
    private @Nullable Double durationSeconds;

    @Option(names = "--seed", paramLabel = "N", description = "Seeds the traffic.")
    private long seed = 1;

    @Option(
            names = "--threads",
            paramLabel = "N",
            description = "The number of consumer threads, and the limit on generator threads.")
    private int threadCount = BenchOptions.getDefaultThreadCount();

    @Option(names = "--no-faults", description = "Leave out the workload's faults.")
    private boolean skipFaults;

    @Mixin
    private ResultOutput output = new ResultOutput();

    @Option(names = "--history", paramLabel = "FILE", description = "Record everything sent and received, for 'check'.")
    private @Nullable Path historyFile;

    @Option(names = "--quiet", description = "Print no progress.")
    private boolean quiet;

    @Option(
            names = "--cluster",
            paramLabel = "PATH",
            description = "Use the running cluster of this cluster.json, or of the directory that holds it.")
    private @Nullable Path clusterPath;

    @Option(
            names = "--partitions",
            paramLabel = "N",
            description = "Divide the traffic and the consumers among N bench processes on one --cluster.")
    private int partitionCount = 1;

    @Option(names = "--partition", paramLabel = "NUMBER", description = "Which of those processes this is, from 1.")
    private int partitionNumber = 1;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the traffic starts, such as 2027-01-08T09:00:00Z. Give all partitions the same time.")
    private @Nullable Instant startTime;

    @Option(names = "--nodes", paramLabel = "N", description = "A new cluster's number of switch nodes.")
    private int switchCount = 3;

    @Option(names = "--gateways", paramLabel = "N", description = "A new cluster's number of gateways.")
    private int gatewayCount = 3;

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Each new node takes the next two ports above this one.")
    private int basePort = 7820;

    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "Keep a new cluster's files here, not in a temporary directory.")
    private @Nullable Path dataDirectory;

    @Option(names = "--tls", description = "Encrypt a new cluster's connections.")
    private boolean tls;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            showDefaultValue = Visibility.NEVER,
            description = "A key of node.yaml, for every new node.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @Option(
            names = "--jvm-option",
            paramLabel = "OPTION",
            showDefaultValue = Visibility.NEVER,
            description = "A JVM option, for every new node.")
    private List<String> jvmOptions = new ArrayList<>();

    @Override
    public Integer call() {
        var options = new BenchOptions(
                workload,
                selectTarget(),
                scale,
                durationSeconds,
                seed,
                threadCount,
                !skipFaults,
                historyFile,
                new Partition(partitionNumber, partitionCount),
                startTime);
        output.checkFiles();
        ResultOutput.checkWritable(historyFile);
        BenchResult result = Bench.runWorkload(
                options,
                quiet
                        ? new BenchListener() {}
                        : new ProgressPrinter(spec.commandLine().getErr()));
        return output.writeResult(result, spec.commandLine().getOut());
    }

    private BenchOptions.Target selectTarget() {
        if (clusterPath == null) {
            ClusterPlan plan =
                    ClusterPlan.createLocal(switchCount, gatewayCount, basePort).withSettings(settings);
            return new BenchOptions.NewCluster(
                    tls ? plan.withTls(new TlsPlan.Generated()) : plan, dataDirectory, jvmOptions);
        }
        for (String option : NEW_CLUSTER_OPTIONS) {
            if (spec.commandLine().getParseResult().hasMatchedOption(option)) {
                throw new CommandException(
                        option + " describes a new cluster, so it cannot be combined with --cluster.");
            }
        }
        return new BenchOptions.RunningCluster(
                Files.isDirectory(clusterPath) ? new ClusterDirectory(clusterPath).getClusterFile() : clusterPath);
    }

    static final class WorkloadNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Workloads.BUILT_IN_NAMES.iterator();
        }
    }
}
