package io.callswitch.replication.peer;

import io.callswitch.replication.ReplicationSettings.Timing;
import io.callswitch.replication.proto.Announcement;
import io.callswitch.replication.proto.GroupMember;
import io.callswitch.replication.proto.Heartbeat;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Node-level heartbeats and failure detection. Voters of a common group exchange a heartbeat on every tick, and all
 * other nodes less often. Each side requests an interval, and both use the shorter one. Each peer has a
 * {@link FailureDetector}, which runs on the {@link TickClock}.
 *
 * <p>A voter's timeout may mean that this node or its site is cut off. The node then requests fast heartbeats from all others for a
 * second, so that it knows the extent of the failure one short timeout later.
 */
public final class Liveness implements Network.ConnectionListener {
    private static final Logger LOGGER = LoggerFactory.getLogger(Liveness.class);

    /** The slow interval grows with the cluster, which keeps the cost of an idle node constant. */
    private static final int MAX_SLOW_HEARTBEATS_PER_TICK = 8;

    private static final int FAST_TICKS_AFTER_TIMEOUT = 12;

    private final String localNodeId;
    private final Scheduler scheduler;
    private final Timing timing;
    private final TickClock clock;
    private final PeerTable peers;
    private final PeerOutbox outbox;
    private final LeaderDirectory directory;
    private final Runnable changeListener;
    private final long incarnation;
    private long sequence;
    private int slowIntervalTicks;
    private int remainingFastTicks;
    private long timeoutCount;
    private Scheduler.@Nullable Timer deadlineTimer;

    /** A local group. Time-critical learners exchange heartbeats with the voters as often as those do. */
    public record Group(List<GroupMember> members, boolean hasTimeCriticalLearners) {}

    Liveness(
            Environment environment,
            Timing timing,
            PeerTable peers,
            PeerOutbox outbox,
            LeaderDirectory directory,
            Runnable changeListener) {
        this.localNodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.timing = timing;
        this.clock = new TickClock(scheduler, timing.tickMicros());
        this.peers = peers;
        this.outbox = outbox;
        this.directory = directory;
        this.changeListener = changeListener;
        this.incarnation = environment.scheduler().getRandom().nextLong() | 1;
        this.slowIntervalTicks = timing.slowHeartbeatTicks();
        environment.metrics().registerCounter("peer_timeouts", "Peers whose heartbeats timed out.", () -> timeoutCount);
        environment
                .metrics()
                .registerGauge(
                        "peer_timeout_seconds",
                        "The longest current timeout of another voter.",
                        this::getMaxVoterTimeoutSeconds);
    }

    public void setClusterNodes(Collection<String> nodeIds) {
        slowIntervalTicks = Math.max(timing.slowHeartbeatTicks(), nodeIds.size() / MAX_SLOW_HEARTBEATS_PER_TICK);
        peers.getPeers().forEach(peer -> peer.clusterNode = false);
        for (String nodeId : nodeIds) {
            if (!nodeId.equals(localNodeId)) {
                peers.getOrAddPeer(nodeId).clusterNode = true;
            }
        }
        peers.getPeers().forEach(this::updateInterval);
    }

    /** Sets the members of each local group. */
    public void setGroupMembers(List<Group> groups) {
        for (Peer peer : peers.getPeers()) {
            peer.needsFastHeartbeats = false;
            peer.voter = false;
            peer.memberStorageIds.clear();
        }
        for (Group group : groups) {
            List<GroupMember> members = group.members();
            boolean localVoter = members.stream()
                    .anyMatch(member -> member.getVoter() && member.getNodeId().equals(localNodeId));
            for (GroupMember member : members) {
                if (!member.getNodeId().equals(localNodeId)) {
                    Peer peer = peers.getOrAddPeer(member.getNodeId());
                    peer.memberStorageIds.add(member.getStorageId());
                    peer.voter |= member.getVoter();
                    peer.needsFastHeartbeats |= group.hasTimeCriticalLearners()
                            ? localVoter || member.getVoter()
                            : localVoter && member.getVoter();
                }
            }
        }
        peers.getPeers().forEach(this::updateInterval);
    }

    public List<String> getVoterIds() {
        return peers.getPeers().stream()
                .filter(peer -> peer.voter)
                .map(Peer::getNodeId)
                .toList();
    }

