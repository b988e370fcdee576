package io.callswitch.phones;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Environment;
import io.callswitch.testkit.Simulation;
import io.callswitch.trunkclient.PhoneRecord;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkLinks;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PhoneSimulatorTest {
    private static final String LEG_ID = "c0-1-1";

    private final Simulation simulation = new Simulation(1);
    private final List<Signal> signals = new ArrayList<>();
    private final List<DirectiveAck> acks = new ArrayList<>();
    private Environment switchNode;
    private TrunkClient trunk;

    @BeforeEach
    void startProcesses() {
        switchNode = simulation.addMachine("switch-1").start(environment -> environment);
        switchNode.network().registerReceiver(TrunkLinks.CHANNEL, (_, message) -> {
            signals.addAll(message.getSignalsList());
            acks.addAll(message.getDirectiveAcksList());
        });
        trunk = simulation
                .addMachine("trunk:simulator")
                .start(environment -> new PhoneSimulator(
                                environment.scheduler(),
                                environment.network(),
                                List.of("switch-1"),
                                TrunkSettings.createDefault())
                        .getTrunk());
        simulation.runFor(50_000);
    }

    @Test
    void resendsSignalOfOneShardDespiteBacklogOfAnother() {
        for (int number = 1; number <= 10_000; number++) {
            TrunkLeg leg = trunk.registerLeg("c1-" + number, "c1-" + number + "-1");
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HANGUP));
        }
        sendDirective(createDirective(1, Directive.State.RING));
        signals.clear();

        simulation.runFor(500_000);

        assertThat(signals.stream().anyMatch(signal -> signal.getLegId().equals(LEG_ID)))
                .isTrue();
    }

    @Test
    void sendsFloodThroughWindowAndResendsNothingToNodeThatIsOnlyLate() {
        int legCount = 20_000;
        for (int number = 1; number <= legCount; number++) {
            TrunkLeg leg = trunk.registerLeg("c1-" + number, "c1-" + number + "-1");
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HOLD));
        }

        for (int confirmedCount = 0; confirmedCount < legCount; confirmedCount += 250) {
            simulation.runFor(50_000);
            assertThat(signals.size() - confirmedCount).isLessThanOrEqualTo(4_000);
            var acks = TrunkMessage.newBuilder();
            signals.subList(confirmedCount, confirmedCount + 250)
                    .forEach(signal -> acks.addSignalAcks(
                            SignalAck.newBuilder().setLegId(signal.getLegId()).setSignalSequence(1)));
            switchNode.network().send("trunk:simulator", TrunkLinks.CHANNEL, acks.build());
        }
        simulation.runFor(50_000);

        assertThat(signals).hasSize(legCount);
        assertThat(trunk.hasUnconfirmedSignals()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0,2", "1,0", "2,1", ",0"})
    void resendsOnlySignalsBeforeRejectedOne(Long rejectedSequence, int expectedCount) {
        sendDirective(createDirective(1, Directive.State.RING));
        TrunkLeg leg = trunk.getLeg(LEG_ID);
        var rejection =
                SignalAck.newBuilder().setLegId(LEG_ID).setCallId("c0-1").setLegUnknown(true);
        if (rejectedSequence != null) {
            rejection.setRejectedSequence(rejectedSequence);
        }
        sendMessage(TrunkMessage.newBuilder().addSignalAcks(rejection));
        signals.clear();
        simulation.runFor(1_000_000);

        assertThat(leg.isReleased()).isTrue();
        assertThat(signals.stream().map(Signal::getSignalSequence).distinct())
                .hasSize(expectedCount)
                .allMatch(sequence -> sequence <= expectedCount);
        confirmSignals(expectedCount);
        assertThat(trunk.getLegs()).isEmpty();
    }

    @Test
    void resendsSignalsUntilConfirmed() {
        sendDirective(createDirective(1, Directive.State.RING));
        assertThat(signals).extracting(Signal::getType).containsExactly(Signal.Type.RINGING, Signal.Type.ANSWER);
        var answer = signals.getLast();

        confirmSignals(1);
        simulation.runFor(1_000_000);
        assertThat(signals).isNotEmpty().containsOnly(answer);

        confirmSignals(2);
        simulation.runFor(1_000_000);
        assertThat(signals).isEmpty();
    }

    @Test
    void playsPromptOnceDespiteRepeatedAndStaleDirectives() {
        var playing = createDirective(2, Directive.State.CONNECT)
                .addPlaybacks(Directive.Playback.newBuilder().setPlaybackId("p1"));
        sendDirective(playing);
        sendDirective(playing);
        sendDirective(createDirective(3, Directive.State.CONNECT));
        sendDirective(playing);

        assertThat(trunk.getLeg(LEG_ID).createRecord().playbackIds()).containsExactly("p1");
        assertThat(acks).hasSize(4);
    }

    @Test
    void hangsUpTimedNumberAfterItsTalkTime() {
        sendDirective(createDirective(1, Directive.State.RING).setTo("talk-1500"));
        confirmSignals(2);
        simulation.runFor(2_000_000);

        PhoneRecord phoneRecord = trunk.getLeg(LEG_ID).createRecord();
        assertThat(signals).extracting(Signal::getType).containsOnly(Signal.Type.HANGUP);
        assertThat(phoneRecord.hungUpAtMicros() - phoneRecord.answeredAtMicros())
                .isBetween(1_500_000L, 1_510_000L);
    }

    @Test
    void ignoresRingDirectiveAfterRelease() {
        sendDirective(createDirective(2, Directive.State.RELEASE));
        sendDirective(createDirective(1, Directive.State.RING));

        assertThat(signals).isEmpty();
        assertThat(trunk.getLegs()).isEmpty();
    }

    @Test
    void reportsLegOfEarlierProcessAsUnknown() {
        sendDirective(createDirective(4, Directive.State.CONNECT).setLastSignalSequence(2));

        assertThat(acks).extracting(DirectiveAck::getLegUnknown).containsExactly(true);
    }

    @ParameterizedTest
    @CsvSource({"60000000,true", "10000,false"})
    void reportsInboundLegWithoutSignalsAsUnknownOnlyIfItIsOlderThanProcess(long ageMicros, boolean unknown) {
        long timeMicros = 100_000_000;
        var directive =
                createDirective(4, Directive.State.CONNECT).setInbound(true).setCreatedAtMicros(timeMicros - ageMicros);

        sendMessage(TrunkMessage.newBuilder()
                .addDirectives(directive.build().toByteString())
                .setDirectiveContext(DirectiveContext.newBuilder().setTimeMicros(timeMicros)));

        assertThat(acks).extracting(DirectiveAck::getLegUnknown).containsExactly(unknown);
        assertThat(trunk.getLegs()).hasSize(unknown ? 0 : 1);
    }

    @Test
    void masksDigitsButNotTerminatorDuringSensitiveGather() {
        sendDirective(createDirective(1, Directive.State.CONNECT).setMaskDigits(true));
        for (var digit : List.of("4", "#")) {
            trunk.sendSignal(
                    trunk.getLeg(LEG_ID),
                    Signal.newBuilder().setType(Signal.Type.DTMF).setDigit(digit));
        }
        simulation.runFor(50_000);

        assertThat(signals).extracting(Signal::getDigit).containsExactly("X", "#");
    }

    @Test
    void statesTheVersionAndClusterTimeAtWhichSignalBegan() {
        var machine = simulation.getMachine("trunk:simulator");
        machine.jumpWallClock(-60_000_000);
        sendMessage(TrunkMessage.newBuilder()
                .addDirectives(createDirective(1, Directive.State.CONNECT)
                        .setCreatedAtMicros(100_000_000)
                        .build()
                        .toByteString())
                .setDirectiveContext(DirectiveContext.newBuilder().setTimeMicros(100_000_000)));
        long beganAtMicros = machine.getWallMicros();
        simulation.runFor(1_000_000);
        sendDirective(createDirective(2, Directive.State.CONNECT));
        TrunkLeg leg = trunk.getLeg(LEG_ID);
        Signal speech = trunk.sendSignal(
                leg, Signal.newBuilder().setType(Signal.Type.SPEECH).setOccurredAtMicros(beganAtMicros));
        Signal key = trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.DTMF));

        assertThat(List.of(speech, key)).extracting(Signal::getAppliedVersion).containsExactly(1L, 2L);
        assertThat(speech.getOccurredAtMicros()).isBetween(100_000_000L, 100_050_000L);
        assertThat(key.getOccurredAtMicros() - speech.getOccurredAtMicros()).isEqualTo(1_050_000);
    }

    @ParameterizedTest
    @CsvSource({"64,0", "70,6"})
    void recordsTheLatestBilledSignalsAndNamesTheLastOmittedOne(int signalCount, long expectedOmittedSequence) {
        sendDirective(createDirective(1, Directive.State.CONNECT));
        TrunkLeg leg = trunk.getLeg(LEG_ID);
        for (int index = 0; index < signalCount; index++) {
            trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HOLD));
        }
        trunk.sendSignal(leg, Signal.newBuilder().setType(Signal.Type.DTMF).setDigit("4"));

        assertThat(leg.createLegRecord().getSignalsList())
                .hasSize(64)
                .allMatch(signal -> signal.getDigit().isEmpty());
        assertThat(leg.createLegRecord().getOmittedSignalSequence()).isEqualTo(expectedOmittedSequence);
    }

    private static Directive.Builder createDirective(long version, Directive.State state) {
        return Directive.newBuilder()
                .setCallId("c0-1")
                .setLegId(LEG_ID)
                .setTo("100")
                .setVersion(version)
                .setState(state);
    }

    private void sendDirective(Directive.Builder directive) {
        sendMessage(TrunkMessage.newBuilder().addDirectives(directive.build().toByteString()));
    }

    private void confirmSignals(long signalSequence) {
        sendMessage(TrunkMessage.newBuilder()
                .addSignalAcks(SignalAck.newBuilder().setLegId(LEG_ID).setSignalSequence(signalSequence)));
        signals.clear();
    }

    private void sendMessage(TrunkMessage.Builder message) {
        switchNode.network().send("trunk:simulator", TrunkLinks.CHANNEL, message.build());
        simulation.runFor(50_000);
    }
}
