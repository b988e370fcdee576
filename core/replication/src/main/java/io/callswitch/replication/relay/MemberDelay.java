package io.callswitch.replication.relay;

import io.callswitch.replication.raft.Replicator;

/** How far one member is behind the leader's commits, and a decaying score of the delay that it has caused itself. */
final class MemberDelay {
    /** One check with a delay exceeds this score. */
    private static final double SLOW_SCORE = 0.9;

    private static final double RECOVERED_SCORE = 0.25;

    /** Bounds the score, so that a member relays again within 90 s of a long outage. */
    private static final int MAX_SCORE_INCREMENT = 5;

    /** A time constant of 10 s, because a host that was short of CPU usually still is. */
    private static final double DECAY_FACTOR = 1 - 1.0 / 500;

    /** A time constant of 0.5 s, because every other route to a distant voter's site is slower. */
    private static final double DISTANT_VOTER_DECAY_FACTOR = 1 - 1.0 / 25;

    /** A relay that sends slowly is ahead of all its leaves, so one may be behind it by 0.2 s. */
    private static final int MAX_REPLACEMENT_LAG_CHECKS = 10;

    /** A relay with a longer lag is catching up, and only a member that is ahead of it may replace it. */
    private static final int MAX_REPLACED_LAG_CHECKS = 25;

    private final Replicator member;
    private int lagChecks;
    private int previousLagChecks;
    private double score;

    MemberDelay(Replicator member) {
        this.member = member;
    }

    Replicator getMember() {
        return member;
    }

    int getLagChecks() {
        return lagChecks;
    }

    /** Returns the lag that this member's learners may have from it alone. They catch up a check after it does. */
    int getInheritedLagChecks() {
        return Math.max(lagChecks, previousLagChecks);
    }

    double getScore() {
        return score;
    }

    void startCheck(int newLagChecks, boolean distantVoter) {
        previousLagChecks = lagChecks;
        lagChecks = newLagChecks;
        score *= distantVoter ? DISTANT_VOTER_DECAY_FACTOR : DECAY_FACTOR;
    }

    void addDelay(int delayChecks) {
        score += Math.clamp(delayChecks, 0, MAX_SCORE_INCREMENT);
    }

    /** Returns whether the learners of {@code relay} would wait for this member to catch up, if it took over. */
    boolean isFarBehind(MemberDelay relay) {
        return member.getConfirmedCommitIndex() < relay.member.getConfirmedCommitIndex()
                && (lagChecks > relay.lagChecks + MAX_REPLACEMENT_LAG_CHECKS
                        || relay.lagChecks > MAX_REPLACED_LAG_CHECKS);
    }

    /** Returns whether the learners of {@code relay} would gain over 0.2 s from this member. */
    boolean isFarAhead(MemberDelay relay) {
        return lagChecks + MAX_REPLACEMENT_LAG_CHECKS < relay.lagChecks;
    }

    /** The comparison is relative, so no member is slow when all are overloaded. */
    boolean isSlowerThan(double otherScore) {
        return score > SLOW_SCORE + 2 * otherScore;
    }

    boolean isAsFastAs(double otherScore) {
        return score <= RECOVERED_SCORE + otherScore;
    }
}
