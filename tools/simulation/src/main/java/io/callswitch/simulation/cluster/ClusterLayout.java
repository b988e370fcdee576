package io.callswitch.simulation.cluster;

import io.callswitch.protocol.proto.Role;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.random.RandomGenerator;

/** The initial members of a simulated cluster, and the round trips between their sites. */
public record ClusterLayout(List<Member> members, int shardCount, List<RoundTrip> roundTrips) {
    public static final List<Role> SWITCH = List.of(Role.SWITCH);
    public static final List<Role> VOTING_GATEWAY = List.of(Role.GATEWAY, Role.SEQUENCER);
    public static final List<Role> LEARNING_GATEWAY = List.of(Role.GATEWAY);

    public static final String EAST = "east";
    public static final String CENTRAL = "central";
    public static final String WEST = "west";

    private static final List<Role> SEQUENCER = List.of(Role.SEQUENCER);
    private static final List<Role> ALL_ROLES = List.of(Role.SWITCH, Role.GATEWAY, Role.SEQUENCER);
    private static final List<String> THREE_SITES = List.of(EAST, CENTRAL, WEST);

    /** The largest round trips of zones, of nearby regions and of a continent. */
    private static final List<Long> MAX_ROUND_TRIPS_MICROS = List.of(3_000L, 40_000L, 100_000L, 100_000L);

    /** {@code site} is empty in a cluster without sites. */
    public record Member(List<Role> roles, String site) {}

    public record RoundTrip(String firstSite, String secondSite, long micros) {}

    public ClusterLayout(List<Member> members, int shardCount) {
        this(members, shardCount, List.of());
    }

    /** Returns three switch nodes and three gateways. */
    public static ClusterLayout createDefault() {
        return new ClusterLayout(List.of(), 6).addNodes(3, SWITCH).addNodes(3, VOTING_GATEWAY);
    }

    /** Returns a switch node and a gateway in each of three sites, with round trips of 30, 45 and 70 ms. */
    public static ClusterLayout createThreeSites() {
        return createDefault().withThreeSites(30_000, 45_000, 70_000);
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

    /** Returns a layout in which every group, and delivery, survives the loss of one of three sites. */
    public static ClusterLayout drawThreeSites(RandomGenerator random) {
        ClusterLayout layout = random.nextInt(5) == 0 ? createDefault().addNodes(3, SWITCH) : drawLayout(random);
        long maxMicros = MAX_ROUND_TRIPS_MICROS.get(random.nextInt(MAX_ROUND_TRIPS_MICROS.size()));
        return layout.withThreeSites(
                random.nextLong(maxMicros), random.nextLong(maxMicros), random.nextLong(maxMicros));
    }

    public ClusterLayout addNodes(int count, List<Role> roles) {
        return addNodes(count, roles, "");
    }

    public ClusterLayout addNodes(int count, List<Role> roles, String site) {
        var allMembers = new ArrayList<>(members);
        allMembers.addAll(Collections.nCopies(count, new Member(roles, site)));
        return new ClusterLayout(allMembers, shardCount, roundTrips);
    }

    /** Assigns the nodes of each set of roles to east, central and west in turn, and sets the round trips. */
    public ClusterLayout withThreeSites(long eastCentralMicros, long centralWestMicros, long eastWestMicros) {
        var countsByRoles = new HashMap<List<Role>, Integer>();
        var assignedMembers = new ArrayList<Member>();
        for (Member member : members) {
            int index = countsByRoles.merge(member.roles(), 1, Integer::sum) - 1;
            assignedMembers.add(new Member(member.roles(), THREE_SITES.get(index % THREE_SITES.size())));
        }
        return new ClusterLayout(
                assignedMembers,
                shardCount,
                List.of(
                        new RoundTrip(EAST, CENTRAL, eastCentralMicros),
                        new RoundTrip(CENTRAL, WEST, centralWestMicros),
                        new RoundTrip(EAST, WEST, eastWestMicros)));
    }
}
