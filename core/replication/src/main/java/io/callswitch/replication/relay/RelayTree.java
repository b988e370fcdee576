package io.callswitch.replication.relay;

import io.callswitch.protocol.Sites;
import io.callswitch.replication.proto.GroupMessage;
import io.callswitch.replication.proto.RelayPlan;
import io.callswitch.replication.raft.Counter;
import io.callswitch.replication.raft.GroupContext;
import io.callswitch.replication.raft.Relaying;
import io.callswitch.replication.raft.Replicator;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.TokenBucket;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * The leader's plan of which member sends the log to each learner. Every member gets as many learners as its link carries, nearest to the
 * leader first. A relay that the {@link DelayMonitor} finds slow is swapped with a leaf, so an overload never adds a copy to any link.
 * See {@code journal/decisions/slow-relays.md}.
 */
final class RelayTree implements Relaying.Router {
    /** Each swap repeats the entries in flight. Where every hop is slow, each relay in turn looks slower than the leaves. */
    private static final int MAX_SWAP_BURST = 6;

    private static final long SWAP_INTERVAL_MICROS = 2_000_000;

    /** The relays that are behind are replaced in any case, but more slowly than a slow sender above them is detected. */
    private static final long LATE_SWAP_INTERVAL_MICROS = 200_000;

    private final GroupContext group;
    private final TokenBucket lateSwaps = new TokenBucket(MAX_SWAP_BURST, LATE_SWAP_INTERVAL_MICROS);
    private final TokenBucket swaps = new TokenBucket(MAX_SWAP_BURST, SWAP_INTERVAL_MICROS);
    private final LongSupplier replicatedIndex;
    private final FanOutLimit fanOut;
    private final DelayMonitor monitor;
    private final List<MemberDelay> voters = new ArrayList<>();
    private final Set<MemberDelay> slowVoters = new HashSet<>();

    /** A route's index is its priority for a source near the leader. */
    private final List<LearnerRoute> routes = new ArrayList<>();

    private Scheduler.@Nullable Timer checkTimer;
    private boolean relaying;
    private boolean hasRelayed;

    /** A member that can serve more learners. {@code relay} is null for the leader. */
    private static final class Source {
        final @Nullable MemberDelay relay;
        int freeCount;

        Source(@Nullable MemberDelay relay, int freeCount) {
            this.relay = relay;
            this.freeCount = freeCount;
        }
    }

    RelayTree(GroupContext group, LongSupplier replicatedIndex, boolean previouslyRelayed) {
        this.replicatedIndex = replicatedIndex;
        this.group = group;
        this.fanOut = new FanOutLimit(group.getNode().settings, previouslyRelayed);
        this.monitor = new DelayMonitor(group);
    }

    @Override
    public void setMembers(List<Replicator> members, List<Replicator> newVoters) {
        voters.clear();
        slowVoters.clear();
        for (Replicator voter : newVoters) {
            voters.add(new MemberDelay(voter));
            voter.setRelayed(false);
        }
        List<Replicator> learners = new ArrayList<>(members);
        learners.removeAll(newVoters);
        routes.removeIf(route -> !learners.contains(route.getLearner()));
        routes.forEach(route -> learners.remove(route.getLearner()));
        learners.forEach(learner -> routes.add(new LearnerRoute(learner)));
        assignRelays();
        sendAllPlans();
    }

    @Override
    public void addProposedBytes(int byteCount) {
        if (!routes.isEmpty()) {
            fanOut.addProposedBytes(byteCount);
            scheduleCheck();
        }
    }

    @Override
    public void onRelayStalled(Replicator learner) {
        routes.stream().filter(route -> route.getLearner().equals(learner)).forEach(LearnerRoute::onRelayStalled);
    }

    @Override
    public boolean onTick() {
        if (routes.isEmpty()) {
            return false;
        }
        fanOut.onTick();
        for (LearnerRoute route : routes) {
            if (route.onTick()) {
                group.getNode().incrementCounter(Counter.RELAY_TIMEOUTS);
            }
        }
        assignRelays();
        sendAllPlans();
        scheduleCheck();
        return relaying;
    }

