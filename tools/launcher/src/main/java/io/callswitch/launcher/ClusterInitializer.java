package io.callswitch.launcher;

import io.callswitch.assembly.Genesis;
import io.callswitch.backup.RestoredCluster;
import io.callswitch.config.ConfigFiles;
import io.callswitch.controller.TokenRegistry;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.Secrets;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.storage.StorageSettings;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.disk.FileOperations;
import io.callswitch.transport.peer.TrunkKey;
import io.callswitch.trunk.internal.TrunkConfig;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.node.ObjectNode;

/** Writes the configuration, secrets and initial data of a new cluster, and the configuration of an added node. */
public final class ClusterInitializer {
    private static final String OPERATOR_APPLICATION = "operator";
    private static final String CONFIG_HEADER =
            "# This file holds secrets. docs/operators/configuration.md describes every key.\n";

    private ClusterInitializer() {}

    /** Creates a cluster in {@code root}. It writes {@code cluster.json} last, and never overwrites stored data. */
    public static ClusterFile initialize(ClusterPlan plan, Path root) {
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = createFiles(plan, directory);
        cluster.write(directory.getClusterFile());
        return cluster;
    }

    /** Like {@link #initialize}, but leaves the first data to {@link ClusterBootstrap}. */
    public static ClusterFile initializeWithoutData(ClusterPlan plan, Path root) {
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = createFiles(
                plan,
                directory,
                genesis -> PrivateFiles.writeFile(
                        directory.getGenesisPlanFile(), ClusterBootstrap.encodePlan(genesis) + "\n"));
        cluster.write(directory.getClusterFile());
        return cluster;
    }

    /** Like {@link #initialize}, for a cluster with the content of a backup. */
    public static void restore(ClusterPlan plan, Path root, RestoredCluster restored) {
        var directory = new ClusterDirectory(root);
        createFiles(
                        plan,
                        directory,
                        genesis -> writeData(
                                directory,
                                genesis,
                                new Genesis(
                                        genesis.getNodesList(),
                                        restored,
                                        genesis.getTokensList(),
                                        NodeConfig.read(List.of(directory.getConfigFile(
                                                        genesis.getNodes(0).getId())))
                                                .getSettingSeeds(),
                                        new SecureRandom())))
                .write(directory.getClusterFile());
    }

    /** Creates everything except {@code cluster.json}. */
    static ClusterFile createFiles(ClusterPlan plan, ClusterDirectory directory) {
        return createFiles(
                plan,
                directory,
                genesis -> writeData(
                        directory,
                        genesis,
                        new Genesis(
                                genesis.getNodesList(),
                                genesis.getShardCount(),
                                genesis.getTokensList(),
                                new SecureRandom())));
    }

    private static ClusterFile createFiles(
            ClusterPlan plan, ClusterDirectory directory, Consumer<GenesisPlan> genesisWriter) {
        boolean tls = plan.tls() instanceof TlsPlan.Generated || plan.tls() instanceof TlsPlan.Provided;
        requireAbsent(directory.getClusterFile());
        for (NodePlan node : plan.nodes()) {
            requireAbsent(directory.getDataDirectory(node.id()));
            requireProtection(node, !(plan.tls() instanceof TlsPlan.Disabled));
            verifyProvidedFiles(plan.tls(), node);
        }
        var cluster = new ClusterFile(
                UUID.randomUUID().toString(),
                Secrets.generateToken(),
                Secrets.generateSecret(),
                tls ? ClusterDirectory.TLS_FILES : null,
                plan.nodes().stream()
                        .map(node -> describeNode(node, tls, directory))
                        .toList());

        if (plan.tls() instanceof TlsPlan.Generated) {
            directory.getCertificateAuthority().generateAuthority();
            PrivateFiles.copyFile(
                    directory.getCertificateAuthority().getCertificateFile(), directory.getTrustedAuthoritiesFile());
        }
        installTlsFiles(plan.tls(), directory, directory.root(), "trunk", "localhost");
        installTlsFiles(
                plan.tls(), directory, directory.getNodeDirectory(ClusterDirectory.PHONES), "phones", "localhost");
        writePhonesConfig(cluster, directory);
        ObjectNode sharedConfig = createSharedConfig(plan, cluster);
        for (NodePlan node : plan.nodes()) {
            installTlsFiles(plan.tls(), directory, directory.getNodeDirectory(node.id()), node.id(), node.host());
            writeNodeConfig(node, sharedConfig, cluster, directory, plan.loopbackHeapScale());
        }
        List<ClusterNode> members =
                plan.nodes().stream().map(node -> node.toClusterNode(tls)).toList();
        TokenRecord token = TokenRegistry.createRecord(
                cluster.token(),
                OPERATOR_APPLICATION,
                Principal.ALL_SCOPES,
                TimeUnit.MILLISECONDS.toMicros(System.currentTimeMillis()));
        genesisWriter.accept(GenesisPlan.newBuilder()
                .addAllNodes(members)
                .setShardCount(plan.shardCount())
                .addTokens(token)
                .build());
        cluster.write(directory.getBackupClusterFile());
        return ClusterFile.read(directory.getBackupClusterFile());
    }

