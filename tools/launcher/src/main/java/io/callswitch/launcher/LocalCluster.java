package io.callswitch.launcher;

import io.callswitch.config.ConfigFiles;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.storage.FileBinding;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import tools.jackson.databind.node.ObjectNode;

/**
 * A cluster on this machine, with one process per node. A node that dies is not restarted. The methods that inject
 * faults block until the fault has taken effect, and may be called from any thread.
 */
public final class LocalCluster implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(LocalCluster.class);
    /** A node sizes its thread pools for this many times its equal share of the cores. */
    private static final long CORE_OVERSUBSCRIPTION = 3;

    private final ClusterDirectory directory;
    private final ClusterFile cluster;
    private final Options options;
    private final ReadinessProbe probe;
    private final SiteNetwork siteNetwork;
    private final LinkRelays relays;
    private final DialAddresses dialAddresses;
    private final Map<String, ClusterFile> clientViewsBySite = new ConcurrentHashMap<>();
    private final Map<String, ChildProcess> processes = new ConcurrentHashMap<>();
    private final Map<String, Path> dataDirectories = new ConcurrentHashMap<>();
    private boolean closed;

    /**
     * How to run the processes.
     *
     * @param runPhones whether to run the phone simulator
     * @param jvmOptions added to each node's command line
     * @param sites the distances between the sites of the plan; the phone simulator is in the first site
     */
    public record Options(
            boolean runPhones, FaultTargets faultTargets, List<String> jvmOptions, SiteNetwork.Layout sites) {
        /** Prepares no fault but the isolation of {@code isolatableNodeIds}. */
        public Options(boolean runPhones, Set<String> isolatableNodeIds, List<String> jvmOptions) {
            this(
                    runPhones,
                    new FaultTargets(isolatableNodeIds, Set.of(), Set.of()),
                    jvmOptions,
                    SiteNetwork.Layout.NONE);
        }

        public static Options createDefault() {
            return new Options(true, Set.of(), List.of());
        }
    }

    private LocalCluster(ClusterDirectory directory, ClusterFile cluster, ClusterPlan plan, Options options) {
        this.directory = directory;
        this.cluster = cluster;
        this.options = options;
        this.probe = new ReadinessProbe(cluster);
        this.siteNetwork = new SiteNetwork(options.sites());
        this.relays = siteNetwork.getRelays();
        this.dialAddresses = new DialAddresses(
                cluster,
                plan.nodes().stream().collect(Collectors.toMap(NodePlan::id, NodePlan::site)),
                options.faultTargets(),
                siteNetwork);
    }

    /**
     * Starts the cluster in {@code root}, waits until every node is ready and then writes {@code cluster.json}. If
     * {@code root} already holds a cluster, that one starts with its own nodes and ports, and only the settings of
     * {@code plan} apply.
     */
    public static LocalCluster start(ClusterPlan plan, Path root, Options options) {
        options.sites().requireNodeInEachSite(plan);
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = directory
                .findExistingCluster()
                .orElseGet(() -> ClusterInitializer.createFiles(plan.withSettings(Map.of()), directory));
        var localCluster = new LocalCluster(directory, cluster, plan, options);
        Runtime.getRuntime().addShutdownHook(new Thread(localCluster::close, "stop-cluster"));
        try {
            localCluster.startProcesses(plan.settings());
            return localCluster;
        } catch (RuntimeException exception) {
            localCluster.processes.values().forEach(ChildProcess::kill);
            localCluster.close();
            throw exception;
        }
    }

    /** Returns the cluster with its current process ids, and with the addresses that clients and trunks must dial. */
    public ClusterFile getClusterFile() {
        return getClusterFile(DialAddresses.NO_SITE);
    }

    /** Like {@link #getClusterFile()}, for the clients and trunks of {@code site}. */
    public ClusterFile getClusterFile(String site) {
        return describeProcesses(getClientView(site));
    }

    public SiteNetwork getSiteNetwork() {
        return siteNetwork;
    }

    public ProcessHandle getProcess(String nodeId) {
        return getChild(nodeId).getHandle();
    }

    /** Returns whether {@link #getClusterFile} gives clients the URL of a relay for the node. */
    public boolean hasHttpRelay(String nodeId) {
        return options.faultTargets().slowLinkNodeIds().contains(nodeId);
    }

    public Path getLogFile(String nodeId) {
        return directory.getLogFile(nodeId);
    }

    /** Sends SIGKILL. */
    public void killNode(String nodeId) {
        getChild(nodeId).kill();
    }

    /** Sends SIGSTOP. */
    public void pauseNode(String nodeId) {
        getChild(nodeId).setPaused(true);
    }

    /** Sends SIGCONT. */
    public void resumeNode(String nodeId) {
        getChild(nodeId).setPaused(false);
    }

    /** Sends SIGTERM and waits for the exit. */
    public void terminateNode(String nodeId) {
        getChild(nodeId).requestTermination();
        getChild(nodeId).waitForTermination();
    }

    /** Terminates the node if it is running, and starts it again. It does not wait for readiness. */
    public void restartNode(String nodeId) {
        terminateNode(nodeId);
        startProcess(nodeId, createNodeCommand(cluster.getNode(nodeId)));
    }

    /** Kills the node if it is running, and deletes its stored data. */
    public void wipeNode(String nodeId) {
        killNode(nodeId);
        FileOperations.deleteRecursively(getDataDirectory(nodeId));
    }

    /** Copies the stored data of a running node, which is paused meanwhile, as for a disk snapshot. */
    public void backUpNode(String nodeId) {
        Path source = getDataDirectory(nodeId);
        pauseNode(nodeId);
        FileOperations.runUnchecked("copy", source, () -> {
            try (Stream<Path> paths = Files.walk(source)) {
                for (Path path : paths.toList()) {
                    Files.copy(path, getBackupDirectory(nodeId).resolve(source.relativize(path)));
                }
            }
        });
        resumeNode(nodeId);
    }

    /** Kills the node, and starts it with the data that {@link #backUpNode} copied. */
    public void restartFromBackup(String nodeId) {
        wipeNode(nodeId);
        Path backup = getBackupDirectory(nodeId);
        FileOperations.runUnchecked("restore", backup, () -> Files.move(backup, getDataDirectory(nodeId)));
        restartNode(nodeId);
    }

    /** Makes every write of the node's process fail, as on a full disk. It needs Linux's {@code prlimit}. */
    public void failWrites(String nodeId) {
        getChild(nodeId).failWrites();
    }

    /** Cuts the node off from all nodes and trunks. Its HTTP port stays reachable. */
    public void isolateNode(String nodeId) {
        requirePrepared(nodeId, options.faultTargets().cutNodeIds());
        relays.setIsolated(nodeId, true);
    }

    public void healNode(String nodeId) {
        relays.setIsolated(nodeId, false);
    }

    /** Cuts the links between nodes of different {@code sides}, and restores those of an earlier cut. */
    public void cutLinks(List<List<String>> sides) {
        Map<String, Integer> sidesByNodeId = new LinkedHashMap<>();
        for (int side = 0; side < sides.size(); side++) {
            for (String nodeId : sides.get(side)) {
                requirePrepared(nodeId, options.faultTargets().cutNodeIds());
                sidesByNodeId.putIfAbsent(nodeId, side);
            }
        }
        relays.setSides(sidesByNodeId);
    }

    /** Limits each direction of the node's link to {@code mbitPerSecond}, which may be infinite, and delays its output. */
    public void setLinkSpeed(String nodeId, double mbitPerSecond, Duration delay) {
        requirePrepared(nodeId, options.faultTargets().slowLinkNodeIds());
        relays.setLinkSpeed(nodeId, mbitPerSecond, delay);
    }

    /** Adds {@code delay} to each of the node's syncs. */
    public void setSyncDelay(String nodeId, Duration delay) {
        requirePrepared(nodeId, options.faultTargets().slowDiskNodeIds());
        getSlowDisk(nodeId).setDelay(delay);
    }

    /** Lets the nodes run for only {@code cpuFraction} of the time, until the result is closed. */
    public CpuLimit limitCpu(List<String> nodeIds, double cpuFraction) {
        return new CpuLimit(nodeIds.stream().map(this::getProcess).toList(), cpuFraction);
    }

    /** Confines the running nodes to {@code coreCount} cores together, until the result is closed. */
    public CoreReservation reserveCores(int coreCount) {
        return new CoreReservation(
                processes.values().stream().map(ChildProcess::getHandle).toList(), coreCount);
    }

    public void waitUntilReady(String nodeId) {
        probe.waitUntilReady(cluster.getNode(nodeId), getChild(nodeId), List.of());
    }

    /** Terminates every process and waits for the exits. The data stays. */
    @Override
    public synchronized void close() {
        if (!closed) {
            closed = true;
            processes.values().forEach(ChildProcess::requestTermination);
            processes.values().forEach(ChildProcess::waitForTermination);
            probe.close();
            siteNetwork.close();
        }
    }

    private void startProcesses(Map<String, String> settings) {
        for (ClusterFile.Node node : cluster.nodes()) {
            NodeConfig config = NodeConfig.read(List.of(directory.getConfigFile(node.id())));
            requireFreePort(node.id(), config.http().listen());
            requireFreePort(node.id(), config.peer().listen());
        }
        for (ClusterFile.Node node : cluster.nodes()) {
            // All nodes would warm up at once on this machine, with no live call that a cold node could stall.
            writeOverrides(
                    node.id(),
                    Map.of(
                            "warm_up_new_cluster",
                            false,
                            "peer",
                            Map.of("dial_addresses", dialAddresses.openNodeRelays(node.id()))),
                    settings);
            dataDirectories.put(
                    node.id(), NodeConfig.read(getConfigFiles(node.id())).dataDir());
        }
        options.faultTargets()
                .slowDiskNodeIds()
                .forEach(nodeId -> getSlowDisk(nodeId).compileLibrary());
        // Scripts wait for cluster.json, so it must not exist until the cluster is ready.
        cluster.write(directory.getBackupClusterFile());
        PrivateFiles.deleteFile(directory.getClusterFile());
        directory.deleteSiteClusterFiles();

        boolean copied = dataDirectories.values().stream().anyMatch(LocalCluster::isCopy);
        cluster.nodes().forEach(node -> startProcess(node.id(), createNodeCommand(node)));
        if (options.runPhones()) {
            String site = options.sites().names().stream().findFirst().orElse(DialAddresses.NO_SITE);
            Map<String, HostPort> relayedNodes = TrunkConfigs.listSwitchNodes(getClientView(site));
            relayedNodes
                    .entrySet()
                    .removeAll(TrunkConfigs.listSwitchNodes(cluster).entrySet());
            writeOverrides(ClusterDirectory.PHONES, Map.of("dial_addresses", relayedNodes), Map.of());
            List<Path> configFiles =
                    List.of(directory.getPhonesConfigFile(), directory.getOverridesFile(ClusterDirectory.PHONES));
            startProcess(ClusterDirectory.PHONES, JvmCommands.createPhonesCommand(configFiles));
        }
        if (copied) {
            // The recover command needs cluster.json.
            describeProcesses(cluster).write(directory.getClusterFile());
            LOGGER.warn(
                    "Data directories are copies. If the cluster waits, run: callswitch recover --cluster {}",
                    directory.getClusterFile());
        }
        cluster.nodes().forEach(node -> probe.waitUntilReady(node, getChild(node.id()), processes.values()));
        options.sites().names().forEach(site -> getClusterFile(site).write(directory.getSiteClusterFile(site)));
        describeProcesses(cluster).write(directory.getClusterFile());
    }

    private static boolean isCopy(Path dataDirectory) {
        try (FileDisk disk = FileDisk.open(dataDirectory)) {
            return FileBinding.isCopy(disk);
        }
    }

    private synchronized void startProcess(String name, List<String> command) {
        if (closed) {
            throw new LaunchException("Cannot start " + name + ", because the cluster has been stopped.");
        }
        processes.put(name, new ChildProcess(name, command, getLogFile(name)));
    }

    private ClusterFile getClientView(String site) {
        return clientViewsBySite.computeIfAbsent(site, dialAddresses::openClientRelays);
    }

    private void writeOverrides(String name, Map<String, Object> defaults, Map<String, String> settings) {
        ObjectNode overrides = ConfigFiles.toTree(defaults);
        ConfigFiles.applySettings(overrides, settings);
        PrivateFiles.writeFile(
                directory.getOverridesFile(name),
                "# Each start of the local cluster replaces this file.\n" + ConfigFiles.formatYaml(overrides));
    }

    private ClusterFile describeProcesses(ClusterFile view) {
        return view.withNodes(view.nodes().stream()
                .map(node -> node.withProcess(getProcess(node.id()).pid(), createNodeCommand(node))
                        .withDataDir(Objects.requireNonNull(dataDirectories.get(node.id()))))
                .toList());
    }

    private List<String> createNodeCommand(ClusterFile.Node node) {
        List<String> jvmOptions = new ArrayList<>(options.jvmOptions());
        Path optionsFile = directory.getJvmOptionsFile(node.id());
        if (Files.exists(optionsFile)) {
            jvmOptions.addFirst("@" + optionsFile);
        }
        int coreCount = Runtime.getRuntime().availableProcessors();
        int coresPerNode =
                Math.clamp(CORE_OVERSUBSCRIPTION * coreCount / cluster.nodes().size(), 1, coreCount);
        jvmOptions.addFirst("-XX:ActiveProcessorCount=" + coresPerNode);
        if (cluster.nodes().size() > coreCount) {
            // With less than a core each, the nodes' optimizing compilers would take half of the machine for minutes.
            jvmOptions.addFirst("-XX:TieredStopAtLevel=1");
        }
        List<String> command = new ArrayList<>(JvmCommands.createNodeCommand(getConfigFiles(node.id()), jvmOptions));
        if (options.faultTargets().slowDiskNodeIds().contains(node.id())) {
            command.addAll(0, getSlowDisk(node.id()).getCommandPrefix());
        }
        return command;
    }

    private SlowDisk getSlowDisk(String nodeId) {
        return new SlowDisk(directory.getNodeDirectory(nodeId));
    }

    private static void requirePrepared(String nodeId, Set<String> preparedNodeIds) {
        if (!preparedNodeIds.contains(nodeId)) {
            throw new LaunchException(nodeId + " is not one of this fault's targets " + preparedNodeIds + ".");
        }
    }

    private List<Path> getConfigFiles(String nodeId) {
        return List.of(directory.getConfigFile(nodeId), directory.getOverridesFile(nodeId));
    }

    private Path getDataDirectory(String nodeId) {
        return Path.of(getClusterFile().getNode(nodeId).dataDir());
    }

    private Path getBackupDirectory(String nodeId) {
        return Path.of(getDataDirectory(nodeId) + ".backup");
    }

    private ChildProcess getChild(String nodeId) {
        return Objects.requireNonNull(processes.get(cluster.getNode(nodeId).id()));
    }

    /** Without this check, another cluster on the same ports would answer the readiness probe. */
    private static void requireFreePort(String nodeId, HostPort address) {
        try (var socket = new ServerSocket()) {
            socket.bind(address.resolve());
        } catch (IOException exception) {
            throw new LaunchException(
                    nodeId + " cannot listen on " + address + ": " + exception.getMessage()
                            + ". Stop the process that uses the port, or create the cluster with another base port.",
                    exception);
        }
    }
}
