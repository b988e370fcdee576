package io.callswitch.shard.tenant;

import io.callswitch.calls.Commands;
import io.callswitch.calls.WireCall;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Checks one shard loop's attempts against its node's leases, and counts what they use. It runs on that loop. */
public final class LoopLeases {
    private final NodeLeases node;
    private final ClusterView cluster;
    private final int loopIndex;
    /** The creations and splits that were answered since the last {@link #setCallCounts}. */
    private final Map<TenantLeases, Integer> startedCounts = new HashMap<>();

    public LoopLeases(NodeLeases node, ClusterView cluster) {
        this.node = node;
        this.cluster = cluster;
        this.loopIndex = node.addLoop();
    }

    public boolean hasTenants() {
        return !cluster.getTenants().isEmpty();
    }

    /**
     * Returns the tenant whose share and limits {@code request} waits for. It is {@link Tenants#ALL}, which has no limit, for a shared trunk:
     * its legs have one window, so one tenant's waiting signals would delay the others'.
     */
    public String getTenant(ShardRequest request) {
        return request.getTrunk().isEmpty()
                ? request.getTenant()
                : Trunks.getTenant(request.getTrunk(), cluster.getTenantsByTrunk());
    }

    public boolean hasLimit(ShardRequest request) {
        TenantLeases leases = node.findLeases(getTenant(request));
        return leases != null && leases.hasLimit();
    }

    /** Returns the attempt to queue in place of {@code attempt}. Pass that to {@link #onAdmitted}. */
    public Attempt trackAttempt(Attempt attempt, boolean createsCall) {
        TenantLeases leases = hasTenants() ? node.findLeases(getTenant(attempt.getRequest())) : null;
        if (leases == null) {
            return attempt;
        }
        if (createsCall) {
            return new TrackedAttempt(attempt, leases, /* callCount= */ 1, /* bytes= */ 0, /* isSplit= */ false);
        }
        ShardRequest request = attempt.getRequest();
        boolean isSplit = leases.hasCallLimit() && Commands.isSplit(request.getCommand());
        int bytes = leases.hasByteLimit() ? request.estimateSizeBytes() : 0;
        return isSplit || bytes > 0 ? new TrackedAttempt(attempt, leases, /* callCount= */ 0, bytes, isSplit) : attempt;
    }

    public void onAdmitted(Attempt attempt, long nowMicros) {
        if (attempt instanceof TrackedAttempt tracked) {
            tracked.startRunning(nowMicros);
        }
    }

    /** Returns the limit that the next new call, or else the next command or signal, of {@code tenant} must wait for, or null. */
    public @Nullable Problem checkLimits(String tenant, boolean createsCall, long nowMicros) {
        TenantLeases leases = node.findLeases(tenant);
        if (leases == null || !leases.hasLimit()) {
            return null;
        }
        Problem refusal = createsCall ? leases.checkCreation(nowMicros) : leases.checkAction(nowMicros);
        if (refusal != null && leases.needsReport(nowMicros)) {
            node.requestReport();
        }
        return refusal;
    }

    /** Returns whether the events of {@code call} that no request causes must wait for {@code max_event_bytes_per_second}. */
    public boolean lacksEventBytes(WireCall call, long nowMicros) {
        return hasTenants() && checkLimits(call.getTenant(), /* createsCall= */ false, nowMicros) != null;
    }

    /** Counts {@code bytes} of proposed events of {@code call}, which no request's estimate covers. Returns the task that ends that, or null. */
    public @Nullable Runnable countProposedBytes(WireCall call, int bytes, long nowMicros) {
        TenantLeases leases = bytes > 0 && hasTenants() ? node.findLeases(call.getTenant()) : null;
        if (leases == null || !leases.hasByteLimit()) {
            return null;
        }
        leases.addRunning(/* callCount= */ 0, bytes, nowMicros);
        return () -> leases.removeRunning(/* callCount= */ 0, bytes);
    }

    public void countEventBytes(String tenant, int bytes) {
        TenantLeases leases = node.findLeases(tenant);
        if (leases != null) {
            leases.countEventBytes(bytes);
        }
    }

    /** Takes the live calls of the owned shards, by shard and tenant. Call it once a tick. */
    public void setCallCounts(Map<Integer, Map<String, Integer>> callCounts) {
        node.setCallCounts(loopIndex, callCounts, startedCounts);
        startedCounts.clear();
    }

    /** Counts as waiting until it is admitted, and then as running until its reply. */
    private final class TrackedAttempt implements Attempt {
        final TenantLeases leases;
        final int callCount;
        final int bytes;
        private final Attempt attempt;
        private final boolean isSplit;
        private boolean admitted;
        private @Nullable Problem splitRefusal;

        TrackedAttempt(Attempt attempt, TenantLeases leases, int callCount, int bytes, boolean isSplit) {
            this.attempt = attempt;
            this.leases = leases;
            this.callCount = callCount;
            this.bytes = bytes;
            this.isSplit = isSplit;
            leases.addWaiting(callCount, isSplit ? 1 : 0, bytes);
        }

        void startRunning(long nowMicros) {
            admitted = true;
            endWaiting();
            leases.addRunning(callCount, bytes, nowMicros);
            splitRefusal = isSplit ? leases.startSplit() : null;
        }

        @Override
        public @Nullable Problem getSplitRefusal() {
            return splitRefusal;
        }

        @Override
        public ShardRequest getRequest() {
            return attempt.getRequest();
        }

        @Override
        public void sendReply(Reply reply) {
            endTracking();
            attempt.sendReply(reply);
        }

        @Override
        public void sendRedirect() {
            endTracking();
            attempt.sendRedirect();
        }

        @Override
        public void sendBackpressure() {
            attempt.sendBackpressure();
        }

        private void endWaiting() {
            leases.addWaiting(-callCount, isSplit ? -1 : 0, -bytes);
        }

        private void endTracking() {
            if (!admitted) {
                endWaiting();
                return;
            }
            if (callCount > 0 || (isSplit && splitRefusal == null)) {
                startedCounts.merge(leases, 1, Integer::sum);
            }
            leases.removeRunning(/* callCount= */ 0, bytes);
        }
    }
}
