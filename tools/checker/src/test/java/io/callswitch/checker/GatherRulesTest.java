package io.callswitch.checker;

import static io.callswitch.checker.Checker.NO_VERSION;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The first gather of each test starts at second 5 as version 2, and times out at second 10. */
class GatherRulesTest extends TimelineFixture {
    private int signalCount;

    /** The phone types 1 at {@code firstVersion}, and then 2 and #. */
    @ParameterizedTest
    @CsvSource({
        "false,2,12#,12,true",
        "false,1,12#,2,true",
        "true,2,XX#,XX,true",
        "true,1,XX#,X,true",
        "false,1,12#,12,false",
        "false,2,13#,13,false",
        "false,2,1X#,1X,false",
        "false,2,12#,2,false",
        "false,1,12#,1,false",
        "false,2,12#,21,false",
        "false,2,12#,112,false",
        "true,2,XX#,X,false",
        "true,2,XXX,XXX,false",
        "true,2,XX#,12,false"
    })
    void comparesDigitsWithKeys(boolean sensitive, long firstVersion, String savedKeys, String digits, boolean valid) {
        startGather("g", sensitive);
        for (int index = 0; index < savedKeys.length(); index++) {
            addKey("12#".substring(index, index + 1), index == 0 ? firstVersion : 2, 6, savedKeys.charAt(index), "");
        }
        finishGather("terminator", digits, "");
        assertFinalVerdict(valid ? null : Rule.DIGIT_MISMATCH);
    }

    /** A command stops the sensitive gather as version 3, and a plain one starts as version 4. */
    @ParameterizedTest
    @CsvSource({
        "carrier,2,X,'',",
        "carrier,3,4,'',",
        "carrier,4,4,h,",
        "carrier,2,4,'',SENSITIVE_INPUT_SAVED",
        "carrier,1,4,'',SENSITIVE_INPUT_SAVED",
        "carrier,3,X,'',DIGIT_MISMATCH",
        "carrier,2,X,h,DIGIT_MISMATCH",
        "carrier,3,4,h,DIGIT_MISMATCH",
        "manual,4,4,h,",
        "manual,-1,X,'',",
        "manual,-1,4,h,SENSITIVE_INPUT_SAVED"
    })
    void masksUntilPhoneHasReceivedEndOfMasking(
            String trunk, long appliedVersion, char savedKey, String gatherId, Rule expectedRule) {
        history.getObject(18, "/data").put("trunk", trunk);
        startGather("g", true);
        finishGather("stopped", "", "stop");
        startGather("h", false);
        addKey("4", appliedVersion, 30, savedKey, gatherId);
        assertFinalVerdict(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"6,SENSITIVE_INPUT_SAVED", "9,"})
    void masksKeyWithoutVersionThatPrecedesEndOfMasking(int typedSecond, Rule expectedRule) {
        startGather("g", true);
        finishGather("stopped", "", "stop");
        addKey("4", NO_VERSION, typedSecond, '4', "");
        assertFinalVerdict(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"timeout", "stopped"})
    void keepsMaskingWithoutCommandOrLastKey(String reason) {
        startGather("g", true);
        finishGather(reason, "", "");
        addKey("4", 3, 11, '4', "");
        assertFinalVerdict(Rule.SENSITIVE_INPUT_SAVED);
    }

    @ParameterizedTest
    @CsvSource({"X,", "4,SENSITIVE_INPUT_SAVED"})
    void keepsMaskingAfterTimeoutThatCountedNoUnversionedKey(char savedKey, Rule expectedRule) {
        startGather("g", true);
        for (int count = 0; count < 4; count++) {
            addKey("1", NO_VERSION, 4, 'X', "");
        }
        finishGather("timeout", "", "");
        addKey("4", 7, 11, savedKey, "g");
        assertFinalVerdict(expectedRule);
    }

    @ParameterizedTest
    @CsvSource({"7,true,", "12,false,", "7,false,DIGIT_MISMATCH", "12,true,DIGIT_MISMATCH"})
    void ordersKeyAgainstTimeoutByItsTime(int typedSecond, boolean counted, Rule expectedRule) {
        startGather("g", false);
        if (counted) {
            addKey("4", 2, typedSecond, '4', "g");
        }
        finishGather("timeout", counted ? "4" : "", "");
        if (!counted) {
            addKey("4", 2, typedSecond, '4', "");
        }
        assertFinalVerdict(expectedRule);
    }

    private void startGather(String gatherId, boolean sensitive) {
        addEvent("gather.started {'leg_id':'f','time':@5,'data':{'gather_id':'%s','sensitive':%b,"
                        .formatted(gatherId, sensitive)
                + "'max_digits':4,'terminator':'#','expires_at':@" + (gatherId.equals("g") ? 10 : 40) + "}}");
    }

    private void finishGather(String reason, String digits, String requestId) {
        addEvent(
                "gather.finished {'leg_id':'f','time':@8,'request_id':'%s','data':{'gather_id':'g','reason':'%s','digits':'%s'}}"
                        .formatted(requestId, reason, digits));
    }

    private void addKey(String sentKey, long appliedVersion, int typedSecond, char savedKey, String gatherId) {
        confirmSignal(++signalCount, "dtmf", typedSecond, sentKey, appliedVersion);
        addEvent(
                "dtmf.received {'leg_id':'f','signal_sequence':%d,'time':@35,'data':{'occurred_at':@%d,'digit':'%c'%s}}"
                        .formatted(
                                signalCount,
                                typedSecond,
                                savedKey,
                                gatherId.isEmpty() ? "" : ",'gather_id':'" + gatherId + "'"));
    }

    private void assertFinalVerdict(Rule expectedRule) {
        addEvent("leg.hangup {'leg_id':'f','time':@50,'data':{'ended_at':@50}}");
        checker.recordPhone(new PhoneRecord("f", 0, 0, toMicros(50), List.of()));
        assertVerdict(expectedRule == null, expectedRule);
    }
}
