package io.callswitch.delivery.filter;

import static io.callswitch.delivery.TestEvents.createCall;
import static io.callswitch.delivery.TestEvents.createEvent;
import static io.callswitch.delivery.TestEvents.createJoin;
import static io.callswitch.delivery.TestEvents.createSplit;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.json.EventJson;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Bill;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.wire.WireMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EventMatcherTest {
    @Test
    void matchesTheEventsThatBringACallToAnAgentAndTakeItAway() {
        var matcher = new EventMatcher(Filter.newBuilder().addAgentIds("a1").build());
        RelatedCall withAgent = createCall("c2", "", "a1");
        RelatedCall transferred = createCall("c5", "", "a2");

        assertThat(matcher.matchesEvent(
                        readKeys(createSplit(createCall("c1", ""), 4, withAgent, createCall("c3", "")))))
                .isTrue();
        assertThat(matcher.matchesEvent(readKeys(createJoin(withAgent, createCall("c4", ""), transferred))))
                .isTrue();
        assertThat(matcher.matchesEvent(readKeys(createEvent(transferred, 2, EventType.LEG_HELD))))
                .isFalse();
    }

    @Test
    void combinesFieldsByAndAndValuesByOr() {
        var matcher = new EventMatcher(Filter.newBuilder()
                .addQueues("sales")
                .addQueues("billing")
                .addTypes("leg.hangup")
                .build());

        assertThat(matcher.matchesEvent(readKeys(createEvent(createCall("c1", "billing"), 2, EventType.LEG_HANGUP))))
                .isTrue();
        assertThat(matcher.matchesEvent(readKeys(createEvent(createCall("c1", "billing"), 2, EventType.LEG_HELD))))
                .isFalse();
        assertThat(matcher.matchesEvent(readKeys(createEvent(createCall("c1", "support"), 2, EventType.LEG_HANGUP))))
                .isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void matchesCorrectionOfSuccessorThatHasEnded(boolean startsAfterHangup) {
        Filter filter = Filter.newBuilder().addCallIds("c1").build();
        var matcher = new EventMatcher(filter);
        RelatedCall joined = createCall("c3", "");
        matcher.followEvent(readKeys(createJoin(createCall("c2", ""), createCall("c1", ""), joined)));
        matcher.followEvent(readKeys(createEvent(joined, 2, EventType.LEG_HANGUP).toBuilder()
                .setBill(Bill.newBuilder().setEstimated(true))
                .build()));
        if (startsAfterHangup) {
            matcher = new EventMatcher(filter, new Descendants(Set.of("c3"), Set.of()));
        }
        matcher.followEvent(readKeys(createEvent(joined, 3, EventType.CALL_ENDED)));
        matcher.forgetClosedCalls();
        Event.Builder correction = createEvent(createCall("c9", ""), 1, EventType.BILL_CORRECTED).toBuilder();

        FilterKeys keys = readKeys(correction.setSourceCallId("c3").build());
        assertThat(matcher.isCandidate(IndexedField.LINEAGE.computeSignature(encodeEvent(correction.build()))))
                .isTrue();
        assertThat(matcher.matchesEvent(keys)).isTrue();
        assertThat(matcher.matchesEvent(
                        readKeys(correction.setSourceCallId("c4").build())))
                .isFalse();
    }

    @Test
    void keepsOnlyTheFirstAndTheLiveCallsOfALongLineage() {
        var matcher = new EventMatcher(Filter.newBuilder().addCallIds("c0").build());
        for (int index = 0; index < 1000; index++) {
            matcher.followEvent(readKeys(createJoin(
                    createCall("c" + index, ""), createCall("other" + index, ""), createCall("c" + (index + 1), ""))));
        }
        matcher.forgetClosedCalls();

        assertThat(matcher.getFollowedCallIds()).containsExactlyInAnyOrder("c0", "c1000");
    }

    @Test
    void signaturesRuleOutOtherAgentsForAFilterOfManyAgents() {
        var filter = Filter.newBuilder();
        IntStream.range(0, 70).forEach(agent -> filter.addAgentIds("a" + agent));
        var matcher = new EventMatcher(filter.build());

        long candidateCount = IntStream.range(0, 7000)
                .mapToObj(agent -> encodeEvent(createEvent(createCall("c1", "", "a" + agent), 2, EventType.LEG_HELD)))
                .filter(event -> matcher.isCandidate(IndexedField.AGENT.computeSignature(event)))
                .count();

        assertThat(candidateCount).isBetween(70L, 100L);
        WireMessage conference = encodeEvent(
                createEvent(createCall("c1", "", "a1", "b2", "b3", "b4", "b5", "b6"), 2, EventType.LEG_HELD));
        assertThat(matcher.isCandidate(IndexedField.AGENT.computeSignature(conference)))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"a", "agent-é-", "agent-of-site-", "an-agent-of-the-main-site-"})
    void indexVisitsOnlyTheFiltersOfAnEventsAgents(String prefix) {
        var index = new FilterIndex<Integer>(/* hashSeed= */ 1);
        List<Runnable> removals = IntStream.range(0, 7000)
                .mapToObj(agent -> index.addFilter(
                        new EventMatcher(Filter.newBuilder()
                                .addAgentIds(prefix + agent)
                                .addQueues("sales")
                                .build()),
                        agent))
                .toList();
        removals.get(18).run();
        List<Integer> visited = new ArrayList<>();

        index.visitCandidates(
                encodeEvent(createEvent(
                        createCall("c1", "sales", prefix + 17, prefix + 18, prefix + 19, prefix + 7000, prefix + "1\0"),
                        2,
                        EventType.LEG_HELD)),
                visited::add);

        assertThat(visited).containsExactly(17, 19);
    }

    @Test
    void routingKeysPassOnlyTheEventsOfPresentFilters() {
        var index = new FilterIndex<Integer>(/* hashSeed= */ 1);
        var agentMatcher =
                new EventMatcher(Filter.newBuilder().addAgentIds("agent-é").build());
        Runnable removeFirst = index.addFilter(agentMatcher, 1);
        Runnable removeSecond = index.addFilter(agentMatcher, 2);
        var _ = index.addFilter(
                new EventMatcher(Filter.newBuilder().addQueues("sales").build()), 3);
        RoutingKeys keys = index.getRoutingKeys();
        long ofAgent = computeSignature("support", "a1", "agent-é");
        long unrelated = computeSignature("support", "a1");

        removeFirst.run();
        assertThat(keys.mayMatch(ofAgent)).isTrue();
        removeSecond.run();
        assertThat(keys.mayMatch(ofAgent)).isFalse();
        assertThat(keys.mayMatch(computeSignature("sales"))).isTrue();
        assertThat(keys.mayMatch(computeSignature("support", "a1", "a2", "a3", "a4")))
                .isTrue();
        Event join = createJoin(createCall("c1", "sales"), createCall("c2", ""), createCall("c3", ""));
        assertThat(keys.mayMatch(RoutingKeys.computeSignature(encodeEvent(join))))
                .isTrue();

        Runnable removeUnfiltered = index.addFilter(new EventMatcher(Filter.getDefaultInstance()), 4);
        assertThat(keys.mayMatch(unrelated)).isTrue();
        removeUnfiltered.run();
        assertThat(keys.mayMatch(unrelated)).isFalse();
    }

    private static long computeSignature(String queue, String... agentIds) {
        return RoutingKeys.computeSignature(
                encodeEvent(createEvent(createCall("c1", queue, agentIds), 2, EventType.LEG_HELD)));
    }

    private static FilterKeys readKeys(Event event) {
        return FilterKeys.fromEvent(encodeEvent(event));
    }

    private static WireMessage encodeEvent(Event event) {
        return WireMessage.wrapContent(event.toByteString(), EventJson.MAX_FIELD_NUMBER);
    }
}
