package io.callswitch.simulation.fault;

import java.util.List;

/** The faults and operator actions of the simulation. */
public enum FaultType {
    DEGRADED_LINKS,
    ISOLATION,
    PARTITION,
    ONE_WAY_CUT,
    CONNECTION_RESET,
    FULL_SEND_BUFFER,
    DISTURBED_CHANNEL,
    CLIENT_MESSAGE_LOSS,
    CRASH,
    CRASH_DURING_JOIN,
    FEED_OUTAGE,
    GRACEFUL_STOP,
    POWER_LOSS,
    POWER_LOSS_DURING_WRITE,
    CLUSTER_POWER_LOSS,
    PAUSE,
    PAUSED_SHARD_LOOP,
    CLOCK_JUMP,
    TRUNK_RESTART,
    TRUNK_CUT,
    TRUNK_PAUSE,
    TRUNK_DUPLICATE,
    TRUNK_HANDOFF,
    SLOW_DISK,
    STALLED_DISK,
    FULL_DISK,
    FAILING_SYNC,
    EMPTY_DISK,
    CORRUPT_DISK,
    OLD_DISK,
    DRAIN,
    NODE_REPLACEMENT,
    SITE_KILL,
    SITE_PARTITION,
    SITE_ONE_WAY_CUT,
    SITE_FLAPPING,
    SITE_LOW_BANDWIDTH;

    /** Returns the types that need a cluster with sites. */
    public static List<FaultType> getSiteTypes() {
        return List.of(SITE_KILL, SITE_PARTITION, SITE_ONE_WAY_CUT, SITE_FLAPPING, SITE_LOW_BANDWIDTH);
    }

    /** Returns whether an instance of the trunk can become unreachable. */
    boolean canSilenceInstance() {
        return switch (this) {
            case TRUNK_RESTART, TRUNK_CUT, TRUNK_PAUSE, ISOLATION, PARTITION, ONE_WAY_CUT -> true;
            default -> getSiteTypes().contains(this);
        };
    }
}
