package io.callswitch.replication.peer;

/**
 * Derives one peer's timeout from the jitter of its heartbeats, which includes its pauses. A quiet link times out after three
 * intervals, and a peer on a busy host gets longer, because an election would add to its load. See
 * journal/decisions/failover.md.
 */
final class FailureDetector {
    private static final int MIN_TIMEOUT_INTERVALS = 3;
    /** Pauses have a long tail, so the timeout must cover a multiple of the longest recent one. */
    private static final int JITTER_FACTOR = 4;

    private static final long MAX_JITTER_MICROS = 200_000;
    private static final long INITIAL_JITTER_MICROS = 75_000;
    /** The pauses of a starting JVM soon end, but those of a host recur, so the half-life grows with the process's age. */
    private static final double HALF_LIVES_PER_AGE = 3;

    private static final double MIN_HALF_LIFE_MICROS = 10_000_000;
    private static final double MAX_HALF_LIFE_MICROS = 600_000_000;
    /** A longer delay is an outage, which no timeout would have covered. */
    private static final long MAX_SAMPLE_MICROS = 1_000_000;

    private final long startMicros;
    private long lastMessageMicros;
    private long lastHeartbeatMicros;
    /** The decaying maximum of the delays of heartbeats beyond their interval. */
    private double jitterMicros = INITIAL_JITTER_MICROS;

    /** Starts to observe a process of the peer. */
    FailureDetector(long nowMicros) {
        startMicros = nowMicros;
        restartTimeout(nowMicros);
    }

    long getTimeoutMicros(long intervalMicros) {
        return Math.max(
                MIN_TIMEOUT_INTERVALS * intervalMicros, 2 * intervalMicros + (long) (JITTER_FACTOR * jitterMicros));
    }

    long getDeadlineMicros(long intervalMicros) {
        return lastMessageMicros + getTimeoutMicros(intervalMicros);
    }

    void recordMessage(long nowMicros) {
        lastMessageMicros = nowMicros;
    }

    /** Only heartbeats are samples, since the gaps between other messages depend on the traffic. */
    void recordHeartbeat(long intervalMicros, long nowMicros) {
        long gapMicros = nowMicros - lastHeartbeatMicros;
        if (gapMicros - intervalMicros <= MAX_SAMPLE_MICROS) {
            double halfLifeMicros = Math.clamp(
                    (nowMicros - startMicros) / HALF_LIVES_PER_AGE, MIN_HALF_LIFE_MICROS, MAX_HALF_LIFE_MICROS);
            jitterMicros = Math.max(jitterMicros * Math.pow(0.5, gapMicros / halfLifeMicros), (double)
                    Math.min(gapMicros - intervalMicros, MAX_JITTER_MICROS));
        }
        restartTimeout(nowMicros);
    }

    void restartTimeout(long nowMicros) {
        lastMessageMicros = nowMicros;
        lastHeartbeatMicros = nowMicros;
    }
}
