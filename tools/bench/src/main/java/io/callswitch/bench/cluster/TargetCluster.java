package io.callswitch.bench.cluster;

import io.callswitch.bench.workload.Site;
import io.callswitch.bench.workload.Workload;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import io.callswitch.launcher.ClientSchedulers;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.LaunchException;
import io.callswitch.launcher.LocalCluster;
import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.Sockets;
import java.net.URI;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The cluster under test, and the clients that operate and monitor it. */
public final class TargetCluster implements AutoCloseable {
    private static final Duration SCRAPE_TIMEOUT = Duration.ofSeconds(3);

    private final ClusterFile clusterFile;
    private final @Nullable LocalCluster localCluster;
    private final String runId = "bench-" + Integer.toHexString(new SecureRandom().nextInt());
    private final EventLoopScheduler scheduler = ClientSchedulers.startScheduler("control");
    private final CallswitchClient client;
    private final Map<String, CallswitchClient> clientsByNodeId = new LinkedHashMap<>();
    private final TargetSites sites;

    /** {@code localCluster} is null for a cluster whose processes this run does not control. */
    public TargetCluster(ClusterFile clusterFile, @Nullable LocalCluster localCluster) {
        this(clusterFile, localCluster, List.of(), (_, _) -> clusterFile);
    }

    /** {@code addresses} serves the clients of each of the workload's {@code siteNames}. */
    public TargetCluster(
            ClusterFile clusterFile,
            @Nullable LocalCluster localCluster,
            List<String> siteNames,
            TargetSites.ClientAddresses addresses) {
        this.clusterFile = clusterFile;
        this.localCluster = localCluster;
        client = configureClient(scheduler, clusterFile).build();
        clusterFile
                .nodes()
                .forEach(node -> clientsByNodeId.put(
                        node.id(),
                        configureClient(scheduler, clusterFile)
                                .nodeUrls(node.url())
                                .requestTimeout(SCRAPE_TIMEOUT)
                                .failoverTimeout(SCRAPE_TIMEOUT)
                                .build()));
        sites = siteNames.isEmpty()
                ? new TargetSites(clusterFile)
                : new TargetSites(
                        siteNames, client.getAdministration().getCluster().join(), addresses);
    }

    public TargetSites getSites() {
        return sites;
    }

    public ClusterFile getClusterFile() {
        return clusterFile;
    }

    /** Returns the prefix of this run's trunks and subscriptions. */
    public String getRunId() {
        return runId;
    }

    public boolean isLocal() {
        return localCluster != null;
    }

    public LocalCluster getLocalCluster() {
        return Objects.requireNonNull(localCluster);
    }

    public CallswitchClient getClient() {
        return client;
    }

    public int getEntryNodeCount() {
        return listEntryNodes(clusterFile).size();
    }

    /** Returns the indexes of the entry nodes that the clients of {@code site} use while those are healthy. */
    public List<Integer> listEntryNodeIndexes(String site) {
        List<ClusterFile.Node> nodes = listEntryNodes(clusterFile);
        return sites.selectNearest(site, nodes).stream().map(nodes::indexOf).toList();
    }

    /** Returns the switch nodes, which are also the first entry nodes, in the same order. */
    public List<String> getSwitchNodeIds() {
        return clusterFile.getNodesWithRole(NodeRole.SWITCH).stream()
                .map(ClusterFile.Node::id)
                .toList();
    }

    public List<String> getNodeIds() {
        return List.copyOf(clientsByNodeId.keySet());
    }

    /** Returns the URL at which {@code site} reaches the gateway {@code nodeId}, or those of its own gateways if that is null. */
    public List<URI> getGatewayUrls(String site, @Nullable String nodeId) {
        ClusterFile siteFile = sites.getClusterFile(site);
        if (nodeId == null) {
            return sites.selectNearest(site, siteFile.getNodesWithRole(NodeRole.GATEWAY)).stream()
                    .map(ClusterFile.Node::getUri)
                    .toList();
        }
        if (!clusterFile.getNode(nodeId).roles().contains(NodeRole.GATEWAY)) {
            throw new LaunchException(
                    "A consumer group names the gateway " + nodeId + ", which does not have that role.");
        }
        return List.of(siteFile.getNode(nodeId).getUri());
    }

    /** Returns the part of the gateways that clients reach through a relay in this process. */
    public double getRelayedGatewayFraction() {
        int siteCount = sites.getNames().size();
        // The streams of a site that has lost its gateways use those of another one.
        double lostSiteFraction = localCluster != null && siteCount > 1 ? 1.0 / siteCount : 0;
        return Math.min(
                1,
                lostSiteFraction
                        + clusterFile.getNodesWithRole(NodeRole.GATEWAY).stream()
                                .mapToInt(node -> localCluster != null && localCluster.hasHttpRelay(node.id()) ? 1 : 0)
                                .average()
                                .orElse(0));
    }

    /** Configures a client of {@code site} that runs on {@code clientScheduler}. */
    public ClientBuilder configureClient(EventLoopScheduler clientScheduler, Workload.Retries retries, String site) {
        ClientBuilder builder = configureClient(clientScheduler, sites.getClusterFile(site));
        return (site.equals(Site.UNNAMED) ? builder : builder.site(site))
                .requestTimeout(Duration.ofMillis(retries.timeoutMs()))
                .failoverTimeout(Duration.ofMillis(retries.failoverTimeoutMs()));
    }

    public CompletableFuture<String> fetchMetrics(String nodeId) {
        return Objects.requireNonNull(clientsByNodeId.get(nodeId))
                .sendRequest("GET", "/metrics", null)
                .thenApply(JsonNode::asString);
    }

    @Override
    public void close() {
        scheduler.runAndWait(() -> {
            client.close();
            clientsByNodeId.values().forEach(CallswitchClient::close);
        });
        scheduler.close();
    }

    private static List<ClusterFile.Node> listEntryNodes(ClusterFile clusterFile) {
        return Stream.of(NodeRole.SWITCH, NodeRole.GATEWAY)
                .flatMap(role -> clusterFile.getNodesWithRole(role).stream())
                .distinct()
                .toList();
    }

    private static ClientBuilder configureClient(EventLoopScheduler clientScheduler, ClusterFile clusterFile) {
        ClientBuilder builder = CallswitchClient.builder()
                .token(clusterFile.token())
                .nodeUrls(listEntryNodes(clusterFile).stream()
                        .map(ClusterFile.Node::getUri)
                        .toList())
                .gatewayUrls(clusterFile.getUris(NodeRole.GATEWAY))
                .eventLoops(clientScheduler.getEventLoop(), Sockets.getChannelClass());
        return clusterFile.tls() == null
                ? builder
                : builder.caCertificate(clusterFile.tls().caCertificate());
    }
}
