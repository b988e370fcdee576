package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class LoadPolicyTest {
    private static final long SAMPLE_MICROS = 100_000;

    private final LoadPolicy policy = new LoadPolicy(4);

    @Test
    void startsOnAllThreads() {
        assertThat(policy.getThreadCount()).isEqualTo(4);
    }

    @ParameterizedTest
    @CsvSource({
        "0.01, 0.01, 0, 1",
        "0.3, 0.3, 0, 1",
        "0.3, 0.45, 0, 2",
        "0.35, 0.7, 2, 2",
        "0.5, 2, 4, 2",
        "0.8, 2, 4, 8",
        "0.3, 3.6, 4, 8"
    })
    void settlesAtTheStepOfItsLoad(double parent, double loops, int expectedThreadCount, int expectedFactor) {
        addSamples(50, parent, loops);

        assertThat(policy.getThreadCount()).isEqualTo(expectedThreadCount);
        assertThat(policy.getIntervalFactor()).isEqualTo(expectedFactor);
    }

    @Test
    void ignoresOneFullSampleButTakesThreadsSoonInASurge() {
        addSamples(30, 0.3, 0.3);
        addSamples(1, 0.5, 0.5);
        assertThat(policy.getIntervalFactor()).isEqualTo(1);

        addSamples(3, 0.3, 0.7);
        assertThat(policy.getThreadCount()).isPositive();
    }

    @Test
    void takesAllThreadsAtOnceForABurstAndReturnsThem() {
        addSamples(30, 0.1, 0.1);
        policy.useAllThreads();
        addSamples(9, 0.1, 0.1);
        assertThat(policy.getThreadCount()).isEqualTo(4);
        addSamples(1, 0.1, 0.1);
        assertThat(policy.getThreadCount()).isZero();
    }

    @Test
    void leavesItsThreadsAndLongestRoundsOnRequest() {
        addSamples(30, 0.9, 0.9);
        policy.useNoThread();

        assertThat(policy.getThreadCount()).isZero();
        assertThat(policy.getIntervalFactor()).isEqualTo(2);
    }

    @Test
    void returnsToShortRoundsWithinTwoSecondsOfASurge() {
        addSamples(30, 0.9, 3.6);
        addSamples(20, 0.1, 0.1);

        assertThat(policy.getThreadCount()).isZero();
        assertThat(policy.getIntervalFactor()).isEqualTo(1);
    }

    @Test
    void doublesTheShortestIntervalWhileSyncsAreSlow() {
        addSamples(30, 0.1, 0.1);
        addSyncSamples(30, 0.15);
        addSyncSamples(2, 50);
        assertThat(policy.getIntervalFactor()).as("after one stalled sync").isEqualTo(1);

        addSyncSamples(30, 0.35);
        addSyncSamples(30, 0.25);
        assertThat(policy.getIntervalFactor()).isEqualTo(2);

        addSyncSamples(30, 0.15);
        assertThat(policy.getIntervalFactor()).isEqualTo(1);
    }

    private void addSyncSamples(int count, double syncShare) {
        for (int index = 0; index < count; index++) {
            policy.addSyncSample(syncShare);
        }
    }

    private void addSamples(int count, double parent, double loops) {
        for (int index = 0; index < count; index++) {
            policy.addSample(new LoadPolicy.Load(parent, loops), SAMPLE_MICROS);
        }
    }
}
