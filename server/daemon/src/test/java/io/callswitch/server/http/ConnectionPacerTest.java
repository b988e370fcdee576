package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.Sockets;
import io.netty.channel.Channel;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.channel.epoll.Epoll;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ConnectionPacerTest {
    @ParameterizedTest
    @CsvSource({"0,8", "24500,16", "500000,32"})
    void startsMoreThanEightHandshakesOnlyAfterLongCycleAndTheNewestFirst(long cycleMicros, int expectedCount) {
        var simulation = new Simulation(1);
        SimulatedMachine machine = simulation.addMachine("gateway");
        ConnectionPacer pacer =
                machine.start(environment -> new ConnectionPacer(environment.scheduler(), ConnectionPacer.TLS_LIMITS));
        List<Integer> startedIndexes = new ArrayList<>();
        IntStream.range(0, 100)
                .forEach(index -> pacer.addChannel(new EmbeddedChannel(), () -> startedIndexes.add(index)));
        assertThat(startedIndexes).containsExactly(0, 1, 2, 3, 4, 5, 6, 7);
        startedIndexes.clear();

        machine.pause();
        simulation.runFor(cycleMicros);
        machine.resume();
        simulation.runUntil(() -> !startedIndexes.isEmpty(), 1_000_000);

        assertThat(startedIndexes).hasSize(expectedCount).startsWith(99, 98);
    }

    @Test
    void spreadsStormOverCycles() throws InterruptedException {
        Map<Long, Integer> countsByCycle = new ConcurrentHashMap<>();
        var started = new CountDownLatch(100);
        try (var scheduler = EventLoopScheduler.start("test", Throwable::printStackTrace)) {
            var pacer = new ConnectionPacer(scheduler, ConnectionPacer.TLS_LIMITS);
            scheduler.runAndWait(() -> LongStream.range(0, started.getCount())
                    .forEach(_ -> pacer.addChannel(new EmbeddedChannel(), () -> {
                        countsByCycle.merge(scheduler.getCycleCount(), 1, Integer::sum);
                        started.countDown();
                    })));

            assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(countsByCycle.values()).allMatch(count -> count <= ConnectionPacer.TLS_LIMITS.maxCount());
        }
    }

    @Test
    void closesAWaitingConnectionWhoseClientHasLeftWithoutStartingIt() throws Exception {
        assumeTrue(Epoll.isAvailable());
        var startCount = new AtomicInteger();
        var closed = new CompletableFuture<Boolean>();
        try (var scheduler = EventLoopScheduler.start("test", Throwable::printStackTrace)) {
            var pacer = new ConnectionPacer(scheduler, new ConnectionPacer.Limits(0, 0, 1));
            Channel listener = Sockets.bindListener(
                    Sockets.createServerBootstrap(scheduler, channel -> {
                        pacer.addChannel(channel, startCount::incrementAndGet);
                        channel.closeFuture().addListener(_ -> closed.complete(true));
                    }),
                    new HostPort("127.0.0.1", 0));
            try (SocketChannel client = SocketChannel.open(listener.localAddress())) {
                client.write(ByteBuffer.allocate(100));
            }

            assertThat(closed.get(30, TimeUnit.SECONDS)).isTrue();
            assertThat(startCount).hasValue(0);
        }
    }
}
