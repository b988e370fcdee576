package io.callswitch.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CpuTicksTest {
    @Test
    void idleTimeCountsInTheTotalButNotInTheDemand() {
        CpuTicks earlier = CpuTicks.parseTotals("cpu  10 0 10 500 5 0 0 7 3 0");
        CpuTicks later = CpuTicks.parseTotals("cpu  30 0 15 545 10 0 0 32 9 0");

        assertThat(later.getStolenPartOfTotal(earlier)).isEqualTo(0.25);
        assertThat(later.getStolenPartOfDemand(earlier)).isEqualTo(0.5);
        assertThat(later.getStolenPartOfDemand(later)).isZero();
    }
}
