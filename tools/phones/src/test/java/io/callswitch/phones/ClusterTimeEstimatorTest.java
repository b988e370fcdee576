package io.callswitch.phones;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClusterTimeEstimatorTest {
    private final ClusterTimeEstimator estimator = new ClusterTimeEstimator();
    private long monotonicMicros;

    @Test
    void ignoresMinorityOfWrongNodes() {
        recordRounds(1, 9000, 5000, 100);
        assertThat(estimator.toClusterMicros(0)).isEqualTo(5000);
    }

    @Test
    void ignoresNodeWhoseClockJumpsWhileTheOthersAreUnreachable() {
        recordRounds(1, 5000, 5000, 5000);
        recordRounds(1, 60_000_000);
        recordRounds(1, 5000);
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
