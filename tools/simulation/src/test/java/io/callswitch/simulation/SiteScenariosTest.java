package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.ClusterLayout.CENTRAL;
import static io.callswitch.simulation.cluster.ClusterLayout.EAST;
import static io.callswitch.simulation.cluster.ClusterLayout.WEST;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.EventType;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.testkit.SiteLink;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SiteScenariosTest {
    private static final int CALL_COUNT = 12;

    @Test
    void confirmationWaitsForAnotherSite() {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            long startMicros = scenario.simulation.getNowMicros();
            scenario.createCall("");
            assertThat(scenario.simulation.getNowMicros() - startMicros).isGreaterThanOrEqualTo(30_000);
        }
    }

    @ParameterizedTest
    @ValueSource(strings = {EAST, CENTRAL, WEST})
    void twoSitesCreateAndDeliverCallsWhileThirdIsPartitioned(String lostSite) {
        try (var scenario = new Scenario(1, ClusterLayout.createThreeSites())) {
            scenario.cluster.getSites().getLinks(lostSite).forEach(SiteLink::cut);
            for (int index = 0; index < CALL_COUNT; index++) {
                scenario.createCall("");
            }
            assertThat(scenario.getEvents(EventType.CALL_CREATED)).hasSize(CALL_COUNT);
        }
    }
}
