package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.transport.TlsFiles;
import io.callswitch.transport.peer.TrunkKey;
import java.nio.file.Path;
import java.time.Duration;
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
            "If the cluster runs, commands may name the trunk at once, and otherwise once it has connected.",
            "With --tenant, which needs the running cluster, only that tenant's calls may use the trunk."
        })
public final class AddTrunkCommand implements Runnable {
    private static final Duration ADDITION_TIMEOUT = Duration.ofSeconds(3);

    @Parameters(paramLabel = "TRUNK", description = "The name that calls give as their trunk, such as carrier-a.")
    private String trunkName;

    @Option(names = "--key-version", paramLabel = "N", description = "Raise it to rotate the trunk's key.")
    private int keyVersion = TrunkKey.FIRST_VERSION;

    @ArgGroup(exclusive = false)
    private @Nullable CertificateOptions certificate;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        connection.requireClusterFile();
        Path clusterFile = connection.getClusterFile();
        TlsFiles providedFiles = certificate == null ? null : certificate.toTlsFiles(ClusterFile.read(clusterFile));
        if (connection.hasTenant()) {
            // A trunk that connected first would belong to the default tenant, so no key is written before this.
            try (CallswitchClient client = connection.createClient()) {
                client.getAdministration().addTrunk(trunkName).join();
            }
        }
        Path configFile =
                ClusterInitializer.addTrunk(clusterFile.resolveSibling(""), trunkName, keyVersion, providedFiles);
        boolean added = connection.hasTenant() || tryAddToCluster();
        output.printResult(
                JsonNodeFactory.instance
                        .objectNode()
                        .put("trunk", trunkName)
                        .put("key_version", keyVersion)
                        .put("config_file", configFile.toString())
                        .put("added", added),
                "%s has key version %d of trunk %s. Copy its directory to the trunk's host.%s"
                        .formatted(
                                configFile,
                                keyVersion,
                                trunkName,
                                added ? "" : " The cluster did not confirm the trunk, and adds it when it connects."));
    }

    private boolean tryAddToCluster() {
        try (CallswitchClient client = connection.createClient(ADDITION_TIMEOUT)) {
            return client.getAdministration()
                    .addTrunk(trunkName)
                    .handle((_, failure) -> failure == null)
                    .join();
        }
    }
}
