package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testkit.Simulation;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class AvailabilityTest {
    private static final long TIMEOUT_MICROS = 800_000;

    private final Simulation simulation = new Simulation(1);
    private final Availability availability = simulation
            .addMachine("gateway-1")
            .start(environment -> new Availability(environment, TIMEOUT_MICROS, new FeedListener() {}));

    @BeforeEach
    void catchUp() {
        availability.update(
                /* logCaughtUp= */ true, /* backlogIndex= */ 0, /* acceptsEntries= */ true, /* storeComplete= */ true);
    }

    @Test
    void servesWhileItAppliesTheBacklogOfANewLeader() {
        for (int index = 1; index <= 10; index++) {
            assertThat(isAvailableAfter(TIMEOUT_MICROS / 2, index)).isTrue();
        }
        assertThat(isAvailableAfter(TIMEOUT_MICROS / 2, 10)).isTrue();
        assertThat(isAvailableAfter(TIMEOUT_MICROS, 10)).isFalse();
    }

    @Test
    void mustCatchUpAfterAPause() {
        assertThat(isAvailableAfter(2 * TIMEOUT_MICROS, 1)).isFalse();
        assertThat(isAvailableAfter(1, 2)).isFalse();
    }

    private boolean isAvailableAfter(long delayMicros, long backlogIndex) {
        simulation.runFor(delayMicros);
        availability.update(
                /* logCaughtUp= */ false, backlogIndex, /* acceptsEntries= */ true, /* storeComplete= */ true);
        return availability.isAvailable();
    }
}
