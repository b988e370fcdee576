package io.callswitch.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 128", "40, 10, 188", "1000, 0, 1628", "1000, 100, 2100", "1000, 1000, 3500"})
    void addsHeadroomToTheRetainedSize(long retainedMib, long allocatedMibPerSecond, long expectedMib) {
        assertThat(HeapSizer.computeHeapBytes(retainedMib << 20, allocatedMibPerSecond << 20, 100, 8000L << 20))
                .isEqualTo(expectedMib << 20);
    }

    @ParameterizedTest
    @CsvSource({"100, 5", "500, 7", "2000, 9"})
    void addsMoreThanTwoGibOnlyForLongCycles(long minorCycleMillis, long expectedGib) {
        assertThat(HeapSizer.computeHeapBytes(2L << 30, 1L << 30, minorCycleMillis, 64L << 30))
                .isEqualTo(expectedGib << 30);
    }
}
