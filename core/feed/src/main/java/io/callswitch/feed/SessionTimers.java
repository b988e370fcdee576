package io.callswitch.feed;

import io.callswitch.feed.proto.ConnectionState;
import java.util.HashMap;
import java.util.Map;
import java.util.Set;

/**
 * Times the recorded connections that have no stream. A consumer with a backlog reads the end of its stream late, so each
 * acknowledgment of a balanced consumer restarts its timer.
 */
public final class SessionTimers {
    private final Map<Long, Timer> timersByEpoch = new HashMap<>();

    private record Timer(long lastAckMicros, long startMicros) {}

    /** Returns whether the session timeout has passed since the first call for the epoch of {@code partition}, or since its timer restarted. */
    public boolean checkTimeout(Subscription partition, long nowMicros) {
        ConnectionState connection = partition.holder().connection();
        long lastAckMicros = connection != null && connection.getBalanced()
                ? partition.holder().lastAckMicros()
                : 0;
        Timer timer = timersByEpoch.get(partition.consumerEpoch());
        if (timer == null || timer.lastAckMicros() != lastAckMicros) {
            timersByEpoch.put(partition.consumerEpoch(), new Timer(lastAckMicros, nowMicros));
            return false;
        }
        return nowMicros - timer.startMicros() >= Subscriptions.SESSION_TIMEOUT_MICROS;
    }

    public void retainEpochs(Set<Long> consumerEpochs) {
        timersByEpoch.keySet().retainAll(consumerEpochs);
    }
}
