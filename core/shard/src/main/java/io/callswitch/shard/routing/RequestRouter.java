package io.callswitch.shard.routing;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Trunks;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.ResendBudget;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.SharedBudget;
import io.callswitch.shard.ShardSettings;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Sends each request to its shard's owner, holds it in arrival order while there is none, and retries until a timeout. */
public final class RequestRouter {
    private static final long MIN_PROBE_INTERVAL_MICROS = 1000;
    private static final long PROBE_NUMBER = 0;

    private final String localNodeId;
    private final Scheduler scheduler;
    private final Replication replication;
    private final ClusterView cluster;
    private final RequestChannel channel;
    private final ShardSettings settings;
    private final ResendBudget resendBudget = new ResendBudget();
    private final Backpressure backpressure = new Backpressure();
    private final Int2ObjectMap<Route> routes = new Int2ObjectLinkedOpenHashMap<>();

    /** By budget key, which is 0 for the signals that trunks send on their own connections. */
    private final SharedBudget<Integer> pendingBytes = new SharedBudget<>();
    /** Random, so that a late reply to an earlier process of this node matches no request of this one. */
    private final long firstRequestNumber;

    private long requestCount;

    private boolean tickScheduled;
    private long redirectCount;
    private long resendCount;
    private long offlineCount;
    private long unknownCount;

