package io.callswitch.server.http;

import io.callswitch.runtime.Scheduler;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Starts only a few TLS handshakes in each cycle of a thread, so that a reconnect storm cannot delay its connected streams. */
final class HandshakePacer {
    static final int MAX_HANDSHAKES_PER_CYCLE = 32;
    private static final int MIN_HANDSHAKES_PER_CYCLE = 8;
    /** A busy thread has few, long cycles, and the last client must still connect before its timeout. */
    private static final long CYCLE_MICROS_PER_HANDSHAKE = 1_500;

    private final Scheduler scheduler;
    private final Queue<Channel> waitingChannels = new ArrayDeque<>();
    private long batchMicros;

    HandshakePacer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Leaves the input of a new {@code channel} unread until its turn. */
    void addChannel(Channel channel) {
        channel.config().setAutoRead(false);
        if (waitingChannels.isEmpty()) {
            batchMicros = scheduler.getMonotonicMicros();
            scheduler.schedule(0, this::startHandshakes);
        }
        waitingChannels.add(channel);
    }

    private void startHandshakes() {
        long cycleMicros = scheduler.getMonotonicMicros() - batchMicros;
        batchMicros += cycleMicros;
        int maxCount = Math.clamp(
                cycleMicros / CYCLE_MICROS_PER_HANDSHAKE, MIN_HANDSHAKES_PER_CYCLE, MAX_HANDSHAKES_PER_CYCLE);
        for (int count = 0; count < maxCount && !waitingChannels.isEmpty(); count++) {
            waitingChannels.remove().config().setAutoRead(true);
        }
        if (!waitingChannels.isEmpty()) {
            scheduler.schedule(0, this::startHandshakes);
        }
    }
}
