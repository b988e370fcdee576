package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.LiveCall;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.query.CallQueries;
import io.callswitch.delivery.query.Lease;
import io.callswitch.delivery.query.QueryQueue;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.CallState;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class CallQueriesTest {
    private final TestGateway node = new TestGateway();
    private final CallQueries queries = node.gateway.getQueries();

    @Test
    void snapshotFollowsLineageAtTheCommittedOffset() {
        LiveCall successor = createLiveCall("c3");
        node.feed.commitWithoutApplying(() -> {
            node.feed.appendEvents(List.of(TestEvents.createJoin(
                    TestEvents.createCall("c1", ""),
                    TestEvents.createCall("c2", ""),
                    TestEvents.createCall("c3", ""))));
            node.feed.liveCalls.addAll(List.of(successor, createLiveCall("c4")));
        });
        Filter filter =
                Filter.newBuilder().addCallIds("c1").addTypes("leg.hangup").build();

        Result<Lease<CallQueries.Snapshot>> snapshot =
                node.waitForResult(callback -> queries.readSnapshot("crm", filter, CallSearch.ALL, 10, callback));

        assertThat(snapshot.map(Lease::value))
                .extracting("value.offset", "value.calls")
                .containsExactly(1L, List.of(successor));
    }

    @Test
    void refusesQueriesPastTheLimitUntilTheOthersFinish() {
        int limit = DeliverySettings.createSmall().maxPendingQueries();
        node.publishEvents("sales", 5);
        List<Result<Integer>> results = new ArrayList<>();
        Runnable query = () -> queries.readJournal(
                "crm",
                "sales",
                2,
                10,
                result -> results.add(
                        result.map(journal -> journal.value().events().size())));
        IntStream.rangeClosed(0, limit).forEach(_ -> query.run());
        node.runBriefly();
        node.runOnCore(query);

        assertThat(results.removeFirst()).extracting("problem.code").isEqualTo(ErrorCode.OVERLOADED);
        assertThat(results).isEqualTo(Collections.nCopies(limit + 1, Result.of(3)));
    }

    @Test
    void sharesOneSnapshotBetweenEqualRequestsUntilTheNextEvent() {
        node.feed.liveCalls.add(createLiveCall("c1"));
        CallQueries.Snapshot first = leaseSnapshot();

        assertThat(leaseSnapshot()).isSameAs(first);
        assertThat(node.getMetric("response_bytes")).isEqualTo((double) first.byteCount());
        node.feed.commitWithoutApplying(() -> node.feed.appendEvents(node.createEvents("sales", 1)));
        assertThat(leaseSnapshot().offset()).isEqualTo(1);
    }

    @Test
    void holdsUnreadResponsesWithinTheBudgetAndDelaysOnlyTheirApplication() {
        node.publishEvents("sales", 100);
        List<Result<Lease<CallQueries.Journal>>> results = new ArrayList<>();
        for (int afterSequence = 0; afterSequence == results.size() && afterSequence < 90; afterSequence++) {
            queries.readJournal("archive", "sales", afterSequence, 10, results::add);
            node.runBriefly();
        }
        int leaseCount = results.size();
        int maxBytes = DeliverySettings.createSmall().maxResponseBytes();

        assertThat(node.getMetric("response_bytes")).isBetween(0.5 * maxBytes, 0.6 * maxBytes);
        queries.readJournal("crm", "sales", 0, 10, results::add);
        node.runBriefly();
        assertThat(results).hasSize(leaseCount + 1).allMatch(Result.Success.class::isInstance);
        node.simulation.runFor(QueryQueue.WAIT_TIMEOUT_MICROS);
        assertThat(results.removeLast()).extracting("problem.code").isEqualTo(ErrorCode.OVERLOADED);

        Result<Lease<CallQueries.Journal>> resumed = node.waitForResult(callback -> {
            queries.readJournal("archive", "sales", 100, 10, callback);
            node.runBriefly();
            results.forEach(result -> getValue(result).release().run());
        });
        assertThat(resumed).isInstanceOf(Result.Success.class);
        assertThat(node.getMetric("response_bytes")).isZero();
    }

    private CallQueries.Snapshot leaseSnapshot() {
        Result<Lease<CallQueries.Snapshot>> result = node.waitForResult(
                callback -> queries.readSnapshot("crm", TestGateway.ALL, new CallSearch("C"), 10, callback));
        return getValue(result).value();
    }

    private static <T> T getValue(Result<T> result) {
        return ((Result.Success<T>) result).value();
    }

    private static LiveCall createLiveCall(String callId) {
        return new LiveCall(CallState.newBuilder().setCallId(callId).build().toByteString(), 0, "", 0);
    }
}
