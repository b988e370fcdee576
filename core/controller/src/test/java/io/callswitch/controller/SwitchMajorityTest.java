package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.proto.Role;
import io.callswitch.testing.ExpectedFailure;
import java.util.Set;
import org.junit.jupiter.api.Test;

class SwitchMajorityTest {
    @Test
    @ExpectedFailure(bug = "history-10", message = "half with switch-1")
    void selectsTheHalfWithTheLowestIdIfNeitherHasAMajorityOfTheSequencers() {
        Topology.Builder topology = Topology.newBuilder();
        for (int number = 1; number <= 4; number++) {
            topology.addMembersBuilder()
                    .getNodeBuilder()
                    .setId("switch-" + number)
                    .addRoles(Role.SWITCH);
        }
        for (int number = 1; number <= 3; number++) {
            topology.addMembersBuilder()
                    .getNodeBuilder()
                    .setId("gateway-" + number)
                    .addRoles(Role.SEQUENCER);
        }

        assertThat(SwitchMajority.isOnline(topology.build(), Set.of("switch-3", "switch-4", "gateway-2")::contains))
                .isFalse();
        assertThat(SwitchMajority.isOnline(topology.build(), Set.of("switch-1", "switch-2", "gateway-1")::contains))
                .as("half with switch-1")
                .isTrue();
    }
}
