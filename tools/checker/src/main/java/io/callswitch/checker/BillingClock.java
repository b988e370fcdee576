package io.callswitch.checker;

import java.util.Set;

/** The documented times of one leg's bill, computed from its public events only. */
final class BillingClock {
    static final long TOLERANCE_MICROS = 1_000_000;
    private static final Set<String> BILLED_TYPES =
            Set.of("leg.ringing", "leg.answered", "leg.held", "leg.unheld", "leg.hangup");

    private long earliestMicros;
    private long correctionMicros;
    private long commandMicros;

    BillingClock(long createdAtMicros) {
        earliestMicros = createdAtMicros;
    }

    /** Returns the billed time of the leg's last signal, or else its creation. */
    long getLastActivityMicros() {
        return earliestMicros;
    }

    /** Returns the trunk's time at the last {@code answer}, {@code hold} or {@code unhold} command, or 0. */
    long getLastCommandMicros() {
        return commandMicros == 0 ? 0 : commandMicros - correctionMicros;
    }

    /** Returns what the bill adds to the {@code occurred_at} of the leg's next signal. */
    long getCorrectionMicros() {
        return correctionMicros;
    }

    /** Returns the time at which the bill counts {@code event}, or 0 if it does not count it. */
    long applyEvent(Event event) {
        if (!BILLED_TYPES.contains(event.type())) {
            return 0;
        }
        long receivedAtMicros = event.getTimeMicros();
        if (event.signalSequence() == 0) {
            commandMicros = event.type().equals("leg.hangup") ? commandMicros : receivedAtMicros;
            return receivedAtMicros;
        }
        long timeMicros = event.getOccurredAtMicros() + correctionMicros;
        boolean ownerClockValid = receivedAtMicros >= earliestMicros - TOLERANCE_MICROS;
        if (ownerClockValid
                && Math.max(earliestMicros - timeMicros, timeMicros - receivedAtMicros) > TOLERANCE_MICROS) {
            correctionMicros += receivedAtMicros - timeMicros;
            timeMicros = receivedAtMicros;
        }
        earliestMicros = Math.max(earliestMicros, timeMicros);
        return earliestMicros;
    }
}
