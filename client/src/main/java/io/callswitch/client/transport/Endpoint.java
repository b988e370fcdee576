package io.callswitch.client.transport;

import io.netty.util.NetUtil;
import java.net.InetAddress;
import java.net.URI;

/** One node's address and what the client knows about its health. Thread-safe. */
public final class Endpoint {
    private final URI url;
    private volatile boolean healthy = true;
    private volatile long lastProgressNanos = System.nanoTime();

    public Endpoint(URI url) {
        if (url.getHost() == null || !("http".equals(url.getScheme()) || "https".equals(url.getScheme()))) {
            throw new IllegalArgumentException(
                    "A node URL must be http://HOST:PORT or https://HOST:PORT, but is " + url);
        }
        this.url = url;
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

    /** Returns whether the host is {@code localhost} or a loopback address. It resolves no name. */
    public boolean isLoopback() {
        InetAddress address = NetUtil.createInetAddressFromIpAddressString(url.getHost());
        return address == null ? url.getHost().equals("localhost") : address.isLoopbackAddress();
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

    void setHealthy(boolean healthy) {
        this.healthy = healthy;
    }

    @Override
    public String toString() {
        return url.toString();
    }
}
