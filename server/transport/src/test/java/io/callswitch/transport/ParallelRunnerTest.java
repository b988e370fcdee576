package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;

class ParallelRunnerTest {
    @Test
    void dividesOnlyLargeWorkOnSeveralCores() {
        try (var oneCore = new ParallelRunner("helper", 1);
                var fourCores = new ParallelRunner("helper", 4)) {
            assertThat(oneCore.countParts(1_000_000)).isEqualTo(1);
            assertThat(fourCores.countParts(1000)).isEqualTo(1);
            assertThat(fourCores.countParts(1_000_000)).isEqualTo(16);
        }
    }

    @Test
    void runsPartsAtTheSameTime() {
        var bothStarted = new Phaser(2);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (var runner = new ParallelRunner("helper", 2)) {
            runner.runParts(4, _ -> {
                threads.add(Thread.currentThread());
                bothStarted.arriveAndAwaitAdvance();
            });
        }
        assertThat(threads).hasSize(2).contains(Thread.currentThread());
    }

    @Test
    void runsEachPartOnceBeforeItReturns() {
        int[] runCounts = new int[16];
        try (var runner = new ParallelRunner("helper", 4)) {
            for (int expectedCount = 1; expectedCount <= 1000; expectedCount++) {
                runner.runParts(runCounts.length, index -> runCounts[index]++);
                assertThat(runCounts).containsOnly(expectedCount);
            }
        }
    }
}
