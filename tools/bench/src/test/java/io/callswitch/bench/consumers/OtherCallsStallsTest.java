package io.callswitch.bench.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.model.Event;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class OtherCallsStallsTest {
    private static final ActionTagCodec TAG_CODEC = new ActionTagCodec('a');

    private final OtherCallsStalls stalls = new OtherCallsStalls(List.of("a", "b", "c"));

    @BeforeEach
    void createCalls() {
        recordCreation("c1-1", "a");
        recordCreation("c2-1", "b");
    }

    @Test
    void excludesOwnerAndEntryNodeOfEachAction() {
        recordAction(1, "c1-1", "a", 2, 700);
        recordAction(1, "c2-1", "b", ActionTagCodec.NO_ENTRY_NODE, 20);
        recordAction(2, "c2-1", "b", 0, 30);

        assertThat(stalls.getStalls(1, 1).values()).containsExactly(20.0, 700.0, 20.0);
        assertThat(stalls.getStalls(1, 2).values()).containsExactly(20.0, 700.0, 30.0);
    }

    @Test
    void excludesPreviousOwnerForThirtySeconds() {
        recordAction(0, "c1-1", "b", ActionTagCodec.NO_ENTRY_NODE, 700);
        recordCreation("c1-2", "b");
        recordAction(29, "c1-1", "b", ActionTagCodec.NO_ENTRY_NODE, 20);
        recordAction(31, "c1-1", "b", ActionTagCodec.NO_ENTRY_NODE, 10);

        assertThat(stalls.getStalls(0, 31).values()).containsExactly(10.0, 0.0, 700.0);
    }

    @Test
    void excludesOwnersOfBothSourcesOfAJoin() {
        Event join = parseEvent("""
                'call_id':'c2-2','owner':'b','type':'call.joined','data':{
                'sources':[{'call_id':'c2-1','last_sequence':1},{'call_id':'c1-1','last_sequence':1}],
                'targets':[{'call_id':'c2-2','leg_ids':[]}]}""");
        var fields = new EventFields(join);
        assertThat(fields.listSourceIds()).containsExactly("c2-1", "c1-1");
        assertThat(fields.listTargetIds()).containsExactly("c2-2");
        stalls.recordSuccessors(fields.listSourceIds(), fields.listTargetIds(), 0);
        recordAction(1, "c2-2", "b", ActionTagCodec.NO_ENTRY_NODE, 700);

        assertThat(stalls.getStalls(1, 1).values()).containsExactly(0.0, 0.0, 700.0);
    }

    private void recordCreation(String callId, String owner) {
        stalls.recordOwner(callId, owner, 0);
    }

    private void recordAction(int second, String callId, String owner, int entryNodeIndex, long latencyMillis) {
        long scheduledMicros = RunClock.toMicros(second);
        Event event = parseEvent("'call_id':'%s','owner':'%s','data':{'user_data':'%s'}"
                .formatted(callId, owner, TAG_CODEC.formatTag(scheduledMicros, false, entryNodeIndex)));
        stalls.recordAction(event, TAG_CODEC.findTag(event.getBytes()), scheduledMicros + latencyMillis * 1_000);
    }

    private static Event parseEvent(String fields) {
        return Event.fromJson(("{'offset':1," + fields + "}").replace('\'', '"').getBytes(UTF_8));
    }
}
