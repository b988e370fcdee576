package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallRulesTest extends CheckerFixture {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            SEQUENCE_MISMATCH      | F 3 leg.muted {'leg_id':'f','data':{}}
            SEQUENCE_MISMATCH      | F 1 leg.muted {'leg_id':'f','data':{}}
            SEQUENCE_MISMATCH      | G 2 call.attributes_changed {'data':{}}
            EVENT_AFTER_JOIN       | B 3 leg.muted {'leg_id':'b','data':{}}
            EVENT_AFTER_JOIN       | C 6 leg.muted {'leg_id':'b','data':{}}
            EVENT_AFTER_END        | E 4 call.ended {'data':{}}
            EPOCH_REGRESSION       | F 2 leg.muted {'leg_id':'f','epoch':1,'data':{}}
            OWNER_CONFLICT         | F 2 leg.muted {'leg_id':'f','owner':'switch-2','data':{}}
            HANGUP_MISSING         | F 2 call.ended {'data':{}}
            LEG_REUSED             | F 2 leg.created {'leg_id':'a','data':{}}
            INVALID_LEG_TRANSITION | F 2 leg.unheld {'leg_id':'f','data':{}}
            ACTIVITY_REPEATED      | F 2 playback.finished {'data':{'playback_id':'p'}}
            ACTIVITY_REPEATED      | F 2 gather.finished {'data':{'gather_id':'g'}}
            ACTIVITY_REPEATED      | F 2 recording.stopped {'data':{'recording_id':'rec'}}
            ACTIVITY_REPEATED      | F 2 call.dequeued {'data':{'stay_id':'s'}}
            MALFORMED_MESSAGE      | F 2 leg.muted {'leg_id':'f'}
            MALFORMED_MESSAGE      | F 2 leg.answered {'leg_id':'f','time':'noon','data':{}}
            MALFORMED_MESSAGE      | F 2 leg.muted {'leg_id':'f','data':{'occurred_at':'noon'}}
            MALFORMED_MESSAGE      | F 2 leg.muted {'leg_id':'f','epoch':'two','data':{}}
            MALFORMED_MESSAGE      | F 2 leg.muted {'leg_id':'f','agent_ids':[{}],'data':{}}
            MALFORMED_MESSAGE      | F 2 leg.muted {'leg_id':'f','data':[]}
            """)
    void detectsInvalidNextEvent(Rule expectedRule, String row) {
        history.addEvent(row);
        assertViolatedRules(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({
        "playback.started,playback_id",
        "gather.started,gather_id",
        "recording.started,recording_id",
        "call.enqueued,stay_id"
    })
    void detectsActivityThatOutlivesItsCall(String type, String idField) {
        history.addEvent("F 2 " + type + " {'data':{'" + idField + "':'x'}}");
        history.addEvent("F 3 leg.hangup {'leg_id':'f','data':{'ended_at':'START'}}");
        history.addEvent("F 4 call.ended {'data':{}}");
        assertViolatedRules(Rule.ACTIVITY_NOT_CLOSED);
    }

    @ParameterizedTest
    @CsvSource({"dtmf.received,digit", "speech.transcribed,text"})
    void detectsSensitiveInputAfterTimeout(String type, String field) {
        history.addEvent("F 2 gather.started {'leg_id':'f','data':{'gather_id':'g','sensitive':true,'max_digits':2}}");
        history.addEvent("F 3 dtmf.received {'leg_id':'f','data':{'digit':'X'}}");
        history.addEvent("F 4 gather.finished {'leg_id':'f','data':{'gather_id':'g','reason':'timeout'}}");
        history.addEvent("F 5 " + type + " {'leg_id':'f','data':{'" + field + "':'4'}}");
        assertViolatedRules(Rule.SENSITIVE_INPUT_SAVED);
    }

    @Test
    void detectsDialedLegThatOutlivesItsCaller() {
        history.addEvent("F 2 leg.answered {'leg_id':'f','data':{}}");
        history.addEvent("F 3 leg.created {'leg_id':'g','data':{}}");
        history.addEvent(
                "F 4 leg.hangup {'leg_id':'f','data':{'reason':'hangup','answered_at':'START','ended_at':'START'}}");
        history.addEvent("F 5 leg.ringing {'leg_id':'g','time':'END','data':{}}");
        assertViolatedRules(Rule.LEG_NOT_RELEASED);
    }

    @ParameterizedTest
    @CsvSource({"true", "false"})
    void acceptsDialedLegAloneOnlyWhileItWaitsInQueue(boolean waiting) {
        String answer = " leg.answered {'leg_id':'f','data':{}}";
        String enqueue = " call.enqueued {'data':{'stay_id':'s','leg_id':'g'}}";
        history.addEvent("F 2 leg.created {'leg_id':'g','data':{}}");
        history.addEvent("F 3" + (waiting ? answer : enqueue));
        history.addEvent("F 4" + (waiting ? enqueue : answer));
        history.addEvent(
                "F 5 leg.hangup {'leg_id':'f','data':{'reason':'hangup','answered_at':'START','ended_at':'START'}}");
        history.addEvent("F 6 leg.ringing {'leg_id':'g','time':'END','data':{}}");
        assertViolatedRules(waiting ? new Rule[0] : new Rule[] {Rule.LEG_NOT_RELEASED});
    }

    @ParameterizedTest
    @CsvSource({"g, call.dequeued", "f, call.attributes_changed"})
    void detectsDialedLegAloneAfterItsStayOrDuringAnotherLegsStay(String enqueuedLegId, String nextType) {
        history.addEvent("F 2 leg.created {'leg_id':'g','data':{}}");
        history.addEvent("F 3 leg.answered {'leg_id':'f','data':{}}");
        history.addEvent("F 4 call.enqueued {'data':{'stay_id':'s','leg_id':'" + enqueuedLegId + "'}}");
        history.addEvent("F 5 " + nextType + " {'data':{'stay_id':'s'}}");
        history.addEvent(
                "F 6 leg.hangup {'leg_id':'f','data':{'reason':'hangup','answered_at':'START','ended_at':'START'}}");
        history.addEvent("F 7 leg.ringing {'leg_id':'g','time':'END','data':{}}");
        assertViolatedRules(Rule.LEG_NOT_RELEASED);
    }

    @Test
    void detectsAbandonmentOfAnsweredStay() {
        history.addEvent("F 2 call.enqueued {'data':{'stay_id':'s','leg_id':'f'}}");
        history.addEvent("F 3 leg.created {'leg_id':'g','data':{}}");
        history.addEvent("F 4 leg.answered {'leg_id':'g','data':{}}");
        history.addEvent("F 5 call.dequeued {'data':{'stay_id':'s','abandoned':true}}");
        assertViolatedRules(Rule.ANSWERED_STAY_ABANDONED);
    }

    @Test
    void detectsEnqueueThatPreviousQueueCannotSee() {
        history.addEvent("F 2 call.enqueued {'queue':'ivr','data':{'stay_id':'s','call':{}}}");
        history.addEvent("F 3 call.enqueued {'queue':'sales','data':{'stay_id':'t','call':{}}}");
        assertViolatedRules(Rule.QUEUE_CHANGE_INCOMPLETE);
    }

    @Test
    void acceptsNewOwnerInHigherEpoch() {
        history.addEvent("F 2 leg.muted {'leg_id':'f','epoch':3,'owner':'switch-2','data':{}}");
        assertViolatedRules();
    }

    @Test
    void detectsSecondHangup() {
        history.addEvent("F 2 leg.hangup {'leg_id':'f','data':{'ended_at':'START'}}");
        history.addEvent("F 3 leg.hangup {'leg_id':'f','data':{'ended_at':'START'}}");
        assertViolatedRules(Rule.LEG_NOT_IN_CALL);
    }

    @Test
    void detectsJoinReleasedBeforeItsSource() {
        Collections.swap(history.events, 4, 5);
        assertThat(finishHistory().examples().getFirst().rule()).isEqualTo(Rule.JOIN_BEFORE_SOURCE);
    }

    @Test
    void detectsJoinThatNamesEarlierSequence() {
        history.getObject(6, "/data/sources/1").put("last_sequence", 1);
        assertViolatedRules(Rule.EVENT_AFTER_JOIN);
    }

    @Test
    void detectsTargetBeforeItsSplit() {
        Collections.swap(history.events, 9, 10);
        assertViolatedRules(Rule.TARGET_BEFORE_SPLIT);
    }

    @Test
    void detectsLegLostInJoin() {
        history.getObject(6, "/data/targets/0").putArray("leg_ids").add("a");
        assertViolatedRules(Rule.LEG_SET_MISMATCH);
    }

    @Test
    void detectsActivityInheritedByBothTargets() {
        history.getObject(12, "/data").putObject("recording").put("recording_id", "rec");
        assertViolatedRules(Rule.ACTIVITY_REPEATED);
    }

    @Test
    void detectsActivityDroppedBySplit() {
        history.getObject(11, "/data").remove("recording");
        history.replaceEvent(16, "D 3 call.attributes_changed {'data':{}}");
        assertViolatedRules(Rule.ACTIVITY_NOT_CLOSED);
    }
}
