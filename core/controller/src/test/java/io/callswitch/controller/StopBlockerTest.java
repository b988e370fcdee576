package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.proto.Role;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class StopBlockerTest {
    @Test
    void requiresAMajorityOfTheSwitchNodes() {
        assertThat(findBlocker(Role.SWITCH, 6, 3)).contains("majority of the switch nodes");
        assertThat(findBlocker(Role.SWITCH, 6, 4)).isNull();
    }

    @Test
    void requiresAnotherServingGateway() {
        assertThat(findBlocker(Role.GATEWAY, 2, 1)).contains("no other gateway");
        assertThat(findBlocker(Role.GATEWAY, 2, 2)).isNull();
    }

    /** The first {@code runningCount} nodes run, and node-1 is drained. */
    private static String findBlocker(Role role, int nodeCount, int runningCount) {
        Topology.Builder topology = Topology.newBuilder();
        Map<String, NodeReport> reports = new HashMap<>();
        for (int number = 1; number <= nodeCount; number++) {
            topology.addMembersBuilder()
                    .getNodeBuilder()
                    .setId("node-" + number)
                    .addRoles(role)
                    .setDrained(number == 1);
            if (number <= runningCount) {
                reports.put(
                        "node-" + number,
                        NodeReport.newBuilder()
                                .setAvailability(
                                        Availability.newBuilder().setReady(true).setDraining(number == 1))
                                .build());
            }
        }
        return NodeReports.findStopBlocker("node-1", topology.build(), reports);
    }
}
