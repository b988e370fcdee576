package io.callswitch.protocol.recovery;

import static io.callswitch.protocol.recovery.CounterRange.OFFSETS;
import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CounterRangeTest {
    private static final long NOW_MICROS = 1_800_000_000_000_000L;
    private static final long HOUR_MICROS = 3_600_000_000L;
    private static final long EVENTS_PER_HOUR = 250_000L * 3600;

    private final Random random = new Random(1);

    @Test
    void passesLostValuesOfCounterThatIsAheadOfClock() {
        long knownValue = NOW_MICROS + HOUR_MICROS - 1;
        long lead = OFFSETS.computeLead(knownValue, NOW_MICROS);

        assertThat(OFFSETS.chooseBase(knownValue, lead, NOW_MICROS + HOUR_MICROS, random))
                .isGreaterThan(knownValue + EVENTS_PER_HOUR);
    }

    @Test
    void separatesTwoRestoresOfOneCopyIfClockIsBehind() {
        long firstBase = OFFSETS.chooseBase(NOW_MICROS, 0, HOUR_MICROS, random);
        long secondBase = OFFSETS.chooseBase(NOW_MICROS, 0, HOUR_MICROS, random);

        assertThat(Math.min(firstBase, secondBase)).isGreaterThan(NOW_MICROS + EVENTS_PER_HOUR);
        assertThat(Math.abs(firstBase - secondBase)).isGreaterThan(EVENTS_PER_HOUR);
    }

    /** The first values are the highest bases of release 0.1.0. */
    @ParameterizedTest
    @CsvSource({"OFFSETS, 8000000000000000, 53", "CALL_NUMBERS, 54975581388800, 46"})
    void staysBelowLimitThroughEveryRecoveryWithAnyClock(CounterRange range, long firstValue, int bitCount) {
        long value = firstValue;
        for (int count = 0; count < Generation.MAX_RECOVERY_COUNT; count++) {
            long base = range.chooseBase(value, 0, random.nextLong(20 * NOW_MICROS), random);
            assertThat(base).isGreaterThan(value).isLessThan(1L << bitCount);
            value = base;
        }
    }
}
