package io.callswitch.launcher;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import java.time.Duration;
import java.util.List;

/**
 * The link between two sites.
 *
 * @param mbitPerSecond the rate of each direction, or 0 for no limit
 */
public record SiteDistance(List<String> sites, double roundTripMs, double mbitPerSecond) {
    private static final int MAX_ROUND_TRIP_MS = 10_000;

    public SiteDistance {
        checkPresent(sites, "sites");
        checkKey(
                sites.size() == 2 && !sites.getFirst().equals(sites.getLast()),
                "sites",
                "must be two different sites, but is " + sites);
        checkKey(
                0 <= roundTripMs && roundTripMs <= MAX_ROUND_TRIP_MS,
                "round_trip_ms",
                "must be from 0 to " + MAX_ROUND_TRIP_MS + ", but is " + roundTripMs);
        checkKey(mbitPerSecond >= 0, "mbit_per_second", "must not be negative");
    }

    public Duration getOneWayDelay() {
        return Duration.ofNanos((long) (roundTripMs * 1e6 / 2));
    }
}
