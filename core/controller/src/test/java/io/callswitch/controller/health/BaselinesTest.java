package io.callswitch.controller.health;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.HealthProbe;
import io.callswitch.protocol.Health;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BaselinesTest {
    @ParameterizedTest
    @CsvSource({
        "100,0.3,0.8,DEGRADED",
        "100,1,0.2,DEGRADED",
        "200,1,0.6,HEALTHY",
        "500,1,0.6,DEGRADED",
        "5000,1,0.8,HEALTHY"
    })
    void saturatedNodeIsDegradedOnlyIfItsNeighborsHaveRoom(
            long delayMillis, double utilization, float neighborUtilization, Health expected) {
        HealthProbe neighbor = createProbe(neighborUtilization).build();
        assertThat(judgeNode(delayMillis, utilization, List.of(neighbor, neighbor)))
                .isEqualTo(expected);
    }

    @Test
    void gatewayWhoseStreamsWaitIsSlowBesideBusyNeighborsWhoseStreamsDoNot() {
        HealthProbe busy = createProbe(0.9f).build();
        HealthProbe late = busy.toBuilder().setPeakDelayMicros(800_000).build();

        assertThat(judgeNode(1_000, 1, /* ofStreams= */ true, List.of(busy, busy)))
                .isEqualTo(Health.DEGRADED);
        assertThat(judgeNode(200, 1, /* ofStreams= */ true, List.of(busy, busy)))
                .isEqualTo(Health.HEALTHY);
        assertThat(judgeNode(1_000, 1, /* ofStreams= */ true, List.of(late, late)))
                .isEqualTo(Health.HEALTHY);
    }

    @Test
    void starvedFeedLeaderIsSlowBesideNeighborsWhoseDeliveryThreadsAreBusy() {
        HealthProbe neighbor = createProbe(0.2f).setMaxUtilization(0.8f).build();

        assertThat(judgeNode(100, 1, List.of(neighbor, neighbor))).isEqualTo(Health.DEGRADED);
    }

    @Test
    void neighborWhoseWorkHasMovedIsTheReferenceOnlyIfThereIsNoOther() {
        HealthProbe idle = createProbe(0).setAvoidsWork(true).build();
        assertThat(judgeNode(
                        1_000, 1, List.of(idle, idle, idle, createProbe(0.9f).build())))
                .isEqualTo(Health.HEALTHY);
        assertThat(judgeNode(1_000, 1, List.of(idle, idle))).isEqualTo(Health.DEGRADED);
    }

    private static HealthProbe.Builder createProbe(float utilization) {
        return HealthProbe.newBuilder()
                .setPeakDelayMicros(7_000)
                .setUtilization(utilization)
                .setMaxUtilization(utilization);
    }

    private static Health judgeNode(long delayMillis, double utilization, List<HealthProbe> neighbors) {
        return judgeNode(delayMillis, utilization, /* ofStreams= */ false, neighbors);
    }

    private static Health judgeNode(
            long delayMillis, double utilization, boolean ofStreams, List<HealthProbe> neighbors) {
        var tracker = new HealthTracker();
        for (long nowMicros = 0; nowMicros < 1_000_000; nowMicros += 100_000) {
            tracker.addSample(
                    1_000 * delayMillis,
                    Baselines.estimateDelayMicros(utilization, ofStreams, neighbors),
                    1,
                    nowMicros);
        }
        return tracker.getHealth();
    }
}
