package io.callswitch.transport;

import java.net.InetSocketAddress;
import java.security.Security;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** A host name or IP address with a port. Its text form is {@code host:port}, or {@code [host]:port} for IPv6. */
public record HostPort(String host, int port) {
    private static final Pattern SYNTAX = Pattern.compile("(?:\\[([0-9A-Fa-f:.]+)]|([\\w.-]+)):(\\d{1,5})");
    private static final int MAX_PORT = 65_535;

    public HostPort {
        if (port < 0 || port > MAX_PORT) {
            throw new IllegalArgumentException("port must be from 0 to " + MAX_PORT + ", but is " + port);
        }
    }

    public static HostPort valueOf(String text) {
        Matcher matcher = SYNTAX.matcher(text);
        if (!matcher.matches()) {
            // The message omits text, which is a secret if a line of the configuration has the wrong indentation.
            throw new IllegalArgumentException("expected host:port");
        }
        String host = matcher.group(1) != null ? matcher.group(1) : matcher.group(2);
        return new HostPort(host, Integer.parseInt(matcher.group(3)));
    }

    /** Makes the JVM keep the result of a lookup for 1 s, not 30 s, because a node can return at a new address. Call it before the first lookup. */
    public static void shortenLookupCache() {
        Security.setProperty("networkaddress.cache.ttl", "1");
        Security.setProperty("networkaddress.cache.negative.ttl", "1");
    }

    /** Looks the host up, which may block. The result is unresolved if the lookup fails. */
    public InetSocketAddress resolve() {
        return new InetSocketAddress(host, port);
    }

    public boolean isLoopback() {
        InetSocketAddress address = resolve();
        return !address.isUnresolved() && address.getAddress().isLoopbackAddress();
    }

    @Override
    public String toString() {
        return (host.contains(":") ? "[" + host + "]" : host) + ":" + port;
    }
}
