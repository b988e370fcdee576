package io.callswitch.shard.trunk;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.DirectiveContext;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.shard.proto.TrunkProgress;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What one switch node knows of one trunk. Durations are counted in ticks, so they exclude the node's own pauses. */
final class Trunk {
    /** Two and a half heartbeat intervals. */
    private static final long LINK_TIMEOUT_MICROS = 2_500_000;

    final String name;
    final String peerId;
    final PartialProgress partialProgress = new PartialProgress();

    /** The time online since the last message from the trunk, direct or relayed, or else since its first directive. */
    long inactiveMicros;

    /** The time since the last direct message. */
    long linkInactiveMicros = LINK_TIMEOUT_MICROS;

    /** The time since the last direct progress report. */
    long unansweredMicros;

    /** The time online without contact before {@link #inactiveMicros} started, or -1 once the trunk has sent a message. */
    long initialInactiveMicros;

    /** The number of timeouts that have ended legs since the last {@code resetInactivity}. */
    int timeoutCount;

    /** The last node that relayed a heartbeat. */
    @Nullable
    String relayNodeId;

    List<ClusterNode> announcedNodes = List.of();

    /** The last heartbeat, or null if directives may have been dropped since. */
    @Nullable
    TrunkHeartbeat heartbeat;

    @Nullable
    TrunkProgress progress;

    /** The round trip of the last progress request, whose report waits behind the trunk's signals. */
    long roundTripMicros;

    /** The size of the directives that {@link TrunkEndpoint#sendDirective} has sent in this tick. */
    long sentDirectiveBytes;

    long instanceId;

    /** The monotonic time after which no directive can have reached a process before {@link #instanceId}. */
    long previousContactEndMicros;

    Trunk(String name, long initialInactiveMicros) {
        this.name = name;
        this.peerId = Trunks.toPeerId(name);
        this.initialInactiveMicros = initialInactiveMicros;
    }

    /** Returns whether the direct link works in both directions. A link can be cut toward the trunk before its first report. */
    boolean isLinked() {
        return isInboundLinked() && unansweredMicros < LINK_TIMEOUT_MICROS;
    }

    boolean isInboundLinked() {
        return linkInactiveMicros < LINK_TIMEOUT_MICROS;
    }

    /** A report shows that requests reach the trunk. A link that was silent gets the time to bring one. */
    void recordDirectMessage(boolean hasReport) {
        unansweredMicros = hasReport || !isInboundLinked() ? 0 : unansweredMicros;
        linkInactiveMicros = 0;
    }

    boolean hasSentMessage() {
        return initialInactiveMicros < 0;
    }

    boolean isReachable() {
        return initialInactiveMicros + inactiveMicros < TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS;
    }

    /** Returns the time since a directive could last reach the trunk, which is negative while one still can. */
    long getMicrosSinceContact() {
        return inactiveMicros + (hasSentMessage() ? -TrunkEndpoint.REACHABILITY_TIMEOUT_MICROS : initialInactiveMicros);
    }

    /** Records a message at the monotonic time {@code nowMicros}. {@code senderInstanceId} is 0 if it has no heartbeat. */
    void recordMessage(long senderInstanceId, long nowMicros) {
        if (senderInstanceId != 0 && senderInstanceId != instanceId) {
            instanceId = senderInstanceId;
            previousContactEndMicros = nowMicros - getMicrosSinceContact();
        }
        initialInactiveMicros = -1;
        resetInactivity();
    }

    void resetInactivity() {
        initialInactiveMicros = Math.min(0, initialInactiveMicros);
        inactiveMicros = 0;
        timeoutCount = 0;
    }

    /** {@code timeMicros} is the cluster's time at the monotonic time {@code nowMicros}. */
    DirectiveContext createDirectiveContext(long timeMicros, long nowMicros) {
        return DirectiveContext.newBuilder()
                .setTimeMicros(timeMicros)
                .setInstanceId(instanceId)
                .setPreviousContactEndMicros(timeMicros - (nowMicros - previousContactEndMicros))
                .build();
    }

    /** Sets and returns {@link #progress}. {@code timeMicros} is the cluster's time at the monotonic time {@code nowMicros}. */
    TrunkProgress recordProgress(ProgressReport report, long timeMicros, long nowMicros) {
        long requestedAtMicros = report.getRequest().getTimeMicros();
        // Counted from the receipt, a delay cannot move the start back to the legs of an earlier process.
        long startedAtMicros = timeMicros - report.getUptimeMicros();

        if (report.getInstanceId() == instanceId) {
            // The process also has the legs that were created while the trunk had none.
            startedAtMicros = Math.min(startedAtMicros, timeMicros - (nowMicros - previousContactEndMicros));
        }
        progress = TrunkProgress.newBuilder()
                .setTrunk(name)
                .setInstanceId(report.getInstanceId())
                .setStartedAtMicros(startedAtMicros)
                .setConfirmedThroughMicros(requestedAtMicros - report.getSignalAgeMicros())
                .build();
        partialProgress.recordReport(progress, report);
        return progress;
    }
}
