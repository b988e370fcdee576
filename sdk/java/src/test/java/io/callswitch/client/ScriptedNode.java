package io.callswitch.client;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.model.Json;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.QueryStringDecoder;
import io.netty.handler.codec.http.websocketx.TextWebSocketFrame;
import io.netty.handler.codec.http.websocketx.WebSocketServerHandshakerFactory;
import java.net.InetSocketAddress;
import java.net.URI;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import tools.jackson.databind.JsonNode;

/** A loopback server whose responses a test gives one by one. It answers health probes itself unless it is paused. */
@SuppressWarnings("FutureReturnValueIgnored")
final class ScriptedNode implements AutoCloseable {
    private final EventLoopGroup loop = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    private final BlockingQueue<Exchange> exchanges = new LinkedBlockingQueue<>();
    private final Channel listener;
    private final AtomicInteger connectionCount = new AtomicInteger();
    private volatile boolean paused;
    private volatile String probeResponse = "{}";

    ScriptedNode() {
        listener = new ServerBootstrap()
                .group(loop)
                .channel(NioServerSocketChannel.class)
                .childHandler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        connectionCount.incrementAndGet();
                        channel.pipeline()
                                .addLast(new HttpServerCodec(), new HttpObjectAggregator(1 << 20), new Handler());
                    }
                })
                .bind("127.0.0.1", 0)
                .syncUninterruptibly()
                .channel();
    }

    URI getUrl() {
        return URI.create("http://127.0.0.1:" + ((InetSocketAddress) listener.localAddress()).getPort());
    }

    int getConnectionCount() {
        return connectionCount.get();
    }

    void pause() {
        paused = true;
    }

    void reportDegradation() {
        probeResponse = "{'degraded':true}";
    }

    void reportSaturation() {
        probeResponse = "{'saturated':true}";
    }

    void reportSite(String site) {
        probeResponse = "{'site':'" + site + "'}";
    }

    Exchange takeRequest() throws InterruptedException {
        Exchange exchange = exchanges.poll(30, TimeUnit.SECONDS);
        assertThat(exchange).as("the next request to %s", getUrl()).isNotNull();
        return exchange;
    }

    List<Exchange> listWaitingRequests() {
        return List.copyOf(exchanges);
    }

    @Override
    public void close() {
        loop.shutdownGracefully(0, 5, TimeUnit.SECONDS).syncUninterruptibly();
    }

    /** An HTTP request, or one message of a command WebSocket. In JSON arguments, ' stands for ". */
    record Exchange(Channel channel, FullHttpRequest request, JsonNode json) {
        String getLine() {
            return request.method() + " " + request.uri();
        }

        List<String> getParameter(String name) {
            return new QueryStringDecoder(request.uri()).parameters().getOrDefault(name, List.of());
        }

        JsonNode getCommand() {
            return json.has("id") ? json.path("command") : json;
        }

        void respond(int status, String body) {
            if (json.has("id")) {
                sendMessages("{'id':%s,'status':%d,'body':%s}".formatted(json.path("id"), status, body));
                return;
            }
            var response = new DefaultFullHttpResponse(
                    HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status), encodeJson(body));
            response.headers()
                    .set("content-type", "application/json")
                    .setInt("content-length", response.content().readableBytes());
            channel.writeAndFlush(response);
        }

        void respondWithProblem(int status, String code, String outcome) {
            respond(
                    status,
                    "{'code':'%s','outcome':'%s','detail':'scripted','successors':['c1-2']}".formatted(code, outcome));
        }

        Exchange startStream(long consumerEpoch, long afterOffset) {
            channel.eventLoop()
                    .submit(() -> {
                        if (isWebSocket()) {
                            new WebSocketServerHandshakerFactory("", null, false)
                                    .newHandshaker(request)
                                    .handshake(channel, request);
                        } else {
                            var response = new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK);
                            response.headers().set("transfer-encoding", "chunked");
                            channel.writeAndFlush(response);
                        }
                    })
                    .syncUninterruptibly();
            sendMessages(
                    "{'type':'ready','consumer_epoch':%d,'after_offset':%d}".formatted(consumerEpoch, afterOffset));
            return this;
        }

        void sendMessages(String... messages) {
            for (String message : messages) {
                channel.write(frameMessage(message));
            }
            channel.flush();
        }

        ByteBufHolder frameMessage(String message) {
            return isWebSocket()
                    ? new TextWebSocketFrame(encodeJson(message))
                    : new DefaultHttpContent(encodeJson("id: 0\ndata: " + message + "\n\n"));
        }

        void disconnectWithinMessage(String prefix) {
            channel.writeAndFlush(
                            isWebSocket()
                                    ? new TextWebSocketFrame(false, 0, encodeJson(prefix))
                                    : new DefaultHttpContent(encodeJson("data: " + prefix)))
                    .addListener(ChannelFutureListener.CLOSE);
        }

        void disconnect() {
            channel.close();
        }

        private boolean isWebSocket() {
            return request.headers().contains("upgrade");
        }

        private static ByteBuf encodeJson(String text) {
            return Unpooled.copiedBuffer(text.replace('\'', '"'), UTF_8);
        }
    }

    private final class Handler extends SimpleChannelInboundHandler<Object> {
        private FullHttpRequest request;

        @Override
        protected void channelRead0(ChannelHandlerContext context, Object message) {
            if (message instanceof TextWebSocketFrame frame) {
                exchanges.add(new Exchange(context.channel(), request, Json.MAPPER.readTree(frame.text())));
            } else if (message instanceof FullHttpRequest received) {
                request = received.replace(Unpooled.EMPTY_BUFFER);
                var exchange = new Exchange(
                        context.channel(),
                        request,
                        Json.MAPPER.readTree(received.content().toString(UTF_8)));
                if (request.uri().equals("/v1/commands")) {
                    new WebSocketServerHandshakerFactory("", null, false)
                            .newHandshaker(request)
                            .handshake(context.channel(), request);
                } else if (request.uri().contains("/v1/") || request.method().equals(HttpMethod.CONNECT)) {
                    exchanges.add(exchange);
                } else if (!paused) {
                    exchange.respond(200, probeResponse);
                }
            }
        }

        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            context.close();
        }
    }
}
