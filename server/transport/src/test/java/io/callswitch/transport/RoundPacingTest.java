package io.callswitch.transport;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.SimpleChannelInboundHandler;
import java.io.IOException;
import java.net.Socket;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoundPacingTest {
    private static final long INTERVAL_MICROS = 50_000;

    private final List<String> steps = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler scheduler =
            EventLoopScheduler.start("core", 0, INTERVAL_MICROS, error -> steps.add("fatal " + error));

    @Test
    void runsAtMostOneRoundPerInterval() {
        List<Long> roundMicros = new CopyOnWriteArrayList<>();
        long startMicros = scheduler.getMonotonicMicros();

        scheduler.execute(() -> recordRounds(roundMicros, 7));

        await().until(() -> roundMicros.size() == 7);
        assertThat(roundMicros.getLast() - startMicros).isGreaterThan(4 * INTERVAL_MICROS);
    }

    @Test
    void endsTheRoundAfterTheWorkThatItsInputCaused() {
        scheduler.execute(() -> {
            scheduler.runAtRoundEnd(() -> steps.add("round end"));
            scheduler.runAtRoundStart(() -> scheduler.runAtCycleEnd(() -> steps.add("input")));
        });

        await().untilAsserted(() -> assertThat(steps).containsExactly("input", "round end"));
    }

    @Test
    void resumesAPacedSocketAfterEachRead() throws IOException {
        var bootstrap = Sockets.createServerBootstrap(scheduler, channel -> {
            channel.pipeline().addLast(new SimpleChannelInboundHandler<ByteBuf>() {
                @Override
                protected void channelRead0(ChannelHandlerContext context, ByteBuf bytes) {
                    String text = bytes.toString(US_ASCII);
                    scheduler.runAtRoundEnd(() -> steps.add(text));
                }
            });
            new ReadPacer(channel, scheduler).startPacing();
        });
        try (var socket = new Socket()) {
            socket.connect(Sockets.bindListener(bootstrap, new HostPort("127.0.0.1", 0))
                    .localAddress());
            for (String text : List.of("a", "b", "c")) {
                socket.getOutputStream().write(text.getBytes(US_ASCII));
                await().until(() -> steps.contains(text));
            }
        }
        assertThat(steps).containsExactly("a", "b", "c");
    }

    private void recordRounds(List<Long> roundMicros, int roundCount) {
        scheduler.runAtRoundEnd(() -> {
            roundMicros.add(scheduler.getMonotonicMicros());
            if (roundMicros.size() < roundCount) {
                recordRounds(roundMicros, roundCount);
            }
        });
    }
}