    /**
     * Writes the directory of a node that will join the cluster in {@code root} with an empty disk, and adds the node to
     * {@code cluster.json}. Its configuration is a copy of the first node's.
     *
     * @param providedFiles the node's own TLS files, or null to issue a certificate, or else share the first node's
     */
    public static ClusterFile.Node addNode(Path root, NodePlan node, @Nullable TlsFiles providedFiles) {
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = ClusterFile.read(directory.getClusterFile());
        requireAbsent(directory.getNodeDirectory(node.id()));
        Path templateFile = directory.getConfigFile(cluster.nodes().getFirst().id());
        NodeConfig template = NodeConfig.read(List.of(templateFile));
        TlsFiles tls = template.tls();
        requireProtection(node, tls != null || template.allowPlaintext());
        if (tls != null) {
            TlsPlan tlsPlan = providedFiles == null && directory.canIssueCertificates()
                    ? new TlsPlan.Generated()
                    : new TlsPlan.Provided(Objects.requireNonNullElse(providedFiles, tls));
            verifyProvidedFiles(tlsPlan, node);
            installTlsFiles(tlsPlan, directory, directory.getNodeDirectory(node.id()), node.id(), node.host());
        }
        List<ClusterFile.Node> nodes = new ArrayList<>(cluster.nodes());
        nodes.add(describeNode(node, tls != null, directory));
        ClusterFile extended = cluster.withNodes(nodes);
        writeNodeConfig(
                node, ConfigFiles.readTree(templateFile), extended, directory, ClusterPlan.DEFAULT_LOOPBACK_HEAP_SCALE);
        extended.write(directory.getClusterFile());
        return nodes.getLast();
    }

    /** Undoes {@link #addNode}, for a node that the cluster has refused. */
    public static void discardNode(Path root, String nodeId) {
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = ClusterFile.read(directory.getClusterFile());
        cluster.withNodes(cluster.nodes().stream()
                        .filter(node -> !node.id().equals(nodeId))
                        .toList())
                .write(directory.getClusterFile());
        FileOperations.deleteRecursively(directory.getNodeDirectory(nodeId));
    }

    /**
     * Gives each trunk's file in {@code root} the switch nodes of {@code cluster}, and keeps its other keys.
     *
     * @return the changed files of the trunks that {@link #addTrunk} wrote
     */
    public static List<Path> updateTrunkNodes(Path root, ClusterFile cluster) {
        var directory = new ClusterDirectory(root);
        updateSwitchNodes(directory.getPhonesConfigFile(), cluster);
        List<Path> changedFiles = new ArrayList<>();
        for (String trunkName : directory.listTrunkNames()) {
            if (updateSwitchNodes(directory.getTrunkConfigFile(trunkName), cluster)) {
                changedFiles.add(directory.getTrunkConfigFile(trunkName));
            }
        }
        return changedFiles;
    }

