package io.callswitch.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    @ParameterizedTest
    @CsvSource({"0, 128", "40, 188", "1000, 1628"})
    void addsHeadroomToTheRetainedSize(long retainedMib, long expectedMib) {
        assertThat(HeapSizer.computeHeapBytes(retainedMib << 20)).isEqualTo(expectedMib << 20);
    }
}
