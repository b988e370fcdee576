package io.callswitch.cli.cluster;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.launcher.NodeAddresses;
import io.callswitch.launcher.NodePlan;
import io.callswitch.protocol.Sites;
import java.util.Map;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.JsonNode;

/** Changes the hosts of members. */
@Command(
        name = "set-hosts",
        description = {
            "Give nodes other names or IP addresses, in the files beside cluster.json and in the cluster.",
            "If the cluster does not run, start the nodes with the changed files and repeat this command."
        })
public final class SetHostsCommand implements Runnable {
    @Parameters(paramLabel = "NODE=HOST", arity = "1..*", description = "A node and its new host, such as switch-1=s4.")
    private Map<String, String> hostsByNodeId;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Override
    public void run() {
        ClusterFile cluster =
                NodeAddresses.changeHosts(connection.getClusterFile().resolveSibling(""), hostsByNodeId);
        TrunkFiles.updateNodes(connection.getClusterFile(), output);
        output.printProgress("Start each moved node with its changed node.yaml and tls directory.");
        connection.requireClusterFile();
        try (CallswitchClient client = connection.createClient()) {
            for (JsonNode member :
                    client.getAdministration().getCluster().join().path("nodes")) {
                String nodeId = member.path("id").asString();
                String host = hostsByNodeId.get(nodeId);
                if (host != null) {
                    ClusterFile.Node node = cluster.getNode(nodeId);
                    String site = member.path("site").asString();
                    boolean keepsSite = Sites.isNamed(
                            site, nodeId, member.path("peer_address").asString());
                    Map<String, ?> description = Map.of(
                            "roles",
                            node.roles(),
                            "url",
                            node.url(),
                            "peer_address",
                            node.peerAddress(),
                            "site",
                            keepsSite ? site : NodePlan.getDefaultSite(nodeId, host));
                    output.printResult(
                            client.getAdministration()
                                    .addNode(nodeId, description)
                                    .join(),
                            nodeId + " is at " + node.url() + ".");
                }
            }
        }
    }
}
