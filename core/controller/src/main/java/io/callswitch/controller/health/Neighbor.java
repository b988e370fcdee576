package io.callswitch.controller.health;

import io.callswitch.controller.proto.HealthProbe;

/** One node's measurements of a node that could do its work, from the probes that the two exchange on each tick. */
final class Neighbor {
    /** The part of a round trip that distance may explain. A node at another site is not slow. */
    private static final long MAX_PROPAGATION_MICROS = 100_000;

    final HealthTracker tracker = new HealthTracker();

    private HealthProbe latestProbe = HealthProbe.getDefaultInstance();
    private long receivedMicros;
    private long echoedMicros;
    private long roundTripMicros;
    private long minRoundTripMicros = MAX_PROPAGATION_MICROS;

    /** The time of the first probe of this session. An echo of an earlier one may be from another process's clock. */
    private long sessionStartMicros;

    Neighbor(long nowMicros) {
        restartSession(nowMicros);
    }

    /** Discards the measurements, because the neighbor is unreachable. */
    void restartSession(long nowMicros) {
        latestProbe = HealthProbe.getDefaultInstance();
        sessionStartMicros = nowMicros;
        echoedMicros = Long.MIN_VALUE;
    }

    void handleProbe(HealthProbe probe, long nowMicros) {
        latestProbe = probe;
        receivedMicros = nowMicros;
        long sentMicros = probe.getEchoedMicros();
        if (probe.hasEchoedMicros()
                && sentMicros >= Math.max(sessionStartMicros, echoedMicros)
                && sentMicros <= nowMicros) {
            echoedMicros = sentMicros;
            roundTripMicros = Math.max(0, nowMicros - sentMicros - probe.getEchoAgeMicros());
            minRoundTripMicros = Math.min(minRoundTripMicros, roundTripMicros);
        }
    }

    HealthProbe addEcho(HealthProbe probe) {
        return latestProbe.hasSentMicros()
                ? probe.toBuilder()
                        .setEchoedMicros(latestProbe.getSentMicros())
                        .setEchoAgeMicros(probe.getSentMicros() - receivedMicros)
                        .build()
                : probe;
    }

    boolean isMeasured() {
        return echoedMicros != Long.MIN_VALUE;
    }

    HealthProbe getLatestProbe() {
        return latestProbe;
    }

    /** Returns how long a message and its answer wait in the queues of both nodes and of the network. {@link #isMeasured} must be true. */
    long getQueueingMicros(long nowMicros, long tickMicros) {
        // The next probe left one tick after the echoed one, and its echo waits up to one more.
        long unansweredMicros = nowMicros - echoedMicros - 2 * tickMicros;
        return Math.max(roundTripMicros, unansweredMicros) - minRoundTripMicros;
    }
}
