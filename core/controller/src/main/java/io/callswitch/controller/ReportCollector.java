package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.function.LongFunction;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Queries every reachable node for its report. One query runs at a time, and callers that wait share the next one. */
public final class ReportCollector {
    private final Environment environment;
    private final Replication replication;
    private final ControllerReplica replica;
    private final ControllerSettings settings;
    private final LongFunction<ControllerMessage.Builder> queryFactory;
    private final List<Consumer<Map<String, NodeReport>>> waitingCallbacks = new ArrayList<>();
    private final Map<String, Long> reachableMicrosByNodeId = new HashMap<>();
    private @Nullable Query query;
    private Supplier<List<String>> additionalNodeIds = List::of;

    ReportCollector(
            Environment environment,
            Replication replication,
            ControllerReplica replica,
            ControllerSettings settings,
            LongFunction<ControllerMessage.Builder> queryFactory) {
        this.queryFactory = queryFactory;
        this.environment = environment;
        this.replication = replication;
        this.replica = replica;
        this.settings = settings;
    }

    /** Makes each query include these nodes, although they may not be members. */
    public void setAdditionalNodeIds(Supplier<List<String>> nodeIds) {
        additionalNodeIds = nodeIds;
    }

    /** Passes reports that were created after this call, by node id. A node that does not answer is absent. */
    public void collectReports(Consumer<Map<String, NodeReport>> callback) {
        waitingCallbacks.add(callback);
        startQuery();
    }

    public void onReport(String senderId, NodeReport report) {
        Query current = query;
        if (current != null && current.id == report.getQueryId() && current.pendingNodeIds.remove(senderId)) {
            current.reports.put(senderId, report);
            if (current.pendingNodeIds.isEmpty()) {
                finishQuery(current);
            }
        }
    }

    /** Returns the members that were reachable at any tick since {@code startMicros}. */
    List<String> listReachableSince(long startMicros) {
        return replica.getTopology().getMembersList().stream()
                .map(Topologies::getId)
                .filter(nodeId -> reachableMicrosByNodeId.getOrDefault(nodeId, Long.MIN_VALUE) >= startMicros)
                .toList();
    }

    public void onTick(long nowMicros) {
        for (Member member : replica.getTopology().getMembersList()) {
            if (replication.isReachable(Topologies.getId(member))) {
                reachableMicrosByNodeId.put(Topologies.getId(member), nowMicros);
            }
        }
        Query current = query;
        if (current == null) {
            return;
        }
        current.pendingNodeIds.removeIf(nodeId -> !replication.isReachable(nodeId));
        if (current.pendingNodeIds.isEmpty() || nowMicros >= current.deadlineMicros) {
            finishQuery(current);
        } else {
            sendQuery(current);
        }
    }

    private void startQuery() {
        if (query != null || waitingCallbacks.isEmpty()) {
            return;
        }
        Set<String> nodeIds = new LinkedHashSet<>(List.of(environment.nodeId()));
        for (Member member : replica.getTopology().getMembersList()) {
            if (replication.isReachable(Topologies.getId(member))) {
                nodeIds.add(Topologies.getId(member));
            }
        }
        nodeIds.addAll(additionalNodeIds.get());
        long deadlineMicros = environment.scheduler().getMonotonicMicros() + settings.reportTimeoutMicros();
        query = new Query(
                environment.scheduler().getRandom().nextLong(),
                deadlineMicros,
                nodeIds,
                new TreeMap<>(),
                List.copyOf(waitingCallbacks));
        waitingCallbacks.clear();
        sendQuery(query);
    }

    private void sendQuery(Query current) {
        ControllerMessage message = queryFactory.apply(current.id).build();
        current.pendingNodeIds.forEach(nodeId -> environment.network().send(nodeId, Controller.CHANNEL, message));
    }

    private void finishQuery(Query finished) {
        query = null;
        finished.callbacks.forEach(callback -> callback.accept(finished.reports));
        startQuery();
    }

    private record Query(
            long id,
            long deadlineMicros,
            Set<String> pendingNodeIds,
            Map<String, NodeReport> reports,
            List<Consumer<Map<String, NodeReport>>> callbacks) {}
}
