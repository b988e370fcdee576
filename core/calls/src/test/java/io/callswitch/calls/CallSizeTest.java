package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.calls.json.CommandJson;
import io.callswitch.protocol.ProblemException;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.Playback;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class CallSizeTest {
    /** The playbacks, and as much again for their tags and the legs' own fields. */
    private static final int MAX_DIRECTIVE_BYTES = 2 * CallLimits.MAX_DIRECTIVE_PLAYBACK_BYTES;

    private final InMemorySwitch node = new InMemorySwitch();
    private WireCall call = node.getCall(node.createCall("{'type':'incoming','to':'800','max_duration_ms':1000}"));

    @ParameterizedTest
    @CsvSource({"256,0,1", "256,1024,1", "36,1024,1", "1,2,60000"})
    void refusesLegPastLimitAndEndsWithAllAgents(int agentIdLength, int playbackCount, int mediaLength) {
        for (int index = 0; index < playbackCount; index++) {
            runCommand("'play','media':'" + "m".repeat(mediaLength) + "'");
        }
        assertThatThrownBy(() -> dialAgents(249, agentIdLength))
                .isInstanceOf(ProblemException.class)
                .hasMessageContaining("bytes");
        List<String> agentIds = call.getAgentIds();

        assertThat(InMemorySwitch.parseEvents(runCommand("'hangup'")))
                .allMatch(event -> event.getAgentIdsList().equals(agentIds));
    }

    @Test
    void acceptsFullCallWithUuidAgentsButRefusesPlaybacksGathersAndJoinsPastLimit() {
        dialAgents(249, 36);
        runCommand("'play','text':'" + "t".repeat(2000) + "'");
        runCommand("'hangup','leg_id':'c0-1-2'");
        assertThatThrownBy(() -> {
                    for (int index = 0; index < 1000; index++) {
                        runCommand("'play','media':'m','leg_id':'c0-1-1'");
                    }
                })
                .hasMessageContaining("events that end the call");
        assertThatThrownBy(() -> runCommand("'gather','max_digits':1,'leg_id':'c0-1-1'"))
                .hasMessageContaining("events that end the call");
        WireCall other = node.getCall(node.createCall("{'type':'incoming','to':'800'}"));
        var join = CommandJson.parseCommand(InMemorySwitch.parseBody("{'type':'bridge','other_call_id':'c0-1'}"), "r");
        assertThatThrownBy(() -> CallEngine.joinCalls(other, call, 0, join, node))
                .hasMessageContaining("events that end the call");
        assertThat(runCommand("'blind_transfer','to':'1','leg_id':'c0-1-1'").eventCount())
                .isGreaterThan(250);
    }

    @Test
    void endsOversizedCallOfFirstRelease() {
        CallState.Builder stored = call.decodeState().toBuilder().setCreatedLegCount(250);
        for (int ordinal = 2; ordinal <= 250; ordinal++) {
            stored.addLegs(Leg.newBuilder()
                    .setLegId("c0-1-" + ordinal)
                    .setTrunk("simulator")
                    .setAgentId("%0256d".formatted(ordinal)));
        }
        for (int index = 0; index < 1024; index++) {
            stored.addPlaybacks(
                    Playback.newBuilder().setPlaybackId("p0-1-" + index).setMedia("m".repeat(100)));
        }
        call = WireCall.encodeState(stored.build());
        var directives = new ArrayList<LegDirective>();
        Directives.collectAll(call, directives);
        node.advanceTime(1000);
        Transition end = CallEngine.expireTimers(call, node, _ -> true);
        List<Event> events = InMemorySwitch.parseEvents(end);

        assertThat(countBytes(directives)).isLessThan(MAX_DIRECTIVE_BYTES);
        assertThat(end.eventBlock().size()).isLessThan(CallLimits.MAX_ACTION_EVENT_BYTES * 9 / 8);
        assertThat(events).hasSize(250 + 1024 + 1);
        assertThat(events.subList(1, 250))
                .allMatch(event -> event.getAgentIdsList()
                        .contains(event.getBill().getLeg().getAgentId()));
        assertThat(events.getLast().getType()).isEqualTo(EventType.CALL_ENDED);
        assertThat(events.getLast().getAgentIdsCount()).isEqualTo(249);
    }

    private void dialAgents(int agentCount, int agentIdLength) {
        for (int index = 0; index < agentCount; index++) {
            String suffix = String.valueOf(index);
            runCommand("'dial','to':'1','agent_id':'" + "a".repeat(Math.max(0, agentIdLength - suffix.length()))
                    + suffix + "'");
        }
    }

    private Transition runCommand(String typeAndFields) {
        Transition transition = CallEngine.executeCommand(
                call, CommandJson.parseCommand(InMemorySwitch.parseBody("{'type':" + typeAndFields + "}"), "r"), node);
        assertThat(transition.eventBlock().size()).isLessThanOrEqualTo(CallLimits.MAX_ACTION_EVENT_BYTES);
        assertThat(countBytes(transition.directives())).isLessThan(MAX_DIRECTIVE_BYTES);
        call = transition.changes().getFirst().call();
        return transition;
    }

    private static int countBytes(List<LegDirective> directives) {
        return directives.stream()
                .mapToInt(directive -> directive.encoded().size())
                .sum();
    }
}
