package io.callswitch.client.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.model.CallswitchException;
import io.netty.channel.ChannelException;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.net.URI;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class MessageConnectionTest {
    /** The channel of a process that has no free file descriptor. */
    public static final class UnavailableChannel extends NioSocketChannel {
        public UnavailableChannel() {
            super(openSocket());
        }

        private static SocketChannel openSocket() {
            throw new ChannelException("Too many open files");
        }
    }

    @Test
    void reportsASocketThatCannotBeCreatedAsARetryableFailureWithItsCause() throws Exception {
        var loops = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
        var failure = new CompletableFuture<CallswitchException>();
        var listener = new MessageConnection.Listener() {
            @Override
            public void onMessage(byte[] bytes, int start, int end) {}

            @Override
            public void onFailure(CallswitchException cause) {
                failure.complete(cause);
            }
        };
        var connector = new Connector(UnavailableChannel.class, null, "secret");
        var connection =
                new ServerSentEventConnection(connector, new Endpoint(URI.create("http://127.0.0.1")), "/", listener);
        try {
            loops.execute(() -> connection.connect(loops.next()));

            assertThat(failure.get(30, TimeUnit.SECONDS))
                    .hasMessageContaining("Too many open files")
                    .matches(CallswitchException::isRetryable);
        } finally {
            loops.shutdownGracefully(0, 5, TimeUnit.SECONDS).sync();
        }
    }
}
