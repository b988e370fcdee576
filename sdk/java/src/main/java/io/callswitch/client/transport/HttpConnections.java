package io.callswitch.client.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.EventLoop;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.channel.pool.AbstractChannelPoolHandler;
import io.netty.channel.pool.ChannelHealthChecker;
import io.netty.channel.pool.FixedChannelPool;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.util.concurrent.Future;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** A pool of keep-alive connections for each node. Confined to one event loop. */
@SuppressWarnings("FutureReturnValueIgnored") // A failed write or close ends in channelInactive.
final class HttpConnections {
    private static final int MAX_CONNECTIONS_PER_NODE = 128;
    private static final int MAX_RESPONSE_BYTES = 1 << 30;

    private final EventLoop loop;
    private final Connector connector;
    private final Map<Endpoint, FixedChannelPool> pools = new HashMap<>();
    private final ChannelGroup channels;

    HttpConnections(EventLoop loop, Connector connector) {
        this.loop = loop;
        this.connector = connector;
        this.channels = new DefaultChannelGroup(loop, /* stayClosed= */ true);
    }

    /** Sends one request. Cancelling {@code attempt} closes its connection. */
    void sendRequest(Attempt attempt, HttpMethod method, String path, byte[] body) {
        Endpoint endpoint = attempt.endpoint;
        FixedChannelPool pool = pools.computeIfAbsent(endpoint, this::createPool);
        Future<Channel> acquisition = pool.acquire();
        acquisition.addListener(ignored -> {
            if (!acquisition.isSuccess()) {
                attempt.fail(Responses.createConnectionError(endpoint, false, acquisition.cause()));
                return;
            }
            Channel channel = acquisition.getNow();
            if (attempt.isDone()) {
                pool.release(channel);
                return;
            }
            channel.pipeline().get(ResponseHandler.class).attempt = attempt;
            attempt.setCleanup(() -> {
                if (attempt.isCancelled()) {
                    channel.close();
                }
                pool.release(channel);
            });
            channel.writeAndFlush(connector.createRequest(endpoint, method, path, body), channel.voidPromise());
        });
    }

    void close() {
        // Closing a pool blocks Netty's global executor on each channel, forever if the event loop terminates first.
        channels.close();
    }

    private FixedChannelPool createPool(Endpoint endpoint) {
        var initializer = new AbstractChannelPoolHandler() {
            @Override
            public void channelCreated(Channel channel) {
                channels.add(channel);
                connector.initializeChannel(channel, endpoint);
                channel.pipeline().addLast(new HttpObjectAggregator(MAX_RESPONSE_BYTES), new ResponseHandler(endpoint));
            }
        };
        ChannelHealthChecker isReusable = channel -> loop.newSucceededFuture(
                channel.isActive() && endpoint.getAddresses().isSelected(channel.remoteAddress()));
        // Only the check at an acquisition closes a connection that fails it. The one at a release would leak it.
        return new FixedChannelPool(
                connector.createBootstrap(loop, endpoint),
                initializer,
                isReusable,
                /* action= */ null,
                /* acquireTimeoutMillis= */ -1,
                MAX_CONNECTIONS_PER_NODE,
                /* maxPendingAcquires= */ Integer.MAX_VALUE,
                /* releaseHealthCheck= */ false);
    }

    private static final class ResponseHandler extends SimpleChannelInboundHandler<FullHttpResponse> {
        private final Endpoint endpoint;
        private @Nullable Attempt attempt;

        ResponseHandler(Endpoint endpoint) {
            this.endpoint = endpoint;
        }

        @Override
        protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
            if (response.decoderResult().isFailure()) {
                failAttempt(context, response.decoderResult().cause());
                return;
            }
            JsonNode body = Responses.parseBody(response, response.content());
            if (!HttpUtil.isKeepAlive(response)) {
                context.close();
            }
            if (attempt != null) {
                attempt.complete(response.status().code(), body);
            }
        }

        @Override
        public void channelInactive(ChannelHandlerContext context) {
            failAttempt(context, null);
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            failAttempt(context, cause);
        }

        private void failAttempt(ChannelHandlerContext context, @Nullable Throwable cause) {
            context.close();
            if (attempt != null) {
                attempt.fail(Responses.createConnectionError(endpoint, true, cause));
            }
        }
    }
}
