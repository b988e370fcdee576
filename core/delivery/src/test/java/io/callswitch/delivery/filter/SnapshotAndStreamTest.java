package io.callswitch.delivery.filter;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.json.CallJson;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.calls.json.EventJson;
import io.callswitch.calls.json.Redaction;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.json.JsonMapper;
import tools.jackson.databind.node.ObjectNode;

class SnapshotAndStreamTest {
    private static final int SEED_COUNT = 96;
    private static final int STEP_COUNT = 200;

    private final Set<String> undeliveredTypes = new HashSet<>(EnumNames.EVENT_TYPES.getNames());

    @Test
    void snapshotPlusStreamEqualsLaterSnapshotForEveryFilter() throws IOException {
        for (int seed = 0; seed < SEED_COUNT; seed++) {
            runSeed(seed);
        }
        assertThat(undeliveredTypes)
                .containsExactlyInAnyOrder(
                        "call.resynchronized",
                        "bill.corrected",
                        "leg.media_changed",
                        "fallback.started",
                        "fallback.skipped");
    }

    /** Compares the snapshots after every event, also between the events of one action. */
    private void runSeed(int seed) throws IOException {
        var actions = new RandomCalls(seed);
        var liveCalls = new LiveCalls();
        var matcher = new EventMatcher(createFilter(seed));
        CallMirror mirror = null;
        int offset = 0;
        for (int step = 0; step < STEP_COUNT; step++) {
            InputStream block = actions.runAction(liveCalls).eventBlock().newInput();
            while (block.available() > 0) {
                Event event = Event.parseDelimitedFrom(block);
                liveCalls.applyEvent(event);
                boolean delivered = deliverEvent(matcher, event);
                Map<String, ObjectNode> snapshot = readSnapshot(liveCalls, matcher);
                if (++offset <= 1 + seed % 37) {
                    mirror = new CallMirror(matcher.getFilter(), snapshot);
                } else if (delivered) {
                    mirror.applyEvent(JsonMapper.shared().readTree(EventJson.renderEvent(offset, event)));
                    undeliveredTypes.remove(EnumNames.EVENT_TYPES.getName(event.getType()));
                }
                assertThat(mirror.calls)
                        .as("Seed %d, filter %s, after %s", seed, matcher.getFilter(), event)
                        .isEqualTo(snapshot);
            }
        }
    }

    /** The low four bits of {@code seed} select the fields. */
    private static Filter createFilter(int seed) {
        return Filter.newBuilder()
                .addAllQueues((seed & 1) == 0 ? List.of() : List.of("q0"))
                .addAllAgentIds((seed & 2) == 0 ? List.of() : List.of("a0", "a1"))
                .addAllCallIds((seed & 4) == 0 ? List.of() : List.of("c0-2", "c0-9"))
                .addAllInteractionIds((seed & 8) == 0 ? List.of() : List.of("i1"))
                .build();
    }

    /** An event must pass the index of live streams, the signature of replays and the matcher of both. */
    private static boolean deliverEvent(EventMatcher matcher, Event event) {
        var encoded = WireMessage.wrapContent(event.toByteString(), EventJson.MAX_FIELD_NUMBER);
        var keys = FilterKeys.fromEvent(encoded);
        var index = new FilterIndex<EventMatcher>(/* hashSeed= */ 1);
        index.addFilter(matcher, matcher);
        var candidates = new ArrayList<EventMatcher>();
        index.visitCandidates(encoded, candidates::add);
        if (candidates.isEmpty()
                || !matcher.isCandidate(matcher.getIndexedField().computeSignature(encoded))) {
            return false;
        }
        matcher.followEvent(keys);
        return matcher.matchesEvent(keys);
    }

    private static Map<String, ObjectNode> readSnapshot(LiveCalls liveCalls, EventMatcher matcher) {
        var snapshot = new TreeMap<String, ObjectNode>();
        for (LiveCall call : liveCalls.copyCalls()) {
            CallState state = call.decodeState();
            if (matcher.matchesCall(state)) {
                snapshot.put(state.getCallId(), (ObjectNode)
                        JsonMapper.shared().readTree(CallJson.renderCall(call, Redaction.NONE)));
            }
        }
        return snapshot;
    }
}
