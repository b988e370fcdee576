package io.callswitch.replication.raft;

import io.callswitch.replication.peer.Peer;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.LeaderQuery;

/**
 * Asks the announced leader for an append, or for a removal. The leader of an idle group sends nothing by itself, and no leader
 * sends to a replica that was removed under an earlier one.
 */
final class LeaderQueries {
    private static final int INTERVAL_TICKS = 3;

    private final GroupContext group;
    private int remainingTicks;

    LeaderQueries(GroupContext group) {
        this.group = group;
    }

    /** Makes the next tick send a query. */
    void resetInterval() {
        remainingTicks = 0;
    }

    void onTick() {
        Peer leader = group.findAnnouncedLeader();
        if (leader != null && --remainingTicks <= 0) {
            remainingTicks = INTERVAL_TICKS;
            group.sendMessage(leader, GroupMessage.newBuilder().setLeaderQuery(LeaderQuery.getDefaultInstance()));
        }
    }
}
