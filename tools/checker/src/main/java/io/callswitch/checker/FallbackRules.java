package io.callswitch.checker;

import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/** Checks that one call's fallback starts only once, after its timeout and with no two parties connected, and yields to the application. */
final class FallbackRules {
    private final Set<String> answeredLegIds = new HashSet<>(0);

    /** The timeout of a fallback that has not started, or 0. */
    private long afterMillis;

    private long commandMicros;
    private boolean running;

    /** Starts with the fallback of the first of {@code sources} that has one. */
    void inheritFallback(List<CallModel> sources) {
        afterMillis = sources.stream()
                .mapToLong(source -> source.fallback.afterMillis)
                .filter(millis -> millis != 0)
                .findFirst()
                .orElse(0);
    }

    void applyEvent(CallModel call, Event event, Findings findings) {
        boolean starts = event.type().equals("fallback.started");
        String violation = !call.complete ? "" : findViolation(call, event, starts);
        if (!violation.isEmpty()) {
            findings.report(Rule.FALLBACK_MISMATCH, event + " " + violation);
        }
        if (event.sequence() == 1 || !event.requestId().isEmpty()) {
            commandMicros = event.getTimeMicros();
            running = false;
        }
        if (event.sequence() == 1 || starts || event.type().equals("fallback.set")) {
            afterMillis = event.data().fallbackAfterMs();
            running = starts;
        }
        if (event.sequence() == 1) {
            event.data().legs().stream()
                    .filter(leg -> leg.answeredAt() != null)
                    .forEach(leg -> answeredLegIds.add(Objects.requireNonNull(leg.legId())));
        } else if (event.type().equals("leg.answered")) {
            answeredLegIds.add(event.legId());
        }
    }

    private String findViolation(CallModel call, Event event, boolean starts) {
        if (event.sequence() == 1) {
            boolean isCreation =
                    event.type().equals("call.created") && event.data().sourceCallId() == null;
            return isCreation || event.data().fallbackAfterMs() == afterMillis
                    ? ""
                    : "should inherit a fallback of " + afterMillis + " ms";
        }
        if (event.data().byFallback() && !running) {
            return "is by a fallback that is not running";
        }
        if (!starts) {
            return "";
        }
        if (afterMillis == 0 || event.getTimeMicros() < commandMicros + afterMillis * 1000) {
            return "precedes the timeout of " + afterMillis + " ms, or has no fallback to start";
        }
        long partyCount = call.legIds.stream()
                .filter(legId -> answeredLegIds.contains(legId) && call.releaseCauses.isParty(legId))
                .count();
        return partyCount < 2 ? "" : "interrupts " + partyCount + " connected parties";
    }
}
