package io.callswitch.trunk;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Empties an instance: it hands off each leg that can move, waits for the others, and hangs up what remains at the timeout. */
final class Drain {
    private static final Duration STEP_INTERVAL = Duration.ofMillis(50);

    /** Each handoff costs its adopter a request to the phone, so they are paced. */
    private static final int MAX_HANDOFFS_PER_STEP = 50;

    /** How long the hangups at the timeout may take to be saved. */
    private static final Duration HANGUP_TIMEOUT = Duration.ofSeconds(5);

    /** Lets the last messages leave, and the adopters reach the last phones. */
    private static final Duration EXIT_DELAY = Duration.ofSeconds(1);

    private final CompletableFuture<@Nullable Void> completion = new CompletableFuture<>();
    private final Trunk trunk;
    private boolean overdue;

    Drain(Trunk trunk) {
        this.trunk = trunk;
    }

    CompletableFuture<@Nullable Void> start(Duration timeout) {
        trunk.execute(() -> {
            trunk.getClient().drain();
            trunk.schedule(timeout, () -> overdue = true);
            trunk.schedule(timeout.plus(HANGUP_TIMEOUT), () -> completion.complete(null));
            runStep();
        });
        return completion;
    }

    private void runStep() {
        if (!trunk.hasPendingCreations() && trunk.getClient().tryStop()) {
            trunk.schedule(EXIT_DELAY, () -> completion.complete(null));
            return;
        }
        int handoffCount = 0;
        for (Leg leg : trunk.listLegs()) {
            if (overdue) {
                leg.sendHangup(Leg.CAUSE_TEMPORARY_FAILURE);
            } else if (handoffCount < MAX_HANDOFFS_PER_STEP && leg.tryHandOff()) {
                handoffCount++;
            }
        }
        trunk.schedule(STEP_INTERVAL, this::runStep);
    }
}
