package io.callswitch.cli.testing;

import com.sun.management.OperatingSystemMXBean;
import io.callswitch.bench.Bench;
import io.callswitch.bench.BenchListener;
import io.callswitch.bench.BenchOptions;
import io.callswitch.bench.SoakMonitor;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.traffic.Partition;
import io.callswitch.bench.workload.Site;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.cli.support.CommandException;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.TlsPlan;
import io.callswitch.transport.affinity.ThreadPinning;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

/** Runs a checked workload. The other benchmarks are its subcommands. */
@Command(
        name = "bench",
        sortOptions = false,
        description = {
            "Run a checked workload on a new local cluster, or on a running one.",
            "Exits with 1 on any violation, error or unfinished action."
        },
        subcommands = PathsCommand.class,
        footer = "A source checkout also has 'bench compare' and 'bench feed'.")
public final class BenchCommand implements Callable<Integer> {
    private static final int DEFAULT_NODE_COUNT = 3;
    private static final long FULL_SCALE_MEMORY_BYTES = 30L << 30;
    private static final List<String> NEW_CLUSTER_OPTIONS = List.of(
            "--nodes",
            "--gateways",
            "--shards",
            "--base-port",
            "--data-dir",
            "--tls",
            "--set",
            "--jvm-option",
            "--soak");

    @Spec
    private CommandSpec spec;

    @Option(
            names = "--workload",
            paramLabel = "NAME_OR_FILE",
            completionCandidates = WorkloadNames.class,
            description = "A YAML file, or one of: ${COMPLETION-CANDIDATES}.")
    private @Nullable String workload;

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
            description =
                    "The number of consumer threads, and the limit on generator threads. By default, it follows the cores and the event rate.")
    private @Nullable Integer threadCount;

    @Option(names = "--no-faults", description = "Leave out the workload's faults.")
    private boolean skipFaults;

    @Option(
            names = "--subscription-partitions",
            paramLabel = "N",
            description = "Divide each unfiltered consumer's subscription into N causal partitions.")
    private int subscriptionPartitionCount = 1;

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
            names = "--delay-clients",
            description =
                    "Run the clients of all sites here, and delay their links to the other sites of --cluster by the workload's site_links.")
    private boolean delaysClients;

    @Option(
            names = "--start-at",
            paramLabel = "TIME",
            description = "When the traffic starts, such as 2027-01-08T09:00:00Z. Give all partitions the same time.")
    private @Nullable Instant startTime;

    @Option(
            names = "--nodes",
            paramLabel = "N",
            description = "A new cluster's number of switch nodes. Default: 3, in each of the workload's sites.")
    private @Nullable Integer switchCount;

    @Option(
            names = "--gateways",
            paramLabel = "N",
            description = "A new cluster's number of gateways. Default: 3, or one in each site if that is more.")
    private @Nullable Integer gatewayCount;

    @Option(names = "--shards", paramLabel = "N", description = "A new cluster's number of shards.")
    private int shardCount = ClusterPlan.DEFAULT_SHARD_COUNT;

    @Option(names = "--tls", description = "Encrypt a new cluster's connections.")
    private boolean tls;

    @Mixin
    private NewClusterOptions newCluster = new NewClusterOptions();

    @Option(
            names = "--soak",
            paramLabel = "FILE",
            description =
                    "Look for leaks: shorten a new cluster's retention, add two stalled consumers, and write each node's resource use to this CSV file.")
    private @Nullable Path samplesFile;

    @Override
    public Integer call() {
        if (workload == null) {
            throw new ParameterException(spec.commandLine(), "Missing required option: '--workload=NAME_OR_FILE'");
        }
        var partition = new Partition(partitionNumber, partitionCount, delaysClients);
        var options = new BenchOptions(
                workload,
                selectTarget(workload),
                scale,
                durationSeconds,
                seed,
                threadCount != null ? threadCount : BenchOptions.selectThreadCount(workload, scale, partition),
                !skipFaults,
                historyFile,
                partition,
                startTime,
                subscriptionPartitionCount);
        output.checkFiles();
        JsonOutput.checkWritable(historyFile);
        JsonOutput.checkWritable(samplesFile);
        // A consumer that the kernel queues behind its gateway would count as the cluster's latency.
        ThreadPinning.start();
        BenchResult result = Bench.runWorkload(
                options,
                quiet
                        ? new BenchListener() {}
                        : new ProgressPrinter(spec.commandLine().getErr()),
                samplesFile);
        return output.writeResult(result, spec.commandLine().getOut());
    }

    /** Refuses an option of {@code bench} before the name of {@code subcommand}, where it would have no effect. */
    public static void refuseParentOptions(CommandSpec subcommand) {
        List<OptionSpec> options =
                subcommand.parent().commandLine().getParseResult().matchedOptions();
        if (!options.isEmpty()) {
            throw new ParameterException(
                    subcommand.commandLine(),
                    options.getFirst().longestName() + " must not precede '" + subcommand.name() + "'.");
        }
    }

    private BenchOptions.Target selectTarget(String workloadName) {
        if (clusterPath == null) {
            Map<String, String> settings =
                    new LinkedHashMap<>(samplesFile == null ? Map.of() : SoakMonitor.SHORT_RETENTION_SETTINGS);
            // The first minute is measured, so the nodes start as they do in production.
            settings.put("warm_up_new_cluster", "true");
            List<Site> sites = Workloads.loadWorkload(workloadName).sites();
            ClusterPlan plan = ClusterPlan.createLocal(
                            Objects.requireNonNullElse(switchCount, DEFAULT_NODE_COUNT * Math.max(1, sites.size())),
                            Objects.requireNonNullElse(gatewayCount, Math.max(DEFAULT_NODE_COUNT, sites.size())),
                            newCluster.getBasePort(),
                            sites.stream().map(Site::name).toList())
                    .withVotingOnlySites(sites.stream()
                            .filter(Site::votingOnly)
                            .map(Site::name)
                            .collect(Collectors.toSet()))
                    .withShardCount(shardCount)
                    .withSettings(settings)
                    .withLoopbackHeapScale(computeHeapScale());
            return newCluster.createTarget(tls ? plan.withTls(new TlsPlan.Generated()) : plan, List.of());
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

    /** At full scale, the nodes get the heaps that they have on their own machines, if this one has the memory. */
    private double computeHeapScale() {
        double memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        return Math.min(1, Math.min(scale, memoryBytes / FULL_SCALE_MEMORY_BYTES));
    }

    static final class WorkloadNames implements Iterable<String> {
        @Override
        public Iterator<String> iterator() {
            return Workloads.BUILT_IN_NAMES.iterator();
        }
    }
}
