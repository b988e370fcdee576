package io.callswitch.server;

import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.monitoring.Logging;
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
     * @throws java.io.UncheckedIOException if a port, a TLS file or the data directory is unusable
     */
    public static void runNode(List<Path> configFiles) {
        NodeConfig config = NodeConfig.read(configFiles);
        Logging.startJsonLog(config.nodeId(), config.logLevel());
        NodeServer server = new NodeServer(config, ProcessLifecycle::haltAfterFatalError);
        server.startServing();
        ProcessLifecycle.runUntilTerminated(server::handOffAndWait);
    }
}
