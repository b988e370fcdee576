package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.Calls;
import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.WireEvent;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.AttributeChanges;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.QueueStay;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class EncodedCallsTest {
    private static final int CALL_COUNT = 200;
    private static final Descendants NO_DESCENDANTS = new Descendants(Set.of(), Set.of());

    private final SplittableRandom random = new SplittableRandom(1);
    private final EncodedCalls actual = new EncodedCalls();
    private final LiveCalls expected = new LiveCalls();
    private long lastOffset;

    @Test
    void keepsEverySnapshotEqualToEagerlyAppliedEventsWhileLaterOnesArrive() {
        List<List<LiveCall>> actualSnapshots = new ArrayList<>();
        List<List<LiveCall>> expectedSnapshots = new ArrayList<>();
        for (int iteration = 0; iteration < 20; iteration++) {
            applyRandomEvents(random.nextInt(4000));
            actualSnapshots.add(actual.findCandidates(Filter.getDefaultInstance(), NO_DESCENDANTS));
            expectedSnapshots.add(expected.copyCalls());
            if (random.nextBoolean()) {
                assertThat(copyThroughCheckpoint().findCandidates(Filter.getDefaultInstance(), NO_DESCENDANTS))
                        .isEqualTo(expected.copyCalls());
            }
        }

        assertThat(actualSnapshots).isEqualTo(expectedSnapshots);
    }

    @Test
    void findsEachCallByItsKeysAmongFewCandidates() {
        applyRandomEvents(2000);

        for (EncodedCalls calls : List.of(actual, copyThroughCheckpoint())) {
            for (LiveCall call : expected.copyCalls()) {
                List<Filter.Builder> filters = List.of(
                        Filter.newBuilder().addQueues(call.decodeState().getQueue()),
                        Filter.newBuilder().addAllAgentIds(Calls.getAgentIds(call.decodeState())),
                        Filter.newBuilder().addInteractionIds(call.decodeState().getInteractionId()));
                for (Filter.Builder filter : filters) {
                    assertThat(calls.findCandidates(filter.build(), NO_DESCENDANTS))
                            .contains(call)
                            .hasSizeLessThan(CALL_COUNT / 4);
                }
            }
        }
    }

    @Test
    void keepsItsIndexOfAgentsAndQueuesCurrent() {
        for (int iteration = 0; iteration < 40; iteration++) {
            applyRandomEvents(200);
            List<LiveCall> calls = expected.copyCalls();
            for (LiveCall call : calls) {
                CallState state = call.decodeState();
                var filters = Calls.getAgentIds(state).stream()
                        .map(agentId -> Filter.newBuilder().addAgentIds(agentId));
                for (Filter.Builder filter : Stream.concat(
                                filters, Stream.of(Filter.newBuilder().addQueues(state.getQueue())))
                        .toList()) {
                    assertThat(actual.findCandidates(filter.build(), NO_DESCENDANTS))
                            .containsOnlyOnce(call)
                            .isSubsetOf(calls);
                }
            }
        }
    }

    @Test
    void listsTheCallsWhoseFirstEventsAreLostUntilTheyEndOrAreResynchronized() {
        List<String> callIds =
                IntStream.range(0, 3000).mapToObj(number -> "c0-" + number).toList();
        for (String callId : callIds) {
            applyEvent(Event.newBuilder()
                    .setCallId(callId)
                    .setSequence(2)
                    .setQueue("sales")
                    .build());
        }
        actual.removeCall(CallKeys.toCallKey(callIds.get(0)));
        applyEvent(createEvent(callIds.get(1))
                .setType(EventType.CALL_RESYNCHRONIZED)
                .clearSequence()
                .build());

        for (EncodedCalls calls : List.of(actual, copyThroughCheckpoint())) {
            assertThat(calls.findCandidates(Filter.getDefaultInstance(), NO_DESCENDANTS))
                    .hasSize(1);
            assertThat(calls.listUnknownCalls())
                    .allMatch(call -> call.getQueue().equals("sales"))
                    .extracting(CallState::getCallId)
                    .containsExactlyInAnyOrderElementsOf(callIds.subList(2, callIds.size()));
        }
    }

    private void applyEvent(Event event) {
        actual.applyEvent(
                CallKeys.toCallKey(event.getCallId()),
                ++lastOffset,
                WireMessage.wrapContent(event.toByteString(), WireEvent.LAST_FIELD));
    }

    private EncodedCalls copyThroughCheckpoint() {
        var restored = new EncodedCalls();
        try (var file = new SegmentFile(
                new Simulation(1).addMachine("gateway-1").getDisk().openFile("calls"), 1)) {
            actual.writeCalls(file);
            restored.restoreCalls(file);
        }
        return restored;
    }

    private void applyRandomEvents(int count) {
        for (int index = 0; index < count; index++) {
            Event event = createEvent("c0-" + random.nextInt(CALL_COUNT))
                    .setEpoch(index)
                    .build();
            expected.applyEvent(event);
            if (event.getType() == EventType.CALL_ENDED) {
                actual.removeCall(CallKeys.toCallKey(event.getCallId()));
            } else {
                applyEvent(event);
            }
        }
    }

    private Event.Builder createEvent(String callId) {
        LiveCall previous = expected.findCall(callId);
        String queue = "q" + random.nextInt(100);
        var event = Event.newBuilder()
                .setCallId(callId)
                .setInteractionId("i" + callId)
                .addAgentIds("a" + callId);
        if (previous == null) {
            var call = CallState.newBuilder()
                    .setCallId(callId)
                    .setSequence(1)
                    .setQueue(queue)
                    .setInteractionId(event.getInteractionId())
                    .addLegs(Leg.newBuilder().setAgentId(event.getAgentIds(0)));
            return event.setSequence(1)
                    .setType(EventType.CALL_CREATED)
                    .setQueue(queue)
                    .setCall(call);
        }
        event.setSequence(previous.decodeState().getSequence() + 1)
                .setQueue(previous.decodeState().getQueue());
        var attribute = Attribute.newBuilder()
                .setKey("k" + random.nextInt(3))
                .setValueJson("1".repeat(1 << random.nextInt(13)));
        return switch (random.nextInt(20)) {
            case 0 -> event.setType(EventType.CALL_ENDED);
            case 1 ->
                event.setType(EventType.CALL_ENQUEUED)
                        .setQueue(queue)
                        .setQueueStay(QueueStay.newBuilder().setQueue(queue));
            default ->
                event.setType(EventType.CALL_ATTRIBUTES_CHANGED)
                        .setAttributeChanges(AttributeChanges.newBuilder().addAttributes(attribute));
        };
    }
}
