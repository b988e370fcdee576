package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;
import static io.callswitch.checker.Checker.NO_VERSION;

import org.jspecify.annotations.Nullable;

/**
 * Checks which of one leg's keys count toward a gather, and which keys and speech are masked. The recorded version of a signal decides
 * both. Without one, only what the events make certain is checked.
 */
final class GatherRules {
    static final String MASK = "X";

    private final Findings findings;

    /** The gather that runs, or that has timed out and still masks. */
    private @Nullable Gather gather;

    private @Nullable Gather timedOutGather;
    private boolean everMasked;
    private long maskingEndVersion = NO_VERSION;
    private long maskingEndMicros;

    /** The first violation that follows from an {@code occurred_at}, which a wrong clock could also explain. */
    private @Nullable Violation timedViolation;

    /** What the history knows of one key or speech. {@code posted} means that it came through the trunk {@code manual}. */
    record Input(Event event, Observation.@Nullable Signal signal, boolean posted) {
        long getVersion() {
            return signal == null ? NO_VERSION : signal.appliedVersion();
        }

        boolean goesByArrival() {
            return posted && signal != null && signal.appliedVersion() == NO_VERSION;
        }

        /** Returns whether the phone had received the event of {@code version}, or null if that is unknown. */
        @Nullable
        Boolean hasReceived(long version) {
            return (getVersion() == NO_VERSION || version == NO_VERSION) ? null : getVersion() >= version;
        }
    }

    GatherRules(Findings findings) {
        this.findings = findings;
    }

    /** {@code version} is that of {@code event}, or {@link Checker#NO_VERSION}. */
    void applyEvent(Event event, long version) {
        switch (event.type()) {
            case "gather.started" -> {
                closeGather(event, version);
                gather = new Gather(event, version);
                timedOutGather = null;
                everMasked |= event.data().sensitive();
            }
            case "gather.finished", "masking.stopped" -> {
                if (gather != null) {
                    finishGather(gather, event, version);
                }
            }
            default -> {}
        }
    }

    /** {@code hasWholeHistory} is false for a leg that may have had gathers before the history's first event. */
    void applyInput(Input input, boolean hasWholeHistory) {
        Event event = input.event();
        String digit = event.data().digit();
        boolean masked = MASK.equals(digit == null ? event.data().text() : digit);
        Gather counting = digit == null ? null : countKey(input, digit, masked);
        boolean endsMasking = counting != null && counting.isTerminator(digit) && counting.isSensitive();
        Boolean mustMask = endsMasking ? Boolean.FALSE : requiresMask(input);
        String sentDigit = input.signal() == null ? "" : input.signal().digit();
        if (!masked && (Boolean.TRUE.equals(mustMask) || sentDigit.equals(MASK))) {
            findings.report(Rule.SENSITIVE_INPUT_SAVED, event + " is not masked");
        } else if (!masked && mustMask == null && event.getOccurredAtMicros() < maskingEndMicros - TOLERANCE_MICROS) {
            deferViolation(Rule.SENSITIVE_INPUT_SAVED, event + " is not masked, but precedes the end of masking");
        } else if (masked && Boolean.FALSE.equals(mustMask) && hasWholeHistory) {
            findings.report(Rule.DIGIT_MISMATCH, event + " is masked, but its phone was not");
        } else if (!masked && !sentDigit.isEmpty() && !sentDigit.equals(digit)) {
            findings.report(Rule.DIGIT_MISMATCH, input.signal() + " became " + event + " with digit " + digit);
        } else if (masked && counting != null && counting.isTerminator(sentDigit)) {
            findings.report(Rule.DIGIT_MISMATCH, event + " masks the terminator of its gather");
        }
        if (digit != null && !masked) {
            checkTimeout(input, counting);
        }
    }

    /** Runs once the phone's record has shown that its times can be compared with the cluster's. */
    void reportTimedViolation() {
        if (timedViolation != null) {
            findings.report(timedViolation.rule(), timedViolation.detail());
        }
    }

    /** Returns null if that depends on an unknown version. */
    private @Nullable Boolean requiresMask(Input input) {
        if (gather != null && gather.isSensitive()) {
            return true;
        }
        if (!everMasked || input.goesByArrival()) {
            return everMasked;
        }
        Boolean received = input.hasReceived(maskingEndVersion);
        return received == null ? null : !received;
    }

