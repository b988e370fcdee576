package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.calls.json.SignalJson;
import io.callswitch.protocol.CallIds;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class PrivacyTest extends CallFixture {
    private final String caller = createCaller();

    @ParameterizedTest
    @CsvSource({"345,XXXX5,max_digits", "3#5,XXX#5,terminator"})
    void masksRemainingDigitsAfterTimeoutJoinAndSplit(
            String laterDigits, String expectedDigits, String expectedReason) {
        expireSensitiveGather();
        joinCalls(createAgent("a1"), "'bridge'", caller);
        sendLegCommand(caller, "'blind_transfer','queue':'payments'");
        sendSignal(caller, "'speech','text':'three four'");
        assertThat(node.directives.get(caller).getMaskDigits()).isTrue();
        sendDigits(laterDigits);

        assertThat(String.join("", node.findValues("dtmf.received", "/data/digit")))
                .isEqualTo(expectedDigits);
        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X");
        assertThat(node.findValues("masking.stopped", "/data/reason")).containsExactly(expectedReason);
        assertThat(node.directives.get(caller).getMaskDigits()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"'stop_gather'", "'gather','max_digits':1"})
    void letsApplicationEndMasking(String command) {
        expireSensitiveGather();
        sendLegCommand(caller, command);
        sendDigits("3");

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "3");
    }

    @Test
    void countsInterDigitTimeoutFromEachDigit() {
        sendLegCommand(caller, "'gather','max_digits':4,'sensitive':true,'inter_digit_timeout_ms':100");
        node.advanceTime(1000);
        sendDigits("1");
        node.advanceTime(99);
        sendDigits("2");
        node.advanceTime(99);
        assertThat(node.findEvents("gather.finished")).isEmpty();
        node.advanceTime(1);
        sendDigits("3");

        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly("inter_digit_timeout");
        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "X");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void keepsRecordingPausedIfEitherSourceWas(boolean addressedPaused) {
        String agent = createAgent("a1");
        sendCommand(caller, "'start_recording'");
        sendCommand(agent, "'start_recording'");
        sendCommand(addressedPaused ? agent : caller, "'pause_recording'");
        joinCalls(agent, "'bridge'", caller);

        assertThat(readCall(caller).at("/recording/paused").asBoolean()).isTrue();
        assertThat(node.directives.get(caller).getRecording()).isFalse();
    }

    private void expireSensitiveGather() {
        sendLegCommand(caller, "'gather','max_digits':4,'terminator':'#','sensitive':true,'timeout_ms':100");
        sendDigits("12");
        node.advanceTime(100);
        assertThat(node.findValues("gather.finished", "/data/reason")).containsExactly("timeout");
    }

    private void sendDigits(String digits) {
        digits.chars().forEach(digit -> sendSignal(caller, "'dtmf','digit':'" + (char) digit + "'"));
    }

    @ParameterizedTest
    @CsvSource({"false,2500,12345", "false,5000,12345", "true,400,XXXXX", "true,2500,XXXXX", "true,5000,XXXXX"})
    void collectsKeysDespiteSlowTrunkClock(boolean sensitive, long clockLagMillis, String expectedDigits) {
        assertThat(gatherWithSlowClock(sensitive, clockLagMillis)).containsExactly(expectedDigits);
    }

    private List<String> gatherWithSlowClock(boolean sensitive, long clockLagMillis) {
        node.advanceTime(6000);
        sendLegCommand(caller, "'gather','max_digits':6,'terminator':'#','sensitive':" + sensitive);
        node.advanceTime(100);
        for (char key : "12345#".toCharArray()) {
            sendSignalAt(caller, "'dtmf','digit':'" + key + "'", -clockLagMillis);
            node.advanceTime(500);
        }
        return node.findValues("gather.finished", "/data/digits");
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, -900, 0, 900, 5000, 60_000})
    void masksExactlyTheInputThatBeganBeforeThePhoneReceivedTheEnd(long clockErrorMillis) {
        Position beforeStart = getPosition(caller);
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        Position duringMasking = getPosition(caller);
        node.advanceTime(1000);
        sendLegCommand(caller, "'stop_gather'");
        sendLegCommand(caller, "'gather','max_digits':1,'timeout_ms':300000");
        Position afterEnd = getPosition(caller);
        node.advanceTime(100_000);
        for (Position position : List.of(beforeStart, duringMasking, afterEnd)) {
            sendSignalAfter(position, caller, "'speech','text':'seven'" + formatOccurredAt(clockErrorMillis));
            sendSignalAfter(position, caller, "'dtmf','digit':'7'" + formatOccurredAt(clockErrorMillis));
        }

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "7");
        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X", "X", "seven");
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("", "7");
    }

    @Test
    void ordersInputThroughJoinsAndSplits() {
        Position firstCall = getPosition(caller);
        joinCalls(createAgent("a1"), "'bridge'", caller);
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        Position duringMasking = getPosition(caller);
        sendLegCommand(caller, "'stop_gather'");
        Position afterEnd = getPosition(caller);
        sendLegCommand(caller, "'blind_transfer','queue':'payments'");
        for (Position position : List.of(firstCall, duringMasking, afterEnd, getPosition(caller))) {
            sendSignalAfter(position, caller, "'dtmf','digit':'7'");
        }

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "7", "7");
    }

    @Test
    void masksSpeechThatBeganBeforeTheTerminator() {
        sendLegCommand(caller, "'gather','max_digits':16,'terminator':'#','sensitive':true");
        Position duringMasking = getPosition(caller);
        sendDigits("#");
        sendSignalAfter(duringMasking, caller, "'speech','text':'4111'");
        sendSignal(caller, "'speech','text':'thanks'");

        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X", "thanks");
    }

    @ParameterizedTest
    @CsvSource({"'#',true,XXXXX", "9,true,XXXXX", "'#',false,#1234", "9,false,91234"})
    void countsNoKeyThatPrecedesGather(String key, boolean sensitive, String expectedKeys) {
        Position beforeStart = getPosition(caller);
        String gatherId = sendLegCommand(caller, "'gather','max_digits':4,'terminator':'#','sensitive':" + sensitive)
                .get("gather_id")
                .asString();
        sendSignalAfter(beforeStart, caller, "'dtmf','digit':'" + key + "'");
        sendDigits("1234");

        assertThat(String.join("", node.findValues("dtmf.received", "/data/digit")))
                .isEqualTo(expectedKeys);
        assertThat(node.findValues("dtmf.received", "/data/gather_id"))
                .containsExactly("", gatherId, gatherId, gatherId, gatherId);
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly(expectedKeys.substring(1));
    }

    @Test
    void takesKeysWithoutSequenceByArrivalAndMasksThemOnceTheLegWasMasked() {
        for (boolean sensitive : List.of(false, true, true, false)) {
            sendLegCommand(
                    caller, "'gather','max_digits':4,'terminator':'#','timeout_ms':100,'sensitive':" + sensitive);
            postSignal(caller, "'dtmf','digit':'1'");
            postSignal(caller, "'dtmf','digit':'#'");
            node.advanceTime(100_000);
        }
        postSignal(caller, "'speech','text':'4111'");

        assertThat(String.join("", node.findValues("dtmf.received", "/data/digit")))
                .isEqualTo("1#X#X#XX");
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("1", "X", "X", "");
        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X");
    }

    @Test
    void rejectsSequenceWithConferenceId() {
        var body = InMemorySwitch.parseBody("{'type':'hold','leg_id':'c0-1-1','signal_sequence':1,'sequence':4}");

        assertThatThrownBy(() -> SignalJson.parseSignal(CallIds.formatConferenceId("c0-1"), body))
                .hasMessageContaining("must address a call_id");
    }
}
