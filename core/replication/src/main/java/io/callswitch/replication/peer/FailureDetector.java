package io.callswitch.replication.peer;

/**
 * Derives one peer's timeout from the jitter of its heartbeats, which includes its pauses. A quiet link times out after three
 * intervals, and a peer on a busy host gets longer, because an election would add to its load. Jitter that another voter does not see
 * comes from this node or its link, so it does not count once that voter has timed out. See
 * journal/decisions/failover.md.
 */
final class FailureDetector {
    private static final int MIN_TIMEOUT_INTERVALS = 3;
    /** Pauses have a long tail, so the timeout must cover a multiple of the longest recent one. */
    private static final int JITTER_FACTOR = 4;

    private static final long MAX_JITTER_MICROS = 150_000;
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
    private long timeoutStartMicros;
    /** The longest time with no message since the last heartbeat. */
    private long maxSilenceMicros;
    /** Whether another voter has lost the peer since {@code timeoutStartMicros}. */
    private boolean suspected;

    /** The decaying maximum of the delays of heartbeats beyond their interval. */
    private double jitterMicros = INITIAL_JITTER_MICROS;

    /** Starts to observe a process of the peer. */
    FailureDetector(long nowMicros) {
        startMicros = nowMicros;
        lastMessageMicros = nowMicros;
        restartTimeout(nowMicros);
    }

    long getTimeoutMicros(long intervalMicros) {
        long marginMicros = suspected ? 0 : (long) (JITTER_FACTOR * jitterMicros);
        return Math.max(MIN_TIMEOUT_INTERVALS * intervalMicros, 2 * intervalMicros + marginMicros);
    }

    long getDeadlineMicros(long intervalMicros) {
        return timeoutStartMicros + getTimeoutMicros(intervalMicros);
    }

    void recordSuspicion() {
        suspected = true;
    }

    void recordMessage(long nowMicros) {
        maxSilenceMicros = Math.max(maxSilenceMicros, nowMicros - lastMessageMicros);
        lastMessageMicros = nowMicros;
        timeoutStartMicros = nowMicros;
        suspected = false;
    }

    /**
     * Only heartbeats are samples, since the gaps between other messages depend on the traffic. One that has waited behind other
     * messages, as in a catch-up, counts only as much as the longest gap between those.
     */
    void recordHeartbeat(long intervalMicros, long nowMicros) {
        recordMessage(nowMicros);
        long gapMicros = nowMicros - lastHeartbeatMicros;
        if (maxSilenceMicros - intervalMicros <= MAX_SAMPLE_MICROS) {
            long delayMicros = Math.min(gapMicros - intervalMicros, maxSilenceMicros);
            double halfLifeMicros = Math.clamp(
                    (nowMicros - startMicros) / HALF_LIVES_PER_AGE, MIN_HALF_LIFE_MICROS, MAX_HALF_LIFE_MICROS);
            jitterMicros = Math.max(jitterMicros * Math.pow(0.5, gapMicros / halfLifeMicros), (double)
                    Math.min(delayMicros, MAX_JITTER_MICROS));
        }
        maxSilenceMicros = 0;
        restartTimeout(nowMicros);
    }

    void restartTimeout(long nowMicros) {
        timeoutStartMicros = nowMicros;
        lastHeartbeatMicros = nowMicros;
    }
}
