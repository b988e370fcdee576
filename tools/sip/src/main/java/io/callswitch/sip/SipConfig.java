package io.callswitch.sip;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;
import static io.callswitch.config.InvalidKeyException.checkRange;

import io.callswitch.config.ConfigFiles;
import io.callswitch.transport.HostPort;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The content of {@code sip.yaml}. The manual's page on SIP describes each key. */
public record SipConfig(
        HostPort listen,
        @Nullable HostPort advertise,
        Map<String, Peer> peers,
        int maxLegs,
        Duration dialogCheckInterval,
        Duration drainTimeout) {
    private static final Map<String, Object> DEFAULTS = Map.of(
            "listen", "127.0.0.1:5060", "max_legs", 50_000, "dialog_check_interval", "2m", "drain_timeout", "1m");

    public SipConfig {
        checkKey(peers != null && !peers.isEmpty(), "peers", "must list at least one peer");
        checkKey(!listen.resolve().isUnresolved(), "listen", "cannot resolve " + listen.host());
        checkKey(
                advertise != null || !listen.resolve().getAddress().isAnyLocalAddress(),
                "advertise",
                "is required, because peers cannot reach the wildcard address " + listen);
        checkRange(maxLegs, 1, 1_000_000, "max_legs");
        checkRange(dialogCheckInterval, Duration.ofSeconds(1), Duration.ofDays(1), "dialog_check_interval");
        checkRange(drainTimeout, Duration.ZERO, Duration.ofDays(1), "drain_timeout");
    }

    /** A phone, PBX or border controller. */
    public record Peer(
            HostPort address,
            @Nullable List<String> prefixes,
            @Nullable Boolean anySourcePort,
            @Nullable Boolean allowRefer) {
        public Peer {
            checkPresent(address, "address");
            InetSocketAddress resolved = address.resolve();
            checkKey(!resolved.isUnresolved(), "address", "cannot resolve " + address.host());
        }
    }

    public static SipConfig read(List<Path> files) {
        return ConfigFiles.readFiles(files, DEFAULTS, SipConfig.class);
    }

    HostPort getContactAddress() {
        return Objects.requireNonNullElse(advertise, listen);
    }
}
