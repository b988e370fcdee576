package io.callswitch.calls;

import io.callswitch.protocol.proto.Signal;

/**
 * The times by which gathers and masking order a signal.
 *
 * @param occurredAtMicros when it occurred, on its trunk's clock
 * @param clusterMicros the same on the cluster's clock, or 0 if that is unknown
 */
record InputTime(long occurredAtMicros, long clusterMicros, long receivedAtMicros) {
    /** The delay that is assumed for a signal whose time is impossible. It equals the default trunk timeout. */
    private static final long MAX_UNKNOWN_DELAY_MICROS = 60_000_000;

    /** Ignores a cluster time in the future, which shows that the cluster's clock has moved back. */
    static InputTime ofSignal(Signal signal, long occurredAtMicros, CallContext context) {
        long nowMicros = context.getNowMicros();
        long clusterMicros = signal.getClusterTimeMicros();
        boolean usable = context.canWriteFormat3()
                && clusterMicros > 0
                && clusterMicros <= nowMicros + SignalTime.MAX_CLOCK_SKEW_MICROS;
        return new InputTime(occurredAtMicros, usable ? Math.min(clusterMicros, nowMicros) : 0, nowMicros);
    }

    /** Returns the best estimate of the signal's time on the cluster's clock. */
    long resolveMicros(WireLeg leg) {
        return clusterMicros != 0
                ? clusterMicros
                : SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros)
                        .billedMicros();
    }

    /** Returns whether the signal may have occurred before {@code limitMicros}, given the error of the clocks. */
    boolean mayPrecede(WireLeg leg, long limitMicros) {
        if (limitMicros == 0 || limitMicros > receivedAtMicros + SignalTime.MAX_CLOCK_SKEW_MICROS) {
            return false;
        }
        if (clusterMicros != 0) {
            return clusterMicros < limitMicros + SignalTime.MAX_CLOCK_SKEW_MICROS;
        }
        SignalTime time = SignalTime.resolveTime(leg, occurredAtMicros, receivedAtMicros);
        boolean mayBeDelayed = receivedAtMicros < limitMicros + MAX_UNKNOWN_DELAY_MICROS;
        if (time.clockCorrectionMicros() != leg.getClockCorrectionMicros()) {
            return mayBeDelayed;
        }
        if (leg.hasUnreliableClock() && mayBeDelayed) {
            return true;
        }
        boolean timedByOwner = occurredAtMicros == SignalTime.toTrunkMicros(leg, receivedAtMicros);
        return time.billedMicros() < limitMicros + (timedByOwner ? 0 : SignalTime.MAX_CLOCK_SKEW_MICROS);
    }
}
