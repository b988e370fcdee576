package io.callswitch.simulation.workload;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.LiveCalls;
import io.callswitch.delivery.filter.CallSearch;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.query.CallQueries;
import io.callswitch.delivery.query.CallQueries.Journal;
import io.callswitch.delivery.query.CallQueries.Snapshot;
import io.callswitch.delivery.query.Lease;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.cluster.FeedHistory;
import io.callswitch.simulation.cluster.SimulatedCluster;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** Compares a random gateway's snapshots and journals with the feed's history. */
final class GatewayQueries {
    private static final String APPLICATION = "queries";

    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final FeedHistory history;

    GatewayQueries(SimulatedCluster cluster, ClientNetwork network) {
        this.cluster = cluster;
        this.network = network;
        this.history = cluster.getHistory();
    }

    /** Returns the tenant of a reader, which may be {@link Tenants#ALL}. */
    String drawTenant() {
        if (!cluster.hasTenants()) {
            return Tenants.DEFAULT;
        }
        return cluster.getRandom().nextInt(5) == 0 ? Tenants.ALL : cluster.pickRandom(cluster.getTenants());
    }

    void verifySnapshot() {
        String tenant = drawTenant();
        long minOffset = history.getEndOffset();
        this.<Snapshot>sendQuery(
                (queries, onResult) -> queries.readSnapshot(
                        Tenants.qualifyApplication(tenant, APPLICATION),
                        Filter.getDefaultInstance(),
                        CallSearch.ALL,
                        Long.MAX_VALUE,
                        onResult),
                result -> {
                    if (!(result instanceof Result.Success<Snapshot>(Snapshot snapshot))) {
                        return;
                    }
                    if (snapshot.offset() < minOffset
                            || !snapshot.calls().equals(computeLiveCalls(tenant, snapshot.offset()))) {
                        throw new AssertionError("The snapshot at offset " + snapshot.offset()
                                + ", requested after offset " + minOffset + ", is stale or differs from the events");
                    }
                });
    }

    /** Returns the calls of {@code tenant} that are live at {@code offset}, by the time and then the offset of their first event. */
    private List<LiveCall> computeLiveCalls(String tenant, long offset) {
        var calls = new LiveCalls();
        Map<String, Long> startMicrosByCallId = new HashMap<>();
        for (Event event : history.getEventsThrough(offset)) {
            calls.applyEvent(event);
            startMicrosByCallId.putIfAbsent(event.getCallId(), event.getTimeMicros());
        }
        return calls.copyCalls().stream()
                .filter(call -> Tenants.canAccess(tenant, call.decodeState().getTenant()))
                .sorted(Comparator.comparingLong(call -> Objects.requireNonNull(
                        startMicrosByCallId.get(call.decodeState().getCallId()))))
                .toList();
    }

    void verifyJournal(String callId) {
        String tenant = drawTenant();
        boolean isForeign =
                !Tenants.canAccess(tenant, getJournal(callId).getFirst().getTenant());
        int minEventCount = getJournal(callId).size();
        boolean mayExpire =
                cluster.getSettings().hasSmallFeedCap() || cluster.getSettings().hasShortFeedRetention();
        this.<Journal>sendQuery(
                (queries, onResult) -> queries.readJournal(
                        Tenants.qualifyApplication(tenant, APPLICATION), callId, 0, Integer.MAX_VALUE, onResult),
                result -> {
                    boolean valid = switch (result) {
                        case Result.Success<Journal>(Journal journal) -> {
                            List<Event> events = journal.events().stream()
                                    .map(FeedEvent::getEvent)
                                    .toList();
                            int expiredCount = events.isEmpty()
                                    ? minEventCount
                                    : (int) events.getFirst().getSequence() - 1;
                            int endIndex = expiredCount + events.size();
                            int pageBytes = events.stream()
                                    .mapToInt(Event::getSerializedSize)
                                    .sum();
                            yield (!isForeign || events.isEmpty())
                                    && (mayExpire || expiredCount == 0)
                                    && (journal.truncated() ? expiredCount > 0 || events.isEmpty() : expiredCount == 0)
                                    && (journal.hasMore()
                                            ? pageBytes >= JournalPage.MAX_BYTES
                                            : endIndex >= minEventCount)
                                    && events.equals(getJournal(callId).subList(expiredCount, endIndex));
                        }
                        case Result.Failure<Journal>(Problem problem) ->
                            mayExpire || isForeign || problem.code() != ErrorCode.CALL_NOT_FOUND;
                    };
                    if (!valid) {
                        throw new AssertionError("The journal of " + callId + ", which had " + minEventCount
                                + " events, is wrong: " + result);
                    }
                });
    }

    private List<Event> getJournal(String callId) {
        return history.getEvents().stream()
                .filter(event -> event.getCallId().equals(callId))
                .toList();
    }

    private <T> void sendQuery(
            BiConsumer<CallQueries, Consumer<Result<Lease<T>>>> query, Consumer<Result<T>> callback) {
        network.sendAttempt(
                cluster.pickRandom(cluster.getNodes(Role.GATEWAY)),
                (node, onResult) -> query.accept(
                        Objects.requireNonNull(node.getGateway()).getQueries(),
                        result -> onResult.accept(result.map(lease -> {
                            lease.release().run();
                            return lease.value();
                        }))),
                callback);
    }
}
