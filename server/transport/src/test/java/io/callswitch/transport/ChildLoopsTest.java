package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.runtime.Mailbox;
import io.callswitch.runtime.Scheduler;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class ChildLoopsTest {
    private final List<Throwable> errors = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler parent =
            EventLoopScheduler.startWithRounds("core", RoundIntervals.DEFAULT, errors::add);

    private final List<Scheduler> loops = parent.callAndWait(() -> {
        parent.setChildLoopCount(2);
        return parent.createChildLoops("shards");
    });

    @AfterEach
    void verifyNoError() {
        assertThat(errors).isEmpty();
    }

    @Test
    void runsTimersRoundsAndOtherLoopsWhileOneLoopIsBlocked() {
        var release = new CompletableFuture<Boolean>();
        var finished = new CountDownLatch(3);
        parent.execute(() -> {
            loops.getFirst().execute(release::join);
            loops.getLast().schedule(1_000, finished::countDown);
            parent.schedule(1_000, finished::countDown);
            parent.runAtRoundEnd(finished::countDown);
        });

        try {
            await().until(() -> finished.getCount() == 0);
        } finally {
            release.complete(true);
        }
    }

    /** The echoes run while the idle loop moves to the parent's thread, and then while its load moves it back. */
    @Test
    void keepsTheOrderOfMailboxesWhileALoopChangesItsThread() {
        var toLoop = new Mailbox(parent, loops.getFirst());
        var toParent = new Mailbox(loops.getFirst(), parent);
        var sentCount = new AtomicInteger();
        var taskNanos = new AtomicLong();
        Queue<Integer> echoes = new ConcurrentLinkedQueue<>();
        Set<String> threadNames = ConcurrentHashMap.newKeySet();
        parent.scheduleRepeating(1_000, () -> {
            int number = sentCount.getAndIncrement();
            toLoop.postTask(() -> {
                threadNames.add(Thread.currentThread().getName());
                LockSupport.parkNanos(taskNanos.get());
                toParent.postTask(() -> echoes.add(number));
            });
        });

        await().atMost(Duration.ofMinutes(1)).until(() -> threadNames.contains("core"));
        threadNames.clear();
        taskNanos.set(20_000_000);
        await().until(() -> threadNames.contains("shards-1"));
        taskNanos.set(0);
        int expectedCount = sentCount.get();
        await().until(() -> echoes.size() >= expectedCount);

        assertThat(echoes.stream().limit(expectedCount))
                .isEqualTo(IntStream.range(0, expectedCount).boxed().toList());
    }
}
