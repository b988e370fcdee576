package io.callswitch.checker;

import static io.callswitch.checker.ValidHistory.ANSWER_MICROS;
import static io.callswitch.checker.ValidHistory.END_MICROS;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PhoneRulesTest extends CheckerFixture {
    @Test
    void acceptsInapplicableSignalsWithoutEvent() {
        confirmSignal("a", 2, "answer", ANSWER_MICROS);
        confirmSignal("a", 4, "unhold", 0);
        confirmSignal("a", 7, "hangup", 0);
        checker.recordCommand("r3", "hangup");
        confirmSignal("b", 1, "dtmf", 0);
        checker.recordPhone(new PhoneRecord("a", ANSWER_MICROS, END_MICROS, List.of("p")));
        deliverEvents();
        checker.recordPhone(new PhoneRecord("b", 0, 0, List.of()));
        assertViolatedRules();
    }

    @ParameterizedTest
    @CsvSource({"a,4,dtmf", "a,4,hold", "f,1,answer", "unknown,1,unhold"})
    void detectsLostSignal(String legId, long signalSequence, String type) {
        confirmSignal(legId, signalSequence, type, 0);
        assertViolatedRules(Rule.SIGNAL_LOST);
    }

    @Test
    void detectsLostSignalThatWasConfirmedBeforeHangupCommand() {
        confirmSignal("b", 1, "dtmf", 0);
        checker.recordCommand("r3", "hangup");
        assertViolatedRules(Rule.SIGNAL_LOST);
    }

    @Test
    void detectsSignalAppliedTwice() {
        history.getObject(9, "").put("signal_sequence", 3);
        assertViolatedRules(Rule.SIGNAL_REPEATED);
    }

    @ParameterizedTest
    @CsvSource({"dtmf,0", "answer,1"})
    void detectsEventWithOtherTypeOrTime(String type, long occurredAtMicros) {
        confirmSignal("a", 2, type, occurredAtMicros);
        assertViolatedRules(Rule.SIGNAL_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"answered_at", "ended_at", "talk_ms"})
    void detectsBillThatContradictsEvents(String field) {
        history.getObject(15, "/data").remove(field);
        assertViolatedRules(Rule.BILL_MISMATCH);
    }

    @Test
    void detectsBillThatEndsLongAfterItsHangupWasReceived() {
        history.getObject(15, "").set("time", history.getObject(1, "").get("time"));
        assertViolatedRules(Rule.BILL_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"2001-01-01T00:00:00Z", "2101-01-01T00:00:00Z"})
    void acceptsBillThatReplacesImpossibleSignalTime(String occurredAt) {
        history.getObject(15, "/data").put("occurred_at", occurredAt);
        assertViolatedRules();
    }

    @ParameterizedTest
    @CsvSource({"1,0", "0,1"})
    void detectsBillThatContradictsPhone(long answerErrorMicros, long hangupErrorMicros) {
        deliverEvents();
        checker.recordPhone(
                new PhoneRecord("a", ANSWER_MICROS + answerErrorMicros, END_MICROS + hangupErrorMicros, List.of("p")));
        assertViolatedRules(Rule.BILL_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"p\np", "p\nother", ""})
    void detectsRepeatedUnknownOrUnheardPlayback(String heardIds) {
        checker.recordPhone(
                new PhoneRecord("a", ANSWER_MICROS, END_MICROS, heardIds.lines().toList()));
        assertViolatedRules(Rule.PLAYBACK_MISMATCH);
    }

    @Test
    void detectsReleasedPhoneWithoutHangup() {
        checker.recordPhone(new PhoneRecord("f", 0, 0, List.of()));
        assertViolatedRules(Rule.PHONE_WITHOUT_HANGUP);
    }

    private void confirmSignal(String legId, long signalSequence, String type, long occurredAtMicros) {
        checker.recordSignal(legId, signalSequence, type, occurredAtMicros);
        checker.recordSignalConfirmation(legId, signalSequence);
    }
}