    @Override
    public void close() {
        if (checkTimer != null) {
            checkTimer.cancel();
        }
    }

    private void scheduleCheck() {
        if (relaying && checkTimer == null) {
            checkTimer = group.getNode().scheduler.schedule(DelayMonitor.CHECK_INTERVAL_MICROS, this::checkRelays);
        }
    }

    private void checkRelays() {
        checkTimer = null;
        boolean behind = monitor.checkMembers(voters, routes);
        if (updateSlowVoters() || replaceSlowRelay() || replaceLateRelay()) {
            assignRelays().forEach(this::sendPlan);
        }
        if (behind && relaying) {
            scheduleCheck();
        } else {
            monitor.stopChecks();
        }
    }

    /** The fastest voter always relays, or the leader's own link would have to carry the copy. Returns whether the set has changed. */
    private boolean updateSlowVoters() {
        double bestScore = voters.stream()
                .filter(voter -> voter.getMember().canRelay())
                .mapToDouble(MemberDelay::getScore)
                .min()
                .orElse(Double.POSITIVE_INFINITY);
        boolean changed = slowVoters.removeIf(voter -> voter.isAsFastAs(bestScore));
        for (MemberDelay voter : voters) {
            if (voter.isSlowerThan(bestScore) && slowVoters.add(voter) && isRelay(voter)) {
                group.getNode().incrementCounter(Counter.RELAY_TIMEOUTS);
                moveSubtreeToEnd(voter);
                changed = true;
            }
        }
        return changed;
    }

    /** Swaps the first slow relay with the fastest leaf of its site, so that only four learners change their relay. */
    private boolean replaceSlowRelay() {
        for (LearnerRoute route : routes) {
            if (route.getDelay().isSlowerThan(0) && isRelay(route.getDelay())) {
                LearnerRoute leaf = routes.reversed().stream()
                        .filter(candidate -> canReplace(candidate, route))
                        .min(Comparator.comparingDouble(
                                candidate -> candidate.getDelay().getScore()))
                        .orElse(null);
                if (leaf != null
                        && route.getDelay().isSlowerThan(leaf.getDelay().getScore())
                        && swaps.tryAcquire(group.getNode().scheduler.getMonotonicMicros())) {
                    swapRoutes(route, leaf);
                    return true;
                }
            }
        }
        return false;
    }

    /**
     * Swaps the first relay that is far behind a leaf of its site with that leaf, whatever their scores are. Scores cannot find it when many
     * members are slow, and no learner can pass its relay. The routes are ordered by depth, so the leaf gets a source that is not late.
     */
    private boolean replaceLateRelay() {
        for (LearnerRoute route : routes) {
            LearnerRoute leaf = routes.stream()
                    .filter(candidate -> candidate.getDelay().isFarAhead(route.getDelay())
                            && isRelay(route.getDelay())
                            && canReplace(candidate, route))
                    .min(Comparator.comparingDouble(
                            candidate -> candidate.getDelay().getScore()))
                    .orElse(null);
            if (leaf != null && lateSwaps.tryAcquire(group.getNode().scheduler.getMonotonicMicros())) {
                swapRoutes(route, leaf);
                return true;
            }
        }
        return false;
    }

    private void swapRoutes(LearnerRoute relay, LearnerRoute leaf) {
        group.getNode().incrementCounter(Counter.RELAY_TIMEOUTS);
        Collections.swap(routes, routes.indexOf(relay), routes.indexOf(leaf));
    }

    private boolean canReplace(LearnerRoute candidate, LearnerRoute relay) {
        return candidate.getLearner().isReachable()
                && routes.indexOf(candidate) > routes.indexOf(relay)
                && !candidate.getDelay().isFarBehind(relay.getDelay())
                && !isRelay(candidate.getDelay())
                && isNear(candidate.getDelay(), relay);
    }

