package io.callswitch.trunkclient;

import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The legs whose first unconfirmed signal is for one node. It keeps a flood of signals in the instance, where it costs the node nothing,
 * and tells a late confirmation from a lost one. Times are monotonic.
 */
final class SendWindow {
    /** Below the number of signals that a shard loop queues for one trunk. */
    private static final int MAX_SENT_LEG_COUNT = 4_000;

    /** A shard may always have this many, so that the legs of an offline one do not hold it back. */
    private static final int RESERVED_LEG_COUNT = 16;

    private final long resendIntervalMicros;
    private final Map<Integer, ShardLegs> legsByShard = new HashMap<>();
    private final Set<ShardLegs> waitingShards = new LinkedHashSet<>();
    private int sentLegCount;
    private long lastConfirmationMicros = Long.MIN_VALUE / 2;

    /** The latest time at which a confirmed leg was sent. */
    private long confirmedSendMicros = Long.MIN_VALUE / 2;

    SendWindow(long resendIntervalMicros) {
        this.resendIntervalMicros = resendIntervalMicros;
    }

    /** Returns false if {@code leg} must wait for {@link #pollWaitingLeg}. */
    boolean addLeg(TrunkLeg leg) {
        leg.window = this;
        leg.windowShard = leg.getShard();
        ShardLegs shard = getShard(leg);
        if (shard.waitingLegs.isEmpty() && tryCountSend(shard)) {
            return true;
        }
        shard.waitingLegs.add(leg);
        waitingShards.add(shard);
        return false;
    }

    boolean isWaiting(TrunkLeg leg) {
        return !waitingShards.isEmpty() && getShard(leg).waitingLegs.contains(leg);
    }

    void removeLeg(TrunkLeg leg) {
        leg.window = null;
        ShardLegs shard = getShard(leg);
        if (shard.waitingLegs.isEmpty() || !shard.waitingLegs.remove(leg)) {
            shard.sentLegCount--;
            sentLegCount--;
        } else if (shard.waitingLegs.isEmpty()) {
            waitingShards.remove(shard);
        }
    }

    /** Returns the next leg that may now be sent, or null. Shards take turns. */
    @Nullable
    TrunkLeg pollWaitingLeg() {
        ShardLegs shard = waitingShards.isEmpty()
                ? null
                : waitingShards.stream().filter(this::hasCapacity).findFirst().orElse(null);
        if (shard == null || !tryCountSend(shard)) {
            return null;
        }
        TrunkLeg leg = shard.waitingLegs.removeFirst();
        waitingShards.remove(shard);
        if (!shard.waitingLegs.isEmpty()) {
            waitingShards.add(shard);
        }
        return leg;
    }

    private boolean hasCapacity(ShardLegs shard) {
        return sentLegCount < MAX_SENT_LEG_COUNT || shard.sentLegCount < RESERVED_LEG_COUNT;
    }

    private boolean tryCountSend(ShardLegs shard) {
        if (!hasCapacity(shard)) {
            return false;
        }
        sentLegCount++;
        shard.sentLegCount++;
        return true;
    }

    private ShardLegs getShard(TrunkLeg leg) {
        return legsByShard.computeIfAbsent(leg.windowShard, _ -> new ShardLegs());
    }

    void recordConfirmation(long sendMicros, long nowMicros) {
        lastConfirmationMicros = nowMicros;
        confirmedSendMicros = Math.max(confirmedSendMicros, sendMicros);
    }

    /** Returns whether the node is still confirming what was sent before {@code sendMicros}, or shortly after it. */
    boolean isBehind(long sendMicros, long nowMicros) {
        return nowMicros - lastConfirmationMicros < resendIntervalMicros
                && confirmedSendMicros < sendMicros + resendIntervalMicros / 2;
    }

    private static final class ShardLegs {
        final SequencedSet<TrunkLeg> waitingLegs = new LinkedHashSet<>();
        int sentLegCount;
    }
}
