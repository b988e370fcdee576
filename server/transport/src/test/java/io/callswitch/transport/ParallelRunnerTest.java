package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Phaser;
import java.util.concurrent.Semaphore;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ParallelRunnerTest {
    @Test
    void dividesOnlyLargeWorkOnSeveralCores() {
        try (var oneCore = new ParallelRunner("helper", new HelperPermits(1));
                var fourCores = new ParallelRunner("helper", new HelperPermits(4))) {
            assertThat(oneCore.countParts(1_000_000)).isEqualTo(1);
            assertThat(fourCores.countParts(1000)).isEqualTo(1);
            assertThat(fourCores.countParts(1_000_000)).isEqualTo(16);
        }
    }

    @Test
    void runsPartsAtTheSameTime() {
        var bothStarted = new Phaser(2);
        Set<Thread> threads = ConcurrentHashMap.newKeySet();
        try (var runner = new ParallelRunner("helper", new HelperPermits(2))) {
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
        try (var runner = new ParallelRunner("helper", new HelperPermits(4))) {
            for (int expectedCount = 1; expectedCount <= 1000; expectedCount++) {
                runner.runParts(runCounts.length, index -> runCounts[index]++);
                assertThat(runCounts).containsOnly(expectedCount);
            }
        }
    }

    @Test
    void runsOfferedTasksAfterItHasReturnedAndDropsThemIfNoHelperIsFree() throws InterruptedException {
        var permits = new HelperPermits(3);
        var started = new Semaphore(0);
        var finished = new LinkedBlockingQueue<String>();
        try (var runner = new ParallelRunner("helper", permits)) {
            int permitCount = permits.acquirePermits(3, System.nanoTime());
            runner.offerTasks(List.of(() -> finished.add("dropped")));
            IntStream.range(0, permitCount).forEach(_ -> permits.releasePermit());

            runner.offerTasks(List.of(started::acquireUninterruptibly, () -> finished.add("offered")));
            started.release();

            assertThat(finished.take()).isEqualTo("offered");
        }
    }

    @Test
    void leavesACoreForTheCoreThreadAndForEachActiveLoop() {
        var permits = new HelperPermits(8);
        try (var first = new ParallelRunner("helper", permits);
                var second = new ParallelRunner("helper", permits);
                var _ = new ParallelRunner("helper", permits)) {
            long startNanos = System.nanoTime();
            first.runParts(1, _ -> {});
            second.runParts(1, _ -> {});

            assertThat(permits.acquirePermits(3, startNanos)).isEqualTo(3);
            assertThat(permits.acquirePermits(7, startNanos)).isEqualTo(2);
            assertThat(permits.acquirePermits(7, startNanos)).isZero();
            permits.releasePermit();
            assertThat(permits.acquirePermits(7, startNanos)).isEqualTo(1);
        }
    }
}
