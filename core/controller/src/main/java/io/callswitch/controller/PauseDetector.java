package io.callswitch.controller;

import io.callswitch.controller.proto.NodeReport;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import java.util.List;
import java.util.Map;

/**
 * Detects that this node was paused, and may have missed changes that were confirmed without it. Its replica's status and
 * the queued heartbeats date from before the pause, so only the reports of a later query show that it has caught up.
 */
final class PauseDetector {
    /** The silence after which other nodes consider this one unreachable, and confirm changes without waiting for it. */
    private static final long MIN_PAUSE_MICROS = 500_000;

    private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

    private final Replication replication;
    private final ControllerReplica replica;
    private final ReportCollector collector;
    private long deadlineMicros = Long.MAX_VALUE;
    private long pauseCount;
    private boolean querying;

    /** The highest state version that was reported after the last pause. */
    private long requiredVersion;

    PauseDetector(Replication replication, ControllerReplica replica, ReportCollector collector) {
        this.replication = replication;
        this.replica = replica;
        this.collector = collector;
    }

    /** Must be called on each tick. */
    void update(long nowMicros) {
        if (nowMicros >= deadlineMicros) {
            pauseCount++;
            requiredVersion = UNKNOWN_VERSION;
        }
        deadlineMicros = nowMicros + MIN_PAUSE_MICROS;
        if (requiredVersion == UNKNOWN_VERSION && !querying) {
            queryRequiredVersion();
        }
    }

    /** Returns the time before which no pause can have outdated the replica's state. It is in the past after a pause. */
    long getDeadlineMicros() {
        return replica.getState().getVersion() >= requiredVersion ? deadlineMicros : Long.MIN_VALUE;
    }

    private void queryRequiredVersion() {
        long queryPauseCount = pauseCount;
        querying = true;
        collector.collectReports(reports -> {
            querying = false;
            if (queryPauseCount == pauseCount && hasVoterMajority(reports)) {
                requiredVersion = reports.values().stream()
                        .mapToLong(NodeReport::getStateVersion)
                        .max()
                        .orElseThrow();
            }
        });
    }

    /** A controller without a majority confirms no change, but this node cannot tell that from its own isolation. */
    private boolean hasVoterMajority(Map<String, NodeReport> reports) {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        List<String> voterIds = log == null ? List.of() : log.getDesiredVoterIds();
        return 2 * voterIds.stream().filter(reports::containsKey).count() > voterIds.size();
    }
}
