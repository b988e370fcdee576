package io.callswitch.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.transport.EventLoopScheduler;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class HandshakePacerTest {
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
