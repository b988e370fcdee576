package io.callswitch.client;

import io.callswitch.client.transport.Connector;
import io.callswitch.client.transport.Endpoint;
import io.callswitch.client.transport.EndpointGroup;
import io.callswitch.client.transport.RetryPolicy;
import io.netty.channel.Channel;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.IdentityCipherSuiteFilter;
import io.netty.handler.ssl.JdkSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.UncheckedIOException;
import java.net.ProxySelector;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.function.IntSupplier;
import java.util.stream.Stream;
import javax.net.ssl.SSLContext;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;

/** Configures a {@link CallswitchClient}. A token and at least one URL are required. */
public final class ClientBuilder {
    private List<URI> nodeUrls = List.of();
    private List<URI> gatewayUrls = List.of();
    private String token = "";
    private @Nullable String tenant;
    private @Nullable String site;
    private CommandTransport commandTransport = CommandTransport.HTTP;
    private Duration requestTimeout = Duration.ofSeconds(30);
    private Duration failoverTimeout = Duration.ofMillis(400);
    private boolean retryRefusedCalls = true;
    private int ioThreadCount = 2;
    private @Nullable EventLoopGroup eventLoops;
    private Class<? extends Channel> channelClass = NioSocketChannel.class;
    private @Nullable IntSupplier nodeSelector;
    private @Nullable Boolean ownerRouting;
    private @Nullable SslContext sslContext;
    private @Nullable ProxySelector proxySelector = ProxySelector.getDefault();

    ClientBuilder() {}

    /** Sets the gateways, which serve events, and also commands unless {@link #nodeUrls} is set. */
    public ClientBuilder gatewayUrls(List<URI> urls) {
        gatewayUrls = List.copyOf(urls);
        return this;
    }

    public ClientBuilder gatewayUrls(String... urls) {
        return gatewayUrls(Arrays.stream(urls).map(URI::create).toList());
    }

    /** Sets the nodes for commands and administration, and also for events unless {@link #gatewayUrls} is set. */
    public ClientBuilder nodeUrls(List<URI> urls) {
        nodeUrls = List.copyOf(urls);
        return this;
    }

    public ClientBuilder nodeUrls(String... urls) {
        return nodeUrls(Arrays.stream(urls).map(URI::create).toList());
    }

    /** Sets the application's bearer token. */
    public ClientBuilder token(String token) {
        this.token = token;
        return this;
    }

    /** Acts as {@code tenant}, or as all if it is {@code *}. That needs the scope {@code admin} or a token of all tenants. By default the token's own applies. */
    public ClientBuilder tenant(String tenant) {
        if (!tenant.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("tenant must consist of visible ASCII characters");
        }
        this.tenant = tenant;
        return this;
    }

    /** Sets the site in which the application runs. The client prefers that site's URLs and shards, and uses others while they fail. */
    public ClientBuilder site(String site) {
        if (site.isBlank()) {
            throw new IllegalArgumentException("site must not be blank");
        }
        this.site = site.strip();
        return this;
    }

    /** Sets the protocol of commands and signals. The default is HTTP. */
    public ClientBuilder commandTransport(CommandTransport commandTransport) {
        this.commandTransport = commandTransport;
        return this;
    }

    /** Sets how long a request is retried. The default is 30 seconds. */
    public ClientBuilder requestTimeout(Duration timeout) {
        requestTimeout = requirePositive("requestTimeout", timeout);
        return this;
    }

    /** Sets how long a node may stay unresponsive before the client tries another. The default is 400 ms. */
    public ClientBuilder failoverTimeout(Duration timeout) {
        failoverTimeout = requirePositive("failoverTimeout", timeout);
        return this;
    }

    /** Sets whether a new call that an overloaded cluster refuses is retried, or fails at once. The default is true. */
    public ClientBuilder retryRefusedCalls(boolean enabled) {
        retryRefusedCalls = enabled;
        return this;
    }

    /** Sets the function that returns the index of the node to which a request goes first. The default is uniform. */
    public ClientBuilder nodeSelector(IntSupplier nodeSelector) {
        this.nodeSelector = nodeSelector;
        return this;
    }

