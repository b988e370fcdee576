package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.launcher.TlsPlan;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The options of a new cluster that {@code up} and {@code init} share. */
final class PlanOptions {
    @Option(
            names = "--data-dir",
            paramLabel = "DIR",
            description = "The directory for configuration, secrets and data.")
    Path directory = Path.of(ConnectionOptions.DEFAULT_DATA_DIRECTORY);

    @Option(
            names = "--base-port",
            paramLabel = "PORT",
            description = "Each node takes its host's next two ports above this one.")
    int basePort = 7400;

    @Option(names = "--shards", paramLabel = "N", description = "The shard count, which never changes.")
    private int shardCount = ClusterPlan.DEFAULT_SHARD_COUNT;

    @Option(
            names = "--set",
            paramLabel = "KEY=VALUE",
            showDefaultValue = Visibility.NEVER,
            description = "A key of node.yaml, such as log_level=debug, for every node.")
    private Map<String, String> settings = new LinkedHashMap<>();

    @ArgGroup
    private Encryption encryption = new Encryption();

    ClusterPlan applyTo(ClusterPlan plan) {
        return plan.withShardCount(shardCount).withSettings(settings).withTls(encryption.toPlan());
    }

    private static final class Encryption {
        @Option(names = "--tls", description = "Encrypt every connection, with generated certificates.")
        boolean generated;

        @Option(names = "--allow-plaintext", description = "Allow addresses other than loopback without TLS.")
        boolean plaintext;

        @ArgGroup(exclusive = false)
        @Nullable
        CertificateFiles files;

        TlsPlan toPlan() {
            if (files != null) {
                return new TlsPlan.Provided(files.certificate.toTlsFiles(files.caCertificate));
            }
            if (generated) {
                return new TlsPlan.Generated();
            }
            return plaintext ? new TlsPlan.Insecure() : new TlsPlan.Disabled();
        }
    }

    private static final class CertificateFiles {
        @Option(
                names = "--ca-certificate",
                required = true,
                paramLabel = "PEM_FILE",
                description = "Your own certificate authority.")
        Path caCertificate;

        @ArgGroup(exclusive = false, multiplicity = "1")
        CertificateOptions certificate;
    }
}
