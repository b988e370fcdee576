package io.callswitch.replication.peer;

import io.callswitch.replication.message.MessageWriter;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongMaps;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import it.unimi.dsi.fastutil.longs.LongArraySet;
import it.unimi.dsi.fastutil.longs.LongSet;

/** What this node knows of another one, and the messages queued for it. There is one instance per node id. */
public final class Peer {
    private final String nodeId;

    // What the peer's latest heartbeat said.
    long storageId;
    long incarnation;
    long heartbeatSequence;
    int requestedIntervalTicks;
    boolean started;
    boolean acknowledgesLocalNode;
    boolean replacementPending;
    boolean hasUnverifiedGroups;
    long announcementVersion;
    long confirmedAnnouncementVersion;
    Int2LongMap ledTerms = Int2LongMaps.EMPTY_MAP;
    final IntSet startingGroupIds = new IntOpenHashSet();
    final ClusterClock.Samples clockSamples = new ClusterClock.Samples();
    final RoundTrip roundTrip = new RoundTrip();

    // What this node needs of the peer.
    boolean clusterNode;
    boolean voter;
    boolean needsFastHeartbeats;
    boolean needsPromptCommits;
    boolean pendingWitness;
    final LongSet memberStorageIds = new LongArraySet();

    // Failure detection.
    boolean hasRecentHeartbeat;
    boolean reachable;
    int intervalTicks;
    FailureDetector detector = new FailureDetector(0);
    int ticksUntilHeartbeat;
    int sessionNumber;

    // The open batch.
    final MessageWriter messages = new MessageWriter();
    boolean heartbeatQueued;
    boolean batchOpen;

    Peer(String nodeId) {
        this.nodeId = nodeId;
    }

    public String getNodeId() {
        return nodeId;
    }

    /** Returns the storage id in the peer's latest heartbeat, or 0 before the first one. */
    public long getStorageId() {
        return storageId;
    }

    /** Returns whether the peer has opened its groups, and heartbeats arrive in both directions. */
    public boolean isReachable() {
        return reachable;
    }

    /** Returns the shortest recent round trip of a heartbeat, or 0 before the first one. */
    public long getRoundTripMicros() {
        return roundTrip.getMicros();
    }

    /** Returns whether the peer acts on the commits of the groups that it follows, so that each is announced to it at once. */
    public boolean needsPromptCommits() {
        return needsPromptCommits;
    }

    /** Returns a number that rises whenever the peer becomes reachable, possibly after a restart or lost messages. */
    public int getSessionNumber() {
        return sessionNumber;
    }

    /** Returns whether the peer is reachable and announces that it leads the group in {@code minTerm} or later. */
    public boolean leadsGroup(int groupId, long minTerm) {
        return reachable && ledTerms.get(groupId) >= Math.max(1, minTerm);
    }
}
