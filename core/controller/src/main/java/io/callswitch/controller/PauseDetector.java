package io.callswitch.controller;

import io.callswitch.controller.proto.NodeReport;
import io.callswitch.protocol.Groups;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Detects that this node was paused, and may have missed changes that were confirmed without it. Its replica's status and
 * the queued heartbeats date from before the pause, so only the reports of a later query show that it has caught up.
 */
final class PauseDetector {
    /** The shortest silence after which other nodes consider this one unreachable, and confirm changes without waiting for it. */
    private static final long MIN_PAUSE_MICROS = 300_000;

    /** The pause in which a client can give up a request, and make a later change on another node. */
    private static final long LONG_PAUSE_MICROS = 2_000_000;

    /** The time in which a resumed node reads the requests that have waited in its sockets. */
    private static final long BACKLOG_READ_MICROS = 2_000_000;

    private static final long UNKNOWN_VERSION = Long.MAX_VALUE;

    private final Replication replication;
    private final ControllerReplica replica;
    private final ReportCollector collector;
    private long deadlineMicros = Long.MAX_VALUE;
    private long pauseCount;
    private long lastVersion;
    private boolean querying;

    /** The highest state version that was reported after the last pause. */
    private long requiredVersion;

    private @Nullable LongPause longPause;

    /** The state versions around a pause of at least {@link #LONG_PAUSE_MICROS}. */
    static final class LongPause {
        private final long startVersion;
        private long endVersion = UNKNOWN_VERSION;
        private long backlogDeadlineMicros;

        private LongPause(long startVersion) {
            this.startVersion = startVersion;
        }

        /** Returns whether the state with {@code version} has a change that may date from this pause. */
        boolean hasMissedChange(long version) {
            return Math.min(version, endVersion) > startVersion;
        }
    }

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
            if (longPause == null && nowMicros - deadlineMicros >= LONG_PAUSE_MICROS - MIN_PAUSE_MICROS) {
                longPause = new LongPause(lastVersion);
            }
            if (longPause != null) {
                longPause.endVersion = UNKNOWN_VERSION;
                longPause.backlogDeadlineMicros = nowMicros + BACKLOG_READ_MICROS;
            }
        } else if (longPause != null && nowMicros >= longPause.backlogDeadlineMicros) {
            longPause = null;
        }
        lastVersion = replica.getState().getVersion();
        deadlineMicros = nowMicros + MIN_PAUSE_MICROS;
        if (requiredVersion == UNKNOWN_VERSION && !querying) {
            queryRequiredVersion();
        }
    }

    /** Returns the time before which no pause can have outdated the replica's state. It is in the past after a pause. */
    long getDeadlineMicros() {
        return replica.getState().getVersion() >= requiredVersion ? deadlineMicros : Long.MIN_VALUE;
    }

    /** Returns the long pause through which a request that is being handled may have waited, or null. */
    @Nullable
    LongPause findRecentLongPause(long nowMicros) {
        update(nowMicros);
        return longPause;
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
                if (longPause != null) {
                    longPause.endVersion = requiredVersion;
                }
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
