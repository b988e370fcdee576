package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.launcher.ClusterDirectory;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.ClusterInitializer;
import io.callswitch.launcher.NodePlan;
import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.TlsFiles;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletionException;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;

/** Adds a node to a running cluster. */
@Command(
        name = "add-node",
        description = {
            "Write a new node's directory beside cluster.json, and make the node a member.",
            "Replicas move to it once it runs."
        })
public final class AddNodeCommand implements Runnable {
    private static final int FIRST_HTTP_PORT = 7401;

    @Spec
    private CommandSpec spec;

    @Parameters(paramLabel = "NODE", description = "The new node's id, such as switch-4.")
    private String nodeId;

    @Option(
            names = "--roles",
            split = ",",
            defaultValue = "switch",
            paramLabel = "ROLE",
            description = "Any of switch, sequencer and gateway.")
    private List<NodeRole> roles;

    @Option(
            names = "--host",
            paramLabel = "HOST",
            description = "The name or address at which clients and nodes reach it.")
    private String host = "127.0.0.1";

    @Option(
            names = "--port",
            paramLabel = "PORT",
            description = "Its HTTP port; the peer port is the next. Default: after the host's other nodes.")
    private @Nullable Integer port;

    @Option(
            names = {"--site", "--failure-domain"},
            paramLabel = "NAME",
            description = "Its zone or region. Default: the site of its host.")
    private @Nullable String site;

    @ArgGroup(exclusive = false)
    private @Nullable CertificateOptions certificate;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        var directory = new ClusterDirectory(connection.getClusterFile().resolveSibling(""));
        ClusterFile cluster = connection.readCluster();
        int httpPort = port == null ? findFreePort(cluster) : port;
        connection.excludeNode(nodeId);
        connection.requireClusterFile();
        var plan =
                new NodePlan(nodeId, roles, host, httpPort, httpPort + 1, site == null ? selectSite() : site.strip());
        TlsFiles providedFiles = certificate == null ? null : certificate.toTlsFiles(cluster);
        // An earlier attempt may have written the directory and then failed to reach the cluster.
        Optional<ClusterFile.Node> listedNode = cluster.nodes().stream()
                .filter(existing -> existing.id().equals(nodeId)
                        && existing.getUri().getHost().equals(host))
                .findFirst();
        listedNode.ifPresent(this::requireSameOptions);
        ClusterFile.Node node =
                listedNode.orElseGet(() -> ClusterInitializer.addNode(directory.root(), plan, providedFiles));
        try (CallswitchClient client = connection.createClient()) {
            JsonNode result = client.getAdministration()
                    .addNode(
                            nodeId,
                            Map.of(
                                    "roles",
                                    node.roles(),
                                    "url",
                                    node.url(),
                                    "peer_address",
                                    node.peerAddress(),
                                    "site",
                                    plan.site()))
                    .join();
            TrunkFiles.updateNodes(connection.getClusterFile(), output);
            output.printResult(
                    result,
                    "%s is a member with the roles %s at %s. Start it on that host: callswitch node --config %s"
                            .formatted(nodeId, node.roles(), node.url(), directory.getConfigFile(nodeId)));
        } catch (CompletionException exception) {
            if (listedNode.isEmpty()
                    && exception.getCause() instanceof CallswitchException cause
                    && cause.getOutcome() == CallswitchException.Outcome.REJECTED) {
                ClusterInitializer.discardNode(directory.root(), nodeId);
            }
            throw exception;
        }
    }

    /** Returns the site of the node itself, or of its host. A further site would silently take a voter of many groups. */
    private String selectSite() {
        JsonNode cluster;
        try (CallswitchClient client = connection.createClient()) {
            cluster = client.getAdministration().getCluster().join();
        }
        List<String> siteNames = cluster.path("sites")
                .valueStream()
                .map(named -> named.path("name").asString())
                .toList();
        List<JsonNode> nodes = cluster.path("nodes").valueStream().toList();
        List<String> ownSites =
                listSites(nodes, node -> node.path("id").asString().equals(nodeId));
        List<String> hostSites = ownSites.isEmpty()
                ? listSites(nodes, node -> SetSitesCommand.getHost(node).equals(host))
                : ownSites;
        if (hostSites.size() == 1 && siteNames.containsAll(hostSites)) {
            return hostSites.getFirst();
        }
        if (siteNames.containsAll(listSites(nodes, _ -> true))) {
            throw new CommandException(
                    "Give the site of %s with --site. The cluster has %s.".formatted(nodeId, siteNames));
        }
        return NodePlan.getDefaultSite(nodeId, host);
    }

    private static List<String> listSites(List<JsonNode> nodes, Predicate<JsonNode> filter) {
        return nodes.stream()
                .filter(filter)
                .map(node -> node.path("site").asString(""))
                .distinct()
                .toList();
    }

    private void requireSameOptions(ClusterFile.Node listedNode) {
        if ((port != null && port != listedNode.getUri().getPort())
                || (spec.commandLine().getParseResult().hasMatchedOption("--roles")
                        && !Set.copyOf(roles).equals(Set.copyOf(listedNode.roles())))) {
            throw new CommandException(
                    "cluster.json already lists %s with the roles %s at %s. To change them, run remove-node and delete the node's directory first."
                            .formatted(nodeId, listedNode.roles(), listedNode.url()));
        }
    }

    private int findFreePort(ClusterFile cluster) {
        return cluster.nodes().stream()
                .map(ClusterFile.Node::getUri)
                .filter(url -> host.equals(url.getHost()))
                .mapToInt(url -> url.getPort() + 2)
                .max()
                .orElse(FIRST_HTTP_PORT);
    }
}