    public RequestRouter(
            Environment environment,
            Replication replication,
            ClusterView cluster,
            RequestChannel channel,
            ShardSettings settings) {
        this.localNodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.replication = replication;
        this.cluster = cluster;
        this.channel = channel;
        this.settings = settings;
        this.firstRequestNumber = scheduler.getRandom().nextLong(PROBE_NUMBER + 1, Long.MAX_VALUE / 2);
        channel.setReplyHandler(this::handleReply);
        replication.addLeaderListener(this::handleLeaderChange);
        environment.network().addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onConnected(String peerId) {
                if (!Trunks.isTrunk(peerId)) {
                    channel.announceInstance(peerId);
                    expireAttempts(peerId);
                }
            }
        });
        Metrics metrics = environment.metrics();
        metrics.registerCounter(
                "call_requests", "Commands, signals and reads that entered at this node.", () -> requestCount);
        metrics.registerCounter(
                "call_request_redirects",
                "Attempts that reached a node that does not serve their shard.",
                () -> redirectCount);
        metrics.registerCounter(
                "call_request_resends", "Attempts that were repeated for lack of a reply.", () -> resendCount);
        metrics.registerCounter("call_requests_offline", "Requests that found no owner.", () -> offlineCount);
        metrics.registerCounter(
                "call_requests_unknown", "Requests that ended with an unknown outcome.", () -> unknownCount);

        metrics.registerGauge(
                "call_request_pending_bytes", "The memory of unanswered requests.", pendingBytes::getUsedBytes);
    }

    public Backpressure getBackpressure() {
        return backpressure;
    }

    /** Passes the final reply to {@code callback}: a failure, or the body that belongs to the request's action. */
    public void submitRequest(int applicationKey, ShardRequest request, Consumer<Reply> callback) {
        long number = firstRequestNumber + requestCount++;
        var pending = new PendingRequest(number, applicationKey, request, callback, scheduler.getMonotonicMicros());
        Problem failure = checkRequest(pending.budgetKey, request);
        if (failure != null) {
            callback.accept(new Reply.Failed(failure));
            return;
        }
        pendingBytes.addBytes(pending.budgetKey, pending.sizeBytes);
        routeRequest(pending);
        scheduleTick();
    }

    private @Nullable Problem checkRequest(int budgetKey, ShardRequest request) {
        if (cluster.getShardCount() == 0) {
            return new Problem(ErrorCode.CALL_OFFLINE, "Node " + localNodeId + " has not joined the cluster yet.");
        }
        if (request.getShard() < 0 || request.getShard() >= cluster.getShardCount()) {
            return Failures.createNotFound(request.getTargetId());
        }
        if (!pendingBytes.hasCapacity(budgetKey, settings.limits().pendingRequestBytes())) {
            return new Problem(
                    ErrorCode.OVERLOADED,
                    "Node " + localNodeId + " has " + pendingBytes.getUsedBytes(budgetKey)
                            + " bytes of unanswered requests of this sender, which is its limit.");
        }
        return null;
    }

    private void routeRequest(PendingRequest pending) {
        int shard = pending.request.getShard();
        Route route = routes.get(shard);
        if (route == null) {
            route = new Route(shard);
            routes.put(shard, route);
        }
        route.requests.put(pending.number, pending);
        if (route.ownerId != null) {
            sendAttempt(pending, route.ownerId);
        } else if (route.probeTimer == null) {
            restartProbes(route);
        }
    }

    private @Nullable String findOwner(Route route) {
        if (!route.hintedOwnerId.isEmpty() && replication.isReachable(route.hintedOwnerId)) {
            return route.hintedOwnerId;
        }
        return replication.getLeaderId(route.shard);
    }

    private void sendAttempt(PendingRequest pending, String ownerId) {
        long nowMicros = scheduler.getMonotonicMicros();
        pending.nodeId = ownerId;
        pending.uncertainAttemptCount++;
        pending.resendAtMicros = nowMicros + settings.resendMicros() * pending.uncertainAttemptCount;
        channel.sendRequest(ownerId, pending.number, pending.request);
    }

    private void handleReply(String senderId, long number, int shard, Reply reply) {
        Route route = routes.get(shard);
        if (route == null) {
            return;
        }
        if (number == PROBE_NUMBER) {
            handleProbeReply(route, senderId, reply);
            return;
        }
        PendingRequest pending = route.requests.get(number);
        if (pending == null) {
            return;
        }

        switch (reply) {
            case Reply.Succeeded _, Reply.SignalSaved _, Reply.Fenced _, Reply.Read _ ->
                completeRequest(route, pending, reply);
            case Reply.Failed(Problem problem) when Failures.isRefusal(problem) -> handleRefusal(route, pending, reply);
            case Reply.Failed(Problem problem)
            when problem.code() == ErrorCode.REQUEST_EXPIRED -> handleExpiry(route, pending, reply);
            case Reply.Failed _ -> completeRequest(route, pending, reply);
            case Reply.Redirect(String leaderId) -> {
                redirectCount++;
                pending.uncertainAttemptCount--;
                holdRequest(route, pending, senderId, leaderId);
            }
            case Reply.Interrupted _, Reply.Serving _ -> holdRequest(route, pending, senderId, "");
            case Reply.Queued _ -> {
                backpressure.countQueuedRequest(pending.applicationKey);
                // A repeat would only lengthen that queue.
                pending.resendAtMicros = scheduler.getMonotonicMicros() + settings.unknownTimeoutMicros() / 2;
            }
            case Reply.Forward forward -> forwardRequest(route, pending, forward);
        }
    }

    private void handleProbeReply(Route route, String senderId, Reply reply) {
        if (route.probeTimer == null || !senderId.equals(findOwner(route))) {
            return;
        }
        if (!(reply instanceof Reply.Serving)) {
            route.hintedOwnerId = reply instanceof Reply.Redirect(String leaderId) ? leaderId : "";
            return;
        }
        route.probeTimer.cancel();
        route.probeTimer = null;
        route.ownerId = senderId;
        for (PendingRequest pending : route.requests.values()) {
            if (!senderId.equals(pending.nodeId)) {
                sendAttempt(pending, senderId);
            }
        }
    }

    private void handleRefusal(Route route, PendingRequest pending, Reply reply) {
        pending.uncertainAttemptCount--;
        if (pending.mayHaveEffect()) {
            // Another attempt may still be queued at the owner. Its refusal would make this one final.
            pending.resendAtMicros = scheduler.getMonotonicMicros() + settings.lockTimeoutMicros();
        } else {
            completeRequest(route, pending, reply);
        }
    }

    /** An expiry claims that the request had no effect, but the expired outcome may be that of an earlier attempt. */
    private void handleExpiry(Route route, PendingRequest pending, Reply reply) {
        pending.uncertainAttemptCount--;
        completeRequest(
                route, pending, pending.mayHaveEffect() ? new Reply.Failed(createTimeoutFailure(pending)) : reply);
    }

    private void holdRequest(Route route, PendingRequest pending, String senderId, String hintedOwnerId) {
        if (senderId.equals(pending.nodeId)) {
            pending.nodeId = null;
            if (route.probeTimer == null) {
                route.hintedOwnerId = hintedOwnerId;
                restartProbes(route);
            }
        }
    }

    private void forwardRequest(Route route, PendingRequest pending, Reply.Forward forward) {
        route.requests.remove(pending.number);
        pending.uncertainAttemptCount--;
        pending.nodeId = null;
        pending.request = pending.request.withTarget(forward);
        routeRequest(pending);
    }

    private void completeRequest(Route route, PendingRequest pending, Reply reply) {
        route.requests.remove(pending.number);
        pendingBytes.addBytes(pending.budgetKey, -pending.sizeBytes);

        pending.callback.accept(reply);
    }

    /** Makes the next tick resend the attempts that an earlier connection or route to {@code nodeId} may have lost. */
    private void expireAttempts(String nodeId) {
        for (Route route : routes.values()) {
            for (PendingRequest pending : route.requests.values()) {
                if (nodeId.equals(pending.nodeId)) {
                    pending.resendAtMicros = Long.MIN_VALUE;
                }
            }
        }
    }

    private void handleLeaderChange(int groupId) {
        Route route = routes.get(groupId);
        if (route == null) {
            return;
        }
        route.hintedOwnerId = "";
        if (route.ownerId == null || !route.ownerId.equals(findOwner(route))) {
            route.requests.values().forEach(pending -> pending.nodeId = null);
            restartProbes(route);
        }
    }

    /**
     * Holds the shard's requests until a node confirms that it serves the shard. Retrying the requests themselves would
     * multiply the load during an election, and a node that starts to serve midway would run the later ones first.
     */
    private void restartProbes(Route route) {
        route.ownerId = null;
        if (route.probeTimer != null) {
            route.probeTimer.cancel();
        }
        sendProbe(route, MIN_PROBE_INTERVAL_MICROS);
    }

    private void sendProbe(Route route, long intervalMicros) {
        if (route.requests.isEmpty()) {
            route.probeTimer = null;
            return;
        }
        route.probeTimer = scheduler.schedule(intervalMicros, () -> {
            checkTimeouts(route);
            sendProbe(route, Math.min(2 * intervalMicros, settings.tickMicros()));
        });
        String candidateId = findOwner(route);
        if (candidateId != null) {
            channel.sendRequest(candidateId, PROBE_NUMBER, ShardRequest.ofProbe(route.shard));
        }
    }

    private void scheduleTick() {
        if (!tickScheduled && pendingBytes.getUsedBytes() > 0) {
            tickScheduled = true;
            scheduler.schedule(settings.tickMicros(), () -> {
                tickScheduled = false;
                List.copyOf(routes.values()).forEach(this::checkTimeouts);
                scheduleTick();
            });
        }
    }

    private void checkTimeouts(Route route) {
        if (route.requests.isEmpty()) {
            return;
        }
        long nowMicros = scheduler.getMonotonicMicros();
        String ownerId = findOwner(route);
        // The voters of a shard have faster heartbeats than the other switch nodes, on which isOnline depends.
        ReplicatedLog log = replication.getLog(route.shard);
        boolean isolated = (!cluster.isOnline() || (log != null && log.isIsolated()))
                && (ownerId == null || ownerId.equals(localNodeId));
        for (PendingRequest pending : List.copyOf(route.requests.values())) {
            long timeoutMicros =
                    pending.mayHaveEffect() ? settings.unknownTimeoutMicros() : settings.offlineTimeoutMicros();
            if ((isolated && !localNodeId.equals(pending.nodeId)) || nowMicros - pending.startMicros >= timeoutMicros) {
                completeRequest(route, pending, new Reply.Failed(createTimeoutFailure(pending)));
            } else if (pending.nodeId != null
                    && nowMicros >= pending.resendAtMicros
                    && resendBudget.tryAcquire(nowMicros)) {
                resendCount++;
                if (route.ownerId != null && pending.nodeId.equals(route.ownerId) && pending.nodeId.equals(ownerId)) {
                    sendAttempt(pending, route.ownerId);
                } else {
                    holdRequest(route, pending, pending.nodeId, "");
                }
            }
        }
    }

    private Problem createTimeoutFailure(PendingRequest pending) {
        int shard = pending.request.getShard();
        if (pending.mayHaveEffect()) {
            unknownCount++;
            return new Problem(
                    ErrorCode.OUTCOME_UNKNOWN,
                    "The owner of shard " + shard
                            + " did not confirm the request, which may have taken effect. Retry it unchanged.");
        }
        offlineCount++;
        return new Problem(
                ErrorCode.CALL_OFFLINE,
                "Node " + localNodeId + " reaches no owner of shard " + shard + ". Retry the request unchanged.");
    }
}
