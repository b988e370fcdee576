package io.callswitch.server.monitoring;

import io.callswitch.runtime.TokenBucket;

/** Gives each client the time of its next liveness probe, so that the probes of thousands of clients take a bounded part of a gateway. */
final class ProbePacer {
    static final long PROBE_INTERVAL_MICROS = 500;
    static final long MAX_DELAY_MILLIS = 2000;
    private static final int BURST_PROBE_COUNT = 500;

    private final TokenBucket probes = new TokenBucket(BURST_PROBE_COUNT, PROBE_INTERVAL_MICROS);

    /** Returns the delay of the caller's next probe, in milliseconds. The debt is bounded, because some clients ignore the delay. */
    long reserveProbe(long nowMicros) {
        boolean atLimit = -probes.countTokens(nowMicros) * PROBE_INTERVAL_MICROS >= MAX_DELAY_MILLIS * 1000;
        return atLimit ? MAX_DELAY_MILLIS : probes.reserveToken(nowMicros) / 1000;
    }
}
