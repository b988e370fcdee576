package io.callswitch.server;

import com.github.luben.zstd.Zstd;
import io.callswitch.conversion.DirectoryConverter;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.server.monitoring.Logging;
import io.callswitch.transport.disk.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;

/** The process of one node. */
public final class NodeMain {
    private NodeMain() {}

    /** Takes the configuration file, then any files that override it. */
    public static void main(String[] arguments) {
        ProcessLifecycle.runMain(arguments, NodeMain::runNode);
    }

    /**
     * Runs a node until the process ends.
     *
     * @throws io.callswitch.server.config.ConfigException if the configuration is invalid
     * @throws UncheckedIOException if a port, a TLS file or a directory is unusable
     */
    public static void runNode(List<Path> configFiles) {
        NodeConfig config = NodeConfig.read(configFiles);
        Logging.startJsonLog(config.nodeId(), config.logLevel());
        if (config.roles().contains(NodeRole.SEQUENCER) || config.roles().contains(NodeRole.GATEWAY)) {
            loadZstandard();
        }
        try (FileDisk disk = FileDisk.open(config.dataDir())) {
            DirectoryConverter.createDefault().convertDirectory(disk);
        }
        NodeServer server = new NodeServer(config, ProcessLifecycle::haltAfterFatalError);
        server.startServing();
        ProcessLifecycle.runUntilTerminated(server::handOffAndWait);
    }

    /** The feed is compressed only at high rates, so a lazy load would stall or stop every replica at the first peak. */
    private static void loadZstandard() {
        try {
            Zstd.compress(new byte[1]);
        } catch (LinkageError error) {
            throw new UncheckedIOException(
                    "Cannot load Zstandard. java.io.tmpdir must be writable, have free space and not be mounted noexec: "
                            + error.getMessage(),
                    new IOException(error));
        }
    }
}