    /** Returns whether {@code file} exists and has changed. */
    private static boolean updateSwitchNodes(Path file, ClusterFile cluster) {
        if (!Files.exists(file)) {
            return false;
        }
        ObjectNode config = ConfigFiles.readTree(file);
        ObjectNode switchNodes = ConfigFiles.toTree(TrunkConfigs.listSwitchNodes(cluster));
        if (switchNodes.equals(config.replace("switch_nodes", switchNodes))) {
            return false;
        }
        writeConfigFile(file, config);
        return true;
    }

    /**
     * Writes or replaces the directory of a trunk of the cluster in {@code root}, and returns its configuration file.
     *
     * @param providedFiles the trunk's own TLS files, or null to issue a certificate
     */
    public static Path addTrunk(Path root, String trunkName, int keyVersion, @Nullable TlsFiles providedFiles) {
        if (!NodeConfig.isValidNodeId(trunkName) || trunkName.equals(Trunks.MANUAL)) {
            throw new LaunchException("The trunk name \"%s\" %s, and must not be \"%s\"."
                    .formatted(trunkName, NodeConfig.NODE_ID_RULE, Trunks.MANUAL));
        }
        if (keyVersion < TrunkKey.FIRST_VERSION) {
            throw new LaunchException("The key version must be positive, but is " + keyVersion + ".");
        }
        var directory = new ClusterDirectory(root);
        ClusterFile cluster = ClusterFile.read(directory.getClusterFile());
        Path trunkDirectory = directory.getTrunkDirectory(trunkName);
        if (cluster.tls() != null) {
            if (providedFiles == null && !directory.canIssueCertificates()) {
                throw new LaunchException(
                        directory.root()
                                + " has no certificate authority's key that matches tls/ca.pem, so the trunk needs its own certificate and private key.");
            }
            TlsPlan tlsPlan = providedFiles == null ? new TlsPlan.Generated() : new TlsPlan.Provided(providedFiles);
            installTlsFiles(tlsPlan, directory, trunkDirectory, trunkName, "localhost");
        }
        Path configFile = directory.getTrunkConfigFile(trunkName);
        writeTrunkConfig(
                TrunkConfigs.createForCluster(cluster, trunkName, keyVersion, /* dialAddresses= */ null), configFile);
        return configFile;
    }

    private static void writeData(ClusterDirectory directory, GenesisPlan plan, Genesis genesis) {
        // A restore writes all events once for each replica of the feed.
        plan.getNodesList().parallelStream().forEach(member -> {
            try (FileDisk disk = FileDisk.open(directory.getDataDirectory(member.getId()))) {
                genesis.writeNode(member.getId(), disk, StorageSettings.createDefault());
            }
        });
    }

    private static ObjectNode createSharedConfig(ClusterPlan plan, ClusterFile cluster) {
        var section = new NodeConfig.Cluster(
                cluster.clusterId(),
                Secrets.generateSecret(),
                /* previousSecret= */ null,
                cluster.trunkSecret(),
                Map.of(),
                Map.of());
        ObjectNode config = ConfigFiles.toTree(Map.of("cluster", section));
        if (cluster.tls() != null) {
            config.set("tls", ConfigFiles.toTree(ClusterDirectory.TLS_FILES));
        } else {
            config.put("allow_plaintext", plan.tls() instanceof TlsPlan.Insecure);
        }
        ConfigFiles.applySettings(config, plan.settings());
        return config;
    }