    /** Sets whether a command or signal goes first to the node URL that owns its call. The default is true, unless {@link #nodeSelector} is set. */
    public ClientBuilder ownerRouting(boolean enabled) {
        ownerRouting = enabled;
        return this;
    }

    /** Sets the number of threads that all connections share. The default is 2. */
    public ClientBuilder ioThreadCount(int threadCount) {
        if (threadCount < 1) {
            throw new IllegalArgumentException("ioThreadCount must be at least 1, but is " + threadCount);
        }
        ioThreadCount = threadCount;
        return this;
    }

    /** Runs on the application's Netty event loops, with their socket class. The client does not shut them down. */
    public ClientBuilder eventLoops(EventLoopGroup eventLoops, Class<? extends Channel> channelClass) {
        this.eventLoops = eventLoops;
        this.channelClass = channelClass;
        return this;
    }

    /** Trusts only the certificate authorities in a PEM file. The default is the JVM's trust store. */
    public ClientBuilder caCertificate(Path pemFile) {
        sslContext = buildSslContext(SslContextBuilder.forClient().trustManager(pemFile.toFile()));
        return this;
    }

    /** Selects the HTTP proxy of each URL, or none if it is null. The default is the JVM's selector, which reads {@code https.proxyHost} and the like. */
    public ClientBuilder proxySelector(@Nullable ProxySelector selector) {
        proxySelector = selector;
        return this;
    }

    /** Uses {@code context} for https URLs. Host names are always verified. */
    public ClientBuilder sslContext(SSLContext context) {
        sslContext = new JdkSslContext(
                context,
                /* isClient= */ true,
                null,
                IdentityCipherSuiteFilter.INSTANCE,
                null,
                ClientAuth.NONE,
                null,
                /* startTls= */ false);
        return this;
    }

    public CallswitchClient build() {
        if (!token.matches("\\p{Graph}+")) {
            throw new IllegalArgumentException("token must be set, and consist of visible ASCII characters");
        }
        if (nodeUrls.isEmpty() && gatewayUrls.isEmpty()) {
            throw new IllegalArgumentException("gatewayUrls or nodeUrls must have at least one URL");
        }
        List<Endpoint> nodes = (nodeUrls.isEmpty() ? gatewayUrls : nodeUrls)
                .stream().map(url -> new Endpoint(url, proxySelector)).toList();
        List<Endpoint> gateways = (gatewayUrls.isEmpty() ? nodeUrls : gatewayUrls)
                .stream().map(url -> new Endpoint(url, proxySelector)).toList();
        boolean usesTls = Stream.concat(nodeUrls.stream(), gatewayUrls.stream())
                .anyMatch(url -> url.getScheme().equals("https"));
        SslContext context =
                sslContext == null && usesTls ? buildSslContext(SslContextBuilder.forClient()) : sslContext;
        var settings = new CallswitchClient.Settings(
                nodeSelector == null ? EndpointGroup.createUniform(nodes) : new EndpointGroup(nodes, nodeSelector),
                EndpointGroup.createUniform(gateways),
                new RetryPolicy(requestTimeout, failoverTimeout, true),
                new RetryPolicy(requestTimeout, failoverTimeout, true, retryRefusedCalls),
                commandTransport,
                Objects.requireNonNullElse(ownerRouting, nodeSelector == null),
                site);
        var connector = new Connector(channelClass, context, token, tenant);
        if (eventLoops != null) {
            return new CallswitchClient(settings, connector, eventLoops, /* ownsEventLoops= */ false);
        }
        var loops = new MultiThreadIoEventLoopGroup(
                ioThreadCount, new DefaultThreadFactory("callswitch-client"), NioIoHandler.newFactory());
        return new CallswitchClient(settings, connector, loops, /* ownsEventLoops= */ true);
    }

    private static SslContext buildSslContext(SslContextBuilder builder) {
        try {
            return builder.build();
        } catch (SSLException exception) {
            throw new UncheckedIOException("Cannot initialize TLS: " + exception.getMessage(), exception);
        }
    }

    private static Duration requirePositive(String name, Duration duration) {
        if (duration.toMillis() < 1) {
            throw new IllegalArgumentException(name + " must be at least 1 ms, but is " + duration);
        }
        return duration;
    }
}
