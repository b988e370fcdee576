package io.callswitch.cli.cluster;

import io.callswitch.server.NodeMain;
import java.nio.file.Path;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

/** Runs one node in this process. */
@Command(name = "node", description = "Run one node. SIGTERM hands off its calls and streams first.")
public final class NodeCommand implements Runnable {
    @Option(
            names = "--config",
            required = true,
            paramLabel = "FILE",
            description = "The node's node.yaml. A later file overrides an earlier one.")
    private List<Path> configFiles;

    @Override
    public void run() {
        NodeMain.runNode(configFiles);
    }
}
