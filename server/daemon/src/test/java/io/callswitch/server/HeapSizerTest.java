package io.callswitch.server;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class HeapSizerTest {
    @ParameterizedTest(name = "{0}")
    @CsvSource({"idle, 40, 0, 98", "steady, 100, 50, 250", "burst, 100, 2000, 328"})
    void sizesHeapByAllocationRateWithinBounds(String load, long retainedMib, long mibPerSecond, long expectedMib) {
        assertThat(HeapSizer.computeHeapBytes(retainedMib << 20, (double) (mibPerSecond << 20)))
                .isEqualTo(expectedMib << 20);
    }
}
