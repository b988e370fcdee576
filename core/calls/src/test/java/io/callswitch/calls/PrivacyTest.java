package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.testing.ExpectedFailure;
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
    void savesSpeechThatFollowsDelayedTerminator() {
        sendLegCommand(caller, "'gather','max_digits':16,'terminator':'#','sensitive':true");
        node.advanceTime(10_000);
        sendSignalAt(caller, "'dtmf','digit':'#'", -8000);
        sendSignalAt(caller, "'speech','text':'4111'", -8500);
        sendSignalAt(caller, "'speech','text':'thanks'", -5000);

        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X", "thanks");
    }

    @Test
    @ExpectedFailure(bug = "cluster-3", message = "delayed keys")
    void masksDelayedKeyOfFastClockThatNoSignalHasRevealed() {
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        node.advanceTime(1000);
        sendLegCommand(caller, "'stop_gather'");
        node.advanceTime(6000);
        sendSignalAt(caller, "'dtmf','digit':'1'", 5000 - 6500);

        assertThat(node.findValues("dtmf.received", "/data/digit"))
                .as("delayed keys")
                .containsExactly("X");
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
    @ValueSource(strings = {"#", "1"})
    void masksTranscriptThatFollowsLastKey(String key) {
        sendLegCommand(caller, "'gather','max_digits':1,'terminator':'#','sensitive':true");
        node.advanceTime(1000);
        sendDigits(key);
        node.advanceTime(2000);
        sendSignalAt(caller, "'speech','text':'4111'", -2500);
        sendSignalAt(caller, "'speech','text':'thanks'", -500);

        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X", "thanks");
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, -900, 0, 900, 60_000})
    void masksDelayedInputDespiteClockError(long clockErrorMillis) {
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        node.advanceTime(1300);
        sendLegCommand(caller, "'stop_gather'");
        sendLegCommand(caller, "'gather','max_digits':1,'timeout_ms':300000");
        node.advanceTime(2000);
        sendSignalAt(caller, "'dtmf','digit':'7'", clockErrorMillis - 2300);
        sendSignalAt(caller, "'speech','text':'seven'", clockErrorMillis - 2300);
        node.advanceTime(70_000);
        sendSignalAt(caller, "'dtmf','digit':'2'", clockErrorMillis - 10);

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "2");
        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X");
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("", "2");
    }

    @Test
    void masksDelayedKeysAfterKeyWithImpossibleTime() {
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        sendSignalAt(caller, "'dtmf','digit':'4'", 5000);
        node.advanceTime(1000);
        sendLegCommand(caller, "'stop_gather'");
        node.advanceTime(6000);
        sendSignalAt(caller, "'dtmf','digit':'1'", 5000 - 6500);
        node.advanceTime(60_000);
        sendSignalAt(caller, "'dtmf','digit':'2'", 5000);

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "X", "2");
    }

    @Test
    void masksDelayedKeysAfterClockCorrectionFromDelayedSignal() {
        sendLegCommand(caller, "'hold'");
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        node.advanceTime(2000);
        sendLegCommand(caller, "'stop_gather'");
        node.advanceTime(6000);
        sendSignalAt(caller, "'unhold'", -60_000 - 8000);
        sendSignalAt(caller, "'dtmf','digit':'4'", -60_000 - 7800);
        sendSignalAt(caller, "'speech','text':'four'", -60_000 - 7700);

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X");
        assertThat(node.findValues("speech.transcribed", "/data/text")).containsExactly("X");
    }

    @ParameterizedTest
    @CsvSource({"false,2500,12345", "false,5000,12345", "true,2500,XXXXX", "true,5000,XXXXX"})
    void collectsKeysDespiteSlowTrunkClock(boolean sensitive, long clockLagMillis, String expectedDigits) {
        assertThat(gatherWithSlowClock(sensitive, clockLagMillis)).containsExactly(expectedDigits);
    }

    @Test
    @ExpectedFailure(bug = "cluster-1", message = "digits of the sensitive gather")
    void collectsFirstSensitiveKeyDespiteSlightlySlowTrunkClock() {
        assertThat(gatherWithSlowClock(/* sensitive= */ true, 400))
                .as("digits of the sensitive gather")
                .containsExactly("XXXXX");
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
    @CsvSource({"'#',true,2000,XXXX", "'#',true,100,XXXX", "9,true,100,XXXX", "9,false,2000,1234"})
    void ignoresKeyThatPrecedesGather(String key, boolean sensitive, long delayMillis, String expectedDigits) {
        node.hasUnconfirmedTrunk = delayMillis > 1000;
        node.advanceTime(5000);
        sendLegCommand(caller, "'gather','max_digits':4,'terminator':'#','sensitive':" + sensitive);
        sendSignalAt(caller, "'dtmf','digit':'" + key + "'", -delayMillis);
        sendDigits("1234");

        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly(expectedDigits);
        assertThat(String.join("", node.findValues("dtmf.received", "/data/digit")))
                .endsWith(expectedDigits);
    }

    @ParameterizedTest
    @CsvSource({"100,1234", "2000,9123"})
    void ignoresKeyBeforePlainGatherOnceManualClockIsVerified(int answerLagMillis, String expectedDigits) {
        node.expectsLateSignals = true;
        String leg = createLeg("'incoming','to':'800','trunk':'manual'");
        node.advanceTime(5000);
        sendSignalAt(leg, "'answer'", -answerLagMillis);
        node.advanceTime(5000);
        sendLegCommand(leg, "'gather','max_digits':4");
        sendSignalAt(leg, "'dtmf','digit':'9'", -2000);
        for (char key : "1234".toCharArray()) {
            node.advanceTime(200);
            sendSignalAt(leg, "'dtmf','digit':'" + key + "'", -answerLagMillis);
        }

        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly(expectedDigits);
    }

    @Test
    @ExpectedFailure(bug = "J16", message = "9123")
    void ignoresKeyOfManualTrunkThatPrecedesPlainGather() {
        node.advanceTime(5000);
        sendLegCommand(caller, "'gather','max_digits':4");
        sendSignalAt(caller, "'dtmf','digit':'9'", -2000);
        sendDigits("1234");

        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("1234");
    }
}
