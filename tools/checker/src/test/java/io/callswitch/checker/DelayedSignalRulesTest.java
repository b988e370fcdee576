package io.callswitch.checker;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each rule that a delayed signal relaxes accepts that case, and rejects the same figures without the delay. */
class DelayedSignalRulesTest extends TimelineFixture {
    /** Leg g on trunk a hangs up at second 5 with an estimate, and its peer ends at second 20. */
    @ParameterizedTest
    @CsvSource({
        ",9,false,false",
        "a,5,false,false",
        "manual,9,false,false",
        "a,9,false,true",
        "a,5,true,true",
        "b,5,false,true"
    })
    void requiresFaultForEstimateOfOwnHangup(String peerTrunk, int receiptSecond, boolean peerLost, boolean valid) {
        addEvent("leg.hangup {'leg_id':'f','data':{'ended_at':@0}}");
        addEvent("leg.created {'leg_id':'g','data':{'trunk':'a'}}");
        addEvent("leg.answered {'leg_id':'g','data':{}}");
        if (peerTrunk != null) {
            addEvent("leg.created {'leg_id':'h','data':{'keep_alone':true,'trunk':'" + peerTrunk + "'}}");
        }
        addEvent("leg.hangup {'leg_id':'g','signal_sequence':1,'time':@" + receiptSecond
                + ",'data':{'occurred_at':@5,'answered_at':@0,'ended_at':@5,'talk_ms':5000,'estimated':true}}");
        if (peerTrunk != null) {
            addEvent("leg.hangup {'leg_id':'h','time':@20,'data':"
                    + (peerLost ? "{'reason':'trunk_lost','estimated':true,'ended_at':@1}}" : "{'ended_at':@20}}"));
        }
        assertVerdict(valid, Rule.BILL_MISMATCH);
    }

    /** Leg f hangs up at second 20, and the target h fails before or after that. Only f's estimate is corrected. */
    @ParameterizedTest
    @ValueSource(ints = {10, 30})
    void requiresCorrectionWheneverTargetFailed(int failureSecond) {
        addEvent("leg.created {'leg_id':'g','data':{}}");
        addEvent("leg.created {'leg_id':'h','data':{}}");
        addEvent("leg.hangup {'leg_id':'h','time':@%d,'data':{'reason':'ring_timeout','ended_at':@%1$d}}"
                .formatted(failureSecond));
        for (String legId : List.of("f", "g")) {
            addEvent("leg.hangup {'leg_id':'" + legId
                    + "','time':@62,'data':{'reason':'trunk_lost','estimated':true,'ended_at':@2}}");
        }
        addEvent("call.ended {'time':@62,'data':{}}");
        checker.recordPhone(new PhoneRecord("f", 0, toMicros(20), toMicros(70), List.of()));
        checker.recordPhone(new PhoneRecord("g", 0, 0, toMicros(70), List.of()));
        callId = "K";
        sequence = 0;
        addEvent(
                "bill.corrected {'leg_id':'f','time':@70,'interaction_id':'iF','data':{'source_call_id':'F','reason':'hangup','ended_at':@20}}");

        assertVerdict(false, Rule.CORRECTION_MISSING);
    }

    /** A command answers f at second 6. If a record exists, it says that the phone answered at second 2. */
    @ParameterizedTest
    @CsvSource({
        "none,6,true",
        "none,2,false",
        "signal,2,true",
        "signal,1,false",
        "signal,6,false",
        "unanswered_phone,2,false"
    })
    void requiresSignalForAnswerBeforeCommand(String record, int billedSecond, boolean valid) {
        if (record.equals("signal")) {
            confirmSignal(1, "answer", 2, "");
        } else if (record.equals("unanswered_phone")) {
            checker.recordPhone(new PhoneRecord("f", 0, 0, 0, List.of()));
        }
        addEvent("leg.answered {'leg_id':'f','time':@6,'data':{}}");
        addRelease(billedSecond, 0);
        assertVerdict(valid, Rule.BILL_MISMATCH);
    }

    @Test
    void ignoresAnswerAfterPhonesOwnHangup() {
        confirmSignal(1, "hangup", 2, "");
        checker.recordSignal("f", 2, "answer", toMicros(3), "", 1);
        addEvent("leg.answered {'leg_id':'f','time':@6,'data':{}}");
        addEvent(
                "leg.hangup {'leg_id':'f','signal_sequence':1,'time':@8,'data':{'occurred_at':@2,'answered_at':@6,'ended_at':@2}}");
        assertViolatedRules();
    }

    /** The phone holds from second 2 to 5, which arrives at 8 and 9, and again from 18 to its end at 20. */
    @ParameterizedTest
    @CsvSource({"5000,true", "5001,false", "3000,false", "0,false"})
    void comparesHoldTimeWithSignals(long holdMillis, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.held {'leg_id':'f','signal_sequence':1,'time':@8,'data':{'occurred_at':@2}}");
        addEvent("leg.unheld {'leg_id':'f','signal_sequence':2,'time':@9,'data':{'occurred_at':@5}}");
        addEvent("leg.held {'leg_id':'f','time':@18,'data':{}}");
        confirmSignal(1, "hold", 2, "");
        confirmSignal(2, "unhold", 5, "");
        addRelease(0, holdMillis);
        assertVerdict(valid, Rule.BILL_MISMATCH);
    }

