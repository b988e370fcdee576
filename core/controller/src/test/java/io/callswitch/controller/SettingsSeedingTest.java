package io.callswitch.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.Quantity;
import org.junit.jupiter.api.Test;

class SettingsSeedingTest {
    @Test
    void waitsForTheSeedsOfALostNode() {
        var cluster = new ControllerCluster(3, /* startedNodeCount= */ 2);
        cluster.waitForStatus(
                1, status -> status.warnings().stream().anyMatch(warning -> warning.contains("file of node switch-3")));
        cluster.simulation.runFor(5_000_000);
        Controller controller = cluster.controllers.get(1);
        assertThat(controller.hasCurrentSettings()).isFalse();

        cluster.seeds = cluster.seeds.withValue(ClusterSetting.EVENT_RETENTION, Quantity.UNLIMITED);
        cluster.startNode(3);

        cluster.simulation.runUntil(controller::hasCurrentSettings, 10_000_000);
        assertThat(controller.getSettings().getValue(ClusterSetting.EVENT_RETENTION))
                .isEqualTo(Quantity.UNLIMITED);
    }
}
