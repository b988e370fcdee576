package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.Leg;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Gathers that start before format 4 is active, which order their input by time as release 0.3.0 does. */
class TimedInputTest extends CallFixture {
    private final String caller;

    TimedInputTest() {
        node.writesFormat4 = false;
        caller = createCaller();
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
    @CsvSource({"'#',true,2000,XXXX", "'#',true,100,XXXX", "9,true,100,XXXX", "9,false,2000,1234"})
    void ignoresKeyThatPrecedesGather(String key, boolean sensitive, long delayMillis, String expectedDigits) {

        node.advanceTime(5000);
        sendLegCommand(caller, "'gather','max_digits':4,'terminator':'#','sensitive':" + sensitive);
        sendSignalAt(caller, "'dtmf','digit':'" + key + "'", -delayMillis);
        sendDigits("1234");

        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly(expectedDigits);
        assertThat(String.join("", node.findValues("dtmf.received", "/data/digit")))
                .endsWith(expectedDigits);
    }

    @Test
    void storesWhatRelease030NeedsToMaskAndNoFieldOfFormat4() {
        sendLegCommand(caller, "'hold'");
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        sendLegCommand(caller, "'stop_gather'");
        sendLegCommand(caller, "'gather','max_digits':16");

        Leg leg = node.calls.get(getPosition(caller).callId()).getLegs(0);
        assertThat(leg)
                .extracting(
                        Leg::getUnmaskedAtMicros,
                        Leg::getMaskingEndedAtMicros,
                        _ -> leg.getGather().getStartedAtMicros())
                .containsOnly(node.getNowMicros());
        assertThat(leg)
                .extracting(
                        Leg::getUnmaskedVersion,
                        Leg::getHoldCommandVersion,
                        _ -> leg.getGather().getStartVersion())
                .containsOnly(0L);
    }

    @Test
    void masksInputWithoutTimeForOneMinute() {
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        sendLegCommand(caller, "'stop_gather'");
        node.advanceTime(59_000);
        sendDigits("4");
        node.advanceTime(1000);
        sendDigits("1");

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "1");
    }

    @Test
    void keepsMaskingByTimeAfterFormat4BecomesActive() {
        sendLegCommand(caller, "'gather','max_digits':16,'sensitive':true");
        node.advanceTime(2000);
        node.writesFormat4 = true;
        sendLegCommand(caller, "'stop_gather'");
        sendLegCommand(caller, "'gather','max_digits':1");
        node.advanceTime(3000);
        sendSignalAt(caller, "'dtmf','digit':'4'", -4000);
        sendSignalAt(caller, "'dtmf','digit':'1'", 0);

        assertThat(node.findValues("dtmf.received", "/data/digit")).containsExactly("X", "1");
        assertThat(node.findValues("gather.finished", "/data/digits")).containsExactly("", "1");
    }

    @Test
    void keepsUnholdCommandAfterDelayedHold() {
        node.expectsLateSignals = true;
        node.advanceTime(2000);
        sendLegCommand(caller, "'hold'");
        node.advanceTime(1000);
        sendLegCommand(caller, "'unhold'");
        sendSignalAt(caller, "'hold'", -2000);

        assertThat(readCall(caller).at("/legs/0/state").asString()).isEqualTo("answered");
    }

    private void sendDigits(String digits) {
        digits.chars().forEach(digit -> postSignal(caller, "'dtmf','digit':'" + (char) digit + "'"));
    }
}
