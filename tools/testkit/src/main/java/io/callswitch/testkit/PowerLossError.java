package io.callswitch.testkit;

/** Unwinds the task that is running when its machine stops between two disk operations. */
final class PowerLossError extends Error {
    PowerLossError() {
        super("simulated power loss", null, false, false);
    }
}
