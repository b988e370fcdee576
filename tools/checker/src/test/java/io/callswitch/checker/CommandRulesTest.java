package io.callswitch.checker;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;

/** Each test runs with the events before and after the responses. */
@ParameterizedClass
@ValueSource(booleans = {false, true})
class CommandRulesTest extends CheckerFixture {
    private static final String CREATED = "{'request_id':'r1','call_id':'A','sequence':1}";
    private static final String REJECTED = "{'code':'invalid_state'}";

    @Parameter
    boolean eventsFirst;

    @Test
    void acceptsRetriesWithEqualOutcomes() {
        sendAttempts("r1", "originate", 4);
        respond("r1", 503, "{'code':'call_offline'}");
        respond("r1", 504, "{'code':'outcome_unknown'}");
        respond("r1", 200, CREATED);
        respond("r1", 200, "{'sequence': 1, 'call_id': 'A', 'request_id': 'r1'}");
        assertViolatedRules();
    }

    @Test
    void acceptsResultOfAttemptWithNoResponse() {
        sendAttempts("r1", "originate", 2);
        respond("r1", 503, "{'code':'call_offline'}");
        assertViolatedRules();
    }

    @Test
    void detectsConfirmedCommandWithoutEvent() {
        sendAttempts("lost", "hold", 1);
        respond("lost", 200, "{'call_id':'F','sequence':2}");
        assertViolatedRules(Rule.RESULT_MISSING);
    }

    @Test
    void detectsResponseThatNamesOtherEvent() {
        sendAttempts("r1", "originate", 1);
        respond("r1", 200, "{'call_id':'A','sequence':2}");
        assertViolatedRules(Rule.RESULT_MISMATCH);
    }

    @Test
    void detectsResultOfOtherType() {
        sendAttempts("r1", "hold", 1);
        assertViolatedRules(Rule.RESULT_MISMATCH);
    }

    @Test
    void detectsSecondResult() {
        history.getObject(18, "").put("request_id", "r1");
        sendAttempts("r1", "originate", 2);
        respond("r1", 200, CREATED);
        assertViolatedRules(Rule.DUPLICATE_RESULT);
    }

    @Test
    void detectsEffectOfRejectedCommand() {
        sendAttempts("r2", "start_recording", 1);
        respond("r2", 409, REJECTED);
        assertViolatedRules(Rule.FAILED_COMMAND_APPLIED);
    }

    @Test
    void detectsEffectOfRefusedCommand() {
        sendAttempts("r2", "start_recording", 1);
        respond("r2", 429, "{'code':'overloaded'}");
        assertViolatedRules(Rule.FAILED_COMMAND_APPLIED);
    }

    @Test
    void detectsRejectionAfterSuccess() {
        sendAttempts("r1", "originate", 2);
        respond("r1", 200, CREATED);
        respond("r1", 409, REJECTED);
        assertViolatedRules(Rule.OUTCOME_CHANGED);
    }

    @Test
    void detectsDifferentRejection() {
        sendAttempts("other", "hold", 2);
        respond("other", 409, REJECTED);
        respond("other", 409, "{'code':'call_ended'}");
        assertViolatedRules(Rule.OUTCOME_CHANGED);
    }

    private void sendAttempts(String requestId, String type, int attemptCount) {
        for (int attempt = 0; attempt < attemptCount; attempt++) {
            checker.recordCommand(requestId, type);
        }
        if (eventsFirst) {
            deliverEvents();
        }
    }

    private void respond(String requestId, int status, String body) {
        checker.recordResponse(requestId, status, ValidHistory.encodeJson(body));
    }
}
