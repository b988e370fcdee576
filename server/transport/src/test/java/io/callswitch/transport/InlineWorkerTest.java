package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.runtime.Worker;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class InlineWorkerTest {
    private final List<String> steps = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler scheduler =
            EventLoopScheduler.start("core", error -> steps.add("fatal " + error.getMessage()));

    private final Worker worker = scheduler.createInlineWorker("standby");

    @Test
    void servesSocketsAndTimersDuringABlockedTaskAndKeepsTheOrderOfTasks() throws Exception {
        var bootstrap = Sockets.createServerBootstrap(
                scheduler,
                channel -> channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                    @Override
                    public void channelRead(ChannelHandlerContext context, Object bytes) {
                        scheduler.schedule(1_000, () -> context.writeAndFlush(bytes));
                    }
                }));
        var unblock = new CompletableFuture<Boolean>();
        try (var socket = new Socket()) {
            socket.connect(Sockets.bindListener(bootstrap, new HostPort("127.0.0.1", 0))
                    .localAddress());
            socket.setSoTimeout(10_000);
            scheduler.execute(() -> worker.execute(
                    () -> {
                        steps.add("blocked on " + Thread.currentThread().getName());
                        unblock.join();
                    },
                    () -> steps.add("first callback")));
            await().until(() -> !steps.isEmpty());

            scheduler.execute(() -> worker.execute(() -> steps.add("second task"), () -> steps.add("second callback")));
            socket.getOutputStream().write(7);

            assertThat(socket.getInputStream().read()).isEqualTo(7);
            assertThat(steps).containsExactly("blocked on core");
        } finally {
            unblock.complete(true);
        }
        await().untilAsserted(() -> assertThat(steps)
                .containsExactly("blocked on core", "first callback", "second task", "second callback"));
    }

    @Test
    void runsShortTasksOnTheStandbyOnceTheLoopIsBusy() {
        var standbyTask = new CompletableFuture<Boolean>();
        scheduler.execute(() -> submitBetweenBusyPeriods(standbyTask));

        assertThat(standbyTask.orTimeout(10, TimeUnit.SECONDS).join()).isTrue();
    }

    private void submitBetweenBusyPeriods(CompletableFuture<Boolean> standbyTask) {
        LockSupport.parkNanos(20_000_000);
        worker.submit(() -> Thread.currentThread().getName(), threadName -> {
            if (threadName.equals("standby")) {
                standbyTask.complete(true);
            } else if (!standbyTask.isDone()) {
                submitBetweenBusyPeriods(standbyTask);
            }
        });
    }

    @Test
    void ownsTheLoopAgainIfTheStandbyReturnedThePermitFirst() throws ReflectiveOperationException {
        // This permit delays the loop's thread as a preemption after its task would.
        var field = InlineWorker.class.getDeclaredField("loopPermit");
        field.setAccessible(true);
        field.set(worker, new Semaphore(0) {
            @Override
            public boolean tryAcquire() {
                while (Thread.currentThread().getName().equals("core") && availablePermits() == 0) {
                    scheduler.execute(() -> {});
                    LockSupport.parkNanos(1_000_000);
                }
                return super.tryAcquire();
            }
        });
        var standbyCycle = new CompletableFuture<Boolean>();
        var ownsLoop = new CompletableFuture<Boolean>();
        scheduler.execute(() -> worker.submit(
                () -> {
                    steps.add("blocked");
                    return standbyCycle.join();
                },
                _ -> ownsLoop.complete(scheduler.getEventLoop().inEventLoop())));
        await().until(() -> !steps.isEmpty());
        scheduler.execute(() -> standbyCycle.complete(true));
        assertThat(ownsLoop.orTimeout(10, TimeUnit.SECONDS).join()).isTrue();
    }

    @Test
    void movesTasksToTheStandbyOnlyWhileTheyAreSlow() {
        assertThat(runTask(200)).isEqualTo("core");

        assertThat(runTask(0)).isEqualTo("standby");
        await().pollInterval(1, TimeUnit.MILLISECONDS).until(() -> runTask(0).equals("core"));
    }

    @Test
    void reportsAFailedTaskAsFatalAndRunsNoLaterOne() {
        scheduler.execute(() -> {
            worker.execute(
                    () -> {
                        throw new IllegalStateException("sync");
                    },
                    () -> steps.add("callback"));
            worker.execute(() -> steps.add("later task"), () -> {});
        });

        await().until(() -> !steps.isEmpty());
        scheduler.runAndWait(() -> {});
        scheduler.runAndWait(() -> {});
        assertThat(steps).containsExactly("fatal sync");
    }

    /** Runs a task that blocks for {@code millis}, and returns the name of its thread. */
    private String runTask(long millis) {
        var result = new CompletableFuture<String>();
        scheduler.execute(() -> worker.submit(
                () -> {
                    if (millis > 0) {
                        new CompletableFuture<Boolean>()
                                .completeOnTimeout(true, millis, TimeUnit.MILLISECONDS)
                                .join();
                    }
                    return Thread.currentThread().getName();
                },
                result::complete));
        return result.orTimeout(10, TimeUnit.SECONDS).join();
    }
}
