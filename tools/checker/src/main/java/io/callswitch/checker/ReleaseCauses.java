package io.callswitch.checker;

import java.util.HashSet;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** Derives the time of the cause of each release in one call. */
final class ReleaseCauses {
    private long expiresAtMicros = Long.MAX_VALUE;
    private final Set<String> inaudibleLegIds = new HashSet<>(0);
    private final Set<String> keptLegIds = new HashSet<>(0);
    private long connectedThroughMicros;
    private long ringingThroughMicros;
    private long previousHangupMicros;
    private Cause peerCause = new Cause(0, 0, false);

    /**
     * The interval that holds a cause. Events do not show a ring deadline, or when a lost leg was last known to be live.
     *
     * @param estimated whether the cause is the loss of a leg
     */
    record Cause(long earliestMicros, long latestMicros, boolean estimated) {}

    void applyFirstEvent(Event event) {
        if (event.data().expiresAt() != null) {
            expiresAtMicros = Event.toMicros(event.data().expiresAt());
        }
        if (!Set.of("incoming", "originate").contains(event.data().reason())) {
            connectedThroughMicros = event.getTimeMicros();
        }
        for (Event.Data leg : event.data().legs()) {
            String legId = Objects.requireNonNull(leg.legId());
            setRole(legId, leg.role());
            setKeptAlone(legId, leg.keepAlone());
        }
    }

    /** No delayed hangup releases a leg at a time when it still had {@code keep_alone}. */
    void applyUpdate(Event update) {
        if (isKeptAlone(update.legId()) && !update.data().keepAlone()) {
            connectedThroughMicros = Math.max(connectedThroughMicros, update.getTimeMicros());
        }
        setKeptAlone(update.legId(), update.data().keepAlone());
    }

    void setKeptAlone(String legId, boolean keptAlone) {
        if (keptAlone) {
            keptLegIds.add(legId);
        } else {
            keptLegIds.remove(legId);
        }
    }

    boolean isKeptAlone(String legId) {
        return keptLegIds.contains(legId);
    }

    static boolean isInaudible(String role) {
        return role.equals("monitor") || role.equals("whisper");
    }

    void setRole(String legId, String role) {
        if (isInaudible(role)) {
            inaudibleLegIds.add(legId);
        } else {
            inaudibleLegIds.remove(legId);
        }
    }

    /** Returns the time of the last departure of an unanswered party. */
    long getRingingThroughMicros() {
        return ringingThroughMicros;
    }

    boolean isParty(String legId) {
        return !inaudibleLegIds.contains(legId);
    }

    long getExpiresAtMicros() {
        return expiresAtMicros;
    }

    /** Returns the time of the join or split that created the call, or of the last departure of an answered party. */
    long getConnectedThroughMicros() {
        return connectedThroughMicros;
    }

    /** Returns the cause of {@code hangup}, which matters only if that is not a signal's event. */
    Cause applyHangup(Event hangup) {
        long timeMicros = hangup.getTimeMicros();
        long latestMicros = Math.min(timeMicros, expiresAtMicros);
        String reason = hangup.data().reason();
        if (reason.equals("peer_hangup") && timeMicros == previousHangupMicros) {
            return peerCause;
        }
        long endedAtMicros = Math.min(Event.toMicros(hangup.data().endedAt()), expiresAtMicros);
        Cause cause = switch (reason) {
            case "trunk_lost", "data_loss" -> new Cause(0, latestMicros, true);
            case "ring_timeout" -> new Cause(0, latestMicros, false);
            default -> new Cause(latestMicros, latestMicros, false);
        };
        // Legs that are lost in one action release their peers at the latest of their ends.
        long lostMicros = cause.estimated() && timeMicros == previousHangupMicros ? peerCause.latestMicros() : 0;
        previousHangupMicros = timeMicros;
        // A leg that ends after its set-up shows the exact time of its cause.
        Event.Data bill = hangup.data();
        boolean exact = Stream.of(bill.createdAt(), bill.ringingAt(), bill.answeredAt())
                .allMatch(time -> Event.toMicros(time) < Event.toMicros(bill.endedAt()));
        if (hangup.signalSequence() != 0) {
            peerCause = new Cause(endedAtMicros, endedAtMicros, false);
        } else if (hangup.data().estimated() && !cause.estimated()) {
            peerCause = cause;
        } else {
            long causeMicros = Math.min(endedAtMicros, latestMicros);
            peerCause = new Cause(exact ? causeMicros : cause.earliestMicros(), causeMicros, cause.estimated());
        }
        boolean answered = bill.answeredAt() != null;
        if (!inaudibleLegIds.remove(hangup.legId()) && exact) {
            connectedThroughMicros = Math.max(connectedThroughMicros, answered ? endedAtMicros : 0);
            ringingThroughMicros = Math.max(ringingThroughMicros, answered ? 0 : endedAtMicros);
        }
        // The peers were not alone before the join or split that created their call, or before a later party's
        // departure.
        long aloneMicros =
                Math.min(latestMicros, Math.max(connectedThroughMicros, answered ? 0 : ringingThroughMicros));
        peerCause = new Cause(
                Math.max(peerCause.earliestMicros(), aloneMicros),
                Math.max(Math.max(peerCause.latestMicros(), lostMicros), aloneMicros),
                peerCause.estimated());
        return cause;
    }
}
