package io.callswitch.delivery.balance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class MovePlannerTest {
    @Test
    void movesLargeStreamOnlyIfThatLowersTheHighestCost() {
        Map<String, Long> targets = Map.of("b", 300_000L, "c", 280_000L, "d", 320_000L);

        assertThat(MovePlanner.planMoves(
                        750_000, targets, Collections.nCopies(3, 250_000L), Long::longValue, _ -> true))
                .containsExactly(new MovePlanner.Move<>(250_000L, 250_000, "c"));
        assertThat(MovePlanner.planMoves(
                        500_000, targets, Collections.nCopies(2, 250_000L), Long::longValue, _ -> true))
                .isEmpty();
    }

    @Test
    void keepsCostOfStreamThatLagsPausesOrCatchesUp() {
        var cost = new StreamCost();
        long offset = 0;
        for (int scannedCount : List.of(10_000, 1_000, 0, 90_000)) {
            offset += scannedCount;
            cost.recordEvents(scannedCount / 2);
            assertThat(cost.sampleCost(offset, 10_000)).isEqualTo(6_650);
        }
    }
}
