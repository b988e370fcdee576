package io.callswitch.shard.routing;

import io.callswitch.shard.ShardSettings;
import it.unimi.dsi.fastutil.longs.LongArrayFIFOQueue;

/**
 * Estimates the queueing delay at one owner node from this node's attempts. The owner counts as overloaded once all of
 * its replies have been late for a whole interval. A stall has no replies, and then ends with timely ones.
 */
final class OwnerQueue {

    private static final long NEVER = Long.MAX_VALUE;

    final String nodeId;

    private final ShardSettings.Overload settings;
    private final long attemptTimeoutMicros;
    /** When the attempts after the newest answered one were sent. An earlier one waits for something else, as a lock. */
    private final LongArrayFIFOQueue sendTimesMicros = new LongArrayFIFOQueue();

    private long lateSinceMicros = NEVER;
    private long overloadedUntilMicros = Long.MIN_VALUE;

    OwnerQueue(String nodeId, ShardSettings settings) {
        this.nodeId = nodeId;
        this.settings = settings.overload();
        this.attemptTimeoutMicros = settings.unknownTimeoutMicros();
    }

    void recordAttempt(long nowMicros) {
        removeAttemptsThrough(nowMicros - attemptTimeoutMicros);
        sendTimesMicros.enqueue(nowMicros);
    }

    void recordReply(long sentAtMicros, long nowMicros) {
        removeAttemptsThrough(sentAtMicros);
        if (nowMicros - sentAtMicros < settings.maxDelayMicros() || sendTimesMicros.isEmpty()) {
            lateSinceMicros = NEVER;
        } else if (lateSinceMicros == NEVER) {
            lateSinceMicros = nowMicros;
        } else if (nowMicros - lateSinceMicros >= settings.intervalMicros()) {
            overloadedUntilMicros = nowMicros + settings.intervalMicros();
        }
    }

    /** Returns whether the owner is overloaded and a new attempt would wait over {@code maxDelayMicros}. */
    boolean refusesAttempt(long maxDelayMicros, long nowMicros) {
        if (nowMicros >= overloadedUntilMicros) {
            return false;
        }
        removeAttemptsThrough(nowMicros - attemptTimeoutMicros);
        if (sendTimesMicros.size() < settings.minQueuedCount()
                || nowMicros - sendTimesMicros.firstLong() <= maxDelayMicros) {
            return false;
        }
        overloadedUntilMicros = nowMicros + settings.intervalMicros();
        return true;
    }

    private void removeAttemptsThrough(long sentAtMicros) {
        while (!sendTimesMicros.isEmpty() && sendTimesMicros.firstLong() <= sentAtMicros) {
            sendTimesMicros.dequeueLong();
        }
    }
}
