package io.callswitch.controller;

/**
 * The controller's timeouts and limits.
 *
 * @param tickMicros how often a node compares its groups with the placement
 * @param availabilityIntervalMicros how often a node repeats its availability to the other voters of its groups
 * @param balanceDelayMicros how long a node must be ready before leaderships return to it
 * @param reportTimeoutMicros how long a query waits for the reports of reachable nodes
 * @param changeTimeoutMicros how long a change waits for the controller's majority
 * @param operationTimeoutMicros how long a drain or removal request waits for its completion
 * @param stopTimeoutMicros how long a stopping node tries to hand off its leaderships
 * @param maxConcurrentMoves how many of one leader's groups change their members at once
 */
public record ControllerSettings(
        long tickMicros,
        long availabilityIntervalMicros,
        long balanceDelayMicros,

        long reportTimeoutMicros,
        long changeTimeoutMicros,
        long operationTimeoutMicros,
        long stopTimeoutMicros,
        int maxConcurrentMoves) {
    public static ControllerSettings createDefault() {
        return new ControllerSettings(100_000, 1_000_000, 2_000_000, 1_000_000, 5_000_000, 60_000_000, 3_000_000, 2);
    }
}
