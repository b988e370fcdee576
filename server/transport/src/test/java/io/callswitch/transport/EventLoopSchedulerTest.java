package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.util.Collections;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class EventLoopSchedulerTest {
    private final List<String> steps = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler scheduler =
            EventLoopScheduler.start("core", error -> steps.add("fatal " + error.getMessage()));

    @Test
    void flushesOnceAfterNestedCycleEndTasks() {
        var flush = new FlushTask(scheduler, () -> steps.add("flush"));
        scheduler.execute(() -> {
            flush.requestFlush();
            scheduler.runAtCycleEnd(() -> scheduler.runAtCycleEnd(() -> {
                steps.add("nested");
                flush.requestFlush();
                scheduler.execute(() -> steps.add("next cycle"));
            }));
            steps.add("task");
        });
        waitForSteps("task", "nested", "flush", "next cycle");
    }

    @Test
    void runsTimersInDeadlineOrderExceptCancelledOnes() {
        scheduler.execute(() -> {
            scheduler.schedule(1_000, () -> steps.add("first"));
            scheduler.schedule(2_000, () -> steps.add("cancelled")).cancel();
            scheduler.runAtCycleEnd(() -> scheduler.schedule(30_000, () -> steps.add("last")));
        });
        waitForSteps("first", "last");
    }

    /** Four of these tasks exceed the limit of a short cycle. */
    @Test
    void runsMoreQueuedTasksAfterALongCycle() {
        List<Long> cycleNumbers = new CopyOnWriteArrayList<>();
        scheduler.execute(() -> {
            for (int index = 0; index < 100; index++) {
                scheduler.execute(() -> {
                    blockFor(600_000);
                    cycleNumbers.add(scheduler.getCycleCount());
                    scheduler.runAtCycleEnd(() -> blockFor(3_000_000));
                });
            }
            scheduler.execute(() -> steps.add("last"));
        });
        waitForSteps("last");

        assertThat(cycleNumbers).anyMatch(number -> Collections.frequency(cycleNumbers, number) > 4);
    }

    private static void blockFor(long nanos) {
        for (long endNanos = System.nanoTime() + nanos; System.nanoTime() - endNanos < 0; ) {
            Thread.onSpinWait();
        }
    }

    @Test
    void endsCyclesWhileATaskKeepsSubmittingItself() {
        scheduler.execute(() -> {
            scheduler.runAtCycleEnd(() -> steps.add("cycle end"));
            resubmitUntilCycleEnd();
        });
        waitForSteps("cycle end");
    }

    @Test
    void runsWorkerCallbacksOnTheScheduler() {
        scheduler
                .createWorker("disk")
                .submit(
                        () -> Thread.currentThread().getName(),
                        name -> steps.add(
                                name + " then " + Thread.currentThread().getName()));
        waitForSteps("disk then core");
    }

    @Test
    void reportsAFailedWorkerTaskAsFatalAndSkipsItsCallback() {
        scheduler
                .createWorker("disk")
                .execute(
                        () -> {
                            throw new IllegalStateException("sync");
                        },
                        () -> steps.add("callback"));
        waitForSteps("fatal sync");
    }

    private void resubmitUntilCycleEnd() {
        if (steps.isEmpty()) {
            scheduler.execute(this::resubmitUntilCycleEnd);
        }
    }

    private void waitForSteps(String... expected) {
        await().untilAsserted(() -> assertThat(steps).containsExactly(expected));
    }
}
