package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.nio.channels.SocketChannel;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

class SocketsTest {
    @Test
    @Timeout(60)
    void acceptsWaitingConnectionsInOneCycle() throws Exception {
        List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
        BlockingQueue<Long> acceptCycles = new LinkedBlockingQueue<>();
        Set<Long> distinctCycles = new HashSet<>();
        try (var scheduler = EventLoopScheduler.start("listener", fatalErrors::add)) {
            var bootstrap = Sockets.createServerBootstrap(scheduler, _ -> {})
                    .handler(new ChannelInboundHandlerAdapter() {
                        @Override
                        public void channelRead(ChannelHandlerContext context, Object accepted) {
                            acceptCycles.add(scheduler.getCycleCount());
                            context.fireChannelRead(accepted);
                        }
                    });
            Channel listener = Sockets.bindListener(bootstrap, new HostPort("127.0.0.1", 0));
            scheduler.runAndWait(() -> listener.config().setAutoRead(false));
            for (int index = 0; index < Sockets.MAX_ACCEPTS_PER_CYCLE; index++) {
                SocketChannel.open(listener.localAddress()).close();
            }

            scheduler.runAndWait(() -> listener.config().setAutoRead(true));

            for (int index = 0; index < Sockets.MAX_ACCEPTS_PER_CYCLE; index++) {
                distinctCycles.add(acceptCycles.take());
            }
        }
        assertThat(distinctCycles).hasSize(1);
        assertThat(fatalErrors).isEmpty();
    }
}
