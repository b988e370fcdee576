package io.callswitch.checker;

import java.time.Instant;
import java.util.regex.Pattern;

/** Continues the call F of the valid history, whose only leg is f. In an event, {@code @N} stands for second N. */
abstract class TimelineFixture extends CheckerFixture {
    private static final Pattern SECOND = Pattern.compile("@([\\d.]+)");

    String callId = "F";
    int sequence = 1;

    final void addEvent(String typeAndFields) {
        String row = SECOND.matcher(typeAndFields)
                .replaceAll(match ->
                        "'" + Instant.ofEpochMilli(toMicros(Double.parseDouble(match.group(1))) / 1_000) + "'");
        history.addEvent(callId + " " + ++sequence + " " + row);
    }

    final void confirmSignal(long signalSequence, String type, double second, String digit) {
        confirmSignal(signalSequence, type, second, digit, Checker.NO_VERSION);
    }

    final void confirmSignal(long signalSequence, String type, double second, String digit, long appliedVersion) {
        checker.recordSignal("f", signalSequence, type, toMicros(second), digit, appliedVersion);
        checker.recordSignalConfirmation("f", signalSequence);
    }

    final void assertVerdict(boolean valid, Rule rule) {
        assertViolatedRules(valid ? new Rule[0] : new Rule[] {rule});
    }

    static long toMicros(double second) {
        return ValidHistory.START_MICROS + Math.round(second * 1e6);
    }
}
