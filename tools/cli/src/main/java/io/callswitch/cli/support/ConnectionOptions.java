package io.callswitch.cli.support;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.server.config.NodeRole;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** How a command reaches a running cluster: by its cluster file, or by URL and token. */
public final class ConnectionOptions {
    public static final String DEFAULT_DATA_DIRECTORY = "data";

    @Spec
    private CommandSpec spec;

    @Mixin
    private ClusterFileOption clusterOption;

    @Option(
            names = "--url",
            split = ",",
            paramLabel = "URL",
            defaultValue = "${env:CALLSWITCH_URL}",
            showDefaultValue = Visibility.NEVER,
            description =
                    "Gateways to use instead of a cluster file. Also CALLSWITCH_URL, which --cluster overrides together with CALLSWITCH_TOKEN.")
    private @Nullable List<URI> urls;

    @Option(
            names = "--token",
            paramLabel = "TOKEN",
            defaultValue = "${env:CALLSWITCH_TOKEN}",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The bearer token, if not the cluster file's. Prefer CALLSWITCH_TOKEN, which other users cannot see.")
    private @Nullable String token;

    @Option(
            names = "--ca-certificate",
            paramLabel = "PEM_FILE",
            description = "The certificate authority to trust with --url.")
    private @Nullable Path caCertificate;

    @Option(
            names = "--tenant",
            paramLabel = "TENANT",
            description = "Act as this tenant, or as all with '*'. Needs the admin scope or a token of all tenants.")
    private @Nullable String tenant;

    private final Set<String> excludedNodeIds = new HashSet<>();
    private boolean clusterFileRequired;

    /** Ignores {@code CALLSWITCH_URL}, for a command that changes the cluster file and so must reach that file's cluster. */
    public void requireClusterFile() {
        clusterFileRequired = true;
    }

    /** Leaves out a node that is not yet, or soon no longer, a member. */
    public void excludeNode(String nodeId) {
        excludedNodeIds.add(nodeId);
    }

    public ClusterFile readCluster() {
        ClusterFile cluster = ClusterFile.read(getClusterFile());
        return cluster.withNodes(cluster.nodes().stream()
                .filter(node -> !excludedNodeIds.contains(node.id()))
                .toList());
    }

    /** Returns the path of {@code cluster.json}, which exists. */
    public Path getClusterFile() {
        return clusterOption.getClusterFile();
    }

    public boolean hasTenant() {
        return tenant != null;
    }

    public boolean usesClusterFile() {
        return urls == null || (!hasOption("--url") && (clusterFileRequired || hasOption("--cluster")));
    }

    /** Returns whether the command line has the option. A value from the environment does not count. */
    private boolean hasOption(String name) {
        return spec.commandLine().getParseResult().hasMatchedOption(name);
    }

    public CallswitchClient createClient() {
        return createClient(Duration.ofSeconds(10));
    }

    public CallswitchClient createClient(Duration requestTimeout) {
        try {
            ClientBuilder builder =
                    usesClusterFile() ? configureFromFile() : configureFromUrls(Objects.requireNonNull(urls));
            return (tenant == null ? builder : builder.tenant(tenant))
                    .requestTimeout(requestTimeout)
                    .build();
        } catch (IllegalArgumentException exception) {
            throw new CommandException("invalid connection option: " + exception.getMessage());
        }
    }

    private ClientBuilder configureFromFile() {
        ClusterFile cluster = readCluster();
        // Beside an overridden CALLSWITCH_URL, CALLSWITCH_TOKEN is the secret of that URL's cluster.
        boolean ignoresToken = urls != null && !hasOption("--token");
        ClientBuilder builder = CallswitchClient.builder()
                .nodeUrls(cluster.nodes().stream().map(ClusterFile.Node::getUri).toList())
                .gatewayUrls(cluster.getUris(NodeRole.GATEWAY))
                .token(token == null || ignoresToken ? cluster.token() : token);
        return cluster.tls() == null ? builder : builder.sslContext(cluster.createSslContext());
    }

    private ClientBuilder configureFromUrls(List<URI> gatewayUrls) {
        if (token == null) {
            throw new CommandException("--url needs a token: set CALLSWITCH_TOKEN or pass --token.");
        }
        ClientBuilder builder =
                CallswitchClient.builder().gatewayUrls(gatewayUrls).token(token);
        return caCertificate == null ? builder : builder.caCertificate(caCertificate);
    }
}
