package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/** Decides which voter should lead a group. It has no state, and reads nothing but its arguments. */
final class LeadershipPolicy {
    private static final double MAX_UTILIZATION = 0.9;

    /** What a follower's replica costs, as a fraction of a leader's. */
    private static final double FOLLOWER_COST = 0.5;

    /** Between the zones of one region, a smaller difference can be queueing, and is not worth a pause of all delivery. */
    private static final long MIN_ROUND_TRIP_GAIN_MICROS = 5_000;

    private static final Decision STAY = new Decision(Reason.NONE, List.of());

    /** Why a leadership moves. */
    enum Reason {
        NONE,
        /** The leader is drained, offline or voting-only. */
        NOT_SERVING,
        /** The leader is slow, or it leads the feed and most owners reach it only through relays. */
        DEGRADED,
        /** The placement prefers another voter, or for the feed, the round trips do. */
        BALANCE
    }

    /** {@code successorIds} are in order of preference, and empty if no voter qualifies. */
    record Decision(Reason reason, List<String> successorIds) {}

    /** What a node's core thread does. {@code utilization} is the fraction of time in which it is busy. */
    record Load(double utilization, int ledShardCount, int replicaCount) {
        /** Returns the estimated load once the node leads a group that it now follows. */
        Load addLeadership(int groupId) {
            if (!Groups.isShard(groupId)) {
                return groupId == Groups.FEED
                        ? new Load(utilization / FOLLOWER_COST, ledShardCount, replicaCount)
                        : this;
            }
            double cost = Math.max(1, FOLLOWER_COST * replicaCount + (1 - FOLLOWER_COST) * ledShardCount);
            return new Load(utilization * (1 + (1 - FOLLOWER_COST) / cost), ledShardCount + 1, replicaCount);
        }
    }

    /** {@code maxRoundTripMicros} is the round trip to the node's most distant site, or 0 if that is unknown. */
    record Location(boolean votingOnly, long maxRoundTripMicros) {}

    /** One voter. {@code returnLimit} is that of {@link PeerAvailability#getReturnLimit}. */
    record Voter(String nodeId, Availability availability, int returnLimit, Load load, Location location) {
        Voter withLoad(Load newLoad) {
            return new Voter(nodeId, availability, returnLimit, newLoad, location);
        }

        boolean isVotingOnly() {
            return location.votingOnly();
        }

        Health getHealth() {
            return PeerAvailability.toHealth(availability);
        }

        boolean canServe(int groupId) {
            return PeerAvailability.canServe(availability, groupId);
        }

        boolean hasCapacity(int groupId) {
            return load.addLeadership(groupId).utilization() <= MAX_UTILIZATION;
        }
    }

    /**
     * What only the leader knows of itself.
     *
     * @param slowWithoutStreams whether it is degraded, and moving its streams was no remedy
     * @param ledFeedAtFullSpeed whether it led the feed for a while before it became slow, so that leading is not the cause
     * @param usesRelays whether it has reached a switch node through a relay for so long that its peers' link counts are current
     */
    record Symptoms(boolean slowWithoutStreams, boolean ledFeedAtFullSpeed, boolean usesRelays) {}

    private LeadershipPolicy() {}

    /** {@code voters} are those that have caught up, in the placement's order of preference. They include {@code leader} if it is placed. */
    static Decision decideMove(int groupId, Voter leader, Symptoms symptoms, List<Voter> voters) {
        List<Voter> successors = rankSuccessors(groupId, leader.nodeId(), voters);
        if (!leader.canServe(groupId)) {
            return createDecision(Reason.NOT_SERVING, successors.stream());
        }
        if (leader.isVotingOnly()) {
            // It had to win, because no other voter had every committed entry or could serve.
            return createDecision(Reason.NOT_SERVING, successors.stream().filter(voter -> !voter.isVotingOnly()));
        }
        Stream<Voter> fitSuccessors = successors.stream()
                .filter(voter -> voter.availability().getReady()
                        && !voter.isVotingOnly()
                        && voter.getHealth() != Health.DEGRADED
                        && voter.hasCapacity(groupId));
        if (groupId == Groups.FEED) {
            return decideFeedMove(leader, symptoms, fitSuccessors);
        }
        if (leader.getHealth() == Health.DEGRADED) {
            return createDecision(Reason.DEGRADED, fitSuccessors);
        }
        return createDecision(
                Reason.BALANCE,
                voters.stream()
                        .takeWhile(voter -> !voter.nodeId().equals(leader.nodeId()))
                        .filter(voter -> canTakeBack(groupId, voter, leader)));
    }

    /** Returns the voters that could replace {@code leaderId}, the best one first. */
    static List<Voter> rankSuccessors(int groupId, String leaderId, List<Voter> voters) {
        return voters.stream()
                .filter(voter -> !voter.nodeId().equals(leaderId) && voter.canServe(groupId))
                .sorted(Comparator.comparing(Voter::isVotingOnly)
                        .thenComparing(voter -> voter.getHealth() == Health.DEGRADED)
                        .thenComparing(voter -> !voter.hasCapacity(groupId))
                        .thenComparing(Voter::getHealth))
                .toList();
    }

    /** There is one feed, so a transfer of its leadership cannot balance load, and it pauses all delivery. */
    private static Decision decideFeedMove(Voter leader, Symptoms symptoms, Stream<Voter> successors) {
        if (symptoms.slowWithoutStreams()) {
            // If the leadership itself makes every node slow, the growing hold times end the rotation.
            return createDecision(
                    Reason.DEGRADED,
                    successors.filter(voter -> (voter.getHealth() == Health.HEALTHY || symptoms.ledFeedAtFullSpeed())
                            && !hasFarFewerLinks(voter, leader)));
        }
        if (symptoms.usesRelays()) {
            return createDecision(Reason.DEGRADED, successors.filter(voter -> hasFarFewerLinks(leader, voter)));
        }
        return createDecision(
                Reason.BALANCE,
                successors
                        .filter(voter -> canTakeBack(Groups.FEED, voter, leader) && isMoreCentral(voter, leader))
                        .sorted(Comparator.comparingLong(
                                voter -> voter.location().maxRoundTripMicros())));
    }

    /** A voter that lacks links only seems central, because it leaves out the sites that it cannot reach. */
    private static boolean isMoreCentral(Voter voter, Voter leader) {
        long voterMicros = voter.location().maxRoundTripMicros();
        long gainMicros = leader.location().maxRoundTripMicros() - voterMicros;
        return voterMicros > 0
                && gainMicros >= Math.max(MIN_ROUND_TRIP_GAIN_MICROS, voterMicros / 8)
                && voter.availability().getLinkedSwitchCount()
                        >= leader.availability().getLinkedSwitchCount();
    }

    private static boolean hasFarFewerLinks(Voter voter, Voter other) {
        return 2 * voter.availability().getLinkedSwitchCount()
                < other.availability().getLinkedSwitchCount();
    }

    private static boolean canTakeBack(int groupId, Voter voter, Voter leader) {
        return voter.canServe(groupId)
                && !voter.isVotingOnly()
                && voter.availability().getReady()
                && voter.returnLimit() > (Groups.isShard(groupId) ? voter.load().ledShardCount() : 0)
                && voter.getHealth() == Health.HEALTHY
                && (voter.hasCapacity(groupId)
                        || voter.load().utilization() < leader.load().utilization());
    }

    private static Decision createDecision(Reason reason, Stream<Voter> successors) {
        List<String> successorIds = successors.map(Voter::nodeId).toList();
        return successorIds.isEmpty() ? STAY : new Decision(reason, successorIds);
    }
}