    /** Commands hold f from second 10 to 12, and overtake the phone's own hold from 2 to 7. */
    @ParameterizedTest
    @CsvSource({"7000,true", "2000,false", "10000,false"})
    void countsHoldThatCommandsOvertook(long holdMillis, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.held {'leg_id':'f','time':@10,'data':{}}");
        addEvent("leg.unheld {'leg_id':'f','time':@12,'data':{}}");
        addRelease(0, holdMillis);
        deliverEvents();
        confirmSignal(1, "hold", 2, "");
        confirmSignal(2, "unhold", 7, "");
        assertVerdict(valid, Rule.BILL_MISMATCH);
    }

    /** Commands hold and resume f as versions 3 and 4. The phone then holds at second 8. */
    @ParameterizedTest
    @CsvSource({"3,false,", "4,true,", "4,false,SIGNAL_LOST", "3,true,SIGNAL_MISMATCH"})
    void ordersHoldAgainstCommandByVersion(long appliedVersion, boolean hasEvent, Rule expectedRule) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.held {'leg_id':'f','time':@5,'data':{}}");
        addEvent("leg.unheld {'leg_id':'f','time':@6,'data':{}}");
        addEvent("speech.transcribed {'leg_id':'f','signal_sequence':1,'time':@6,'data':{}}");
        confirmSignal(2, "hold", 8, "", appliedVersion);
        if (hasEvent) {
            addEvent("leg.held {'leg_id':'f','signal_sequence':2,'time':@9,'data':{'occurred_at':@8}}");
        }
        addEvent("speech.transcribed {'leg_id':'f','signal_sequence':3,'time':@9,'data':{}}");
        assertVerdict(expectedRule == null, expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"carrier,true", "manual,false"})
    void requiresEventForPostedHoldWithoutSequence(String trunk, boolean valid) {
        history.getObject(18, "/data").put("trunk", trunk);
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.held {'leg_id':'f','time':@5,'data':{}}");
        addEvent("leg.unheld {'leg_id':'f','time':@6,'data':{}}");
        addEvent("speech.transcribed {'leg_id':'f','signal_sequence':1,'time':@6,'data':{}}");
        confirmSignal(2, "hold", 2, "");
        assertVerdict(valid, Rule.SIGNAL_LOST);
    }

    /** The hangup of f at second 3 arrives after the join at 6, so the dialed leg g is alone from second 6. */
    @ParameterizedTest
    @CsvSource({"4,true", "15,false"})
    void requiresReleaseAfterHangupThatPrecedesJoin(int peerEndSecond, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        history.addEvent("G 1 call.created {'data':{'reason':'originate'}}");
        history.addEvent("G 2 leg.created {'leg_id':'g','data':{}}");
        callId = "H";
        sequence = 0;
        addEvent("call.joined {'time':@6,'data':{'reason':'bridge','targets':[{'call_id':'H','leg_ids':['f','g']}],"
                + "'sources':[{'call_id':'F','last_sequence':2},{'call_id':'G','last_sequence':2}]}}");
        addEvent("leg.hangup {'leg_id':'f','signal_sequence':1,'time':@9,"
                + "'data':{'reason':'hangup','occurred_at':@3,'answered_at':@0,'ended_at':@3,'talk_ms':3000}}");
        addEvent("leg.hangup {'leg_id':'g','signal_sequence':1,'time':@15,'data':{'occurred_at':@%d,'ended_at':@%<d}}"
                .formatted(peerEndSecond));
        assertVerdict(valid, Rule.LEG_NOT_RELEASED);
    }

    @ParameterizedTest
    @CsvSource({"monitor,true", "whisper,true", "participant,false"})
    void requiresReleaseUnlessSupervisorHangsUp(String lastRole, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.created {'leg_id':'g','data':{}}");
        addEvent("leg.role_changed {'leg_id':'f','data':{'role':'monitor'}}");
        addEvent("leg.role_changed {'leg_id':'f','data':{'role':'" + lastRole + "'}}");
        addRelease(0, 0);
        addEvent("leg.muted {'leg_id':'g','time':@30,'data':{}}");
        assertVerdict(valid, Rule.LEG_NOT_RELEASED);
    }

    @ParameterizedTest
    @CsvSource({"g,false,true", "g,true,false", "f,false,false"})
    void requiresReleaseUnlessDialedLegWaitsInQueue(String waitingLegId, boolean dequeued, boolean valid) {
        addEvent("leg.answered {'leg_id':'f','data':{}}");
        addEvent("leg.created {'leg_id':'g','data':{}}");
        addEvent("call.enqueued {'data':{'stay_id':'s','leg_id':'" + waitingLegId + "'}}");
        if (dequeued) {
            addEvent("call.dequeued {'data':{'stay_id':'s'}}");
        }
        addRelease(0, 0);
        addEvent("leg.muted {'leg_id':'g','time':@30,'data':{}}");
        assertVerdict(valid, Rule.LEG_NOT_RELEASED);
    }

    private void addRelease(int answerSecond, long holdMillis) {
        addEvent("leg.hangup {'leg_id':'f','time':@20,'data':{'reason':'hangup','ended_at':@20,"
                + "'answered_at':@%d,'talk_ms':%d,'hold_ms':%d}}"
                        .formatted(answerSecond, (20 - answerSecond) * 1_000, holdMillis));
    }
}
