package io.callswitch.client.transport;

import io.netty.bootstrap.Bootstrap;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultHttpHeaders;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpHeaders;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.proxy.HttpProxyHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslHandler;
import java.net.InetSocketAddress;
import java.util.Objects;
import javax.net.ssl.SSLParameters;
import org.jspecify.annotations.Nullable;

/** Opens authenticated HTTP connections, with TLS for an https URL. Thread-safe. */
public final class Connector {
    private static final int CONNECT_TIMEOUT_MILLIS = 2_000;
    private static final int MAX_CHUNK_BYTES = 256 << 10;

    private final Class<? extends Channel> channelClass;
    private final @Nullable SslContext sslContext;
    private final String authorization;
    private final @Nullable String tenant;

    /** Creates a connector. {@code sslContext} may be null only if no endpoint uses TLS. */
    public Connector(Class<? extends Channel> channelClass, @Nullable SslContext sslContext, String token) {
        this(channelClass, sslContext, token, /* tenant= */ null);
    }

    /** Creates a connector whose requests act as {@code tenant}, unless that is null. */
    public Connector(
            Class<? extends Channel> channelClass,
            @Nullable SslContext sslContext,
            String token,
            @Nullable String tenant) {
        this.tenant = tenant;
        this.channelClass = channelClass;
        this.sslContext = sslContext;
        this.authorization = "Bearer " + token;
    }

    /** Connects to {@code endpoint}, with {@code handlers} after the HTTP codec. */
    public ChannelFuture connect(EventLoop loop, Endpoint endpoint, ChannelHandler... handlers) {
        return createBootstrap(loop, endpoint)
                .handler(new ChannelInitializer<>() {
                    @Override
                    protected void initChannel(Channel channel) {
                        if (!endpoint.usesTls() && endpoint.findForwardProxy() == null) {
                            // The TLS and proxy handlers retain their input.
                            channel.config().setRecvByteBufAllocator(new ReceiveBuffers());
                        }
                        initializeChannel(channel, endpoint);
                        channel.pipeline().addLast(handlers);
                    }
                })
                .connect();
    }

    public FullHttpRequest createRequest(Endpoint endpoint, HttpMethod method, String path, byte[] body) {
        var request = new DefaultFullHttpRequest(
                HttpVersion.HTTP_1_1, method, endpoint.resolvePath(path), Unpooled.wrappedBuffer(body));
        request.headers().add(createHeaders(endpoint)).setInt(HttpHeaderNames.CONTENT_LENGTH, body.length);
        if (body.length > 0) {
            request.headers().set(HttpHeaderNames.CONTENT_TYPE, HttpHeaderValues.APPLICATION_JSON);
        }
        return request;
    }

    HttpHeaders createHeaders(Endpoint endpoint) {
        HttpHeaders headers = new DefaultHttpHeaders()
                .set(HttpHeaderNames.HOST, endpoint.getUrl().getRawAuthority())
                .set(HttpHeaderNames.AUTHORIZATION, authorization);
        return tenant == null ? headers : headers.set("Callswitch-Tenant", tenant);
    }

    Bootstrap createBootstrap(EventLoop loop, Endpoint endpoint) {
        return new Bootstrap()
                .group(loop)
                .channel(channelClass)
                .disableResolver()
                .option(ChannelOption.TCP_NODELAY, true)
                .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
                .remoteAddress(endpoint.getUrl().getHost(), endpoint.getPort());
    }

    void initializeChannel(Channel channel, Endpoint endpoint) {
        channel.pipeline().addLast(endpoint.getAddresses().createConnectHandler());
        InetSocketAddress proxy = endpoint.findForwardProxy();
        if (proxy != null) {
            // A tunnel also carries WebSockets and TLS, and keeps the proxy from buffering an event stream.
            channel.pipeline().addLast(new HttpProxyHandler(proxy));
        }
        if (endpoint.usesTls()) {
            SslHandler tls = Objects.requireNonNull(sslContext)
                    .newHandler(channel.alloc(), endpoint.getUrl().getHost(), endpoint.getPort());
            SSLParameters parameters = tls.engine().getSSLParameters();
            parameters.setEndpointIdentificationAlgorithm("HTTPS");
            tls.engine().setSSLParameters(parameters);
            channel.pipeline().addLast(tls);
        }
        channel.pipeline()
                .addLast(new HttpClientCodec(new HttpDecoderConfig().setMaxChunkSize(MAX_CHUNK_BYTES), false, false));
    }
}
