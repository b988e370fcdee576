package io.callswitch.checker;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The leg f answers at second 1, dials g, and is moved at second 5. An estimate then gets no correction. */
class FinalEstimateTest extends TimelineFixture {
    @ParameterizedTest
    @CsvSource({"8,true", "6,false"})
    void requiresCorrectionUnlessLateRingHidesTheDeadline(int ringSecond, boolean valid) {
        splitCall("['f','g']", "[]");
        addEvent("leg.ringing {'leg_id':'g','signal_sequence':1,'time':@%d,'data':{'occurred_at':@%1$d}}"
                .formatted(ringSecond));
        addEvent("leg.hangup {'leg_id':'g','time':@9,'data':{'reason':'ring_timeout','ringing_at':@%d,'ended_at':@8}}"
                .formatted(ringSecond));
        endWithEstimate("peer_hangup", 9, 8);

        assertVerdict(valid, Rule.CORRECTION_MISSING);
    }

    @ParameterizedTest
    @CsvSource({"g,true", "a,false"})
    void requiresCorrectionUnlessRecordOfTransferredLegIsLost(String lostLegId, boolean valid) {
        splitCall("['f']", "['g']");
        endWithEstimate("blind_transfer", 5, 5);
        callId = "H";
        sequence = 0;
        addEvent("call.created {'time':@5,'data':{'reason':'blind_transfer'}}");
        checker.recordLostRecords(List.of(lostLegId));

        assertVerdict(valid, Rule.CORRECTION_MISSING);
    }

    @ParameterizedTest
    @CsvSource({"9,true", "7,false"})
    void requiresCorrectionUnlessRecordOfLegInTheSameActionIsLost(int lostLegEndSecond, boolean valid) {
        splitCall("['f','g']", "[]");
        addEvent("leg.created {'leg_id':'h','time':@6,'data':{}}");
        String hangup = "leg.hangup {'leg_id':'%s','time':@%d,'data':{'reason':'hangup','ended_at':@%2$d}}";
        addEvent(hangup.formatted("g", lostLegEndSecond));
        addEvent(hangup.formatted("h", 9));
        endWithEstimate("hangup", 9, 8);
        checker.recordLostRecords(List.of("g"));

        assertVerdict(valid, Rule.CORRECTION_MISSING);
    }

    /** Continues in the call G. */
    private void splitCall(String legIds, String otherLegIds) {
        addEvent("leg.answered {'leg_id':'f','signal_sequence':1,'time':@1,'data':{'occurred_at':@1}}");
        addEvent("leg.created {'leg_id':'g','time':@1,'data':{}}");
        String otherTarget = otherLegIds.equals("[]") ? "" : ",{'call_id':'H','leg_ids':" + otherLegIds + "}";
        addEvent(
                "call.split {'leg_id':'g','time':@5,'data':{'reason':'blind_transfer','sources':[{'call_id':'F','last_sequence':4}],"
                        + "'targets':[{'call_id':'G','leg_ids':" + legIds + "}" + otherTarget + "]}}");
        callId = "G";
        sequence = 0;
        addEvent("call.created {'time':@5,'data':{'reason':'blind_transfer'}}");
    }

    private void endWithEstimate(String reason, int second, int endSecond) {
        addEvent(
                "leg.hangup {'leg_id':'f','time':@%d,'data':{'reason':'%s','estimated':true,'answered_at':@1,'ended_at':@%d,'talk_ms':%d}}"
                        .formatted(second, reason, endSecond, (endSecond - 1) * 1_000));
        addEvent("call.ended {'time':@%d,'data':{}}".formatted(second));
        checker.recordSignal("f", 1, "answer", toMicros(1), "", 1);
        checker.recordPhone(new PhoneRecord("f", toMicros(1), 0, toMicros(20), List.of()));
    }
}