    /** Returns the gather that the key counts toward, or may count toward. */
    private @Nullable Gather countKey(Input input, String digit, boolean masked) {
        Event event = input.event();
        Gather current = gather;
        String claimedId = event.data().gatherId();
        if (current == null) {
            return null;
        }
        Boolean counts = input.goesByArrival() ? Boolean.TRUE : input.hasReceived(current.version);
        if (masked && !current.isSensitive()) {
            counts = false;
        }
        if (claimedId != null
                && (Boolean.FALSE.equals(counts)
                        || !claimedId.equals(current.start.data().gatherId()))) {
            findings.report(Rule.DIGIT_MISMATCH, event + " counts toward " + claimedId + ", but must not");
        }
        if (Boolean.FALSE.equals(counts)) {
            return null;
        }
        if (current.isComplete()) {
            findings.report(Rule.DIGIT_MISMATCH, event + " follows the last key of " + current.start);
        }
        current.addKey(digit, /* certain= */ counts != null || claimedId != null);
        return current;
    }

    /** A timer waits for the keys that were typed before it, and a later key finishes the gather first. */
    private void checkTimeout(Input input, @Nullable Gather counting) {
        Event key = input.event();
        long typedMicros = key.getOccurredAtMicros();
        if (counting != null && key.data().gatherId() != null && !counting.isSensitive()) {
            if (typedMicros - TOLERANCE_MICROS > counting.getDeadlineMicros()) {
                deferViolation(Rule.DIGIT_MISMATCH, key + " counts, but was typed after the timeout");
            }
        } else if (timedOutGather != null
                && Boolean.TRUE.equals(input.hasReceived(timedOutGather.version))
                && typedMicros + TOLERANCE_MICROS < timedOutGather.getDeadlineMicros()) {
            deferViolation(Rule.DIGIT_MISMATCH, key + " was typed before the timeout of " + timedOutGather.start);
        }
    }

    private void finishGather(Gather current, Event event, long version) {
        String reason = event.data().reason();
        if (event.type().equals("gather.finished") && !current.matchesResult(event.data())) {
            findings.report(
                    Rule.DIGIT_MISMATCH,
                    "%s has reason %s and digits \"%s\", but its keys are \"%s\""
                            .formatted(event, reason, event.data().digits(), current.keys));
        }
        if (reason.endsWith("timeout")) {
            current.resolveUncertainKeys(event.data().digits().length());
        }
        if (reason.equals("timeout") && !current.isSensitive()) {
            timedOutGather = current;
        }
        // Otherwise the masking continues, unless the next gather starts in the same action.
        if (!current.isSensitive()
                || current.mayBeComplete()
                || !event.requestId().isEmpty()) {
            closeGather(event, version);
        }
    }

    private void closeGather(Event event, long version) {
        if (gather != null && gather.isSensitive()) {
            maskingEndVersion = version;

            maskingEndMicros = event.getTimeMicros();
        }
        gather = null;
    }

    private void deferViolation(Rule rule, String detail) {
        if (timedViolation == null) {
            timedViolation = new Violation(rule, detail);
        }
    }

    private static final class Gather {
        final Event start;
        final long version;

        /** The keys without the terminator. The first {@code uncertainCount} have no recorded version, so they may not count. */
        final StringBuilder keys = new StringBuilder();

        int uncertainCount;
        boolean hasCertainKey;
        boolean terminated;

        Gather(Event start, long version) {
            this.start = start;
            this.version = version;
        }

        boolean isSensitive() {
            return start.data().sensitive();
        }

        boolean isTerminator(@Nullable String digit) {
            return digit != null && digit.equals(start.data().terminator());
        }

        long getDeadlineMicros() {
            return start.data().expiresAt() == null
                    ? Long.MAX_VALUE
                    : Event.toMicros(start.data().expiresAt());
        }

        void addKey(String digit, boolean certain) {
            hasCertainKey |= certain;
            terminated = isTerminator(digit);
            if (!terminated) {
                keys.append(digit);
                uncertainCount += hasCertainKey ? 0 : 1;
            }
        }

        /** A timeout has shown that {@code countedCount} keys count, and that no terminator did. */
        void resolveUncertainKeys(int countedCount) {
            keys.delete(0, Math.clamp(keys.length() - (long) countedCount, 0, uncertainCount));
            uncertainCount = 0;
            terminated = false;
        }

        boolean isComplete() {
            return hasCertainKey
                    && (terminated
                            || keys.length() - uncertainCount >= start.data().maxDigits());
        }

        boolean mayBeComplete() {
            return terminated || keys.length() >= start.data().maxDigits();
        }

        boolean matchesResult(Event.Data result) {
            String digits = result.digits();
            boolean byTerminator = result.reason().equals("terminator");
            return keys.toString().endsWith(digits)
                    && digits.length() >= keys.length() - uncertainCount
                    && result.reason().equals("max_digits")
                            == (digits.length() == start.data().maxDigits())
                    && (byTerminator ? terminated : !(terminated && hasCertainKey));
        }
    }
}