    /** Returns whether a reachable peer has a group that lists this node under an earlier storage id. */
    public boolean isReplacementPending() {
        return peers.getPeers().stream().anyMatch(peer -> peer.reachable && peer.replacementPending);
    }

    /** Takes the report of another voter that it has lost {@code peer}. The peer may be unreachable when this returns. */
    public void suspectPeer(Peer peer) {
        peer.detector.recordSuspicion();
        checkDeadlines();
    }

    @Override
    public void onConnected(String peerId) {
        Peer peer = peers.findPeer(peerId);
        if (peer != null) {
            outbox.sendHeartbeat(peer);
        }
    }

    @Override
    public void onDisconnected(String peerId) {
        Peer peer = peers.findPeer(peerId);
        if (peer != null) {
            markUnreachable(peer);
        }
    }

    void onTick() {
        clock.onTick();
        if (remainingFastTicks > 0 && --remainingFastTicks == 0) {
            peers.getPeers().forEach(this::updateInterval);
        }
        checkDeadlines();
        for (Peer peer : peers.getPeers()) {
            if (peer.intervalTicks > 0 && --peer.ticksUntilHeartbeat <= 0) {
                peer.ticksUntilHeartbeat = peer.intervalTicks;
                outbox.sendHeartbeat(peer);
            }
        }
    }

    void onBatchReceived(Peer peer) {
        peer.detector.recordMessage(clock.getMicros());
    }

    Heartbeat.Builder createHeartbeat(Peer peer) {
        int currentStorageIdCount = peer.memberStorageIds.contains(peer.storageId) ? 1 : 0;
        var heartbeat = Heartbeat.newBuilder()
                .setIncarnation(incarnation)
                .setSequence(++sequence)
                .setAcknowledgedIncarnation(peer.hasRecentHeartbeat ? peer.incarnation : 0)
                .setRequestedIntervalTicks(getRequiredIntervalTicks(peer))
                .setReceivedAnnouncementVersion(peer.announcementVersion)
                .setReplacementPending(peer.memberStorageIds.size() > currentStorageIdCount);
        if (peer.confirmedAnnouncementVersion != directory.getVersion()) {
            heartbeat.setAnnouncement(directory.createAnnouncement());
        }
        peer.roundTrip.addTimes(heartbeat, scheduler.getMonotonicMicros());
        return heartbeat;
    }

    boolean acknowledgesLocalNode(Heartbeat heartbeat) {
        return heartbeat.getAcknowledgedIncarnation() == incarnation;
    }

    /** Returns whether the heartbeat is the peer's latest and acknowledges this process's {@code incarnation}. */
    boolean handleHeartbeat(Peer peer, long storageId, Heartbeat heartbeat) {
        boolean restarted = heartbeat.getIncarnation() != peer.incarnation;
        if (!restarted && heartbeat.getSequence() <= peer.heartbeatSequence) {
            return false;
        }
        boolean changed = restarted || storageId != peer.storageId;
        if (changed) {
            peer.incarnation = heartbeat.getIncarnation();
            peer.storageId = storageId;
            peer.hasRecentHeartbeat = false;
            peer.reachable = false;
            outbox.discardMessages(peer);
            directory.replaceAnnouncement(peer, Announcement.getDefaultInstance());
        }
        if (changed) {
            peer.detector = new FailureDetector(clock.getMicros());
        } else if (peer.intervalTicks > 0) {
            peer.detector.recordHeartbeat(getIntervalMicros(peer), clock.getMicros());
        }
        if (!peer.hasRecentHeartbeat) {
            peer.detector.restartTimeout(clock.getMicros());
            outbox.sendHeartbeat(peer);
        }
        peer.hasRecentHeartbeat = true;
        peer.heartbeatSequence = heartbeat.getSequence();
        peer.started = heartbeat.getStarted();
        peer.requestedIntervalTicks = heartbeat.getRequestedIntervalTicks();
        peer.replacementPending = heartbeat.getReplacementPending();
        peer.acknowledgesLocalNode = acknowledgesLocalNode(heartbeat);
        peer.roundTrip.handleHeartbeat(heartbeat, peer.acknowledgesLocalNode, scheduler.getMonotonicMicros());
        peer.confirmedAnnouncementVersion = peer.acknowledgesLocalNode ? heartbeat.getReceivedAnnouncementVersion() : 0;
        if (heartbeat.getAnnouncement().getVersion() > peer.announcementVersion) {
            changed |= directory.replaceAnnouncement(peer, heartbeat.getAnnouncement());
        }
        updateInterval(peer);
        if (updateReachability(peer) || changed) {
            changeListener.run();
        }
        return peer.acknowledgesLocalNode;
    }

