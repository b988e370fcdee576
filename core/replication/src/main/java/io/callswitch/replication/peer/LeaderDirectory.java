package io.callswitch.replication.peer;

import io.callswitch.replication.proto.Announcement;
import io.callswitch.replication.proto.LedGroup;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import it.unimi.dsi.fastutil.ints.Int2LongMap;
import it.unimi.dsi.fastutil.ints.Int2LongOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import java.util.function.IntConsumer;
import org.jspecify.annotations.Nullable;

/** Announces the groups that this node leads, and derives each group's leader from all nodes' announcements. */
public final class LeaderDirectory {
    private final String localNodeId;
    private final PeerTable peers;
    private final PeerOutbox outbox;
    private final RecoveryGossip recovery;
    private final CycleEndTask notificationTask;
    private final Int2LongMap localTerms = new Int2LongOpenHashMap();
    private final IntSet localStartingGroupIds = new IntOpenHashSet();
    private final Int2ObjectMap<Claim> leaders = new Int2ObjectOpenHashMap<>();
    private final List<IntConsumer> listeners = new ArrayList<>();
    private final NavigableSet<Integer> changedGroupIds = new TreeSet<>();
    private long version;

    private record Claim(String nodeId, long term, boolean starting) {}

    LeaderDirectory(Environment environment, PeerTable peers, PeerOutbox outbox, RecoveryGossip recovery) {
        this.recovery = recovery;
        this.localNodeId = environment.nodeId();
        this.peers = peers;
        this.outbox = outbox;
        this.notificationTask = new CycleEndTask(environment.scheduler(), this::notifyListeners);
    }

    /** Returns the reachable node that claims the highest term of a group. */
    public @Nullable String getLeaderId(int groupId) {
        Claim claim = leaders.get(groupId);
        return claim == null ? null : claim.nodeId();
    }

    /** Adds a listener, which runs at the end of a cycle in which a group's leader changed or became established. */
    public void addListener(IntConsumer listener) {
        listeners.add(listener);
    }

    public void announceLeadership(int groupId, long term) {
        localTerms.put(groupId, term);
        localStartingGroupIds.add(groupId);
        publishChange(groupId);
    }

    /** Announces that the local leader now takes input, so that no sender has to poll for that. */
    public void announceEstablishment(int groupId) {
        localStartingGroupIds.remove(groupId);
        publishChange(groupId);
    }

    public void withdrawLeadership(int groupId) {
        localTerms.remove(groupId);
        localStartingGroupIds.remove(groupId);
        publishChange(groupId);
    }

    long getVersion() {
        return version;
    }

    Announcement createAnnouncement() {
        var announcement = Announcement.newBuilder().setVersion(version).addAllSeeds(recovery.getSeeds());
        for (Int2LongMap.Entry entry : localTerms.int2LongEntrySet()) {
            announcement.addGroups(LedGroup.newBuilder()
                    .setGroupId(entry.getIntKey())
                    .setTerm(entry.getLongValue())
                    .setStarting(localStartingGroupIds.contains(entry.getIntKey())));
        }
        return announcement.build();
    }

    /** Returns whether the led groups or their terms changed. */
    boolean replaceAnnouncement(Peer peer, Announcement announcement) {
        recovery.addSeeds(announcement.getSeedsList());
        Int2LongMap previousTerms = peer.ledTerms;
        peer.announcementVersion = announcement.getVersion();
        peer.ledTerms = new Int2LongOpenHashMap(announcement.getGroupsCount());
        peer.startingGroupIds.clear();
        for (LedGroup group : announcement.getGroupsList()) {
            peer.ledTerms.put(group.getGroupId(), group.getTerm());
            if (group.getStarting()) {
                peer.startingGroupIds.add(group.getGroupId());
            }
        }
        previousTerms.keySet().forEach(this::resolveLeader);
        resolveClaims(peer);
        return !previousTerms.equals(peer.ledTerms);
    }

    /** Resolves the leader of each group that {@code peer} claims. */
    void resolveClaims(Peer peer) {
        peer.ledTerms.keySet().forEach(this::resolveLeader);
    }

    private void publishChange(int groupId) {
        resolveLeader(groupId);
        sendAnnouncement();
    }

    public void sendAnnouncement() {
        version++;
        for (Peer peer : peers.getPeers()) {
            if (peer.intervalTicks > 0) {
                outbox.sendHeartbeat(peer);
            }
        }
    }

    private void resolveLeader(int groupId) {
        long term = localTerms.get(groupId);
        String nodeId = localNodeId;
        boolean starting = localStartingGroupIds.contains(groupId);
        for (Peer peer : peers.getPeers()) {
            if (peer.leadsGroup(groupId, term + 1)) {
                term = peer.ledTerms.get(groupId);
                nodeId = peer.getNodeId();
                starting = peer.startingGroupIds.contains(groupId);
            }
        }
        Claim claim = term == 0 ? null : new Claim(nodeId, term, starting);
        Claim previousClaim = claim == null ? leaders.remove(groupId) : leaders.put(groupId, claim);
        if (!Objects.equals(claim, previousClaim)) {
            changedGroupIds.add(groupId);
            notificationTask.requestRun();
        }
    }

    private void notifyListeners() {
        while (!changedGroupIds.isEmpty()) {
            int groupId = changedGroupIds.removeFirst();
            for (int i = 0; i < listeners.size(); i++) {
                listeners.get(i).accept(groupId);
            }
        }
    }
}
