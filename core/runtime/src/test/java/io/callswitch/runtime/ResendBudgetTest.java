package io.callswitch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ResendBudgetTest {
    private final ResendBudget budget = new ResendBudget();

    @Test
    void allowsOneBurstAndThenOneResendPerMillisecond() {
        assertThat(countAllowedResends(-5_000_000)).isEqualTo(1000);
        assertThat(countAllowedResends(-4_990_000)).isEqualTo(10);
        assertThat(countAllowedResends(60_000_000)).isEqualTo(1000);
    }

    @Test
    void allowsOneMoreResendPerSuccess() {
        budget.recordSuccess();
        assertThat(countAllowedResends(0)).isEqualTo(1000);
        budget.recordSuccess();
        assertThat(countAllowedResends(0)).isEqualTo(1);
    }

    private long countAllowedResends(long nowMicros) {
        return IntStream.range(0, 5000)
                .filter(_ -> budget.tryAcquire(nowMicros))
                .count();
    }
}