    private static void writeNodeConfig(
            NodePlan node,
            ObjectNode sharedConfig,
            ClusterFile cluster,
            ClusterDirectory directory,
            double loopbackHeapScale) {
        ObjectNode config = sharedConfig
                .objectNode()
                .put("node_id", node.id())
                .putPOJO("roles", node.roles())
                .put("data_dir", ClusterDirectory.DATA_DIRECTORY);
        sharedConfig.deepCopy().forEachEntry(config::putIfAbsent);
        setListenAddresses(config, node);
        ObjectNode seeds = config.withObjectProperty("cluster").putObject("seeds");
        cluster.nodes().forEach(seed -> seeds.put(seed.id(), seed.peerAddress()));

        Path file = directory.getConfigFile(node.id());
        writeConfigFile(file, config);
        PrivateFiles.writeFile(
                directory.getJvmOptionsFile(node.id()),
                JvmCommands.formatOptionsFile(
                        node.roles(),
                        cluster.getNodesWithRole(NodeRole.SWITCH).size(),
                        node.isLoopback() ? loopbackHeapScale : 1));
        TlsFiles tls = NodeConfig.read(List.of(file)).tls();
        if (tls != null) {
            var _ = tls.createClientContext();
        }
    }

    static void setListenAddresses(ObjectNode config, NodePlan node) {
        // An advertised name need not be one of the machine's own addresses, for example behind NAT.
        String listenHost = node.isLoopback() ? node.host() : "0.0.0.0";
        config.withObjectProperty("http").putPOJO("listen", new HostPort(listenHost, node.httpPort()));
        config.withObjectProperty("peer").putPOJO("listen", new HostPort(listenHost, node.peerPort()));
    }

    static void writeConfigFile(Path file, ObjectNode config) {
        PrivateFiles.writeFile(file, CONFIG_HEADER + ConfigFiles.formatYaml(config));
    }

    private static void writePhonesConfig(ClusterFile cluster, ClusterDirectory directory) {
        writeTrunkConfig(
                TrunkConfigs.createForCluster(
                        cluster, Trunks.SIMULATOR, TrunkKey.FIRST_VERSION, /* dialAddresses= */ null),
                directory.getPhonesConfigFile());
    }

    private static void writeTrunkConfig(TrunkConfig trunk, Path file) {
        ObjectNode config = ConfigFiles.toTree(trunk);
        if (trunk.tls() != null) {
            config.set("tls", ConfigFiles.toTree(ClusterDirectory.TLS_FILES));
        }
        writeConfigFile(file, config);
    }

    static void installTlsFiles(
            TlsPlan plan, ClusterDirectory directory, Path targetDirectory, String name, String host) {
        TlsFiles target = ClusterDirectory.TLS_FILES.resolveAgainst(targetDirectory);
        switch (plan) {
            case TlsPlan.Generated _ -> {
                PrivateFiles.copyFile(directory.getTrustedAuthoritiesFile(), target.caCertificate());
                directory.getCertificateAuthority().issueCertificate(name, List.of(host, "localhost"), target);
            }
            case TlsPlan.Provided(TlsFiles provided) -> {
                PrivateFiles.copyFile(provided.caCertificate(), target.caCertificate());
                PrivateFiles.copyFile(provided.certificate(), target.certificate());
                PrivateFiles.copyFile(provided.privateKey(), target.privateKey());
            }
            case TlsPlan.Disabled _, TlsPlan.Insecure _ -> {}
        }
    }

    private static ClusterFile.Node describeNode(NodePlan node, boolean tls, ClusterDirectory directory) {
        ClusterNode member = node.toClusterNode(tls);
        String dataDirectory = directory.getDataDirectory(node.id()).toString();
        return new ClusterFile.Node(
                node.id(), node.roles(), member.getUrl(), member.getPeerAddress(), 0, dataDirectory, List.of());
    }

    static void requireProtection(NodePlan node, boolean hasTlsOrOptOut) {
        if (!hasTlsOrOptOut && !node.isLoopback()) {
            throw new LaunchException("The host " + node.host() + " of node " + node.id()
                    + " is not a loopback address, so the cluster needs TLS or an explicit opt-out.");
        }
    }

    private static void verifyProvidedFiles(TlsPlan plan, NodePlan node) {
        if (plan instanceof TlsPlan.Provided(TlsFiles files)) {
            CertificateCheck.verifyIdentity(files, node.id(), node.host());
        }
    }

    private static void requireAbsent(Path path) {
        if (Files.exists(path)) {
            throw new LaunchException(
                    path + " already exists. Choose another name, or delete it if its data is no longer needed.");
        }
    }
}
