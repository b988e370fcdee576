package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.io.IOException;
import java.net.Socket;
import java.net.SocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class RoundPacingTest {
    private static final long INTERVAL_MICROS = 20_000;
    private static final int ROUND_COUNT = 20;
    private static final int BURST_ROUND_COUNT = 8;

    /** The rounds that remain after the unpaced burst, less those that the alignment can shorten. */
    private static final int MIN_PACED_ROUND_COUNT = 8;

    private final List<String> steps = new CopyOnWriteArrayList<>();

    @AutoClose
    private final EventLoopScheduler scheduler = EventLoopScheduler.startWithRounds(
            "core", RoundIntervals.createFixed(INTERVAL_MICROS), error -> steps.add("fatal " + error));

    @Test
    void runsAtMostOneRoundPerIntervalAfterABurst() {
        long startMicros = scheduler.getMonotonicMicros();

        scheduler.execute(() -> requestRounds(ROUND_COUNT));

        await().until(() -> steps.size() == ROUND_COUNT);
        assertThat(Long.parseLong(steps.getLast()) - startMicros)
                .isGreaterThan((ROUND_COUNT - BURST_ROUND_COUNT - 3) * INTERVAL_MICROS);
    }

    @Test
    void flushesTheRoundBeforeItsSync() {
        var flush = new FlushTask(scheduler, () -> steps.add("flush"));
        scheduler.execute(() -> {
            scheduler.runAtRoundSync(() -> steps.add("sync"));
            scheduler.runAtRoundEnd(() -> {
                steps.add("round end");
                flush.requestFlush();
            });
            scheduler.runAtCycleEnd(() -> steps.add("input"));
        });

        await().untilAsserted(() -> assertThat(steps).containsExactly("input", "round end", "flush", "sync"));
    }

    @Test
    void readsABusySocketOnlyInRoundsAndAnIdleOneOnArrival() throws IOException {
        try (var socket = new Socket()) {
            socket.connect(startEchoServer());
            socket.setSoTimeout(10_000);
            for (int burst = 0; burst < 2; burst++) {
                await().until(() -> scheduler.callAndWait(scheduler.getRoundBarrier()::isOpen));
                long startMicros = scheduler.getMonotonicMicros();
                for (int value = 0; value < ROUND_COUNT; value++) {
                    socket.getOutputStream().write(value);
                    assertThat(socket.getInputStream().read()).isEqualTo(value);
                }
                assertThat(scheduler.getMonotonicMicros() - startMicros)
                        .isGreaterThan(MIN_PACED_ROUND_COUNT * INTERVAL_MICROS);
            }
        }
        await().until(() -> scheduler.callAndWait(scheduler.getRoundBarrier()::isOpen));
        await().untilAsserted(() -> assertThat(steps).containsExactly("closed"));
    }

    private SocketAddress startEchoServer() {
        var bootstrap = Sockets.createServerBootstrap(scheduler, channel -> {
            channel.pipeline().addLast(new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object bytes) {
                    var _ = context.writeAndFlush(bytes);
                }
            });
            channel.closeFuture().addListener(_ -> steps.add("closed"));
            scheduler.paceReads(channel);
        });
        return Sockets.bindListener(bootstrap, new HostPort("127.0.0.1", 0)).localAddress();
    }

    private void requestRounds(int roundCount) {
        scheduler.runAtRoundEnd(() -> {
            steps.add(Long.toString(scheduler.getMonotonicMicros()));
            if (roundCount > 1) {
                requestRounds(roundCount - 1);
            }
        });
    }
}
