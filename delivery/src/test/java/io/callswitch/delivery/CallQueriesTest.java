package io.callswitch.delivery;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.LiveCall;
import io.callswitch.delivery.filter.CallSearch;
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

        Result<CallQueries.Snapshot> snapshot =
                node.waitForResult(callback -> queries.readSnapshot(filter, CallSearch.ALL, callback));

        assertThat(snapshot).isEqualTo(Result.of(new CallQueries.Snapshot(1, List.of(successor))));
    }

    @Test
    void refusesQueriesPastTheLimitUntilTheOthersFinish() {
        int limit = DeliverySettings.createSmall().maxPendingQueries();
        node.publishEvents("sales", 5);
        List<Result<Integer>> results = new ArrayList<>();
        Runnable query = () -> queries.readJournal(
                "sales",
                2,
                10,
                result -> results.add(result.map(journal -> journal.events().size())));
        IntStream.rangeClosed(0, limit).forEach(_ -> query.run());
        node.runBriefly();
        node.runOnCore(query);

        assertThat(results.removeFirst()).extracting("problem.code").isEqualTo(ErrorCode.OVERLOADED);
        assertThat(results).isEqualTo(Collections.nCopies(limit + 1, Result.of(3)));
    }

    private static LiveCall createLiveCall(String callId) {
        return new LiveCall(CallState.newBuilder().setCallId(callId).build().toByteString(), 0, "");
    }
}
