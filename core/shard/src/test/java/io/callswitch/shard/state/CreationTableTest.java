package io.callswitch.shard.state;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.Control;
import io.callswitch.shard.recovery.ShardGenerations;
import java.util.IntSummaryStatistics;
import org.junit.jupiter.api.Test;

/** Runs one shard's real rate of creations with a lifetime that is shortened by {@link #TIME_FACTOR}. */
class CreationTableTest {
    private static final int TIME_FACTOR = 100;
    private static final ShardSettings DEFAULTS = ShardSettings.createDefault();
    private static final long LIFETIME_MICROS = DEFAULTS.retention().creationMicros() / TIME_FACTOR;

    /** Those of {@code shift-change} at 250,000 events/s. */
    private static final int CREATIONS_PER_SECOND = 12_250;

    private static final int SHARD_COUNT = 192;

    private final ShardClock clock = new ShardClock(new ShardSettings.Retention(1, LIFETIME_MICROS));
    private final MemoryUsage memory = new MemoryUsage();
    private final CreationTable table = new CreationTable(clock, new ShardGenerations(), memory);

    @Test
    void holdsADayOfIdsWhenOneOfThreeSitesHasMostOfTheTraffic() {
        IntSummaryStatistics counts = runThreeLifetimes(0.7 * CREATIONS_PER_SECOND * 3 / SHARD_COUNT);

        assertThat(counts.getMax() * TIME_FACTOR).isLessThan(DEFAULTS.limits().creationCount());
        assertThat(counts.getMax()).isLessThan(counts.getMin() * 21 / 20);
    }

    @Test
    void fitsADayOfIdsInTheBudgetOfOneOf96Nodes() {
        runThreeLifetimes((double) CREATIONS_PER_SECOND / SHARD_COUNT);

        // One application may fill two thirds of the budget, which is 40% of the default heap limit of 4 GiB.
        long maxBytes = (4L << 30) * 4 / 10 * 2 / 3;
        int replicasPerNode = 3 * SHARD_COUNT / 96;
        assertThat(memory.getTotalBytes() * TIME_FACTOR * replicasPerNode).isBetween(maxBytes / 2, maxBytes);
    }

    /** Returns the table's sizes after the first two lifetimes, and requires every id to last for one. */
    private IntSummaryStatistics runThreeLifetimes(double creationsPerSecond) {
        long intervalMicros = Math.round(1e6 / creationsPerSecond);
        long idsPerLifetime = LIFETIME_MICROS / intervalMicros;
        var counts = new IntSummaryStatistics();
        for (long number = 1; number <= 3 * idsPerLifetime; number++) {
            clock.applyEntry(number * intervalMicros, Control.getDefaultInstance());
            table.updateBuckets();
            table.addCreation(number, number * intervalMicros, 1, new CreationTable.Creation(7, number));
            if (number > 2 * idsPerLifetime) {
                long oldest = number - idsPerLifetime;
                assertThat(table.findCreation(oldest, oldest * intervalMicros, number))
                        .isEqualTo(new CreationTable.Creation(7, oldest));
                counts.accept(table.getEntryCount());
            }
        }
        return counts;
    }
}
