package io.callswitch.delivery.balance;

import io.callswitch.delivery.balance.StreamMover.Sample;
import java.util.Comparator;
import java.util.List;

/** Chooses the streams that a gateway gives up because it cannot serve them in time. */
final class ShedPlanner {
    /** Each further step sheds twice as large a part of the remaining cost. */
    private static final double FIRST_STEP_FRACTION = 0.25;

    private static final int MIN_BLOCKED_TICKS = 2;
    /** One full socket is no evidence about the link. */
    private static final int MIN_BLOCKED_STREAM_COUNT = 2;

    private static final int MIN_STARTING_STREAM_COUNT = 24;
    private static final int STREAM_TO_STARTING_RATIO = 10;

    private ShedPlanner() {}

    /** Returns the streams for step {@code stepIndex} of a shortage of CPU time: those that are behind, and then the most expensive ones. */
    static List<Sample> selectForDelay(List<Sample> samples, int stepIndex) {
        List<Sample> candidates = samples.stream()
                .filter(sample -> sample.sending() && !sample.stream().isClosed())
                .sorted(Comparator.comparing(Sample::starting)
                        .thenComparingLong(Sample::cost)
                        .reversed())
                .toList();
        double remainingCost = Math.scalb(FIRST_STEP_FRACTION, stepIndex) * (double) sumCosts(candidates);
        int count = 0;
        for (; count < candidates.size() && remainingCost > 0; count++) {
            remainingCost -= (double) candidates.get(count).cost();
        }
        return candidates.subList(0, count);
    }

    /**
     * A full link fills the sockets of the streams with the highest rates. If those are behind and have most of the events, this
     * returns the larger half of them. Slow consumers can look the same, but then only they are moved.
     */
    static List<Sample> selectForLink(List<Sample> samples) {
        List<Sample> blocked = samples.stream()
                .filter(sample -> sample.blockedTickCount() >= MIN_BLOCKED_TICKS
                        && !sample.stream().isClosed())
                .sorted(Comparator.comparingLong(Sample::eventRate).reversed())
                .toList();
        return blocked.size() >= MIN_BLOCKED_STREAM_COUNT && 2 * sumEventRates(blocked) > sumEventRates(samples)
                ? blocked.subList(0, Math.ceilDiv(blocked.size(), 2))
                : List.of();
    }

    /** Returns whether so many streams, or streams with so many events, are connecting or catching up that the gateway should get no further ones. */
    static boolean hasBacklog(List<Sample> samples) {
        List<Sample> starting = samples.stream().filter(Sample::starting).toList();
        return starting.size() >= Math.max(MIN_STARTING_STREAM_COUNT, samples.size() / STREAM_TO_STARTING_RATIO)
                || 2 * sumEventRates(starting) > sumEventRates(samples);
    }

    static long sumCosts(List<Sample> samples) {
        return samples.stream().mapToLong(Sample::cost).sum();
    }

    private static long sumEventRates(List<Sample> samples) {
        return samples.stream().mapToLong(Sample::eventRate).sum();
    }
}
