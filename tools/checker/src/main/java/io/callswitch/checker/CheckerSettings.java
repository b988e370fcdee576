package io.callswitch.checker;

/**
 * The windows that bound a checker's memory.
 *
 * @param hashWindow how many events a consumer may lag and still have its content compared, at 4 bytes each
 * @param replayWindow how many events back a filtered stream may start and still be checked against its filter
 * @param finishedIdWindow how many finished requests, calls and legs are remembered, at least
 * @param phoneWindow how many ended legs wait for their phone's record
 */
public record CheckerSettings(int hashWindow, int replayWindow, int finishedIdWindow, int phoneWindow) {
    public static CheckerSettings createDefault() {
        return new CheckerSettings(1 << 25, 1 << 16, 750_000, 100_000);
    }
}