    /** Times out the peers whose deadlines have passed, and runs again at a deadline that precedes the next tick. */
    private void checkDeadlines() {
        long nowMicros = clock.getMicros();
        long nextDeadlineMicros = clock.getLimitMicros();
        for (Peer peer : peers.getPeers()) {
            if (!peer.hasRecentHeartbeat) {
                continue;
            }
            long deadlineMicros = peer.detector.getDeadlineMicros(getIntervalMicros(peer));
            if (deadlineMicros > nowMicros) {
                nextDeadlineMicros = Math.min(nextDeadlineMicros, deadlineMicros);
            } else {
                timeoutCount++;
                LOGGER.warn(
                        "{} has received no heartbeat from {} for {} ms",
                        localNodeId,
                        peer.getNodeId(),
                        peer.detector.getTimeoutMicros(getIntervalMicros(peer)) / 1000);
                markUnreachable(peer);
                if (peer.needsFastHeartbeats && remainingFastTicks == 0) {
                    remainingFastTicks = FAST_TICKS_AFTER_TIMEOUT;
                    peers.getPeers().forEach(this::updateInterval);
                }
            }
        }
        if (deadlineTimer != null) {
            deadlineTimer.cancel();
        }
        deadlineTimer = nextDeadlineMicros < clock.getLimitMicros()
                ? scheduler.schedule(nextDeadlineMicros - nowMicros, this::checkDeadlines)
                : null;
    }

    private long getIntervalMicros(Peer peer) {
        return Math.max(1, peer.intervalTicks) * timing.tickMicros();
    }

    private double getMaxVoterTimeoutSeconds() {
        return peers.getPeers().stream()
                        .filter(peer -> peer.reachable && peer.needsFastHeartbeats)
                        .mapToLong(peer -> peer.detector.getTimeoutMicros(getIntervalMicros(peer)))
                        .max()
                        .orElse(0)
                / 1e6;
    }

    private void markUnreachable(Peer peer) {
        peer.hasRecentHeartbeat = false;
        outbox.sendHeartbeat(peer);
        updateInterval(peer);
        if (updateReachability(peer)) {
            changeListener.run();
        }
    }

    /** Returns whether the reachability changed. */
    private boolean updateReachability(Peer peer) {
        boolean reachable = peer.hasRecentHeartbeat && peer.acknowledgesLocalNode && peer.started;
        if (reachable == peer.reachable) {
            return false;
        }
        peer.reachable = reachable;
        if (reachable) {
            peer.sessionNumber++;
        }
        directory.resolveClaims(peer);
        return true;
    }

    private int getRequiredIntervalTicks(Peer peer) {
        if (peer.needsFastHeartbeats || (remainingFastTicks > 0 && peer.clusterNode)) {
            return 1;
        }
        return peer.clusterNode || !peer.memberStorageIds.isEmpty() ? slowIntervalTicks : 0;
    }

    private void updateInterval(Peer peer) {
        int required = getRequiredIntervalTicks(peer);
        int requested = peer.hasRecentHeartbeat ? peer.requestedIntervalTicks : 0;
        int intervalTicks = required == 0 || requested == 0 ? required + requested : Math.min(required, requested);
        if (intervalTicks != peer.intervalTicks && intervalTicks > 0) {
            // The peer has not learned the new interval yet, so its timeout restarts.
            peer.detector.restartTimeout(clock.getMicros());
            // The offset spreads the slow heartbeats over the ticks of their interval.
            peer.ticksUntilHeartbeat = 1 + Math.floorMod(peer.getNodeId().hashCode(), intervalTicks);
            outbox.sendHeartbeat(peer);
        }
        peer.intervalTicks = intervalTicks;
    }
}
