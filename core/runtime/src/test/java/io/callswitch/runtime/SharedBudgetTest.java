package io.callswitch.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SharedBudgetTest {
    private static final long MAX_BYTES = 900;

    /** An application's first letter is its tenant. */
    private final SharedBudget<String> budget = new SharedBudget<>(application -> application.substring(0, 1));

    @Test
    void keepsAPartFromAnyNumberOfApplicationsOfOneTenant() {
        assertThat(fillShare("a0")).isEqualTo(450);
        assertThat(fillShare("a1")).isEqualTo(225);
        for (int index = 2; index < 20; index++) {
            fillShare("a" + index);
        }
        assertThat(budget.getUsedBytes()).isEqualTo(800);
        assertThat(fillShare("b0")).isEqualTo(50);

        budget.addBytes("a0", -450);
        assertThat(budget.hasCapacity("a19", MAX_BYTES)).isTrue();
    }

    private long fillShare(String application) {
        while (budget.hasCapacity(application, MAX_BYTES)) {
            budget.addBytes(application, 1);
        }
        return budget.getUsedBytes(application);
    }
}
