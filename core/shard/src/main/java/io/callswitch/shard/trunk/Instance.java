package io.callswitch.shard.trunk;

import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.InstanceReport;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.shard.proto.TrunkProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What one switch node knows of one process of a trunk, or of a placeholder for one. Durations are counted in ticks, so they exclude
 * the node's own pauses. Times are monotonic.
 */
final class Instance {
    /** Two and a half heartbeat intervals. */
    private static final long LINK_TIMEOUT_MICROS = 2_500_000;

    /** A message and the end of its connection can pass each other by this much. A silent connection is closed much later. */
    private static final long CLOSE_TOLERANCE_MICROS = 1_500_000;

    private static final long NEVER = Long.MIN_VALUE;
    private static final long LONG_AGO = Long.MIN_VALUE / 2;

    final InstanceKey key;
    final PartialProgress partialProgress = new PartialProgress();

    /** The connection of the last direct message, or empty. */
    String peerId = "";

    /** The time online since the last message from the instance, direct or relayed, or else since its first directive. */
    long inactiveMicros;

    /** The time since the last direct message. */
    long linkInactiveMicros = LINK_TIMEOUT_MICROS;

    /** The time since the instance received the latest request that it has answered directly. */
    long unansweredMicros;

    /** The same for a request of repeated reports. */
    long repeatedRequestAgeMicros = LINK_TIMEOUT_MICROS;

    /** The number of timeouts that have ended legs since the last {@code resetInactivity}. */
    int timeoutCount;

    /** The last node that relayed a heartbeat. */
    @Nullable
    String relayNodeId;

    List<ClusterNode> announcedNodes = List.of();

    /** False if directives may have been dropped since the last heartbeat. */
    boolean reconciled;

    @Nullable
    TrunkProgress progress;

    /** The round trip of the last progress request, whose report waits behind the instance's signals. */
    long roundTripMicros;

    /** The size of the directives that {@link TrunkEndpoint#sendDirective} has sent in this tick. */
    long sentDirectiveBytes;

    /** The time online without contact before {@link #inactiveMicros} started, or -1 once the instance has sent a message. */
    private long initialInactiveMicros;

    private InstanceStatus status = InstanceStatus.getDefaultInstance();
    private long startedAtMicros = NEVER;
    private long lastMessageMicros = NEVER;
    private long closedAtMicros = NEVER;
    private long lastDirectMessageMicros = LONG_AGO;
    private boolean reconnected;

    Instance(InstanceKey key, long initialInactiveMicros) {
        this.key = key;
        this.initialInactiveMicros = initialInactiveMicros;
    }

    /** Returns whether the direct link works in both directions. A link can be cut toward the instance before its first report. */
    boolean isLinked() {
        return isInboundLinked() && unansweredMicros < LINK_TIMEOUT_MICROS;
    }

    boolean isInboundLinked() {
        return linkInactiveMicros < LINK_TIMEOUT_MICROS && !hasExited();
    }

    boolean hasSentMessage() {
        return initialInactiveMicros < 0;
    }

    boolean hasSentHeartbeat() {
        return startedAtMicros != NEVER;
    }

    boolean isReachable() {
        return initialInactiveMicros + inactiveMicros < TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS;
    }

    /** Returns whether a working connection has ended, and no other has followed. A pause, a cut or a power loss ends none. */
    boolean hasExited() {
        return closedAtMicros != NEVER;
    }

    boolean isStopped() {
        return status.getState() == InstanceStatus.State.STOPPED;
    }

    boolean isAlive() {
        return hasSentHeartbeat() && isReachable() && !hasExited() && !isStopped();
    }

    boolean acceptsLegs() {
        return isAlive() && status.getState() == InstanceStatus.State.ACTIVE;
    }

    /** Returns the default instance for a process of release 0.3.0. */
    InstanceStatus getStatus() {
        return status;
    }

    /** A process of release 0.3.0 answers each progress request once. */
    boolean repeatsReports() {
        return !status.equals(InstanceStatus.getDefaultInstance());
    }

    /** A process of release 0.3.0 does not state its uptime, and is the earlier one in an upgrade. */
    boolean isOlderThan(Instance other) {
        return repeatsReports() == other.repeatsReports() ? startedAtMicros < other.startedAtMicros : !repeatsReports();
    }

