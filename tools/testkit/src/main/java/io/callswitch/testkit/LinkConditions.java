package io.callswitch.testkit;

/**
 * The behavior of one direction of a link. Messages arrive in order after {@code delay}, except that reordered messages
 * and duplicates take an additional {@code extraDelay}.
 */
public record LinkConditions(
        DelayRange delay,
        double lossProbability,
        double duplicationProbability,
        double reorderingProbability,
        DelayRange extraDelay) {
    /** Returns a reliable link with a delay of 50 to 500 us. */
    public static LinkConditions createDefault() {
        return new LinkConditions(new DelayRange(50, 500), 0, 0, 0, new DelayRange(0, 20_000));
    }

    public LinkConditions withDelay(long minMicros, long maxMicros) {
        var newDelay = new DelayRange(minMicros, maxMicros);
        return new LinkConditions(newDelay, lossProbability, duplicationProbability, reorderingProbability, extraDelay);
    }

    public LinkConditions withLoss(double probability) {
        return new LinkConditions(delay, probability, duplicationProbability, reorderingProbability, extraDelay);
    }

    public LinkConditions withDuplication(double probability) {
        return new LinkConditions(delay, lossProbability, probability, reorderingProbability, extraDelay);
    }

    public LinkConditions withReordering(double probability, long maxExtraDelayMicros) {
        var newExtraDelay = new DelayRange(0, maxExtraDelayMicros);
        return new LinkConditions(delay, lossProbability, duplicationProbability, probability, newExtraDelay);
    }
}
