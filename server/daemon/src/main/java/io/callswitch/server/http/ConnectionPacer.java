package io.callswitch.server.http;

import io.callswitch.runtime.Scheduler;
import io.netty.channel.Channel;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Starts only a few new connections in each cycle of a thread, so that a storm cannot delay its connected streams. The newest one starts
 * first: in arrival order, a queue that is longer than the clients' timeout would start only connections that are about to close. One whose
 * client closes it while it waits is never parsed.
 */
final class ConnectionPacer {
    static final Limits TLS_LIMITS = new Limits(8, 32, 1_500);
    static final Limits PLAINTEXT_LIMITS = new Limits(64, 128, 300);

    private final Scheduler scheduler;
    private final Limits limits;
    private final SequencedMap<Channel, Runnable> initializersByChannel = new LinkedHashMap<>();
    private boolean batchOpen;
    private int remainingCount;
    private long batchMicros;

    /** The starts in one cycle. A busy thread has few, long cycles, so it gets one for each {@code cycleMicrosPerStart} of the previous one. */
    record Limits(int minCount, int maxCount, long cycleMicrosPerStart) {}

    ConnectionPacer(Scheduler scheduler, Limits limits) {
        this.scheduler = scheduler;
        this.limits = limits;
    }

    /** Runs {@code initializer} in the turn of the new {@code channel}, and leaves its input unread until then. */
    void addChannel(Channel channel, Runnable initializer) {
        if (!batchOpen) {
            openBatch(limits.minCount());
        }
        if (remainingCount > 0) {
            remainingCount--;
            initializer.run();
        } else {
            channel.config().setAutoRead(false);
            initializersByChannel.put(channel, initializer);
            channel.closeFuture().addListener(_ -> initializersByChannel.remove(channel));
        }
    }

    private void openBatch(int startCount) {
        batchOpen = true;
        remainingCount = startCount;
        batchMicros = scheduler.getMonotonicMicros();
        scheduler.schedule(0, this::startWaitingChannels);
    }

    private void startWaitingChannels() {
        batchOpen = false;
        if (initializersByChannel.isEmpty()) {
            return;
        }
        long cycleMicros = scheduler.getMonotonicMicros() - batchMicros;
        openBatch(Math.clamp(cycleMicros / limits.cycleMicrosPerStart(), limits.minCount(), limits.maxCount()));
        for (; remainingCount > 0 && !initializersByChannel.isEmpty(); remainingCount--) {
            Map.Entry<Channel, Runnable> newest = initializersByChannel.pollLastEntry();
            newest.getValue().run();
            newest.getKey().config().setAutoRead(true);
        }
    }
}
