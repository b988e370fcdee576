package io.callswitch.bench;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.cluster.TargetSites;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Workload;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.checker.Checker;
import io.callswitch.checker.CheckerSettings;
import io.callswitch.launcher.AotCache;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.LaunchException;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.launcher.NodePlan;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ForkJoinPool;
import org.jspecify.annotations.Nullable;

/** The entry point of the checked load generator. */
public final class Bench {
    private final BenchOptions options;
    private final BenchListener listener;
    private final @Nullable Path samplesFile;
    private final Workload workload;
    private final List<Fault> faults;

    private Bench(BenchOptions options, BenchListener listener, @Nullable Path samplesFile) {
        this.samplesFile = samplesFile;
        this.options = options;
        this.listener = listener;
        workload = Workloads.loadWorkload(options.workload())
                .partitionUnfilteredGroups(
                        options.subscriptionPartitionCount(),
                        options.partition().count());
        faults = options.injectFaults() ? workload.faults() : List.of();
    }

    /** Runs a workload to its end. */
    public static BenchResult runWorkload(BenchOptions options, BenchListener listener) {
        return runWorkload(options, listener, /* samplesFile= */ null);
    }

    /** With a {@code samplesFile}, a {@link SoakMonitor} runs beside the workload and writes that file. */
    public static BenchResult runWorkload(BenchOptions options, BenchListener listener, @Nullable Path samplesFile) {
        var bench = new Bench(options, listener, samplesFile);
        return switch (options.target()) {
            case BenchOptions.NewCluster target -> bench.runOnNewCluster(target);
            case BenchOptions.RunningCluster target -> bench.runOnRunningCluster(target.clusterFile());
        };
    }

    private BenchResult runOnRunningCluster(Path file) {
        ClusterFile clusterFile = ClusterFile.read(file);
        if (workload.serverCores() > 0) {
            throw new LaunchException(
                    "The key server_cores needs a cluster that bench starts. Extend the workload with server_cores: 0.");
        }
        for (Fault fault : faults) {
            if (fault.type().needsLocalCluster()) {
                throw new LaunchException("The fault " + fault.type().getName()
                        + " needs a cluster that bench starts. Pass --no-faults, and inject it yourself.");
            }
        }
        NodeSelectors.fromNodes(clusterFile.nodes(), ClusterFile.Node::id, ClusterFile.Node::roles)
                .checkFaults(options.workload(), faults);
        if (options.partition().delaysClients()) {
            try (var network = new SiteNetwork(workload.createSiteLayout(options.scale()))) {
                return runOnCluster(
                        clusterFile,
                        null,
                        (site, sitesByNodeId) -> network.connectClients(site, clusterFile, sitesByNodeId));
            }
        }
        // Only a cluster of the up command has relays, and so a file for each site.
        var directory = new ClusterDirectory(file.resolveSibling(""));
        return runOnCluster(
                clusterFile,
                null,
                (site, _) -> Files.exists(directory.getSiteClusterFile(site))
                        ? ClusterFile.read(directory.getSiteClusterFile(site))
                        : clusterFile);
    }

    private BenchResult runOnNewCluster(BenchOptions.NewCluster target) {
        var selectors = NodeSelectors.fromNodes(target.plan().nodes(), NodePlan::id, NodePlan::roles);
        selectors.checkFaults(options.workload(), faults);
        if (AotCache.isMissing()
                && faults.stream().map(Fault::type).anyMatch(Set.of(Fault.Type.KILL, Fault.Type.KILL_SITE)::contains)) {
            listener.onStatus("Writing the nodes' ahead-of-time cache, as an installation does");
            AotCache.create();
        }
        Map<String, String> settings = new LinkedHashMap<>(workload.nodeSettings());
        settings.putAll(target.plan().settings());
        var configuredTarget = new BenchOptions.NewCluster(
                target.plan().withSettings(settings), target.directory(), target.jvmOptions());
        try (var run = new LocalRun(
                configuredTarget,
                selectors.findTargets(faults),
                workload.createSiteLayout(options.scale()),
                listener)) {
            LocalCluster local = run.getCluster();
            BenchResult result = runOnCluster(local.getClusterFile(), local, (site, _) -> local.getClusterFile(site));
            run.setPassed(result.passed());
            return result;
        }
    }

    private BenchResult runOnCluster(
            ClusterFile clusterFile, @Nullable LocalCluster local, TargetSites.ClientAddresses addresses) {
        Path historyFile = options.historyFile();
        try (var cluster = new TargetCluster(clusterFile, local, workload.listSiteNames(), addresses);
                OutputStream history = historyFile == null
                        ? null
                        : FileOperations.callUnchecked(
                                "create", historyFile, () -> Files.newOutputStream(historyFile));
                var _ = samplesFile == null ? null : new SoakMonitor(cluster, samplesFile, listener);
                var checkerPool = new ForkJoinPool(options.threadCount() + 1);
                var run = new BenchRun(
                        options,
                        workload,
                        cluster,
                        new Checker(
                                CheckerSettings.createDefault(),
                                history,
                                checkerPool,
                                options.partition().createDivisions()),
                        listener)) {
            return run.runStages(faults);
        } catch (IOException exception) {
            throw new LaunchException("Cannot write " + historyFile + ": " + exception.getMessage(), exception);
        }
    }
}
