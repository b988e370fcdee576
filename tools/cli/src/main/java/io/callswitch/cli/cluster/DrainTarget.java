package io.callswitch.cli.cluster;

import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** The node or the site of {@code drain} and {@code undrain}. Exactly one is set. */
final class DrainTarget {
    @Parameters(paramLabel = "NODE", description = "The node's id.")
    String nodeId = "";

    @Option(names = "--site", paramLabel = "NAME", description = "All nodes of this site.")
    @Nullable
    String site;

    String getName() {
        return site == null ? nodeId : "Site " + site;
    }
}
