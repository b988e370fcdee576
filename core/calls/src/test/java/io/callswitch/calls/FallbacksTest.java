package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FallbacksTest extends CallFixture {
    private static final String HANGUP = "{'type':'hangup'}";
    private static final String APOLOGY = "{'type':'answer'},{'type':'play','text':'Sorry'}," + HANGUP;

    @Test
    void runsEachCommandOnceAndWaitsForPlayback() {
        String caller = createLeg("'incoming','to':'800'" + formatFallback(5_000, APOLOGY));
        node.advanceTime(4_999);
        assertThat(readCall(caller).at("/fallback/after_ms").asInt()).isEqualTo(5_000);
        node.advanceTime(1);
        node.advanceTime(60_000);
        assertThat(listFallbackEvents()).containsExactly("leg.answered", "playback.started");
        assertThat(readCall(caller).has("fallback")).isFalse();

        finishPlayback(caller);
        assertThat(listFallbackEvents()).containsExactly("leg.answered", "playback.started", "call.ended");
        assertThat(node.findEvents("fallback.started")).hasSize(1);
    }

    @Test
    void skipsRejectedCommandAndDoesNotWaitForLoop() {
        String caller = createCaller();
        setFallback(
                caller,
                1_000,
                "{'type':'answer'},{'type':'play','media':'music','loop':true},{'type':'enqueue','queue':'q'}");
        node.advanceTime(1_000);
        node.advanceTime(60_000);

        assertThat(listFallbackEvents()).containsExactly("fallback.skipped", "playback.started", "call.enqueued");
        assertThat(node.findValues("fallback.skipped", "/data/detail").getFirst())
                .matches("answer: .* already answered.");
        assertThat(node.directives.get(caller).getPlaybacks(0).getLoop()).isTrue();
    }

    @Test
    void restartsTimeoutAtCommandButNotAtSignal() {
        String caller = createCaller();
        setFallback(caller, 5_000, HANGUP);
        node.advanceTime(4_000);
        sendLegCommand(caller, "'mute'");
        node.advanceTime(4_000);
        sendSignal(caller, "'speech','text':'Hello?'");
        assertThat(listLiveLegs()).containsExactly(caller);

        node.advanceTime(1_000);
        assertThat(listLiveLegs()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"0, '''set_fallback'''", "1000, '''start_recording'''"})
    void isRemovedByCommand(int delayMillis, String command) {
        String caller = createLeg("'incoming','to':'800'" + formatFallback(1_000, APOLOGY));
        node.advanceTime(delayMillis);
        sendCommand(caller, command);
        if (delayMillis > 0) {
            finishPlayback(caller);
        }
        node.advanceTime(60_000);

        assertThat(listLiveLegs()).containsExactly(caller);
    }

    @Test
    void waitsWhileTwoPartiesAreConnectedAndThenForItsWholeTimeout() {
        String caller = createCaller();
        setFallback(caller, 5_000, HANGUP);
        String agent = answerLeg(dialAgent(caller, "a"));
        node.advanceTime(60_000);
        sendSignal(agent, "'hangup'");
        node.advanceTime(4_999);
        assertThat(listLiveLegs()).containsExactly(caller);

        node.advanceTime(1);
        assertThat(listLiveLegs()).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({"1000, 2000, 1000", "0, 2000, 2000"})
    void prefersFallbackOfAddressedCallInJoin(int addressedMillis, int otherMillis, int expectedMillis) {
        String caller = createCaller();
        String agent = createAgent("a");
        if (addressedMillis > 0) {
            setFallback(caller, addressedMillis, HANGUP);
        }
        setFallback(agent, otherMillis, HANGUP);
        node.advanceTime(900);
        joinCalls(caller, "'bridge'", agent);
        node.advanceTime(expectedMillis - 1);
        assertThat(listLiveLegs()).hasSize(2);

        node.advanceTime(1);
        assertThat(listLiveLegs()).isEmpty();
    }

    @Test
    void followsTransferredLegAndIsSpentByItsOwnTransfer() {
        String caller = createCaller();
        String agent = answerLeg(dialLeg(caller, "'to':'1','agent_id':'a','keep_alone':true"));
        setFallback(caller, 1_000, "{'type':'blind_transfer','to':'+1 555 0199'}");
        sendLegCommand(caller, "'blind_transfer','queue':'q'");
        assertThat(readCall(agent).has("fallback")).isFalse();
        node.advanceTime(1_000);
        node.advanceTime(60_000);

        assertThat(listFallbackEvents()).containsExactly("call.split");
        assertThat(readCall(caller).at("/legs/1/to").asString()).isEqualTo("+15550199");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '`', textBlock = """
                    ``                                       | array of 1 to 8
                    5                                        | commands[0]: The body must be a JSON object
                    {'type':'bridge'}                        | commands[0]: type must be one of: answer,
                    {'type':'play','text':'a','leg_id':'x'}  | leg_id is not allowed
                    {'type':'answer','request_id':'x'}       | Unknown field "request_id"
                    {'type':'hangup'},{'type':'answer'}      | must be the last
                    {'type':'answer'},{'type':'enqueue'}     | commands[1]: queue is required
                    """)
    void rejectsInvalidFallback(String commands, String expectedMessage) {
        assertThatThrownBy(() -> setFallback(createCaller(), 1, commands)).hasMessageContaining(expectedMessage);
    }

    @Test
    void rejectsOversizedFallback() {
        assertThatThrownBy(() -> setFallback(createCaller(), 1, "{'type':'play','text':'" + "x".repeat(4096) + "'}"))
                .hasMessageContaining("the limit is 4096");
    }

    private static String formatFallback(int afterMillis, String commands) {
        return ",'fallback':{'after_ms':" + afterMillis + ",'commands':[" + commands + "]}";
    }

    private void setFallback(String legId, int afterMillis, String commands) {
        sendCommand(legId, "'set_fallback'" + formatFallback(afterMillis, commands));
    }

    private void finishPlayback(String legId) {
        sendSignal(
                legId,
                "'playback_finished','playback_id':'"
                        + node.findValues("playback.started", "/data/playback_id")
                                .getLast() + "'");
        node.advanceTime(0);
    }

    private List<String> listFallbackEvents() {
        return node.events.stream()
                .filter(event -> event.get("data").has("by_fallback"))
                .map(event -> event.get("type").asString())
                .toList();
    }
}
