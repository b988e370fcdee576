package io.callswitch.replication.raft;

import java.util.Locale;

/** The events that a node counts across its groups. */
public enum Counter {
    ELECTIONS("Leaderships won other than by a transfer."),
    LEADERSHIP_TRANSFERS("Leaderships won by a transfer."),
    LEADERSHIP_TRANSFER_TIMEOUTS("Leadership transfers that were abandoned."),
    QUORUM_LOSSES("Leaderships ended because no majority was reachable."),
    DISK_STALL_STEP_DOWNS("Leaderships ended because a sync stalled."),
    SPLIT_VOTES("Campaigns that met another candidate of the same term."),
    APPEND_REWINDS("Rejected appends after which a leader resent entries."),
    APPENDS_DROPPED("Appends dropped because the storage or the state machine was backlogged."),
    CORRUPT_APPENDS("Appends dropped because an entry failed its checksum."),
    APPENDS_RELAYED("Appends that a follower sent to a learner."),
    RELAY_TIMEOUTS("Relays that were replaced because they were slow, or failed for a learner."),
    LOG_TRUNCATIONS("Uncommitted log suffixes that a leader overwrote."),
    CATCH_UP_READS("Disk reads of entries for a lagging replica."),
    SNAPSHOTS_CAPTURED("Snapshots captured from a local state machine."),
    SNAPSHOTS_INSTALLED("Snapshots received from a leader."),
    MEMBERSHIP_CHANGES("Configuration entries proposed."),
    REPLICAS_REMOVED("Local replicas dropped after their removal from a group.");

    private final String help;

    Counter(String help) {
        this.help = help;
    }

    String getMetricName() {
        return name().toLowerCase(Locale.ROOT);
    }

    String getHelp() {
        return help;
    }
}
