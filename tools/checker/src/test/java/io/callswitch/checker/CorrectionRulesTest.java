package io.callswitch.checker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * The trunk is cut off at second 2, and both legs are lost at 62. The caller f holds from 10 to 20 and hangs up at 52, which releases
 * the dialed leg g. The trunk returns at 70.
 */
class CorrectionRulesTest extends TimelineFixture {
    private static final Map<String, String> CORRECTIONS = Map.of(
            "f", "'reason':'hangup','answered_at':@1,'ended_at':@52,'talk_ms':51000,'hold_ms':10000",
            "g", "'reason':'peer_hangup','answered_at':@1,'ended_at':@52,'talk_ms':51000");

    @BeforeEach
    void loseBothLegs() {
        addEvent("leg.created {'leg_id':'g','data':{}}");
        for (String legId : List.of("f", "g")) {
            addEvent("leg.answered {'leg_id':'%s','signal_sequence':1,'time':@1,'data':{'occurred_at':@1}}"
                    .formatted(legId));
        }
        for (String legId : List.of("f", "g")) {
            addEvent("leg.hangup {'leg_id':'%s','time':@62,".formatted(legId)
                    + "'data':{'reason':'trunk_lost','estimated':true,'answered_at':@1,'ended_at':@2,'talk_ms':1000}}");
        }
        addEvent("call.ended {'time':@62,'data':{}}");
        checker.recordSignal("f", 1, "answer", toMicros(1), "", 1);
        checker.recordSignal("f", 2, "hold", toMicros(10), "", 4);
        checker.recordSignal("f", 3, "unhold", toMicros(20), "", 4);
        checker.recordPhone(new PhoneRecord("f", toMicros(1), toMicros(52), toMicros(70), List.of()));
        checker.recordPhone(new PhoneRecord("g", toMicros(1), 0, toMicros(70), List.of()));
    }

    @Test
    void acceptsExactCorrections() {
        addCorrection("f", "", "");
        deliverEvents();
        assertThat(checker.hasAllConfirmedEvents()).isFalse();
        addCorrection("g", "", "");
        deliverEvents();
        assertThat(checker.hasAllConfirmedEvents()).isTrue();
        assertViolatedRules();
    }

    @ParameterizedTest
    @CsvSource({"g,true", "f,true", "a,false"})
    void requiresCorrectionUnlessRecordOfItsCallIsLost(String lostLegId, boolean valid) {
        addCorrection("f", "", "");
        checker.recordLostRecords(List.of(lostLegId));
        assertVerdict(valid, Rule.CORRECTION_MISSING);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            f | @52,'talk_ms':51000                                                 | @2,'talk_ms':1000
            f | @52,'talk_ms':51000                                                 | @62,'talk_ms':61000
            f | @1,'ended_at':@52,'talk_ms':51000                                   | @0.5,'ended_at':@52,'talk_ms':51500
            f | 51000                                                               | 50000
            f | 10000                                                               | 0
            f | @1,'ended_at':@52,'talk_ms':51000                                   | @5,'ended_at':@52,'talk_ms':47000
            f | 'hangup'                                                            | 'trunk_lost'
            f | 'hangup'                                                            | 'hangup','estimated':true
            f | 'source_call_id':'F'                                                | 'source_call_id':'D'
            f | 'iF'                                                                | 'iD'
            f | 'iF'                                                                | 'iF','queue':'sales'
            g | @52,'talk_ms':51000                                                 | @30,'talk_ms':29000
            g | 'peer_hangup','answered_at':@1,'ended_at':@52,'talk_ms':51000       | 'trunk_lost','answered_at':@1,'ended_at':@70,'talk_ms':69000
            """)
    void detectsWrongCorrection(String wrongLegId, String correctText, String wrongText) {
        addCorrection(wrongLegId, correctText, wrongText);
        addCorrection(wrongLegId.equals("f") ? "g" : "f", "", "");
        assertViolatedRules(Rule.CORRECTION_MISMATCH);
    }

    @Test
    void countsUncorrectedEstimateAsUnverifiedAfterTrunkRestart() {
        addCorrection("f", "", "");
        checker.recordLostRecords(List.of("g"));
        assertThat(finishHistory().formatReport()).contains("1 unverified");
    }

    @ParameterizedTest
    @CsvSource({"f", "a", "unknown"})
    void detectsCorrectionOfLegWithoutEstimate(String legId) {
        addCorrection("f", "", "");
        addCorrection("g", "", "");
        addCorrection("f", "'leg_id':'f'", "'leg_id':'" + legId + "'");
        assertViolatedRules(Rule.CORRECTION_MISMATCH);
    }

    @Test
    void detectsCorrectionBeforeItsHangup() {
        addCorrection("f", "", "");
        history.events.add(history.events.size() - 4, history.events.removeLast());
        addCorrection("g", "", "");
        assertViolatedRules(Rule.CORRECTION_MISMATCH, Rule.CORRECTION_MISSING);
    }

    @Test
    void detectsSecondEventInJournalOfCorrection() {
        addCorrection("f", "", "");
        addCorrection("g", "", "");
        addEvent("call.ended {'data':{}}");
        assertViolatedRules(Rule.EVENT_AFTER_END);
    }

    @ParameterizedTest
    @CsvSource({"2,true", "1,false"})
    void requiresCorrectionInStreamOfItsSource(int deliveredCount, boolean valid) {
        ConsumerRecorder follower = checker.addConsumer(
                "follower", new EventFilter(List.of(), List.of(), List.of(), List.of("F"), List.of()), 0);
        int estimateOffset = history.events.size();
        addCorrection("f", "", "");
        addCorrection("g", "", "");
        deliverEvents();
        for (int offset = 18; offset <= estimateOffset + deliveredCount; offset++) {
            history.deliver(follower, offset);
        }
        follower.recordProgress(estimateOffset + 2);
        assertVerdict(valid, Rule.MATCH_OMITTED);
    }

    private void addCorrection(String legId, String replacedText, String replacement) {
        callId = "K" + "k".repeat(history.events.size());
        sequence = 0;
        addEvent("bill.corrected {'leg_id':'%s','time':@70,'interaction_id':'iF','data':{'source_call_id':'F',%s}}"
                .formatted(legId, CORRECTIONS.get(legId))
                .replace(replacedText, replacement));
    }
}
