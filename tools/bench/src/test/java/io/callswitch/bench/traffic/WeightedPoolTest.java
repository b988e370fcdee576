package io.callswitch.bench.traffic;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.api.Test;

class WeightedPoolTest {
    private static final int DRAW_COUNT = 200_000;

    private static final class Counter extends WeightedPool.Item {
        int drawCount;

        Counter(double weight) {
            super(weight);
        }
    }

    @Test
    void drawsInProportionToTheCappedWeights() {
        var pool = new WeightedPool<Counter>(10);
        List<Counter> counters =
                DoubleStream.of(5.5, 50, 6, 3, 0.9, 0.1).mapToObj(Counter::new).toList();
        counters.forEach(pool::addItem);
        pool.removeItem(counters.getFirst());
        var random = new SplittableRandom(1);
        for (int index = 0; index < DRAW_COUNT; index++) {
            pool.drawItem(random).drawCount++;
        }

        assertThat(counters.stream()
                        .mapToDouble(counter -> 20.0 * counter.drawCount / DRAW_COUNT)
                        .toArray())
                .containsExactly(new double[] {0, 10, 6, 3, 0.9, 0.1}, within(0.05));
        assertThat(counters.getFirst().isInPool()).isFalse();
    }
}
