package io.callswitch.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.testkit.MessageInterceptor;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Gathers on a connected trunk that is cut off, or whose clock is wrong. */
class MaskingScenariosTest {
    private static final String TRUNK_ID = Trunks.toPeerId(Trunks.SIMULATOR);
    private static final String SENSITIVE_GATHER = "'max_digits':16,'terminator':'#','sensitive':true";

    @AutoClose
    private final Scenario scenario = new Scenario(1);

    private final CommandResult caller;

    MaskingScenariosTest() {
        runMillis(2000);
        caller = scenario.sendCommand("", "{'type':'originate','to':'100'}");
        runMillis(10_000);
    }

    @ParameterizedTest
    @ValueSource(longs = {-60_000, -5000, 0, 5000, 60_000})
    void masksExactlyTheInputBeforeThePhoneReceivesStopGather(long clockErrorMillis) {
        stepTrunkClock(clockErrorMillis);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        startGather(SENSITIVE_GATHER);
        typeKeys("4111");
        sendSignal(Signal.newBuilder().setType(Signal.Type.SPEECH).setText("four"));
        scenario.sendLegCommand(caller.getCallId(), "stop_gather", caller.getLegId());
        startGather("'max_digits':1");
        runMillis(6000);
        typeKeys("5");
        healCut();
        typeKeys("7");
        runMillis(100);

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("XXXXX7");
        assertThat(joinTexts(EventType.SPEECH_TRANSCRIBED)).isEqualTo("X");
        assertThat(listGatheredDigits()).containsExactly("", "7");
        stepTrunkClock(-clockErrorMillis);
    }

    @Test
    void masksByAgeOfKeysThatAdapterDatesWithSlowClock() {
        var machine = scenario.simulation.getMachine(TRUNK_ID);
        stepTrunkClock(-30_000);
        startGather(SENSITIVE_GATHER);
        runMillis(500);
        long sensitiveKeyMicros = machine.getWallMicros();
        scenario.sendLegCommand(caller.getCallId(), "stop_gather", caller.getLegId());
        startGather("'max_digits':1");
        runMillis(2500);
        sendSignal(Signal.newBuilder().setType(Signal.Type.DTMF).setDigit("4").setOccurredAtMicros(sensitiveKeyMicros));
        sendSignal(Signal.newBuilder()
                .setType(Signal.Type.DTMF)
                .setDigit("7")
                .setOccurredAtMicros(machine.getWallMicros()));
        runMillis(1000);
        stepTrunkClock(30_000);

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("X7");
        assertThat(listGatheredDigits()).containsExactly("", "7");
    }

    @ParameterizedTest
    @ValueSource(longs = {-5000, -700, 0, 5000})
    void gathersExactlyTheKeysAfterItsStart(long clockErrorMillis) {
        stepTrunkClock(clockErrorMillis);
        MessageInterceptor dropSignals =
                envelope -> !(envelope.message() instanceof TrunkMessage message && message.getSignalsCount() > 0);
        scenario.simulation.getNetwork().addInterceptor(dropSignals);
        typeKeys("#");
        runMillis(300);
        startGather(SENSITIVE_GATHER + ",'timeout_ms':3000");
        typeKeys("4111#");
        runMillis(6000);
        scenario.simulation.getNetwork().removeInterceptor(dropSignals);
        runMillis(3000);

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("XXXXX#");
        assertThat(listGatheredDigits()).containsExactly("XXXX");
        stepTrunkClock(-clockErrorMillis);
    }

    @Test
    void masksCardNumberWhosePhoneNeverReceivedThePlainGather() {
        Set<String> transmittedDigits = new HashSet<>();
        scenario.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof TrunkMessage message) {
                message.getSignalsList().forEach(signal -> transmittedDigits.add(signal.getDigit()));
            }
            return true;
        });
        startGather(SENSITIVE_GATHER);
        typeKeys("41");
        runMillis(100);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        typeKeys("11223");
        runMillis(3000);
        scenario.sendLegCommand(caller.getCallId(), "stop_gather", caller.getLegId());
        startGather("'max_digits':2");
        runMillis(4000);
        typeKeys("344556678");
        healCut();
        typeKeys("90");
        runMillis(100);

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("X".repeat(16) + "90");
        assertThat(listGatheredDigits()).containsExactly("XX", "90");
        assertThat(transmittedDigits).containsExactlyInAnyOrder("X", "9", "0");
    }

    @Test
    void gathersKeysThatFollowTheEndOfMaskingAtOnce() {
        startGather(SENSITIVE_GATHER + ",'timeout_ms':1000");
        runMillis(6000);
        startGather("'max_digits':8,'terminator':'#'");
        typeKeys("1234#");
        runMillis(100);

        assertThat(listGatheredDigits()).containsExactly("", "1234");
    }

    @Test
    void masksKeysOfSecondSensitiveGatherThatCutDelays() {
        startGather(SENSITIVE_GATHER);
        typeKeys("4111");
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        typeKeys("#");
        runMillis(1500);
        typeKeys("9876#");
        healCut();

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("XXXX#XXXXX");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void masksKeysBeforeStopGatherWhenClusterClockStepsBack(boolean plainGatherFollows) {
        startGather(SENSITIVE_GATHER);
        runMillis(1000);
        scenario.simulation.getNetwork().isolate(TRUNK_ID);
        stepClusterClock(-5000);
        runMillis(6000);
        typeKeys("4111");
        scenario.sendLegCommand(caller.getCallId(), "stop_gather", caller.getLegId());
        if (plainGatherFollows) {
            startGather("'max_digits':4");
        }
        runMillis(6000);
        healCut();

        assertThat(joinTexts(EventType.DTMF_RECEIVED)).isEqualTo("XXXX");
        stepClusterClock(5000);
    }

    private void startGather(String fields) {
        scenario.sendCommand(
                caller.getCallId(), "{'type':'gather','leg_id':'" + caller.getLegId() + "'," + fields + "}");
    }

    private void typeKeys(String keys) {
        for (int index = 0; index < keys.length(); index++) {
            runMillis(250);
            sendSignal(Signal.newBuilder().setType(Signal.Type.DTMF).setDigit(keys.substring(index, index + 1)));
        }
    }

    private void sendSignal(Signal.Builder signal) {
        var trunk = scenario.phones.getTrunk();
        trunk.sendSignal(Objects.requireNonNull(trunk.getLeg(caller.getLegId())), signal);
    }

    private void stepTrunkClock(long millis) {
        scenario.simulation.getMachine(TRUNK_ID).jumpWallClock(millis * 1000);
    }

    private void stepClusterClock(long millis) {
        scenario.cluster.getNodes().forEach(node -> node.getMachine().jumpWallClock(millis * 1000));
    }

    private void healCut() {
        scenario.simulation.getNetwork().heal();
        runMillis(3000);
    }

    private void runMillis(long millis) {
        scenario.simulation.runFor(millis * 1000);
    }

    private String joinTexts(EventType type) {
        return scenario.getEvents(type).stream().map(Event::getText).collect(Collectors.joining());
    }

    private List<String> listGatheredDigits() {
        return scenario.getEvents(EventType.GATHER_FINISHED).stream()
                .map(event -> event.getGather().getDigits())
                .toList();
    }
}
