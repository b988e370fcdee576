package io.callswitch.cli.support;

import io.callswitch.launcher.ClusterDirectory;
import java.nio.file.Files;
import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The option that locates {@code cluster.json}. */
public final class ClusterFileOption {
    @Option(
            names = {"--cluster", "--data-dir"},
            paramLabel = "PATH",
            defaultValue = "${env:CALLSWITCH_CLUSTER:-" + ConnectionOptions.DEFAULT_DATA_DIRECTORY + "}",
            description = "cluster.json, or the directory that holds it. Also CALLSWITCH_CLUSTER.")
    private Path clusterPath;

    /** Returns the path of {@code cluster.json}, which exists. */
    public Path getClusterFile() {
        Path file = Files.isDirectory(clusterPath) ? new ClusterDirectory(clusterPath).getClusterFile() : clusterPath;
        if (!Files.exists(file)) {
            throw new CommandException(
                    file + " does not exist. Start a cluster with 'callswitch up', or name one with --cluster.");
        }
        return file;
    }
}
