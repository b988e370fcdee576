package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import com.google.protobuf.ByteString;
import io.callswitch.controller.ClusterStatus;
import io.callswitch.controller.TrunkStatus;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Event.Reason;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.client.SimulatedPhones.Instance;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A trunk of several instances. The scenario also fails if a leg is dialed twice, or a bill differs from its phone's record. */
public class InstanceScenariosTest {
    @AutoClose
    private final Scenario scenario = new Scenario(1, ClusterLayout.createDefault(), /* restartable= */ true);

    private final SimulatedPhones phones = scenario.phones;
    private final Instance first = phones.getInstances().getFirst();

    InstanceScenariosTest() {
        runSeconds(2);
    }

    /** For a planted bug, which random faults do not expose, since their adopters know nothing that the predecessor has not sent. */
    public static void runLateHangupOfAdopter(long seed) {
        var test = new InstanceScenariosTest();
        try (Scenario _ = test.scenario) {
            test.verifyLateHangupOfAdopter();
        }
    }

    @Test
    void sharesNewLegsWithSecondInstanceAndEndsNoCall() {
        originateCalls(20, "100");
        Instance second = addInstance();
        originateCalls(20, "100");
        runSeconds(70);

        assertThat(scenario.getEvents(EventType.LEG_ANSWERED)).hasSize(40);
        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).isEmpty();
        assertThat(second.getTrunk().getLegs()).hasSizeBetween(5, 15);
        assertThat(readStatus().warnings()).isEmpty();
    }

    @Test
    void endsNoCallAndChangesNoBillInRollingRestart() {
        addInstance();
        originateCalls(30, "talk-20000");

        for (Instance instance : phones.getInstances()) {
            addInstance();
            instance.simulator().handOffPhones(() -> {});
            runSeconds(1);
            assertThat(instance.getTrunk().tryStop()).isTrue();
            phones.killInstance(instance, /* closesConnections= */ true);
        }
        runSeconds(20);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(
                        Event::getReason,
                        event -> event.getBill().getEstimated(),
                        InstanceScenariosTest::getTalkSeconds)
                .hasSize(30)
                .containsOnly(tuple(Reason.HANGUP, false, 20L));
        assertThat(readStatus().warnings()).isEmpty();
    }

    @Test
    void handsPhonesToInstanceThatHasJustStarted() {
        originateCalls(10, "100");
        Instance second = phones.addInstance();

        first.simulator()
                .handOffPhones(() -> scenario.simulation.schedule(
                        SECOND_MICROS / 10, () -> phones.killInstance(first, /* closesConnections= */ true)));
        runSeconds(10);

        assertThat(phones.getInstances()).containsExactly(second);
        assertThat(second.getTrunk().getLegs()).hasSize(10);
        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).isEmpty();
    }

    @Test
    void endsOnlyLegsOfKilledInstanceWithinFiveSecondsAndWarns() {
        addInstance();
        originateCalls(20, "100");
        List<String> ownLegIds =
                first.getTrunk().getLegs().stream().map(TrunkLeg::getLegId).toList();

        phones.killInstance(first, /* closesConnections= */ true);
        runSeconds(1);
        assertThat(readStatus().trunks()).extracting(TrunkStatus::getState).containsExactly(TrunkStatus.State.PARTIAL);
        originateCalls(10, "100");
        runSeconds(3);

        assertThat(scenario.cluster.getHistory().getEvents())
                .filteredOn(event -> event.getType() == EventType.LEG_HANGUP && event.getReason() == Reason.TRUNK_LOST)
                .extracting(Event::getLegId)
                .isNotEmpty()
                .containsExactlyInAnyOrderElementsOf(ownLegIds);
        assertThat(scenario.getEvents(EventType.LEG_ANSWERED)).hasSize(30);
        assertThat(readStatus().trunks()).extracting(TrunkStatus::lostLegCount).containsExactly((long)
                ownLegIds.size());
        assertThat(readStatus().warnings()).singleElement().asString().contains("has lost an instance");
    }

    @Test
    void endsLegsOfRestartedInstanceOfWhichNoNodeHasARecord() {
        dropMessages(message -> message.getProgressReportsCount() > 0);
        first.getTrunk().drain();
        Instance unrecorded = addInstance();
        originateCalls(5, "100");
        scenario.cluster.getNodes().forEach(node -> node.getMachine().losePower());
        phones.killInstance(unrecorded, /* closesConnections= */ false);
        scenario.cluster.getNodes().forEach(SimulatedNode::startIfStopped);

        phones.startInstance(unrecorded.machine());
        runSeconds(8);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .hasSize(5)
                .containsOnly(Reason.TRUNK_LOST);
    }

    @ParameterizedTest
    @ValueSource(strings = {"pause", "cut", "reset"})
    void keepsLegsOfInstanceThatReturns(String fault) {
        originateCalls(10, "100");
        addInstance();

        switch (fault) {
            case "pause" -> first.machine().pause();
            case "cut" ->
                scenario.simulation.getNetwork().isolate(first.machine().getId());
            default ->
                scenario.cluster
                        .getNodes(Role.SWITCH)
                        .forEach(node -> scenario.simulation
                                .getNetwork()
                                .resetConnection(node.getId(), first.machine().getId(), SECOND_MICROS));
        }
        runSeconds(30);
        first.machine().resume();
        scenario.simulation.getNetwork().heal();
        runSeconds(5);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).isEmpty();
        assertThat(first.getTrunk().getLegs()).hasSize(10);
    }

    @Test
    void appliesHangupOfRestartedInstanceThatAdoptsItsLeg() {
        TrunkLeg leg = originateLeg();
        phones.killInstance(first, /* closesConnections= */ true);
        runSeconds(2);

        phones.takeLeg(phones.startInstance(first.machine()), leg);
        runSeconds(10);
        phones.sendSignal(leg.getLegId(), Signal.newBuilder().setType(Signal.Type.HANGUP));
        runSeconds(1);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(
                        Event::getReason,
                        Event::getSignalSequence,
                        event -> event.getBill().getEstimated())
                .containsExactly(tuple(Reason.HANGUP, 3L, false));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void neitherAppliesNorConfirmsSignalOfFencedInstance(boolean legHasEnded) {
        TrunkLeg leg = originateLeg();
        Instance standby = addInstance();
        scenario.simulation.getNetwork().isolate(first.machine().getId());
        first.getTrunk().sendSignal(leg, Signal.newBuilder().setType(Signal.Type.HOLD));

        phones.takeLeg(standby, leg);
        standby.getTrunk()
                .sendSignal(
                        Objects.requireNonNull(standby.getTrunk().getLeg(leg.getLegId())),
                        Signal.newBuilder().setType(legHasEnded ? Signal.Type.HANGUP : Signal.Type.RINGING));
        runSeconds(2);
        scenario.simulation.getNetwork().heal();
        runSeconds(2);

        assertThat(scenario.getEvents(EventType.LEG_HELD)).isEmpty();
        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).hasSize(legHasEnded ? 1 : 0);
        assertThat(first.getTrunk().getLegs()).isEmpty();
        assertThat(leg.isReleased()).isFalse();
    }

    @Test
    void keepsWatermarkOfPredecessorUntilAdoptersSignalsAreSaved() {
        verifyLateHangupOfAdopter();
    }

    private void verifyLateHangupOfAdopter() {
        TrunkLeg leg = originateLeg();
        Instance standby = addInstance();
        scenario.simulation.getNetwork().isolate(first.machine().getId());
        long hangupMicros = standby.machine().getWallMicros() + SECOND_MICROS;
        runSeconds(10);

        MessageInterceptor lossOfHangup = dropMessages(message ->
                message.getSignalsList().stream().anyMatch(signal -> signal.getType() == Signal.Type.HANGUP));
        phones.takeLeg(standby, leg);
        standby.getTrunk()
                .sendSignal(
                        Objects.requireNonNull(standby.getTrunk().getLeg(leg.getLegId())),
                        Signal.newBuilder().setType(Signal.Type.HANGUP).setOccurredAtMicros(hangupMicros));
        runSeconds(1);
        scenario.sendCommand(leg.getCallId(), "{'type':'hangup'}");
        scenario.simulation.getNetwork().removeInterceptor(lossOfHangup);
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP).getFirst().getBill().getEndedAtMicros())
                .as("the estimated end of an adopted leg")
                .isLessThanOrEqualTo(hangupMicros);
        assertThat(scenario.getEvents(EventType.BILL_CORRECTED))
                .extracting(event -> Math.round((event.getBill().getEndedAtMicros() - hangupMicros) / 1e5))
                .containsExactly(0L);
    }

    @Test
    void grantsAdoptionOfSilentLegAfterItsRingDeadline() {
        dropMessages(message -> message.getSignalsList().stream().anyMatch(signal -> !signal.getAdoptsLeg()));
        scenario.sendCommand("", "{'type':'originate','to':'no-answer','ring_timeout_ms':2000}");
        Instance standby = addInstance();
        TrunkLeg leg = first.getTrunk().getLegs().iterator().next();
        phones.killInstance(first, /* closesConnections= */ false);
        runSeconds(3);

        phones.takeLeg(standby, leg);
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getReason)
                .containsExactly(Reason.RING_TIMEOUT);
    }

    @Test
    void takesPhoneBackIfItsHandoffIsLost() {
        originateCalls(1, "talk-6000");
        addInstance();
        dropMessages(message -> message.getHandoffsCount() > 0);

        TrunkLeg leg = first.getTrunk().getLegs().iterator().next();
        assertThat(first.getTrunk().tryHandOffLeg(leg, ByteString.EMPTY)).isTrue();
        assertThat(leg.canSignal()).isFalse();
        runSeconds(2);

        assertThat(leg.canSignal()).isTrue();
    }

    @Test
    void givesLegInTransitToAnotherInstanceOnceItsOwnHasStopped() {
        MessageInterceptor lossOfDirectives = dropMessages(message -> message.getDirectivesCount() > 0);
        originateCalls(5, "100");
        assertThat(first.getTrunk().tryStop()).isTrue();
        runSeconds(1);
        phones.killInstance(first, /* closesConnections= */ true);
        scenario.simulation.getNetwork().removeInterceptor(lossOfDirectives);
        originateCalls(5, "100");
        runSeconds(20);

        addInstance();

        assertThat(scenario.getEvents(EventType.LEG_ANSWERED)).hasSize(10);
        assertThat(scenario.getEvents(EventType.LEG_HANGUP)).isEmpty();
    }

    @Test
    void givesInboundLegToTheInstanceThatItsCommandNames() {
        Instance second = addInstance();
        second.getTrunk().drain();

        for (int index = 0; index < 5; index++) {
            scenario.sendCommand(
                    "",
                    "{'type':'incoming','to':'800','trunk_instance':'"
                            + second.getTrunk().getInstanceId() + "'}");
        }
        runSeconds(1);
        originateCalls(5, "100");

        assertThat(second.getTrunk().getLegs())
                .hasSize(5)
                .allMatch(leg -> leg.getDirective().getInbound());
    }

    @Test
    void datesSignalsOfNewInstanceThatReadsItsFirstMessagesLate() {
        first.getTrunk().drain();
        Instance slow = phones.addInstance();
        MessageInterceptor pauseAtHeartbeat = dropMessages(message -> {
            if (message.hasHeartbeat()
                    && message.getStatus().getName().equals(slow.machine().getId())) {
                scenario.simulation.schedule(0, slow.machine()::pause);
            }
            return false;
        });
        scenario.simulation.runFor(SECOND_MICROS / 10);
        scenario.simulation.getNetwork().removeInterceptor(pauseAtHeartbeat);
        originateCalls(1, "100");
        scenario.cluster.getNodes().forEach(node -> node.getMachine().pause());
        runSeconds(3);

        long dialMicros = slow.machine().getWallMicros();
        slow.machine().resume();
        scenario.cluster.getNodes().forEach(node -> node.getMachine().resume());
        runSeconds(3);

        assertThat(scenario.getEvents(EventType.LEG_ANSWERED).getFirst().getOccurredAtMicros())
                .isBetween(dialMicros - SECOND_MICROS / 10, dialMicros + SECOND_MICROS / 10);
    }

    @Test
    void dialsThroughInstanceInTheOwnersSite() {
        try (var sites = new Scenario(1, ClusterLayout.createThreeSites())) {
            while (sites.phones.getInstances().stream()
                            .map(instance -> sites.phones.getSite(instance.machine()))
                            .distinct()
                            .count()
                    < 3) {
                sites.phones.addInstance();
            }
            sites.simulation.runFor(3 * SECOND_MICROS);
            for (int index = 0; index < 12; index++) {
                sites.sendCommand("", "{'type':'originate','to':'100'}");
            }
            sites.simulation.runFor(SECOND_MICROS);

            assertThat(sites.phones.getInstances().stream()
                            .flatMap(instance -> instance.getTrunk().getLegs().stream()
                                    .map(leg -> sites.getOwner(leg.getCallId())
                                            .getSite()
                                            .equals(sites.phones.getSite(instance.machine())))))
                    .hasSize(12)
                    .containsOnly(true);
        }
    }

    @Test
    void requestsProgressAboutOnceASecondForEachNode() {
        List<TrunkMessage> requests = new ArrayList<>();
        dropMessages(message -> message.getProgressRequestsCount() > 0 && !requests.add(message));
        runSeconds(20);

        assertThat(requests.size() / scenario.cluster.getNodes(Role.SWITCH).size())
                .isBetween(15, 25);
    }

    @Test
    void rejectsCommandThatNamesUnknownTrunk() {
        String callId = scenario.createCall("").getCallId();

        for (String targetId : List.of("", callId)) {
            String json = "{'type':'" + (targetId.isEmpty() ? "originate" : "dial") + "','to':'1','trunk':'carier-a'}";
            Result<CommandResult> result = scenario.waitForResult(
                    callback -> scenario.client.submitCommand(targetId, scenario.client.parseCommand(json), callback));
            assertThat(((Result.Failure<CommandResult>) result).problem().code())
                    .isEqualTo(ErrorCode.TRUNK_NOT_FOUND);
        }
    }

    private MessageInterceptor dropMessages(Predicate<TrunkMessage> condition) {
        MessageInterceptor interceptor =
                envelope -> !(envelope.message() instanceof TrunkMessage message && condition.test(message));
        scenario.simulation.getNetwork().addInterceptor(interceptor);
        return interceptor;
    }

    private ClusterStatus readStatus() {
        List<ClusterStatus> results = new ArrayList<>();
        Objects.requireNonNull(scenario.cluster.getNodes().getFirst().findNode())
                .getController()
                .getAdmin()
                .readStatus(results::add);
        scenario.simulation.runUntil(() -> !results.isEmpty(), 10 * SECOND_MICROS);
        return results.getFirst();
    }

    private Instance addInstance() {
        Instance instance = phones.addInstance();
        runSeconds(2);
        return instance;
    }

    private TrunkLeg originateLeg() {
        return Objects.requireNonNull(
                first.getTrunk().getLeg(originateCalls(1, "100").getFirst().getLegId()));
    }

    private List<CommandResult> originateCalls(int count, String number) {
        List<CommandResult> calls = Stream.generate(
                        () -> scenario.sendCommand("", "{'type':'originate','to':'" + number + "'}"))
                .limit(count)
                .toList();
        scenario.simulation.runFor(SECOND_MICROS / 2);
        return calls;
    }

    private static long getTalkSeconds(Event hangup) {
        return Math.round(
                (hangup.getBill().getEndedAtMicros() - hangup.getBill().getLeg().getAnsweredAtMicros()) / 1e6);
    }

    private void runSeconds(int seconds) {
        scenario.simulation.runFor(seconds * SECOND_MICROS);
    }
}
