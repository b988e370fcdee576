package io.callswitch.controller;

import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Scheduler;
import java.util.function.Consumer;

/**
 * Passes the replica's tokens to the {@link TokenRegistry}, except while this node may hold outdated ones: from its start or
 * its removal until it has caught up. If the controller has no leader to catch up with, calls must continue, so the node then
 * uses the newest state that a reachable member has.
 */
final class TokenLoader {
    private static final long COMPARISON_INTERVAL_MICROS = 1_000_000;

    private final String nodeId;
    private final Replication replication;
    private final ControllerReplica replica;
    private final ReportCollector collector;
    private final TokenRegistry tokens;
    private final Scheduler scheduler;
    private final PauseDetector pauseDetector;
    private final Consumer<String> requestState;
    private boolean complete = true;
    private boolean caughtUp;
    private boolean comparing;
    private long nextComparisonMicros = Long.MAX_VALUE;

    /** The highest version that a member has reported. */
    private long reportedVersion;

    TokenLoader(
            String nodeId,
            Scheduler scheduler,
            Replication replication,
            ControllerReplica replica,
            ReportCollector collector,
            TokenRegistry tokens,
            PauseDetector pauseDetector,
            Consumer<String> requestState) {
        this.nodeId = nodeId;
        this.replication = replication;
        this.replica = replica;
        this.collector = collector;
        this.tokens = tokens;
        this.scheduler = scheduler;
        this.pauseDetector = pauseDetector;
        this.requestState = requestState;
    }

    void onStateChanged() {
        if (tokens.isLoaded()) {
            loadTokens();
        }
    }

    void updateRegistry(long nowMicros, boolean online) {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        boolean member = Topologies.findMember(replica.getTopology(), nodeId) != null;
        boolean current = member && log != null && log.isCaughtUp();
        if (!member || (caughtUp && replica.isRemoved())) {
            caughtUp = false;
            tokens.markUnloaded();
        } else if (current && !caughtUp) {
            caughtUp = true;
            nextComparisonMicros = Long.MAX_VALUE;
            loadTokens();
        } else if (isLeaderlessCopy()) {
            if (!tokens.isLoaded()) {
                loadTokens();
            }
        } else if (!caughtUp) {
            compareVersions(nowMicros);
        }
        complete = current || (complete && caughtUp && online);
        pauseDetector.update(nowMicros);
        long deadlineMicros = complete ? pauseDetector.getDeadlineMicros() : Long.MIN_VALUE;
        tokens.setCompletenessCheck(() -> scheduler.getMonotonicMicros() < deadlineMicros);
    }

    /** Restored directories differ in their versions, and each must accept the request that recovers them. */
    private boolean isLeaderlessCopy() {
        return replication.getRecovery().isWaitingAsCopy() && replication.getLeaderId(Groups.CONTROLLER) == null;
    }

    /** The first comparison waits one interval, in which the node connects to its peers. */
    private void compareVersions(long nowMicros) {
        nextComparisonMicros = Math.min(nextComparisonMicros, nowMicros + COMPARISON_INTERVAL_MICROS);
        if (comparing || nowMicros < nextComparisonMicros) {
            return;
        }
        comparing = true;
        nextComparisonMicros = Long.MAX_VALUE;
        collector.collectReports(reports -> {
            comparing = false;
            reports.values().forEach(report -> reportedVersion = Math.max(reportedVersion, report.getStateVersion()));
            if (caughtUp || isLeaderlessCopy()) {
                return;
            }
            if (replica.getState().getVersion() >= reportedVersion) {
                loadTokens();
            } else {
                tokens.markUnloaded();
                if (replication.getLeaderId(Groups.CONTROLLER) == null) {
                    reports.entrySet().stream()
                            .filter(report -> report.getValue().getStateVersion() == reportedVersion)
                            .findFirst()
                            .ifPresent(report -> requestState.accept(report.getKey()));
                }
            }
        });
    }

    private void loadTokens() {
        tokens.setTokens(replica.getState().getTokensList());
    }
}
