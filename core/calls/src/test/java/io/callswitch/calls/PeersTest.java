package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.Signal;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** After each action, {@link InMemorySwitch} also checks that no leg's directive is out of date. */
class PeersTest extends CallFixture {
    private static final String CALLER = "'incoming','to':'800','media':'secret','headers':{'X-B':'2','X-A':'é'}";

    @Test
    void givesEachTargetTheCallersDetailsAndTheCallerThoseOfTheOneThatAnswers() {
        String caller = createLeg(CALLER);
        String first = dialLeg(caller, "'to':'1'");
        assertThat(getPeer(caller).getLegId()).isEqualTo(first);

        String second = dialLeg(caller, "'to':'2'");
        assertThat(node.directives.get(caller).hasPeer()).isFalse();
        assertThat(getPeer(first)).isEqualTo(getPeer(second));
        assertThat(getPeer(second).getMedia()).isEqualTo("secret");
        assertThat(getPeer(second).getHeaders(0).getValue()).isEqualTo("é");

        sendTrunkSignal(second, Signal.Type.MEDIA_CHANGED, "answer");
        answerLeg(second);
        assertThat(getPeer(caller).getMedia()).isEqualTo("answer");
        assertThat(node.directives.get(first).hasPeer()).isFalse();
    }

    @Test
    void followsBridgeHoldMuteTransferAndHangup() {
        String caller = answerLeg(createLeg(CALLER));
        String agent = answerLeg(createAgent("a1"));
        joinCalls(caller, "'bridge'", agent);
        assertThat(getPeer(agent).getLegId()).isEqualTo(caller);

        sendLegCommand(caller, "'hold'");
        assertThat(node.directives.get(agent).hasPeer()).isFalse();
        sendLegCommand(caller, "'unhold'");
        sendLegCommand(caller, "'mute'");
        assertThat(getPeer(agent).getMuted()).isTrue();

        String target = sendLegCommand(caller, "'blind_transfer','to':'3','keep_alone':true,'keep_on_failure':true")
                .get("leg_id")
                .asString();
        assertThat(getPeer(target).getMedia()).isEqualTo("secret");
        answerLeg(target);
        sendSignal(caller, "'hangup'");
        assertThat(node.directives.get(target).hasPeer()).isFalse();
    }

    @Test
    void namesNoPeerInCallWithoutDetails() {
        String caller = createCaller();
        String agent = answerLeg(dialAgent(caller, "a1"));
        assertThat(node.directives.get(agent).hasPeer()).isFalse();
    }

    @Test
    void publishesHeadersButNeverMedia() {
        String caller = createLeg(CALLER);
        sendTrunkSignal(caller, Signal.Type.MEDIA_CHANGED, "secret 2");
        sendTrunkSignal(caller, Signal.Type.MEDIA_CHANGED, "x".repeat(4097));

        assertThat(node.directives.get(caller).getMedia()).isEqualTo("secret 2");
        assertThat(node.findEvents("leg.media_changed")).hasSize(1);
        assertThat(node.events.getFirst().at("/data/legs/0/headers").toString())
                .isEqualTo("{\"X-A\":\"é\",\"X-B\":\"2\"}");
        assertThat(node.events + " " + readCall(caller)).doesNotContain("secret");
    }

    @Test
    void closesPlaybackAndRecordingThatTrunkCannotPerform() {
        String caller = createCaller();
        node.advanceClock(1000);
        sendCommand(caller, "'start_recording'");
        String playbackId =
                sendCommand(caller, "'play','text':'Hello'").get("playback_id").asString();
        node.advanceClock(700);

        sendTrunkSignal(caller, Signal.Type.PLAYBACK_FAILED, playbackId);
        sendTrunkSignal(caller, Signal.Type.RECORDING_FAILED, "");

        assertThat(node.findValues("playback.finished", "/data/reason")).containsExactly("failed");
        assertThat(node.findValues("recording.stopped", "/data/reason")).containsExactly("failed");
        assertThat(node.findValues("recording.stopped", "/data/duration_ms")).containsExactly("0");
        assertThat(readCall(caller).at("/legs/0/last_signal_sequence").asInt()).isEqualTo(3);
    }

    @Test
    void savesNoMediaBeforeFormat4() {
        node.writesFormat4 = false;
        sendTrunkSignal(createCaller(), Signal.Type.MEDIA_CHANGED, "v=0");
        assertThat(node.findEvents("leg.media_changed")).isEmpty();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            'headers':{'X-A':'1\\r\\nVia: 2'} | no control character
            'headers':{'X A':'1'} | The header name
            'headers':{'X-A':1} | must be a string
            'headers':{'X-A':'%s'} | headers has 4104 bytes
            'media':'%s' | media has 4097 bytes
            """)
    void rejectsInvalidDetails(String fields, String expectedMessage) {
        assertThatThrownBy(() -> createLeg("'originate','to':'1'," + fields.replace("%s", "x".repeat(4097))))
                .hasMessageContaining(expectedMessage);
    }

    private Directive.Peer getPeer(String legId) {
        return node.directives.get(legId).getPeer();
    }

    private void sendTrunkSignal(String legId, Signal.Type type, String argument) {
        String callId = getPosition(legId).callId();
        node.sendSignal(
                callId,
                Signal.newBuilder()
                        .setLegId(legId)
                        .setSignalSequence(node.getCall(callId).findLeg(legId).getLastSignalSequence() + 1)
                        .setType(type)
                        .setText(argument)
                        .setPlaybackId(argument)
                        .build());
    }
}
