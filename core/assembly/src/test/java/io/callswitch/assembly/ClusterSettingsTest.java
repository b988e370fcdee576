package io.callswitch.assembly;

import static io.callswitch.protocol.ClusterSetting.CREATION_ID_LIFETIME;
import static io.callswitch.protocol.ClusterSetting.EVENT_RETENTION;
import static io.callswitch.protocol.ClusterSetting.MAX_EVENT_STORAGE;
import static io.callswitch.protocol.ClusterSettings.DEFAULTS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.Controller;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.Quantity;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ClusterSettingsTest {
    private static final long SECOND_MICROS = 1_000_000;
    private static final int SHARD_COUNT = 5;
    private static final ClusterSettings SHORT_RETENTION = DEFAULTS.withValue(EVENT_RETENTION, SECOND_MICROS);

    private final TestCluster cluster = new TestCluster(
            1,
            3,
            SHARD_COUNT,
            NodeSettings.createDefault(),
            Map.of(
                    "gateway-1", SHORT_RETENTION.withValue(MAX_EVENT_STORAGE, 1024),
                    "gateway-2", SHORT_RETENTION,
                    "gateway-3", DEFAULTS.withValue(EVENT_RETENTION, 600 * SECOND_MICROS),
                    "switch-1", DEFAULTS.withValue(CREATION_ID_LIFETIME, SECOND_MICROS)));

    @Test
    void seedsEachSettingWithTheGreatestValueOfTheNodesThatActOnIt() {
        assertValueOnEveryNode(EVENT_RETENTION, 600 * SECOND_MICROS);
        assertValueOnEveryNode(MAX_EVENT_STORAGE, Quantity.UNLIMITED);
        assertValueOnEveryNode(CREATION_ID_LIFETIME, CREATION_ID_LIFETIME.getDefaultValue());
    }

    @Test
    void keepsAChangeWhenANodeReturnsWithAnEmptyDiskAndAnotherSeed() {
        cluster.getNode("gateway-4")
                .getController()
                .getAdmin()
                .changeSettings(DEFAULTS.withValue(EVENT_RETENTION, 7 * SECOND_MICROS), _ -> {});
        assertValueOnEveryNode(EVENT_RETENTION, 7 * SECOND_MICROS);

        cluster.seedsByNodeId.put("switch-1", DEFAULTS.withValue(EVENT_RETENTION, Quantity.UNLIMITED));
        var _ = cluster.loseDisks(List.of("switch-1"));
        assertThat(cluster.getNode("switch-1").getController().hasCurrentSettings())
                .isFalse();
        assertThat(cluster.getNode("switch-1").getController().getShardCount()).isZero();

        assertValueOnEveryNode(EVENT_RETENTION, 7 * SECOND_MICROS);
        assertThat(cluster.getNode("switch-1").getController().getShardCount()).isEqualTo(SHARD_COUNT);
    }

    private void assertValueOnEveryNode(ClusterSetting setting, long expectedValue) {
        List<Controller> controllers = Stream.concat(cluster.switchIds.stream(), cluster.gatewayIds.stream())
                .map(nodeId -> cluster.getNode(nodeId).getController())
                .toList();
        cluster.simulation.runFor(SECOND_MICROS);
        cluster.simulation.runUntil(
                () -> controllers.stream().allMatch(Controller::hasCurrentSettings), 30 * SECOND_MICROS);
        assertThat(controllers)
                .map(controller -> controller.getSettings().getValue(setting))
                .containsOnly(expectedValue);
    }
}
