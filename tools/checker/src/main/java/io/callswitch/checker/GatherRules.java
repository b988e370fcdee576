package io.callswitch.checker;

import static io.callswitch.checker.BillingClock.TOLERANCE_MICROS;
import static io.callswitch.checker.CallResultRules.MASK;

import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Checks the digits of one leg's gathers against the keys that it received. */
final class GatherRules {
    private final Findings findings;
    private final List<Event> keys = new ArrayList<>(0);
    private @Nullable Event start;
    private boolean hadSensitiveGather;

    /** The first ignored key whose {@code occurred_at} lies in its gather, which only a wrong trunk clock explains. */
    private @Nullable String ignoredKeyDetail;

    GatherRules(Findings findings) {
        this.findings = findings;
    }

    /** Returns whether a key of the leg may be saved as the mask. A delayed one can be so long after its gather. */
    boolean mayMaskKeys() {
        return hadSensitiveGather || (start != null && start.data().sensitive());
    }

    void applyEvent(Event event) {
        if (event.type().equals("gather.started")) {
            start = event;
            keys.clear();
        } else if (start != null && event.type().equals("dtmf.received")) {
            String digit = event.data().digit();
            if (digit != null && !digit.equals(start.data().terminator())) {
                keys.add(event);
            }
        } else if (start != null && event.type().equals("gather.finished")) {
            checkDigits(start, event);
            hadSensitiveGather |= start.data().sensitive();
            start = null;
            keys.clear();
        }
    }

    /** Runs once the phone's record has shown that its clock agrees with the cluster's. */
    void checkIgnoredKeys() {
        if (ignoredKeyDetail != null) {
            findings.report(Rule.DIGIT_MISMATCH, ignoredKeyDetail);
        }
    }

    /** A gather ignores only its first keys, if they were typed before its start, and those of an earlier masking. */
    private void checkDigits(Event started, Event finished) {
        String digits = finished.data().digits();
        boolean complete = digits.length() == started.data().maxDigits();
        boolean valid = complete == finished.data().reason().equals("max_digits");
        long latestIgnoredMicros = started.getTimeMicros() + (started.data().sensitive() ? TOLERANCE_MICROS : 0);
        int unmatchedCount = digits.length();
        for (Event key : keys.reversed()) {
            String digit = String.valueOf(key.data().digit());
            if (digits.startsWith(digit, unmatchedCount - 1)) {
                unmatchedCount--;
            } else if (!hadSensitiveGather || !digit.equals(MASK)) {
                valid &= unmatchedCount == 0;
                if (ignoredKeyDetail == null && key.getOccurredAtMicros() >= latestIgnoredMicros) {
                    ignoredKeyDetail = finished + " lacks the key of " + key + ", which was typed after its start";
                }
            }
        }
        if (!valid || unmatchedCount != 0) {
            String received = keys.stream().map(key -> key.data().digit()).collect(Collectors.joining());
            findings.report(
                    Rule.DIGIT_MISMATCH,
                    "%s has reason %s and digits \"%s\", but the leg received \"%s\""
                            .formatted(finished, finished.data().reason(), digits, received));
        }
    }
}
