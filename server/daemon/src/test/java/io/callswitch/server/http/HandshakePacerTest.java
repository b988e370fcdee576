package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import io.callswitch.transport.EventLoopScheduler;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HandshakePacerTest {
    @ParameterizedTest
    @CsvSource({"0,8", "24500,16", "500000,32"})
    void startsMoreThanEightHandshakesOnlyAfterLongCycle(long cycleMicros, int expectedCount) {
        var simulation = new Simulation(1);
        SimulatedMachine machine = simulation.addMachine("gateway");
        HandshakePacer pacer = machine.start(environment -> new HandshakePacer(environment.scheduler()));
        List<EmbeddedChannel> channels =
                Stream.generate(EmbeddedChannel::new).limit(100).toList();
        channels.forEach(pacer::addChannel);
        machine.pause();
        simulation.runFor(cycleMicros);
        machine.resume();

        simulation.runUntil(() -> channels.getFirst().config().isAutoRead(), 1_000_000);

        assertThat(channels)
                .filteredOn(channel -> channel.config().isAutoRead())
                .hasSize(expectedCount);
    }

    @Test
    void spreadsStormOverCycles() throws InterruptedException {
        Map<Long, Integer> countsByCycle = new ConcurrentHashMap<>();
        var started = new CountDownLatch(100);
        try (var scheduler = EventLoopScheduler.start("test", Throwable::printStackTrace)) {
            var pacer = new HandshakePacer(scheduler);
            scheduler.runAndWait(() -> LongStream.range(0, started.getCount()).forEach(_ -> {
                var channel = new EmbeddedChannel();
                pacer.addChannel(channel);
                channel.pipeline().addLast(new ChannelDuplexHandler() {
                    @Override
                    public void read(ChannelHandlerContext context) {
                        countsByCycle.merge(scheduler.getCycleCount(), 1, Integer::sum);
                        started.countDown();
                    }
                });
            }));

            assertThat(started.await(30, TimeUnit.SECONDS)).isTrue();
            assertThat(countsByCycle.values()).allMatch(count -> count <= HandshakePacer.MAX_HANDSHAKES_PER_CYCLE);
        }
    }
}
