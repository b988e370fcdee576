package io.callswitch.phones;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterTimeEstimatorTest {
    private final ClusterTimeEstimator estimator = new ClusterTimeEstimator();
    private long monotonicMicros;

    @Test
    void correctsOnlyWallClockThatExceedsLowestValidBound() {
        var clock = new ClusterTimeEstimator();
        clock.recordBoundedSample("switch-1", 7_000_000, 10_000_000, 3_000_000);
        assertThat(clock.correctFastClock(10_000_000, 10_000_000))
                .as("slow link")
                .isEqualTo(10_000_000);

        clock.recordBoundedSample("switch-1", 11_000_000, 11_000_000, 0);
        clock.recordBoundedSample("switch-1", 12_000_000, 12_000_000, 9_000_000);
        assertThat(clock.correctFastClock(20_000_000, 12_000_000))
                .as("delayed report")
                .isEqualTo(12_000_000);

        clock.recordBoundedSample("switch-1", 21_000_000, 13_000_000, 8_000_000);
        assertThat(clock.correctFastClock(21_000_000, 13_000_000))
                .as("step of the cluster's clock")
                .isEqualTo(21_000_000);
    }

    @Test
    void ignoresMinorityOfWrongNodes() {
        recordRounds(1, 9000, 5000, 100);
        assertThat(estimator.toClusterMicros(0)).isEqualTo(5000);
    }

    @Test
    void ignoresBurstOfDelayedSamples() {
        recordRounds(20, 5000);
        recordRounds(20, 100);
        assertThat(estimator.toClusterMicros(0)).isEqualTo(5000);
    }

    @Test
    void followsBackwardStepAndForgetsRemovedNodes() {
        recordRounds(20, 5000, 5000, 5000);
        recordRounds(60, 100);
        assertThat(estimator.toClusterMicros(0)).isEqualTo(100);
    }

    private void recordRounds(int roundCount, long... offsetsByNode) {
        for (int round = 0; round < roundCount; round++) {
            monotonicMicros += 200_000;
            for (int index = 0; index < offsetsByNode.length; index++) {
                estimator.recordSample("switch-" + index, monotonicMicros + offsetsByNode[index], monotonicMicros);
            }
        }
    }
}
