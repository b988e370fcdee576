package io.callswitch.bench.traffic;

import java.util.Arrays;
import java.util.List;
import java.util.random.RandomGenerator;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;

/** Draws indexes in proportion to their weights. */
final class WeightedChoice {
    private final double[] cumulativeWeights;

    WeightedChoice(DoubleStream weights) {
        cumulativeWeights = weights.toArray();
        for (int index = 1; index < cumulativeWeights.length; index++) {
            cumulativeWeights[index] += cumulativeWeights[index - 1];
        }
    }

    static WeightedChoice createZipf(int count, double exponent) {
        return new WeightedChoice(IntStream.rangeClosed(1, count).mapToDouble(rank -> Math.pow(rank, -exponent)));
    }

    /** Draws only the {@code rankedIndexes}, of the indexes below {@code count}. */
    static WeightedChoice createZipf(int count, List<Integer> rankedIndexes, double exponent) {
        return new WeightedChoice(IntStream.range(0, count)
                .map(index -> rankedIndexes.indexOf(index) + 1)
                .mapToDouble(rank -> rank == 0 ? 0 : Math.pow(rank, -exponent)));
    }

    int drawIndex(RandomGenerator random) {
        int position = Arrays.binarySearch(
                cumulativeWeights, random.nextDouble(cumulativeWeights[cumulativeWeights.length - 1]));
        return position < 0 ? -position - 1 : position;
    }
}
