package io.callswitch.server.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.runtime.Worker;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

@Timeout(60)
class ParallelRunnerTest {
    private final AtomicLong clockMicros = new AtomicLong();

    @ParameterizedTest
    @CsvSource({"10, 0", "15, 1", "25, 2", "100, 3"})
    void wakesOneWorkerPerIntervalAndWaitsForNoneThatHasNotStarted(int taskCount, int expectedWorkerCount) {
        long taskMicros = ParallelRunner.WORKER_INTERVAL_MICROS / 10;
        List<Runnable> workerTasks = new ArrayList<>();

        createRunner(workerTasks::add)
                .runTasks(Collections.<Runnable>nCopies(taskCount, () -> clockMicros.addAndGet(taskMicros)));
        workerTasks.forEach(Runnable::run);

        assertThat(workerTasks).hasSize(expectedWorkerCount);
        assertThat(clockMicros).hasValue(taskCount * taskMicros);
    }

    @Test
    void waitsForATaskThatAWorkerHasStarted() {
        Thread caller = Thread.currentThread();
        var workerStarted = new CompletableFuture<Boolean>();
        var workerFinished = new AtomicBoolean();
        Runnable task = () -> {
            if (Thread.currentThread().equals(caller)) {
                workerStarted.join();
            } else {
                workerStarted.complete(true);
                LockSupport.parkNanos(20_000_000);
                workerFinished.set(true);
            }
        };
        Runnable longTask = () -> clockMicros.addAndGet(ParallelRunner.WORKER_INTERVAL_MICROS);

        createRunner(Thread.ofPlatform()::start).runTasks(List.of(longTask, task, task));

        assertThat(workerFinished).isTrue();
    }

    private ParallelRunner createRunner(Executor executor) {
        Worker worker = new Worker() {
            @Override
            public <T> void submit(Supplier<T> task, Consumer<T> callback) {
                executor.execute(() -> callback.accept(task.get()));
            }
        };
        return new ParallelRunner(Collections.nCopies(3, worker), clockMicros::get);
    }
}
