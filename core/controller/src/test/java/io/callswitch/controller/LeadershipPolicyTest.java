package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.LeadershipPolicy.Load;
import io.callswitch.controller.LeadershipPolicy.Location;
import io.callswitch.controller.LeadershipPolicy.Symptoms;
import io.callswitch.controller.LeadershipPolicy.Voter;
import io.callswitch.controller.proto.Availability;
import io.callswitch.protocol.Groups;
import java.util.List;
import org.junit.jupiter.api.Test;

class LeadershipPolicyTest {
    private static final int SHARD = 0;
    private static final Availability HEALTHY = Availability.newBuilder()
            .setOnline(true)
            .setReady(true)
            .setLinkedSwitchCount(6)
            .build();
    private static final Availability DEGRADED =
            HEALTHY.toBuilder().setDegraded(true).build();
    private static final Availability RECOVERING =
            HEALTHY.toBuilder().setRecovering(true).build();
    private static final Availability DRAINING =
            HEALTHY.toBuilder().setDraining(true).build();

    private Symptoms symptoms = new Symptoms(false, false, false);

    @Test
    void degradedLeaderPrefersHealthyVoterAndSkipsDegradedOne() {
        Voter leader = createVoter("leader", DEGRADED, 1);
        assertThat(selectSuccessors(SHARD, leader, createVoter("b", RECOVERING, 0), createVoter("c", HEALTHY, 0.5)))
                .containsExactly("c", "b");
        assertThat(selectSuccessors(SHARD, leader, createVoter("b", DEGRADED, 0), createVoter("c", DRAINING, 0)))
                .isEmpty();
    }

    @Test
    void onlyDrainExceedsSpareCapacity() {
        Voter full = createVoter("b", HEALTHY, 0.9);
        assertThat(selectSuccessors(SHARD, createVoter("leader", DEGRADED, 1), full))
                .isEmpty();
        assertThat(selectSuccessors(SHARD, full, createVoter("leader", HEALTHY, 0.5)))
                .isEmpty();
        assertThat(selectSuccessors(SHARD, createVoter("leader", DRAINING, 1), full, createVoter("c", RECOVERING, 0.5)))
                .containsExactly("c", "b");
    }

    @Test
    void eachLeadershipConsumesCapacity() {
        var load = new Load(0.4, 64, 192);
        for (int count = 0; count < 32; count++) {
            load = load.addLeadership(SHARD);
        }
        assertThat(load.utilization()).isBetween(0.449, 0.451);
    }

    @Test
    void shardReturnsOnlyToHealthyPreferredVoter() {
        Voter leader = createVoter("leader", HEALTHY, 0.5);
        assertThat(selectSuccessors(SHARD, createVoter("a", HEALTHY, 0), leader))
                .containsExactly("a");
        assertThat(selectSuccessors(SHARD, createVoter("a", RECOVERING, 0), leader, createVoter("c", HEALTHY, 0)))
                .isEmpty();
        assertThat(selectSuccessors(Groups.FEED, createVoter("a", HEALTHY, 0), leader))
                .isEmpty();
    }

    @Test
    void feedMovesAfterStreamsAndOnlyToHealthyVoterWithRoom() {
        Voter leader = createVoter("leader", DEGRADED, 1);
        Voter idle = createVoter("b", HEALTHY, 0.2);
        assertThat(selectSuccessors(Groups.FEED, leader, idle)).isEmpty();
        symptoms = new Symptoms(true, false, false);
        assertThat(selectSuccessors(
                        Groups.FEED, leader, idle, createVoter("c", HEALTHY, 0.6), createVoter("d", RECOVERING, 0)))
                .containsExactly("b");
    }

    @Test
    void feedMovesToRecoveringVoterIfLeadingIsNotTheCause() {
        symptoms = new Symptoms(true, true, false);
        assertThat(selectSuccessors(Groups.FEED, createVoter("leader", DEGRADED, 1), createVoter("b", RECOVERING, 0)))
                .containsExactly("b");
    }

    @Test
    void feedMovesOnceMostOwnersNeedRelay() {
        symptoms = new Symptoms(false, false, true);
        for (int linkCount = 0; linkCount < 6; linkCount++) {
            Voter leader = createVoter(
                    "leader",
                    HEALTHY.toBuilder().setLinkedSwitchCount(linkCount).build(),
                    0);
            assertThat(selectSuccessors(Groups.FEED, leader, createVoter("b", HEALTHY, 0)))
                    .hasSize(linkCount < 3 ? 1 : 0);
        }
    }

    private List<String> selectSuccessors(int groupId, Voter... voters) {
        Voter leader = List.of(voters).stream()
                .filter(voter -> voter.nodeId().equals("leader"))
                .findFirst()
                .orElseThrow();
        return LeadershipPolicy.decideMove(groupId, leader, symptoms, List.of(voters))
                .successorIds();
    }

    private static Voter createVoter(String nodeId, Availability availability, double utilization) {
        return new Voter(
                nodeId,
                availability,
                /* returnLimit= */ Integer.MAX_VALUE,
                new Load(utilization, 64, 192),
                new Location(false, 0));
    }
}
