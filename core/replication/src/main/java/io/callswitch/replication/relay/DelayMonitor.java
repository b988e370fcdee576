package io.callswitch.replication.relay;

import io.callswitch.protocol.Sites;
import io.callswitch.replication.raft.GroupContext;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * Finds the members that delay the log on its way down the {@link RelayTree}. At each check the leader samples its commit index, and
 * probes every member. A member's lag is the number of samples beyond its latest reply, so it grows whether the member is
 * paused or receives nothing. Only the lag that exceeds its relay's is its own delay.
 */
final class DelayMonitor {
    static final long CHECK_INTERVAL_MICROS = 20_000;

    /** Members that are all further behind than this cannot be told apart. */
    private static final int MAX_LAG_CHECKS = 500;

    /** A reply is a check old when it is read. */
    private static final int REPLY_AGE_CHECKS = 1;

    /** The checks of two members that keep up can differ by this much. */
    private static final int TOLERANCE_CHECKS = 1;

    /** Below this delay, a distant voter's learners gain nothing from a relay in another site. */
    private static final int DISTANT_VOTER_TOLERANCE_CHECKS = 6;

    private final GroupContext group;

    /** The oldest comes first. */
    private final LongArrayList commitIndexSamples = new LongArrayList();

    DelayMonitor(GroupContext group) {
        this.group = group;
    }

    /** Updates the scores, and returns whether a reachable member lacks a committed entry. */
    boolean checkMembers(List<MemberDelay> voters, List<LearnerRoute> routes) {
        for (MemberDelay voter : voters) {
            voter.startCheck(countLagChecks(voter), isDistant(voter));
        }
        for (LearnerRoute route : routes) {
            route.getDelay().startCheck(countLagChecks(route.getDelay()), /* distantVoter= */ false);
            route.onCheck();
            if (route.getRelay() == null) {
                route.getDelay().addDelay(countHopDelayChecks(route));
            }
        }
        boolean behind = false;
        for (MemberDelay voter : voters) {
            int toleranceChecks = isDistant(voter) ? DISTANT_VOTER_TOLERANCE_CHECKS : TOLERANCE_CHECKS;
            voter.addDelay(voter.getLagChecks() - REPLY_AGE_CHECKS - toleranceChecks);
            attributeHopDelays(voter, routes);
            behind |= probeIfBehind(voter);
        }
        for (LearnerRoute route : routes) {
            attributeHopDelays(route.getDelay(), routes);
            behind |= probeIfBehind(route.getDelay());
        }
        commitIndexSamples.add(group.getLog().getCommitIndex());
        if (commitIndexSamples.size() > MAX_LAG_CHECKS) {
            commitIndexSamples.removeLong(0);
        }
        return behind;
    }

    /** Discards the samples, which would count the time without checks as a lag. */
    void stopChecks() {
        commitIndexSamples.clear();
    }

    /**
     * A relay that receives quickly may still send slowly, so the delay that all its learners share is its own. A single learner's delay counts for
     * both ends, unless that learner was already slow with its previous relay.
     */
    private static void attributeHopDelays(MemberDelay relay, List<LearnerRoute> routes) {
        List<LearnerRoute> learners =
                routes.stream().filter(route -> route.hasRelay(relay)).toList();
        int sharedChecks = learners.stream()
                .mapToInt(DelayMonitor::countHopDelayChecks)
                .min()
                .orElse(0);
        boolean single = learners.size() == 1;
        if (!single || !learners.getFirst().wasSlowWithPreviousRelay()) {
            relay.addDelay(sharedChecks);
        }
        for (LearnerRoute route : learners) {
            route.getDelay().addDelay(countHopDelayChecks(route) - (single ? 0 : sharedChecks));
        }
    }

    /** The lag from before the route began is not this hop's. */
    private static int countHopDelayChecks(LearnerRoute route) {
        MemberDelay relay = route.getRelay();
        int inheritedChecks = Math.max(REPLY_AGE_CHECKS, relay == null ? 0 : relay.getInheritedLagChecks());
        int hopChecks =
                Math.min(route.getDelay().getLagChecks() - inheritedChecks, route.getAgeChecks() - REPLY_AGE_CHECKS);
        return Math.max(0, hopChecks - TOLERANCE_CHECKS);
    }

    private int countLagChecks(MemberDelay delay) {
        long confirmedIndex = delay.getMember().getConfirmedCommitIndex();
        int lagChecks = 0;
        while (lagChecks < commitIndexSamples.size()
                && commitIndexSamples.getLong(commitIndexSamples.size() - 1 - lagChecks) > confirmedIndex) {
            lagChecks++;
        }
        long roundTripMicros =
                getSites().getRoundTripMicros(delay.getMember().getPeer().getNodeId());
        return (int) Math.max(0, lagChecks - roundTripMicros / CHECK_INTERVAL_MICROS);
    }

    private boolean probeIfBehind(MemberDelay delay) {
        boolean behind = delay.getMember().isReachable()
                && delay.getMember().getConfirmedCommitIndex() < group.getLog().getCommitIndex();
        if (behind) {
            delay.getMember().requestProbe();
        }
        return behind;
    }

    private boolean isDistant(MemberDelay delay) {
        return getSites().isDistant(delay.getMember().getPeer().getNodeId());
    }

    private Sites getSites() {
        return group.getNode().peers.getSites();
    }
}
