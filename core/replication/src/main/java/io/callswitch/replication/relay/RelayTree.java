package io.callswitch.replication.relay;

import io.callswitch.protocol.Sites;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.RelayPlan;
import io.callswitch.replication.raft.GroupContext;
import io.callswitch.replication.raft.Relaying;
import io.callswitch.replication.raft.Replicator;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's plan of which member sends the log to each learner. Every member gets as many learners as its link
 * carries at the recent rate of the log, nearest to the leader first. See {@code journal/decisions/feed-replication.md}.
 */
final class RelayTree implements Relaying.Router {
    private static final int RATE_WINDOW_TICKS = 5;

    /** The fan-out follows the highest rate of this many windows, so that routes seldom change. */
    private static final int RATE_WINDOW_COUNT = 10;

    /** Voters serve no consumers at the rates at which this applies, and it halves the depth of the tree. */
    private static final int MIN_VOTER_FAN_OUT = 2;

    /** A voter that was behind relays again only after keeping up for this long. */
    private static final int VOTER_RECOVERY_TICKS = 20;

    /** A relay counts as slow if two of its learners fall behind within this time. A slow voter then does not relay for as long. */
    private static final int SLOW_RELAY_TICKS = 100;

    private static final long MICROS_PER_SECOND = 1_000_000;

    private final GroupContext group;
    private final LongSupplier replicatedIndex;
    private final long maxBytesPerWindow;
    private final ArrayDeque<Long> recentWindowBytes = new ArrayDeque<>();

    /** A route's index is its priority for a source near the leader. */
    private final List<LearnerRoute> routes = new ArrayList<>();

    /** The voters that are or recently were behind, and the ticks until each may relay again. */
    private final Map<Replicator, Integer> recoveryTicksByVoter = new HashMap<>();

    private final Map<Replicator, SlowLearner> slowLearnersByRelay = new HashMap<>();
    private List<Replicator> voters = List.of();
    private long tickCount;
    private long windowBytes;
    private int windowTicks;
    private boolean relaying;
    private boolean hasRelayed;

    private record SlowLearner(LearnerRoute route, long tickCount) {}

    /** A member that can serve more learners. {@code relay} is null for the leader. */
    private static final class Source {
        final @Nullable Replicator relay;
        int freeCount;

        Source(@Nullable Replicator relay, int freeCount) {
            this.relay = relay;
            this.freeCount = freeCount;
        }
    }

    RelayTree(GroupContext group, LongSupplier replicatedIndex, boolean previouslyRelayed) {
        this.replicatedIndex = replicatedIndex;
        this.group = group;
        this.maxBytesPerWindow = group.getNode().settings.flow().maxFanOutBytesPerSecond()
                * RATE_WINDOW_TICKS
                * group.getNode().settings.timing().tickMicros()
                / MICROS_PER_SECOND;
        // Until the rate is measured, the previous leader's need for relays is the only sign of it.
        recentWindowBytes.add(previouslyRelayed ? maxBytesPerWindow : 0);
    }

    @Override
    public void setMembers(List<Replicator> members, List<Replicator> newVoters) {
        voters = newVoters;
        recoveryTicksByVoter.keySet().retainAll(voters);
        slowLearnersByRelay.clear();
        List<Replicator> learners = new ArrayList<>(members);
        learners.removeAll(voters);
        routes.removeIf(route -> !learners.contains(route.getLearner()));
        routes.forEach(route -> learners.remove(route.getLearner()));
        learners.forEach(learner -> routes.add(new LearnerRoute(group.getNode(), learner)));
        voters.forEach(voter -> voter.setRelayed(false));
        assignRelays();
    }

    @Override
    public void addProposedBytes(int byteCount) {
        windowBytes += byteCount;
    }

    @Override
    public void onRelayStalled(Replicator learner) {
        routes.stream().filter(route -> route.getLearner().equals(learner)).forEach(LearnerRoute::onRelayStalled);
    }

    @Override
    public boolean onTick(long dueIndex) {
        if (routes.isEmpty()) {
            windowBytes = 0;
            return false;
        }
        if (++windowTicks == RATE_WINDOW_TICKS) {
            closeWindow();
        }
        tickCount++;
        findLateVoters(dueIndex);
        List<LearnerRoute> slowRoutes = new ArrayList<>();
        for (LearnerRoute route : routes) {
            if (route.onTick(dueIndex, voters)) {
                slowRoutes.add(route);
            }
        }
        slowRoutes.forEach(route -> demoteLearnerOrRelay(route, dueIndex));
        assignRelays();
        return relaying;
    }

    private void findLateVoters(long dueIndex) {
        for (Replicator voter : voters) {
            if (voter.getMatchIndex() < dueIndex) {
                recoveryTicksByVoter.merge(voter, VOTER_RECOVERY_TICKS, Math::max);
            } else {
                recoveryTicksByVoter.computeIfPresent(voter, (_, ticks) -> ticks == 1 ? null : ticks - 1);
            }
        }
    }

