package io.callswitch.cli.cluster;

import io.callswitch.cli.support.Output;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterInitializer;
import java.nio.file.Path;

/** Keeps the trunks' files beside {@code cluster.json} current, because a trunk starts with only the nodes in its file. */
final class TrunkFiles {
    private TrunkFiles() {}

    static void updateNodes(Path clusterFile, Output output) {
        ClusterInitializer.updateTrunkNodes(clusterFile.resolveSibling(""), ClusterFile.read(clusterFile))
                .forEach(file -> output.printProgress(
                        "Copy " + file + " to its trunk's host, which needs it at the trunk's next start."));
    }
}
