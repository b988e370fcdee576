package io.callswitch.calls.json;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.calls.CallLimits;
import io.callswitch.calls.Commands;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.Command;
import java.nio.charset.StandardCharsets;
import java.util.SplittableRandom;
import org.assertj.core.api.ThrowableAssert.ThrowingCallable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class RequestParsingTest {
    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            ``                                                            | must be a JSON object
            []                                                            | must be a JSON object
            {'type':'hangup'                                              | not valid JSON
            {'type':'hangup'} {}                                          | not valid JSON
            {'type':'hangup','type':'hold'}                               | Duplicate
            {}                                                            | type is required
            {'type':'hang_up'}                                            | must be one of: originate
            {'type':'originate','to':'1'}                                 | Send them to /v1/calls
            {'type':'hangup','legid':'x'}                                 | Unknown field "legid"
            {'type':'hangup','leg_id':''}                                 | leg_id must have 1 to 256
            {'type':'hangup','cause':128}                                 | cause must be an integer from 1 to 127
            {'type':'hangup','request_id':'other'}                        | differs from the Idempotency-Key
            {'type':'hold'}                                               | leg_id is required
            {'type':'hold','leg_id':7}                                    | leg_id must be a string
            {'type':'dial','to':'1','ring_timeout_ms':1.5}                | ring_timeout_ms must be an integer
            {'type':'dial','to':'\\ud800'}                                | unpaired surrogate
            {'type':'play','media':'a','text':'b'}                        | exactly one of media and text
            {'type':'gather','leg_id':'x','max_digits':0}                 | max_digits must be an integer
            {'type':'send_dtmf','leg_id':'x','digits':'12e'}              | digits must have
            {'type':'set_attributes','attributes':[]}                     | attributes must be a JSON object
            {'type':'set_attributes','attributes':{'a':1e9999999999}}     | 1e9999999999
            {'type':'blind_transfer','leg_id':'x'}                        | requires to, agent_id or queue
            {'type':'attended_transfer','drop_leg_ids':['a','a']}         | lists a twice
            {'type':'conference','other_call_id':'c','role':'supervisor'} | participant, monitor, whisper, barge
            """)
    void namesTheFaultOfInvalidCommand(String body, String expectedDetail) {
        assertProblem(() -> parseCommand(body), ErrorCode.INVALID_REQUEST, expectedDetail);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
            {'type':'answer','leg_id':'x'}                                                          | signal_sequence is required
            {'type':'answer','leg_id':'x','signal_sequence':0}                                      | signal_sequence must be
            {'type':'dtmf','leg_id':'x','signal_sequence':1,'digit':'12'}                           | digit must be one of
            {'type':'answer','leg_id':'x','signal_sequence':1,'occurred_at':'today'}                | RFC 3339
            {'type':'answer','leg_id':'x','signal_sequence':1,'occurred_at':'1960-01-01T00:00:00Z'} | after 1970
            """)
    void namesTheFaultOfInvalidSignal(String body, String expectedDetail) {
        assertProblem(() -> SignalJson.parseSignal("c0-1", parseJson(body)), ErrorCode.INVALID_REQUEST, expectedDetail);
    }

    @Test
    void enforcesRequestLimits() {
        RequestObject hangup = parseJson("{'type':'hangup'}");
        String largeAttributes =
                "{'type':'set_attributes','attributes':{'a':'" + "x".repeat(CallLimits.MAX_ATTRIBUTE_BYTES) + "'}}";

        assertThat(CommandJson.parseCommand(hangup, "r".repeat(128)).getRequestId())
                .hasSize(128);
        assertProblem(() -> CommandJson.parseCommand(hangup, "r".repeat(129)), ErrorCode.INVALID_REQUEST, "has 129");
        assertProblem(() -> CommandJson.parseCommand(hangup, null), ErrorCode.INVALID_REQUEST, "request_id");
        assertProblem(() -> parseJson("{'a':" + "[".repeat(10_000)), ErrorCode.INVALID_REQUEST, "nesting depth");
        assertProblem(
                () -> parseJson(" ".repeat(CallLimits.MAX_REQUEST_BYTES + 1)), ErrorCode.REQUEST_TOO_LARGE, "65537");
        assertProblem(() -> parseCommand(largeAttributes), ErrorCode.REQUEST_TOO_LARGE, "32768");
    }

    @Test
    void fingerprintDependsOnlyOnContent() {
        int fingerprint = Commands.computeFingerprint(
                parseCommand("{'type':'set_attributes','attributes':{'a':{'x':1,'y':2},'b':3}}"));
        Command reordered = CommandJson.parseCommand(
                parseJson("{ 'attributes': {'b':3, 'a':{'y':2,'x':1}}, 'type':'set_attributes', 'request_id':'r2'}"),
                null);
        Command changed = parseCommand("{'type':'set_attributes','attributes':{'a':{'x':1,'y':2},'b':4}}");

        assertThat(Commands.computeFingerprint(reordered)).isEqualTo(fingerprint);
        assertThat(Commands.computeFingerprint(changed)).isNotEqualTo(fingerprint);
    }

    @Test
    void keepsPrecisionOfAttributeNumbers() {
        String value = "[12345678901234567890123,0.12345678901234567890123]";

        assertThat(parseCommand("{'type':'set_attributes','attributes':{'a':" + value + "}}")
                        .getAttributes(0)
                        .getValueJson())
                .isEqualTo(value);
    }

    @Test
    void rendersALongNumberWithinTheInputLimit() {
        String value = "7".repeat(998) + "e9";

        assertThat(parseCommand("{'type':'set_attributes','attributes':{'a':[" + value + "]}}")
                        .getAttributes(0)
                        .getValueJson())
                .isEqualTo("[" + value + "]");
    }

    @Test
    void throwsOnlyProblemsForMutatedBodies() {
        byte[] original = """
                {"type":"originate","to":"1","ring_timeout_ms":5,"attributes":{"é":[1e3,{"b":"\\u00e9"}]}}""".getBytes(StandardCharsets.UTF_8);
        var random = new SplittableRandom(1);
        int acceptedCount = 0;
        for (int iteration = 0; iteration < 30_000; iteration++) {
            byte[] body = original.clone();
            for (int count = random.nextInt(1, 4); count > 0; count--) {
                body[random.nextInt(body.length)] = (byte) random.nextInt(256);
            }
            try {
                CommandJson.parseCreation(RequestObject.parseBody(body), "r1");
                acceptedCount++;
            } catch (ProblemException exception) {
                assertThat(exception.getProblem().code()).isEqualTo(ErrorCode.INVALID_REQUEST);
            }
        }
        assertThat(acceptedCount).isBetween(1, 10_000);
    }

    private static Command parseCommand(String body) {
        return CommandJson.parseCommand(parseJson(body), "r1");
    }

    private static RequestObject parseJson(String text) {
        return RequestObject.parseBody(text.replace('\'', '"').getBytes(StandardCharsets.UTF_8));
    }

    private static void assertProblem(ThrowingCallable action, ErrorCode expectedCode, String expectedDetail) {
        assertThatThrownBy(action)
                .isInstanceOfSatisfying(
                        ProblemException.class,
                        exception -> assertThat(exception.getProblem().code()).isEqualTo(expectedCode))
                .hasMessageContaining(expectedDetail);
    }
}