    /** A relay that receives quickly may still send slowly. One late learner does not show which end is at fault, but a second one does. */
    private void demoteLearnerOrRelay(LearnerRoute route, long dueIndex) {
        Replicator relay = route.getRelay();
        SlowLearner previous = relay == null || !route.canRelay() || route.isStalled()
                ? null
                : slowLearnersByRelay.put(relay, new SlowLearner(route, tickCount));
        if (relay == null
                || previous == null
                || previous.route().equals(route)
                || tickCount - previous.tickCount() > SLOW_RELAY_TICKS) {
            demoteRoute(route, dueIndex);
        } else if (!voters.contains(relay)) {
            routes.sort(Comparator.comparing(candidate -> candidate.getLearner().equals(relay)));
        } else if (recoveryTicksByVoter.isEmpty()) {
            // With no other voter to relay, the leader's own link would have to carry the copy.
            recoveryTicksByVoter.put(relay, SLOW_RELAY_TICKS);
        }
    }

    /** Swaps the route with the last of the most advanced ones after it, so that few learners change their relay. */
    private void demoteRoute(LearnerRoute route, long dueIndex) {
        int index = routes.indexOf(route);
        int bestIndex = index;
        long bestMatchIndex = route.getLearner().getMatchIndex();
        for (int i = index + 1; i < routes.size(); i++) {
            Replicator candidate = routes.get(i).getLearner();
            if (candidate.canRelay() && candidate.getMatchIndex() >= bestMatchIndex) {
                bestIndex = i;
                bestMatchIndex = Math.min(candidate.getMatchIndex(), dueIndex);
            }
        }
        Collections.swap(routes, index, bestIndex);
    }

    private void closeWindow() {
        recentWindowBytes.add(windowBytes);
        if (recentWindowBytes.size() > RATE_WINDOW_COUNT) {
            recentWindowBytes.remove();
        }
        windowBytes = 0;
        windowTicks = 0;
    }

    private void assignRelays() {
        long copyCount = maxBytesPerWindow / Math.max(1, Collections.max(recentWindowBytes));
        int fanOut = Integer.highestOneBit(Math.clamp(copyCount, 1, Integer.MAX_VALUE));
        int voterFanOut = Math.max(MIN_VOTER_FAN_OUT, fanOut);
        var leader = new Source(null, voterFanOut);
        List<Source> sources = new ArrayList<>(List.of(leader));
        for (Replicator voter : voters) {
            if (voter.canRelay()) {
                leader.freeCount--;
                if (!recoveryTicksByVoter.containsKey(voter)) {
                    sources.add(new Source(voter, voterFanOut));
                }
            }
        }
        relaying = false;
        for (LearnerRoute route : routes) {
            if (route.canRelay()) {
                assignRelay(route, sources);
                // A learner leaves half of its link to consumers.
                sources.add(new Source(route.getLearner(), Math.max(1, fanOut / 2)));
            }
        }
        for (LearnerRoute route : routes) {
            if (route.getLearner().isReachable() && !route.canRelay()) {
                assignRelay(route, sources);
            }
        }
        hasRelayed |= relaying;
        if (hasRelayed) {
            sendPlans();
        }
    }

    private void sendPlans() {
        var plan = RelayPlan.newBuilder();
        if (relaying) {
            plan.setReplicatedIndex(replicatedIndex.getAsLong());
        }
        voters.forEach(voter -> sendPlan(voter, plan));
        routes.forEach(route -> sendPlan(route.getLearner(), plan.setRelayId(route.getRelayId())));
    }

    private void sendPlan(Replicator member, RelayPlan.Builder plan) {
        if (member.isReachable()) {
            group.sendMessage(member.getPeer(), GroupMessage.newBuilder().setRelayPlan(plan));
        }
    }

    /** Of the sources near the learner, or else of all, takes the first with room, or the least overloaded one that is farthest from the leader. */
    private void assignRelay(LearnerRoute route, List<Source> allSources) {
        List<Source> nearSources = allSources.stream()
                .filter(source -> isNear(source, route) && !route.hasFailedWith(source.relay))
                .toList();
        List<Source> sources = nearSources.isEmpty() ? allSources : nearSources;
        Source best = sources.getFirst();
        for (Source source : sources) {
            if (best.freeCount <= 0 && source.freeCount >= best.freeCount && !route.hasFailedWith(source.relay)) {
                best = source;
            }
        }
        best.freeCount--;
        relaying |= best.relay != null;
        route.setRelay(best.relay);
    }

    /**
     * A voter in a distant site knows of a commit before the leader does, so its site's learners get each entry a round trip earlier from it,
     * and the entry crosses the long link once. Any route is safe, since a relay sends only committed entries.
     */
    private boolean isNear(Source source, LearnerRoute route) {
        Sites sites = group.getNode().peers.getSites();
        String learnerId = route.getLearner().getPeer().getNodeId();
        String relayId = source.relay == null ? null : source.relay.getPeer().getNodeId();
        return sites.isDistant(learnerId)
                ? sites.isInSiteOf(learnerId, relayId)
                : relayId == null || !sites.isDistant(relayId);
    }
}
