package io.callswitch.controller.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.replication.proto.RecoveryCause;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RecoveryPlanTest {
    @ParameterizedTest
    @CsvSource({"LOST_DISKS, 0000000000015e01", "FORCED, 000000000000005f"})
    void givesAFirstRecoveryTheSameIdAsThePreviousRelease(RecoveryCause cause, String expectedId) {
        var group = new RecoveryPlan.LostGroup(3, cause, List.of("switch-1"), "switch-2", 7, 11, 0);

        assertThat(new RecoveryPlan(List.of(group), List.of(), List.of(), List.of()).getId())
                .isEqualTo(expectedId);
    }
}