    /**
     * Returns whether this process is a restart of {@code other}. Two processes that ran together are not. If neither this node nor
     * its shards have a record of {@code other}, only a name that the operator has set counts.
     */
    boolean replaces(Instance other) {
        String name = status.getName();
        return isAlive()
                && (other.hasLastMessage()
                        ? startedAtMicros > other.lastMessageMicros
                                && (other.key.hasName(name) || name.equals(other.status.getName()))
                        : !name.isEmpty() && other.key.hasName(name));
    }

    boolean hasLastMessage() {
        return lastMessageMicros != NEVER;
    }

    /** Takes what a shard's log has of an instance that was last heard of at {@code timeMicros}, by an earlier owner. */
    void restoreProgress(TrunkProgress saved, long timeMicros) {
        lastMessageMicros = timeMicros;
        status = status.toBuilder()
                .setName(saved.getInstanceName())
                .setAdoptionTimeoutMicros(saved.getAdoptionTimeoutMicros())
                .build();
    }

    long getLastMessageMicros() {
        return lastMessageMicros;
    }

    /** Returns the time since a directive could last reach the instance, which is negative while one still can. */
    long getMicrosSinceContact() {
        return inactiveMicros + (hasSentMessage() ? -TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS : initialInactiveMicros);
    }

    void recordMessage(long nowMicros) {
        if (hasExited() && (reconnected || nowMicros - closedAtMicros > CLOSE_TOLERANCE_MICROS)) {
            closedAtMicros = NEVER;
        }
        lastMessageMicros = nowMicros;
        initialInactiveMicros = -1;
        resetInactivity();
    }

    /** A link that was silent gets the time to bring a report. */
    void recordDirectMessage(long nowMicros) {
        lastDirectMessageMicros = nowMicros;
        unansweredMicros = isInboundLinked() ? unansweredMicros : 0;
        linkInactiveMicros = 0;
    }

    /** Ignores a status that a later one has overtaken. */
    void recordStatus(InstanceStatus received, long nowMicros) {
        if (!hasSentHeartbeat()) {
            startedAtMicros = nowMicros - received.getUptimeMicros();
        }
        if (received.getStateValue() >= status.getStateValue()) {
            status = received;
        }
    }

    void recordConnection() {
        reconnected = true;
        reconciled = false;
    }

    /** Ticks lag on a starved node, whose own timeout may have closed a silent connection, so this uses the monotonic time. */
    void recordDisconnection(long nowMicros) {
        if (isLinked() && nowMicros - lastDirectMessageMicros < CLOSE_TOLERANCE_MICROS) {
            recordExit(nowMicros);
        }
    }

    void recordExit(long nowMicros) {
        closedAtMicros = nowMicros;
        reconnected = false;
    }

    /** Takes the last status of a process that this or another node has seen exit. Any message refutes that. */
    void recordEarlierExit(InstanceStatus lastStatus) {
        if (!hasExited()) {
            closedAtMicros = LONG_AGO;
        }
        if (lastStatus.getStateValue() >= status.getStateValue()) {
            status = lastStatus;
        }
    }

    /** Like {@link #resetInactivity}, but the time since the last contact continues. */
    void restartTimeout() {
        initialInactiveMicros = Math.max(TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS, getMicrosSinceContact());
        inactiveMicros = 0;
        timeoutCount = 0;
    }

    void resetInactivity() {
        if (key.id() != InstanceKey.UNASSIGNED) {
            initialInactiveMicros = Math.min(0, initialInactiveMicros);
        }
        inactiveMicros = 0;
        timeoutCount = 0;
    }

    /** Counts one tick of {@code tickMicros}. Inactivity counts only while {@code online}, so that the node's own isolation ends no leg. */
    void advanceTime(long tickMicros, boolean online) {
        if (online) {
            inactiveMicros += tickMicros;
        } else {
            resetInactivity();
        }
        linkInactiveMicros += tickMicros;
        unansweredMicros += tickMicros;
        repeatedRequestAgeMicros += tickMicros;
    }

    InstanceReport createReport() {
        InstanceReport.State liveState = acceptsLegs() ? InstanceReport.State.ACTIVE : InstanceReport.State.DRAINING;
        return InstanceReport.newBuilder()
                .setInstanceId(key.id())
                .setState(isAlive() ? liveState : InstanceReport.State.UNREACHABLE)
                .setStatus(status)
                .setLinked(isLinked())
                .setInactiveMicros(inactiveMicros)
                .build();
    }
}
