package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ClusterFileOption;
import io.callswitch.cli.support.Output;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.peer.TrunkKey;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.JsonNodeFactory;

/** Issues a trunk's credentials. */
@Command(
        name = "add-trunk",
        description = {
            "Write a trunk's directory beside cluster.json, with a key that is valid only for that trunk's name.",
            "The nodes need no change."
        })
public final class AddTrunkCommand implements Runnable {
    @Parameters(paramLabel = "TRUNK", description = "The name that calls give as their trunk, such as carrier-a.")
    private String trunkName;

    @Option(names = "--key-version", paramLabel = "N", description = "Raise it to rotate the trunk's key.")
    private int keyVersion = TrunkKey.FIRST_VERSION;

    @ArgGroup(exclusive = false)
    private @Nullable CertificateOptions certificate;

    @Mixin
    private ClusterFileOption cluster;

    @Mixin
    private Output output;

    @Override
    public void run() {
        Path clusterFile = cluster.getClusterFile();
        TlsFiles providedFiles = certificate == null ? null : certificate.toTlsFiles(ClusterFile.read(clusterFile));
        Path configFile =
                ClusterInitializer.addTrunk(clusterFile.resolveSibling(""), trunkName, keyVersion, providedFiles);
        output.printResult(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("trunk", trunkName)
                        .put("key_version", keyVersion)
                        .put("config_file", configFile.toString()),
                "%s has key version %d of trunk %s. Copy its directory to the trunk's host."
                        .formatted(configFile, keyVersion, trunkName));
    }
}
