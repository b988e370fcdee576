package io.callswitch.server;

import io.callswitch.assembly.Genesis;
import io.callswitch.assembly.NodeSettings;
import io.callswitch.controller.TokenRegistry;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.Secrets;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Loads and compiles the code of commands and streams before real traffic needs it, by running calls through a temporary
 * one-node cluster in this process. That cluster shares no file, secret or port with the real node. See
 * journal/decisions/stalls.md.
 */
final class WarmUp {
    private static final Logger LOGGER = LoggerFactory.getLogger(WarmUp.class);
    private static final String NAME = "warm-up";
    private static final int SHARD_COUNT = 4;
    private static final HostPort ANY_LOOPBACK_PORT = new HostPort("127.0.0.1", 0);

    private WarmUp() {}

    /** Returns whether the warm-up succeeded. A failure costs only latency, so it is logged and the node continues. */
    static boolean tryWarmUp(NodeConfig realConfig, Path parentDirectory) {
        try {
            Path directory = createDirectory(realConfig, parentDirectory);
            try {
                runCluster(createConfig(realConfig, directory));
            } finally {
                FileOperations.deleteRecursively(directory);
            }
            return true;
        } catch (IOException | RuntimeException exception) {
            logFailure(exception);
            return false;
        }
    }

    /** Also deletes the directories of this node's earlier processes that ended during their warm-up. */
    static Path createDirectory(NodeConfig realConfig, Path parentDirectory) throws IOException {
        String prefix = "callswitch-warm-up-%08x-%s@"
                .formatted(realConfig.cluster().id().hashCode(), realConfig.nodeId());
        Path directory = Files.createTempDirectory(parentDirectory, prefix);
        try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parentDirectory, prefix + "*")) {
            for (Path sibling : siblings) {
                if (!sibling.equals(directory)
                        && Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(directory))) {
                    FileOperations.deleteRecursively(sibling);
                }
            }
        }
        return directory;
    }

    private static void runCluster(NodeConfig config) {
        String token = Secrets.generateToken();
        ClusterNode member = ClusterNode.newBuilder()
                .setId(NAME)
                .addAllRoles(NodeRole.toRoles(config.roles()))
                .setPeerAddress(ANY_LOOPBACK_PORT.toString())
                .setUrl("http://" + ANY_LOOPBACK_PORT)
                .setSite(NAME)
                .build();
        var tokens = List.of(TokenRegistry.createRecord(token, NAME, Principal.ALL_SCOPES, 0));
        try (FileDisk disk = FileDisk.open(config.dataDir())) {
            new Genesis(List.of(member), SHARD_COUNT, tokens, new SecureRandom())
                    .writeNode(NAME, disk, config.internal().storage());
        }
        try (var server = new NodeServer(config, /* configFiles= */ List.of(), WarmUp::logFailure);
                var client =
                        new WarmUpClient(new HostPort(ANY_LOOPBACK_PORT.host(), server.startHttpServer()), token)) {
            new WarmUpTraffic(client).sendTraffic(config.roles().contains(NodeRole.GATEWAY));
        }
    }

    private static NodeConfig createConfig(NodeConfig realConfig, Path directory) {
        return new NodeConfig(
                NAME,
                realConfig.roles().contains(NodeRole.GATEWAY)
                        ? List.of(NodeRole.values())
                        : List.of(NodeRole.SWITCH, NodeRole.SEQUENCER),
                directory,
                new NodeConfig.Cluster(
                        NAME,
                        Secrets.generateSecret(),
                        /* previousSecret= */ null,
                        Secrets.generateSecret(),
                        Map.of(),
                        Map.of()),
                new NodeConfig.Http(
                        ANY_LOOPBACK_PORT,
                        List.of(),
                        WarmUpClient.TIMEOUT,
                        100,
                        /* certificate= */ null,
                        /* privateKey= */ null),
                new NodeConfig.Peer(ANY_LOOPBACK_PORT, Map.of()),
                /* tls= */ null,
                /* allowPlaintext= */ false,
                /* warmUpNewCluster= */ false,
                new NodeConfig.Quotas(100, 100_000),
                new NodeConfig.Threads(1, 2, /* pinEventLoops= */ false, Duration.ZERO),
                realConfig.logLevel(),
                /* clusterSettings= */ Map.of(),
                NodeSettings.createDefault());
    }

    private static void logFailure(Throwable failure) {
        LOGGER.warn("The warm-up failed, so this node's first requests may be slow", failure);
    }
}
