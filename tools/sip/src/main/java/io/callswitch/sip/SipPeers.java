package io.callswitch.sip;

import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The only addresses with which the adapter exchanges messages. Immutable. */
final class SipPeers {
    private final Map<String, Peer> peersByName = new HashMap<>();
    private final Map<InetSocketAddress, Peer> peersByAddress = new HashMap<>();
    private final Map<InetAddress, Peer> peersByHost = new HashMap<>();
    private final Map<String, Peer> peersByPrefix = new HashMap<>();

    record Peer(String name, String domain, InetSocketAddress address, boolean allowsRefer) {}

    SipPeers(Map<String, SipConfig.Peer> configs) {
        configs.forEach((name, config) -> {
            var peer = new Peer(
                    name,
                    config.address().toString(),
                    config.address().resolve(),
                    Boolean.TRUE.equals(config.allowRefer()));
            peersByName.put(name, peer);
            peersByAddress.putIfAbsent(peer.address(), peer);
            if (Boolean.TRUE.equals(config.anySourcePort())) {
                peersByHost.putIfAbsent(peer.address().getAddress(), peer);
            }
            for (String prefix : Objects.requireNonNullElse(config.prefixes(), List.of(""))) {
                peersByPrefix.putIfAbsent(prefix, peer);
            }
        });
    }

    @Nullable
    Peer findByName(String name) {
        return peersByName.get(name);
    }

    @Nullable
    Peer findBySource(InetAddress host, int port) {
        Peer peer = peersByAddress.get(new InetSocketAddress(host, port));
        return peer == null ? peersByHost.get(host) : peer;
    }

    /** Returns the peer with the longest prefix of {@code number}. */
    @Nullable
    Peer findRoute(String number) {
        for (int length = number.length(); length >= 0; length--) {
            Peer peer = peersByPrefix.get(number.substring(0, length));
            if (peer != null) {
                return peer;
            }
        }
        return null;
    }
}
