package io.callswitch.transport;

import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * Delays a node's sync until its peers' entries of the same round have arrived, so that one sync covers them all.
 *
 * <p>A round's output to a follower ends with a {@link RoundMarker}, in which a busy node also announces its next round.
 * If the round has sent requests to that peer, the marker asks it to release their entries at once, and the sync waits
 * for those too. So a forwarded command, or the lock of a join, commits in the round that read it. If the peer has
 * other replicas, only a join's lock is released early, and two of them sync it separately. Every wait is shorter than the
 * interval, and no guarantee depends on a marker.
 */
public final class RoundBarrier {
    /** A node announces its next round to a peer that has had entries in this many consecutive rounds. */
    private static final int MIN_CONSECUTIVE_ROUND_COUNT = 3;

    private static final int TIMEOUTS_PER_INTERVAL = 3;

    private final RoundClock clock;
    private final RoundPacer pacer;
    private final List<Link> activeLinks = new ArrayList<>();
    private Phase phase = Phase.BETWEEN_ROUNDS;
    private boolean releaseRequested;
    private boolean separateSyncRequested;

    /** The nominal time of the latest round, of any node, that has ended since the previous sync. */
    private long pendingRoundTime;

    private long deadlineMicros = CycleLoop.NO_DEADLINE;

    enum Phase {
        BETWEEN_ROUNDS,
        READING,
        RELEASING
    }

    RoundBarrier(RoundClock clock, RoundPacer pacer) {
        this.clock = clock;
        this.pacer = pacer;
    }

    /** Creates the state of one connection to another node. */
    public Link createLink(Consumer<RoundMarker> sender) {
        return new Link(sender);
    }

    void setPhase(Phase phase) {
        this.phase = phase;
    }

    /** Returns the monotonic time at which {@link #tryPass} must be called again. */
    long getDeadlineMicros() {
        return deadlineMicros;
    }

    /** Returns whether a peer waits for the entries of its requests, and the local round that they belong to has ended. */
    boolean needsLateRelease() {
        return releaseRequested && !isPending(pacer.getNextRoundTime());
    }

    /** Sends the markers that follow the entries of a round, or of a late release. */
    void sendMarkers(boolean late) {
        if (!late) {

            addEndedRound(pacer.getRoundTime());
        }
        for (int index = activeLinks.size() - 1; index >= 0; index--) {
            Link link = activeLinks.get(index);
            link.sendMarker(late);
            if (link.consecutiveRoundCount == 0 && link.announcedRoundTime == 0) {
                link.active = false;
                activeLinks.remove(index);
            }
        }
        phase = Phase.BETWEEN_ROUNDS;
        releaseRequested = false;
        separateSyncRequested = false;
    }

    /** Returns whether a sync needs no round. A paced thread syncs only after one, its own or a peer's. */
    boolean isOpen() {
        return deadlineMicros == CycleLoop.NO_DEADLINE && !pacer.isPaced();
    }

    /** Returns whether the sync may start now, and if so, starts to collect the rounds of the next one. */
    boolean tryPass() {
        if (deadlineMicros == CycleLoop.NO_DEADLINE) {
            return isOpen();
        }
        if (isWaiting() && clock.getMonotonicMicros() < deadlineMicros) {
            return false;
        }
        deadlineMicros = CycleLoop.NO_DEADLINE;
        pendingRoundTime = 0;
        activeLinks.forEach(link -> link.awaitsRelease = false);
        return true;
    }

    private boolean isWaiting() {
        for (Link link : activeLinks) {
            if (link.awaitsRelease || isPending(link.announcedRoundTime)) {
                return true;
            }
        }
        return isPending(pacer.getNextRoundTime());
    }

    private boolean isPending(long roundTime) {
        return roundTime != 0 && roundTime >= pendingRoundTime && roundTime < pendingRoundTime + getTimeoutMicros();
    }

    private void addEndedRound(long roundTime) {
        pendingRoundTime = Math.max(pendingRoundTime, roundTime);
        deadlineMicros = Math.min(deadlineMicros, clock.getMonotonicMicros() + getTimeoutMicros());
    }

    private long getTimeoutMicros() {
        return clock.getIntervalMicros() / TIMEOUTS_PER_INTERVAL;
    }

    /** What this node and one peer have told each other about their rounds. */
    public final class Link {
        private final Consumer<RoundMarker> sender;
        private boolean active;

        // The local rounds.
        private boolean hasEntries;
        private boolean hasRequests;
        private int consecutiveRoundCount;
        private boolean nextRoundAnnounced;
        private boolean owesRelease;

        // The peer's rounds.
        private long announcedRoundTime;
        private boolean awaitsRelease;

        private Link(Consumer<RoundMarker> sender) {
            this.sender = sender;
        }

        public void onReplicationSent() {
            if (phase == Phase.RELEASING) {
                hasEntries = true;
                activate();
            }
        }

        /** Called for a message for which the peer may propose entries. */
        public void onRequestSent() {
            if (announcedRoundTime != 0) {
                onUrgentRequestSent();
            }
        }

        /** Called for a request whose entries are worth a sync of their own. */
        public void onUrgentRequestSent() {
            if (phase == Phase.READING) {
                hasRequests = true;
                activate();
            }
        }

        public void onMarkerReceived(RoundMarker marker) {
            activate();
            awaitsRelease &= !marker.released();
            owesRelease |= marker.awaitsRelease();
            releaseRequested |= marker.requestsRelease();
            separateSyncRequested |= marker.requestsRelease() && !marker.awaitsRelease();
            if (marker.roundTime() != 0) {
                announcedRoundTime = marker.nextRoundTime();
                addEndedRound(marker.roundTime());
            }
        }

        public void onClosed() {
            announcedRoundTime = 0;
            awaitsRelease = false;
        }

        private void activate() {
            if (!active) {
                active = true;
                activeLinks.add(this);
            }
        }

        private void sendMarker(boolean late) {
            boolean startsSync =
                    late ? hasEntries && separateSyncRequested : hasEntries || nextRoundAnnounced || hasRequests;
            if (!late) {
                consecutiveRoundCount =
                        hasEntries ? Math.min(consecutiveRoundCount + 1, MIN_CONSECUTIVE_ROUND_COUNT) : 0;
                nextRoundAnnounced = consecutiveRoundCount == MIN_CONSECUTIVE_ROUND_COUNT;
            }
            if (startsSync) {
                // The leader and one follower are a majority. If that follower fails, the next round commits the lock.
                separateSyncRequested = false;
                // A distant peer's latest marker is from an earlier round, and its release would come after the
                // timeout.
                boolean awaits = hasRequests && announcedRoundTime != 0 && announcedRoundTime >= pacer.getRoundTime();
                awaitsRelease |= awaits;
                sender.accept(new RoundMarker(
                        pacer.getRoundTime(),
                        nextRoundAnnounced ? pacer.getNextRoundTime() : 0,
                        hasRequests,
                        awaits,
                        owesRelease));
            } else if (owesRelease) {
                sender.accept(RoundMarker.RELEASED);
            }
            hasEntries = false;
            hasRequests = false;
            owesRelease = false;
        }
    }
}
