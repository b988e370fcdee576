package io.callswitch.replication.peer;

import io.callswitch.replication.proto.Heartbeat;

/** Measures the distance to one peer from the heartbeats, each of which echoes the latest one in the other direction. */
final class RoundTrip {
    /** Queueing only lengthens a sample, so the estimate is the minimum of the current and the previous window. */
    private static final long WINDOW_MICROS = 5_000_000;

    private long peerSentMicros;
    private long receivedMicros;
    private boolean hasEcho;
    private long windowEndMicros = Long.MIN_VALUE;
    private long windowMinMicros = Long.MAX_VALUE;
    private long estimateMicros;

    /** Returns 0 until the first sample. The estimate of an unreachable peer stays. */
    long getMicros() {
        return estimateMicros;
    }

    void addTimes(Heartbeat.Builder heartbeat, long nowMicros) {
        heartbeat.setSentMicros(nowMicros);
        if (hasEcho) {
            heartbeat.setEchoedMicros(peerSentMicros + nowMicros - receivedMicros);
        }
    }

    /** Unless {@code acknowledgesLocalNode}, the echo may be of an earlier process's clock. */
    void handleHeartbeat(Heartbeat heartbeat, boolean acknowledgesLocalNode, long nowMicros) {
        hasEcho = heartbeat.hasSentMicros();
        peerSentMicros = heartbeat.getSentMicros();
        receivedMicros = nowMicros;
        if (!acknowledgesLocalNode || !heartbeat.hasEchoedMicros()) {
            return;
        }
        long sampleMicros = Math.max(1, nowMicros - heartbeat.getEchoedMicros());
        if (nowMicros >= windowEndMicros) {
            estimateMicros = windowMinMicros;
            windowMinMicros = sampleMicros;
            windowEndMicros = nowMicros + WINDOW_MICROS;
        }
        windowMinMicros = Math.min(windowMinMicros, sampleMicros);
        estimateMicros = Math.min(estimateMicros, sampleMicros);
    }
}
