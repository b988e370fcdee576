package io.callswitch.client.consumer;

import io.callswitch.client.transport.Endpoint;
import java.util.concurrent.ThreadLocalRandom;

/**
 * Decides when a stream returns to its initial gateway. Without it, a rolling restart would leave the last gateway with no
 * stream and the first with twice its share.
 */
final class Failback {
    private static final int INITIAL_CHECK_COUNT = 2;
    private static final int MAX_CHECK_COUNT = 64;

    private final Endpoint initialGateway;
    private int minCheckCount = INITIAL_CHECK_COUNT;
    private int remainingCheckCount = drawCheckCount();

    Failback(Endpoint initialGateway) {
        this.initialGateway = initialGateway;
    }

    /** Records one periodic check of a stream on {@code currentGateway}, and returns whether it should reconnect. */
    boolean recordCheck(Endpoint currentGateway) {
        if (currentGateway.equals(initialGateway)) {
            minCheckCount = INITIAL_CHECK_COUNT;
            remainingCheckCount = drawCheckCount();
            return false;
        }
        if (!initialGateway.isHealthy() || --remainingCheckCount > 0) {
            return false;
        }
        // A drained gateway is healthy but refuses streams, so the attempts back off.
        minCheckCount = Math.min(2 * minCheckCount, MAX_CHECK_COUNT);
        remainingCheckCount = drawCheckCount();
        return true;
    }

    private int drawCheckCount() {
        return ThreadLocalRandom.current().nextInt(minCheckCount, 2 * minCheckCount + 1);
    }
}
