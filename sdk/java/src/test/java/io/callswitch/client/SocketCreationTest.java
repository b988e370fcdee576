package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.netty.channel.ChannelException;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class SocketCreationTest extends ScriptedCluster {
    private static final AtomicBoolean HAS_FAILED = new AtomicBoolean();

    /** Fails once, as at the file descriptor limit. */
    public static final class FailingOnceChannel extends NioSocketChannel {
        public FailingOnceChannel() throws IOException {
            if (!HAS_FAILED.getAndSet(true)) {
                javaChannel().close();
                throw new ChannelException("Too many open files");
            }
        }
    }

    @Test
    void reconnectsAfterASocketCouldNotBeCreated() throws Exception {
        var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var received = new CompletableFuture<Event>();
        try (var client = configureClient()
                .gatewayUrls(List.of(first.getUrl()))
                .eventLoops(loops, FailingOnceChannel.class)
                .build()) {
            client.consumeEvents(Filter.ALL).start(received::complete);

            // The client abandons an attempt after 3 s, so on a busy machine a later one may get the events.
            while (!received.isDone()) {
                first.takeRequest().startStream(0, 0).sendMessages(formatEvent(1));
                received.copy().completeOnTimeout(null, 5, TimeUnit.SECONDS).join();
            }
            assertThat(received.get().getOffset()).isEqualTo(1);
            assertThat(HAS_FAILED).isTrue();
        } finally {
            loops.shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
        }
    }
}