    private boolean isRelay(MemberDelay member) {
        return routes.stream().anyMatch(route -> route.hasRelay(member));
    }

    /** The other learners then keep their relays, and serve those that {@code voter} has delayed. */
    private void moveSubtreeToEnd(MemberDelay voter) {
        Set<MemberDelay> subtree = new HashSet<>(Set.of(voter));
        for (LearnerRoute route : routes) {
            if (subtree.contains(route.getRelay())) {
                subtree.add(route.getDelay());
            }
        }
        routes.sort(Comparator.comparing(route -> subtree.contains(route.getDelay())));
    }

    /** Returns the routes that have changed. */
    private List<LearnerRoute> assignRelays() {
        int voterCopyCount = fanOut.getVoterCopyCount();
        var leader = new Source(null, voterCopyCount);
        List<Source> sources = new ArrayList<>(List.of(leader));
        for (MemberDelay voter : voters) {
            if (voter.getMember().canRelay()) {
                leader.freeCount--;
                if (!slowVoters.contains(voter)) {
                    sources.add(new Source(voter, voterCopyCount));
                }
            }
        }
        // A learner that returns from an outage starts as a leaf.
        routes.sort(Comparator.comparing(route -> !route.getLearner().isReachable()));
        List<LearnerRoute> changedRoutes = new ArrayList<>();
        relaying = false;
        for (LearnerRoute route : routes) {
            if (route.getLearner().isReachable()) {
                Source source = selectSource(route, sources);
                source.freeCount--;
                relaying |= source.relay != null;
                if (route.setRelay(source.relay)) {
                    changedRoutes.add(route);
                }
                sources.add(new Source(route.getDelay(), fanOut.getLearnerCopyCount()));
            }
        }
        hasRelayed |= relaying;
        return changedRoutes;
    }

    private void sendAllPlans() {
        if (hasRelayed) {
            voters.forEach(voter -> sendPlan(voter.getMember(), ""));
            routes.forEach(this::sendPlan);
        }
    }

    private void sendPlan(LearnerRoute route) {
        sendPlan(route.getLearner(), route.getRelayId());
    }

    private void sendPlan(Replicator member, String relayId) {
        if (member.isReachable()) {
            var plan = RelayPlan.newBuilder().setRelayId(relayId);
            if (relaying) {
                plan.setReplicatedIndex(replicatedIndex.getAsLong());
            }
            group.sendMessage(member.getPeer(), GroupMessage.newBuilder().setRelayPlan(plan));
        }
    }

    /** Of the sources near the learner, or else of all, takes the first with room, or the least overloaded one that is farthest from the leader. */
    private Source selectSource(LearnerRoute route, List<Source> allSources) {
        List<Source> nearSources = allSources.stream()
                .filter(source -> isNear(source.relay, route) && !route.hasFailedWith(source.relay))
                .toList();
        List<Source> sources = nearSources.isEmpty() ? allSources : nearSources;
        Source best = sources.getFirst();
        for (Source source : sources) {
            if (best.freeCount <= 0 && source.freeCount >= best.freeCount && !route.hasFailedWith(source.relay)) {
                best = source;
            }
        }
        return best;
    }

    /**
     * A voter in a distant site knows of a commit before the leader does, so its site's learners get each entry a round trip earlier from it,
     * and the entry crosses the long link once. Any route is safe, since a relay sends only committed entries.
     */
    private boolean isNear(@Nullable MemberDelay relay, LearnerRoute route) {
        Sites sites = group.getNode().peers.getSites();
        String learnerId = route.getLearner().getPeer().getNodeId();
        String relayId = relay == null ? null : relay.getMember().getPeer().getNodeId();
        return sites.isDistant(learnerId)
                ? sites.isInSiteOf(learnerId, relayId)
                : relayId == null || !sites.isDistant(relayId);
    }
}
