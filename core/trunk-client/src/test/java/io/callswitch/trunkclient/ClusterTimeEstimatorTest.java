package io.callswitch.trunkclient;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.ProgressRequest;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ClusterTimeEstimatorTest {
    private long wallOffsetMicros;
    private final ClusterTimeEstimator estimator = new ClusterTimeEstimator(() -> wallOffsetMicros);
    private long monotonicMicros;

    @ParameterizedTest
    @CsvSource({"9000000,8500000,8500000", "9000000,99000000,9000000", "9000000,0,5000000", "5100000,99000000,5000000"})
    void usesWallClockOnlyBetweenBoundsThatAreFarApart(long upperMicros, long wallMicros, long expectedMicros) {
        wallOffsetMicros = wallMicros;
        recordRounds(1, 5_000_000);
        estimator.recordUpperBound("switch-0", upperMicros);

        assertThat(estimator.toClusterMicros(0)).isEqualTo(expectedMicros);
    }

    @ParameterizedTest
    @CsvSource({"8000000,8000000", "5100000,5000000", "99000000,5000000", "0,5000000"})
    void usesWallClockWithoutUpperBoundOnlyIfStallCanExplainItsLead(long wallMicros, long expectedMicros) {
        wallOffsetMicros = wallMicros;
        recordRounds(1, 5_000_000);

        assertThat(estimator.toClusterMicros(0)).isEqualTo(expectedMicros);
    }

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

    @ParameterizedTest
    @CsvSource({"0,60000000", "-60000000,0"})
    void followsBackwardStepAtOnceButNoDelay(long stepMicros, long expectedMicros) {
        var request = ProgressRequest.newBuilder().setNodeId("switch-1");
        estimator.recordRequest(
                request.setTimeMicros(70_000_000)
                        .setClockOffsetMicros(69_000_000)
                        .build(),
                10_000_000);
        estimator.recordRequest(
                request.setTimeMicros(70_200_000 + stepMicros)
                        .setClockOffsetMicros(69_000_000 + stepMicros)
                        .build(),
                stepMicros == 0 ? 70_200_000 : 10_200_000);

        assertThat(estimator.toClusterMicros(0)).isEqualTo(expectedMicros);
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
