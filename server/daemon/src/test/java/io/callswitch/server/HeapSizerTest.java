package io.callswitch.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    @ParameterizedTest
    @CsvSource({"0, 0, 128", "40, 10, 188", "1000, 0, 1628", "1000, 100, 2100", "1000, 1000, 3500"})
    void addsHeadroomToTheRetainedSize(long retainedMib, long allocatedMibPerSecond, long expectedMib) {
        assertThat(HeapSizer.computeHeapBytes(retainedMib << 20, allocatedMibPerSecond << 20, 8000L << 20))
                .isEqualTo(expectedMib << 20);
    }

    @Test
    void limitsTheHeadroomOfALargeHeap() {
        assertThat(HeapSizer.computeHeapBytes(2L << 30, 1L << 30, 64L << 30)).isEqualTo(5L << 30);
    }
}
