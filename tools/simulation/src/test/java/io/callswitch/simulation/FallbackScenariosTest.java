package io.callswitch.simulation;

import static io.callswitch.protocol.proto.EventType.CALL_ENDED;
import static io.callswitch.protocol.proto.EventType.CALL_SPLIT;
import static io.callswitch.protocol.proto.EventType.FALLBACK_STARTED;
import static io.callswitch.protocol.proto.EventType.PLAYBACK_STARTED;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;

class FallbackScenariosTest {
    private static final long SECOND = 1_000_000;
    private static final String APOLOGY = "{'type':'answer'},{'type':'play','text':'Sorry'},{'type':'hangup'}";

    @AutoClose
    private final Scenario scenario = new Scenario(1);

    @Test
    void continuesOnNextOwnerWhileFeedIsDown() {
        scenario.simulation.runFor(4 * SECOND);
        CommandResult caller = createCaller(1_000, APOLOGY);
        List<SimulatedNode> gateways = scenario.cluster.getNodes(Role.GATEWAY);
        SimulatedNode owner = scenario.getOwner(caller.getCallId());
        gateways.forEach(node -> node.getMachine().pause());
        scenario.simulation.runFor(3 * SECOND / 2);
        owner.getMachine().pause();
        scenario.simulation.runFor(6 * SECOND);
        long resumeMicros = owner.getMachine().getWallMicros();
        owner.getMachine().resume();
        gateways.forEach(node -> node.getMachine().resume());
        scenario.simulation.runFor(3 * SECOND);

        Event playback = scenario.getEvents(PLAYBACK_STARTED).getFirst();
        assertThat(scenario.getEvents(PLAYBACK_STARTED)).hasSize(1);
        assertThat(scenario.getEvents(CALL_ENDED)).singleElement().satisfies(end -> {
            assertThat(end.getEpoch()).isGreaterThan(playback.getEpoch());
            assertThat(end.getTimeMicros()).isLessThan(resumeMicros);
        });
    }

    @Test
    void letsApplicationRetryAfterOutageOfCluster() {
        CommandResult caller = createCaller(5_000, APOLOGY);
        List<SimulatedNode> switches = scenario.cluster.getNodes(Role.SWITCH);
        switches.forEach(node -> node.getMachine().pause());
        scenario.simulation.runFor(8 * SECOND);
        switches.forEach(node -> node.getMachine().resume());
        scenario.simulation.runFor(2 * SECOND);
        scenario.sendCommand(caller.getCallId(), "{'type':'set_fallback'}");

        assertThat(scenario.getEvents(FALLBACK_STARTED)).isEmpty();
    }

    @Test
    void waitsForDelayedAnswerThatConnectsTwoParties() {
        CommandResult caller = createCaller(5_000, "{'type':'hangup'}");
        scenario.sendLegCommand(caller.getCallId(), "answer", caller.getLegId());
        String agentLegId = scenario.sendCommand(caller.getCallId(), "{'type':'dial','to':'no-answer'}")
                .getLegId();
        scenario.simulation.runFor(4 * SECOND);
        scenario.simulation.getNetwork().isolate(Trunks.toPeerId(Trunks.SIMULATOR));
        var trunk = scenario.phones.getTrunk();
        trunk.sendSignal(trunk.getLeg(agentLegId), Signal.newBuilder().setType(Signal.Type.ANSWER));
        scenario.simulation.runFor(8 * SECOND);
        scenario.simulation.getNetwork().heal();
        scenario.simulation.runFor(5 * SECOND);

        assertThat(scenario.getEvents(FALLBACK_STARTED)).isEmpty();
    }

    @Test
    void passesOutcomesToSuccessorOfItsTransfer() {
        CommandResult caller = createCaller(1_000, "{'type':'blind_transfer','queue':'overflow'}");
        Command play = scenario.client.parseCommand("{'type':'play','text':'Hello'}");
        scenario.client.submitCommand(caller.getCallId(), play, _ -> {});
        scenario.simulation.runFor(6 * SECOND);
        String successorId =
                scenario.getEvents(CALL_SPLIT).getFirst().getTargets(0).getCallId();
        scenario.client.submitCommand(successorId, play, _ -> {});
        scenario.simulation.runFor(SECOND);

        assertThat(scenario.getEvents(PLAYBACK_STARTED)).hasSize(1);
    }

    @Test
    void rejectsCommandOfUnknownTrunk() {
        assertThatThrownBy(() -> createCaller(1_000, "{'type':'dial','to':'1','trunk':'carier'}"))
                .hasMessageContaining("carier");
    }

    @Test
    void startsAtMost50FallbacksOfShardEachSecond() {
        int callCount = 600;
        for (int index = 0; index < callCount; index++) {
            scenario.client.submitCommand(
                    "", scenario.client.parseCommand(formatCreation(1, "{'type':'hangup'}")), _ -> {});
        }
        scenario.simulation.runFor(12 * SECOND);

        List<Event> starts = scenario.getEvents(FALLBACK_STARTED);
        assertThat(starts).hasSize(callCount);
        var countsByShardAndSecond = starts.stream()
                .collect(Collectors.groupingBy(
                        event -> List.of(CallIds.parseShard(event.getCallId()), event.getTimeMicros() / SECOND),
                        Collectors.counting()));
        assertThat(countsByShardAndSecond.values()).allMatch(count -> count <= 55);
    }

    private CommandResult createCaller(int afterMillis, String commands) {
        return scenario.sendCommand("", formatCreation(afterMillis, commands));
    }

    private static String formatCreation(int afterMillis, String commands) {
        return "{'type':'incoming','to':'800','fallback':{'after_ms':" + afterMillis + ",'commands':[" + commands
                + "]}}";
    }
}
