package io.callswitch.checker;

import static io.callswitch.checker.ValidHistory.ANSWER_MICROS;
import static io.callswitch.checker.ValidHistory.END_MICROS;

import java.time.Instant;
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
        checker.recordPhone(new PhoneRecord("a", ANSWER_MICROS, END_MICROS, END_MICROS, List.of("p")));
        deliverEvents();
        checker.recordPhone(new PhoneRecord("b", 0, 0, ValidHistory.START_MICROS, List.of()));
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
        checker.recordPhone(new PhoneRecord(
                "a", ANSWER_MICROS + answerErrorMicros, END_MICROS + hangupErrorMicros, END_MICROS, List.of("p")));
        assertViolatedRules(Rule.BILL_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(strings = {"p\np", "p\nother", ""})
    void detectsRepeatedUnknownOrUnheardPlayback(String heardIds) {
        checker.recordPhone(new PhoneRecord(
                "a", ANSWER_MICROS, END_MICROS, END_MICROS, heardIds.lines().toList()));
        assertViolatedRules(Rule.PLAYBACK_MISMATCH);
    }

    @Test
    void detectsReleasedPhoneWithoutHangup() {
        checker.recordPhone(new PhoneRecord("f", 0, 0, ValidHistory.START_MICROS, List.of()));
        assertViolatedRules(Rule.PHONE_WITHOUT_HANGUP);
    }

    /** Leg g is answered at second 1, and f hangs up at second 5. The call expires at 15, and the owner resumes at 40. */
    @ParameterizedTest
    @CsvSource({
        "peer_hangup,5,false,0,true",
        "peer_hangup,5,false,6,true",
        "peer_hangup,40,false,0,false",
        "peer_hangup,4,false,0,false",
        "peer_hangup,5,false,3,false",
        "max_duration,15,false,0,true",
        "max_duration,40,false,0,false",
        "max_duration,15,false,6,false",
        "trunk_lost,2,true,0,true",
        "trunk_lost,2,false,0,false",
        "data_loss,9,true,6,false"
    })
    void checksReleasedLegAgainstCauseAndPhone(
            String reason, int endSecond, boolean estimated, int phoneHangupSecond, boolean valid) {
        history.getObject(18, "/data").put("expires_at", formatSecond(15));
        history.addEvent("F 2 leg.created {'leg_id':'g','data':{}}");
        history.addEvent("F 3 leg.answered {'leg_id':'g','signal_sequence':1,'data':{'occurred_at':'ANSWER'}}");
        history.addEvent(
                "F 4 leg.hangup {'leg_id':'f','signal_sequence':1,'time':'%s','data':{'occurred_at':'%s','ended_at':'%<s'}}"
                        .formatted(formatSecond(40), formatSecond(5)));
        history.addEvent("F 5 leg.hangup {'leg_id':'g','time':'%s','data':{'answered_at':'ANSWER'}}"
                .formatted(formatSecond(40)));
        history.getObject(22, "/data")
                .put("reason", reason)
                .put("ended_at", formatSecond(endSecond))
                .put("talk_ms", (endSecond - 1) * 1_000)
                .put("estimated", estimated);
        checker.recordLostRecords(List.of("g"));
        checker.recordPhone(new PhoneRecord(
                "g", ANSWER_MICROS, phoneHangupSecond == 0 ? 0 : toMicros(phoneHangupSecond), toMicros(40), List.of()));

        assertViolatedRules(valid ? new Rule[0] : new Rule[] {Rule.BILL_MISMATCH});
    }

    @ParameterizedTest
    @CsvSource({"1,9", "0,7"})
    void detectsLostAnswerOrBillAfterRelease(int answerSecond, int releaseSecond) {
        history.addEvent(
                "F 2 leg.hangup {'leg_id':'f','time':'END','data':{'reason':'ring_timeout','ended_at':'END'}}");
        checker.recordPhone(new PhoneRecord(
                "f", answerSecond == 0 ? 0 : toMicros(answerSecond), 0, toMicros(releaseSecond), List.of()));

        assertViolatedRules(Rule.BILL_MISMATCH);
    }

    @ParameterizedTest
    @ValueSource(ints = {2, 5, 7})
    void checksThatPeerEndsAtRingDeadline(int endSecond) {
        String hangup = "F %d leg.hangup {'leg_id':'%s','time':'%s','data':{'reason':'%s','ended_at':'%s'}}";
        history.addEvent("F 2 leg.created {'leg_id':'g','data':{}}");
        history.addEvent(hangup.formatted(3, "g", formatSecond(40), "ring_timeout", formatSecond(5)));
        history.addEvent(hangup.formatted(4, "f", formatSecond(40), "peer_hangup", formatSecond(endSecond)));

        assertViolatedRules(endSecond == 5 ? new Rule[0] : new Rule[] {Rule.BILL_MISMATCH});
    }

    /** Legs g and h are lost in one action, with ends at seconds 7 and 3. */
    @ParameterizedTest
    @CsvSource({"7,true", "8,false"})
    void releasesPeerAtLatestEndOfLostLegs(int endSecond, boolean valid) {
        String hangup =
                "F %d leg.hangup {'leg_id':'%s','time':'%s','data':{'reason':'%s','ended_at':'%s','estimated':true}}";
        history.addEvent("F 2 leg.created {'leg_id':'g','data':{}}");
        history.addEvent("F 3 leg.created {'leg_id':'h','data':{}}");
        history.addEvent(hangup.formatted(4, "g", formatSecond(40), "trunk_lost", formatSecond(7)));
        history.addEvent(hangup.formatted(5, "h", formatSecond(40), "trunk_lost", formatSecond(3)));
        history.addEvent(hangup.formatted(6, "f", formatSecond(40), "peer_hangup", formatSecond(endSecond)));

        assertViolatedRules(valid ? new Rule[0] : new Rule[] {Rule.BILL_MISMATCH});
    }

    private static long toMicros(int second) {
        return ValidHistory.START_MICROS + second * 1_000_000L;
    }

    private static String formatSecond(int second) {
        return Instant.ofEpochMilli(toMicros(second) / 1_000).toString();
    }

    private void confirmSignal(String legId, long signalSequence, String type, long occurredAtMicros) {
        checker.recordSignal(legId, signalSequence, type, occurredAtMicros, "", Checker.NO_VERSION);
        checker.recordSignalConfirmation(legId, signalSequence);
    }
}
