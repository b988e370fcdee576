package io.callswitch.server.http;

import io.callswitch.runtime.Scheduler;
import io.netty.channel.Channel;
import java.util.ArrayDeque;
import java.util.Queue;

/** Starts only a few TLS handshakes in each cycle of a thread, so that a reconnect storm cannot delay its connected streams. */
final class HandshakePacer {
    static final int HANDSHAKES_PER_CYCLE = 8;

    private final Scheduler scheduler;
    private final Queue<Channel> waitingChannels = new ArrayDeque<>();

    HandshakePacer(Scheduler scheduler) {
        this.scheduler = scheduler;
    }

    /** Leaves the input of a new {@code channel} unread until its turn. */
    void addChannel(Channel channel) {
        channel.config().setAutoRead(false);
        if (waitingChannels.isEmpty()) {
            scheduler.schedule(0, this::startHandshakes);
        }
        waitingChannels.add(channel);
    }

    private void startHandshakes() {
        for (int count = 0; count < HANDSHAKES_PER_CYCLE && !waitingChannels.isEmpty(); count++) {
            waitingChannels.remove().config().setAutoRead(true);
        }
        if (!waitingChannels.isEmpty()) {
            scheduler.schedule(0, this::startHandshakes);
        }
    }
}
