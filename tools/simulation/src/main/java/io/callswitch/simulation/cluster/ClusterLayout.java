package io.callswitch.simulation.cluster;

import io.callswitch.protocol.proto.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * The initial members of a simulated cluster.
 *
 * @param nodeRoles the roles of each node
 */
public record ClusterLayout(List<List<Role>> nodeRoles, int shardCount) {
    public static final List<Role> SWITCH = List.of(Role.SWITCH);
    public static final List<Role> VOTING_GATEWAY = List.of(Role.GATEWAY, Role.SEQUENCER);
    public static final List<Role> LEARNING_GATEWAY = List.of(Role.GATEWAY);

    private static final List<Role> SEQUENCER = List.of(Role.SEQUENCER);
    private static final List<Role> ALL_ROLES = List.of(Role.SWITCH, Role.GATEWAY, Role.SEQUENCER);

    /** Returns three switch nodes and three gateways. */
    public static ClusterLayout createDefault() {
        return new ClusterLayout(List.of(), 6).addNodes(3, SWITCH).addNodes(3, VOTING_GATEWAY);
    }

    /** Returns a layout in which every group, and delivery, survives the loss of one node. */
    public static ClusterLayout drawLayout(RandomGenerator random) {
        var empty = new ClusterLayout(List.of(), random.nextInt(2, 7));
        return switch (random.nextInt(8)) {
            case 0 -> empty.addNodes(3, ALL_ROLES);
            case 1 -> empty.addNodes(3, SWITCH).addNodes(3, SEQUENCER).addNodes(3, LEARNING_GATEWAY);
            case 2 -> empty.addNodes(4, SWITCH).addNodes(3, VOTING_GATEWAY).addNodes(1, LEARNING_GATEWAY);
            case 3 -> empty.addNodes(5, SWITCH).addNodes(3, VOTING_GATEWAY);
            case 4 -> empty.addNodes(3, SWITCH).addNodes(5, VOTING_GATEWAY);
            default -> empty.addNodes(3, SWITCH).addNodes(3, VOTING_GATEWAY);
        };
    }

    public ClusterLayout addNodes(int count, List<Role> roles) {
        var allRoles = new ArrayList<>(nodeRoles);
        allRoles.addAll(Collections.nCopies(count, roles));
        return new ClusterLayout(allRoles, shardCount);
    }
}
