package io.callswitch.launcher;

import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.transport.HostPort;
import java.net.URI;
import java.util.List;

/**
 * One node to create.
 *
 * @param host the name or address at which clients and other nodes reach it
 * @param site the machine, rack, zone or region; a group's voters go to distinct ones
 * @param votingOnly whether the node leads a group only while no other voter can
 */
public record NodePlan(
        String id, List<NodeRole> roles, String host, int httpPort, int peerPort, String site, boolean votingOnly) {
    public NodePlan {
        if (!NodeConfig.isValidNodeId(id)) {
            throw new LaunchException("The node id \"" + id + "\" " + NodeConfig.NODE_ID_RULE + ".");
        }
        if (roles.isEmpty()) {
            throw new LaunchException("Node " + id + " needs at least one role.");
        }
        try {
            for (int port : List.of(httpPort, peerPort)) {
                var _ = URI.create("//" + HostPort.valueOf(new HostPort(host, port).toString()));
            }
        } catch (IllegalArgumentException exception) {
            throw new LaunchException(
                    "Invalid address of node " + id + ", whose host must be a name or an IP address with no port: "
                            + exception.getMessage(),
                    exception);
        }
        if (!site.matches(Sites.NAME_PATTERN)) {
            throw new LaunchException("The site \"%s\" of node %s must be %s.".formatted(site, id, Sites.NAME_RULE));
        }
    }

    public NodePlan(String id, List<NodeRole> roles, String host, int httpPort, int peerPort, String site) {
        this(id, roles, host, httpPort, peerPort, site, /* votingOnly= */ false);
    }

    HostPort getHttpAddress() {
        return new HostPort(host, httpPort);
    }

    HostPort getPeerAddress() {
        return new HostPort(host, peerPort);
    }

    /** Returns the host, or the node's own id on a loopback address, where all nodes share one machine. */
    public static String getDefaultSite(String id, String host) {
        return isLoopbackHost(host) ? id : host;
    }

    NodePlan withVotingOnly(boolean newVotingOnly) {
        return new NodePlan(id, roles, host, httpPort, peerPort, site, newVotingOnly);
    }

    /** Returns whether the site is an operator's name, and not the default. */
    public boolean hasNamedSite() {
        return Sites.isNamed(site, id, getPeerAddress().toString());
    }

    boolean isLoopback() {
        return isLoopbackHost(host);
    }

    /** Decides by spelling, because a machine's own name often resolves to a loopback address only on that machine. */
    private static boolean isLoopbackHost(String host) {
        return host.matches("localhost|::1|127(\\.\\d+){3}");
    }

    ClusterNode toClusterNode(boolean tls) {
        return ClusterNode.newBuilder()
                .setId(id)
                .addAllRoles(NodeRole.toRoles(roles))
                .setPeerAddress(getPeerAddress().toString())
                .setUrl((tls ? "https://" : "http://") + getHttpAddress())
                .setSite(site)
                .setVotingOnly(votingOnly)
                .build();
    }
}
