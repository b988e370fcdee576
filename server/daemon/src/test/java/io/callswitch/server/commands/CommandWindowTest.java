package io.callswitch.server.commands;

import static io.callswitch.server.commands.CommandWindow.DECREASE_INTERVAL_MICROS;
import static io.callswitch.server.commands.CommandWindow.DOUBLING_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class CommandWindowTest {
    private long queuedCount = 7;
    private long nowMicros;
    private final CommandWindow window = new CommandWindow(() -> queuedCount, nowMicros);

    @Test
    void staysOpenWhileNoOwnerQueuesTheCommands() {
        advanceTime(DECREASE_INTERVAL_MICROS, 10_000);

        assertThat(window.getSize()).isEqualTo(CommandWindow.MAX_SIZE);
    }

    @Test
    void halvesOncePerIntervalDownToItsMinimum() {
        queuedCount++;
        advanceTime(DECREASE_INTERVAL_MICROS, 1000);
        queuedCount++;
        advanceTime(DECREASE_INTERVAL_MICROS / 2, 1000);
        assertThat(window.getSize()).isEqualTo(500);

        for (int count = 0; count < 10; count++) {
            queuedCount++;
            advanceTime(DECREASE_INTERVAL_MICROS, 1000);
        }
        assertThat(window.getSize()).isEqualTo(CommandWindow.MIN_SIZE);
    }

    @Test
    void growsWithoutRepliesAndIgnoresOutdatedReports() {
        queuedCount++;
        advanceTime(DECREASE_INTERVAL_MICROS, 1000);
        advanceTime(DOUBLING_MICROS, 500);
        assertThat(window.getSize()).isEqualTo(1000);

        queuedCount++;
        advanceTime(60 * DOUBLING_MICROS, 0);
        assertThat(window.getSize()).isEqualTo(CommandWindow.MAX_SIZE);
    }

    private void advanceTime(long micros, int pendingCount) {
        nowMicros += micros;
        window.updateSize(pendingCount, nowMicros);
    }
}
