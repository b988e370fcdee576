package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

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
