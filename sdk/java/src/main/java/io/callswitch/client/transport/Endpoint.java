package io.callswitch.client.transport;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Proxy;
import java.net.ProxySelector;
import java.net.URI;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The URL of one node or proxy, and what the client knows about its health. Thread-safe. */
public final class Endpoint {
    private static final Logger LOGGER = LoggerFactory.getLogger(Endpoint.class);

    private static final long DEGRADED_NANOS = TimeUnit.SECONDS.toNanos(15);

    private final URI url;
    private final String pathPrefix;
    private final @Nullable InetSocketAddress forwardProxy;

    /** The addresses to connect to: the forward proxy's, if there is one. */
    private final HostAddresses addresses;

    private volatile boolean supportsWebSocket = true;
    private volatile long lastSlowResponseNanos = System.nanoTime();
    private volatile boolean healthy = true;
    private volatile boolean remote;
    private volatile long probeDelayNanos;
    private volatile long degradedUntilNanos = System.nanoTime();
    private volatile long lastProgressNanos = System.nanoTime();

    public Endpoint(URI url) {
        this(url, ProxySelector.getDefault());
    }

    /** With no {@code proxySelector}, connections are direct. */
    public Endpoint(URI url, @Nullable ProxySelector proxySelector) {
        this(url, proxySelector, InetAddress::getAllByName);
    }

    Endpoint(URI url, @Nullable ProxySelector proxySelector, HostAddresses.Resolver resolver) {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException(
                    "A node URL must be http://HOST:PORT or https://HOST:PORT, with an optional path, but is " + url);
        }
        this.url = url;
        this.pathPrefix = url.getRawPath().replaceFirst("/$", "");
        // Like the JDK's HttpClient, this uses only the first proxy, and no SOCKS proxy.
        List<Proxy> proxies = proxySelector == null ? List.of() : proxySelector.select(url);
        this.forwardProxy = !proxies.isEmpty() && proxies.get(0).type() == Proxy.Type.HTTP
                ? (InetSocketAddress) proxies.get(0).address()
                : null;
        this.addresses =
                new HostAddresses(forwardProxy == null ? url.getHost() : forwardProxy.getHostString(), resolver);
    }

    @Nullable
    InetSocketAddress findForwardProxy() {
        return forwardProxy;
    }

    public URI getUrl() {
        return url;
    }

    /** Records that the node sent a final response or stream data. */
    public void recordProgress() {
        lastProgressNanos = System.nanoTime();
    }

    public long getLastProgressNanos() {
        return lastProgressNanos;
    }

    public boolean hasProgressedSince(long nanos) {
        return lastProgressNanos - nanos > 0;
    }

    /** Returns {@code intervalNanos}, or the longer delay between periodic probes that the node has requested. */
    public long adjustProbeInterval(long intervalNanos) {
        return Math.max(intervalNanos, probeDelayNanos);
    }

    void setProbeDelayMillis(long delayMillis) {
        probeDelayNanos = TimeUnit.MILLISECONDS.toNanos(delayMillis);
    }

    public HostAddresses getAddresses() {
        return addresses;
    }

    public boolean supportsWebSocket() {
        return supportsWebSocket;
    }

    void disableWebSocket() {
        if (supportsWebSocket) {
            supportsWebSocket = false;
            LOGGER.info("{} does not forward WebSocket upgrades, so the client uses plain HTTP for it", url);
        }
    }

    void recordSlowResponse() {
        lastSlowResponseNanos = System.nanoTime();
    }

    boolean hasRespondedSlowlySince(long nanos) {
        return lastSlowResponseNanos - nanos > 0;
    }

    /** Returns {@code path} under the path of the URL. */
    String resolvePath(String path) {
        return pathPrefix.concat(path);
    }

    boolean usesTls() {
        return url.getScheme().equals("https");
    }

    int getPort() {
        return url.getPort() >= 0 ? url.getPort() : usesTls() ? 443 : 80;
    }

    public boolean isHealthy() {
        return healthy;
    }

    /** Returns whether the node is healthy, and has not asked clients to use other nodes. */
    public boolean isPreferred() {
        return healthy && !isDegraded();
    }

    boolean isDegraded() {
        return System.nanoTime() - degradedUntilNanos < 0;
    }

    /** The mark expires, since a client may learn nothing more of a node that it avoids. */
    public void setDegraded(boolean degraded) {
        degradedUntilNanos = System.nanoTime() + (degraded ? DEGRADED_NANOS : 0);
    }

    /** Returns whether the client has a site, and the node is not known to be in it. */
    public boolean isRemote() {
        return remote;
    }

    void setRemote(boolean remote) {
        this.remote = remote;
    }

    void setHealthy(boolean healthy) {
        this.healthy = healthy;
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
