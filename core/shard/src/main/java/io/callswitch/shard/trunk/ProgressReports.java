package io.callswitch.shard.trunk;

import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.legacy.LegacyReports;
import io.callswitch.shard.proto.TrunkProgress;

/**
 * Requests and receives the reports from which the watermarks follow. A linked instance repeats its answer to one request a second, and
 * every loop of the node gets those answers. Only an instance behind a relay, or of release 0.3.0, is polled.
 */
final class ProgressReports {
    static final long POLL_INTERVAL_MICROS = 200_000;

    private static final long RENEWAL_INTERVAL_MICROS = 800_000;

    /** A report counts from the time in its request, so it is void after a greater step of the cluster's clock. */
    private static final long MAX_CLOCK_STEP_MICROS = 100_000;

    /** By this time after its start, a node has heard the clocks of the nodes that it can reach. */
    private static final long CLOCK_SAMPLING_MICROS = 500_000;

    private final String nodeId;
    private final ClusterView cluster;
    private final long startedAtMicros;
    private final Scheduler scheduler;
    private final LeaderView replication;
    private final PeerFormats formats;
    private final TrunkLinks links;
    private final TrunkEndpoint.Owners owners;

    /** A later loop renews a request only if the earlier ones have failed to. */
    private final long renewalAgeMicros;

    ProgressReports(
            Environment environment,
            int loopIndex,
            ClusterView cluster,
            LeaderView replication,
            TrunkLinks links,
            TrunkEndpoint.Owners owners) {
        this.nodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.startedAtMicros = scheduler.getMonotonicMicros();
        this.cluster = cluster;
        this.replication = replication;
        this.formats = environment.network().getFormats();
        this.links = links;
        this.owners = owners;
        this.renewalAgeMicros = RENEWAL_INTERVAL_MICROS + 2L * Math.min(loopIndex, 2) * POLL_INTERVAL_MICROS;
    }

    /** Runs every {@link #POLL_INTERVAL_MICROS}. */
    void pollIfDue(Instance instance) {
        TrunkProgress saved = instance.hasLastMessage() ? null : owners.findSavedProgress(instance.key);
        if (saved != null) {
            long ageMicros = replication.getClusterTimeMicros() - saved.getConfirmedThroughMicros();
            instance.restoreProgress(saved, scheduler.getMonotonicMicros() - ageMicros);
        }
        if (!instance.isLinked()
                || !instance.repeatsReports()
                || instance.repeatedRequestAgeMicros >= renewalAgeMicros) {
            pollInstance(instance);
        }
    }

    /** The trunk dates its signals by the time in a request, so a new process waits until others can outvote its clock. */
    void pollInstance(Instance instance) {
        if (scheduler.getMonotonicMicros() - startedAtMicros >= CLOCK_SAMPLING_MICROS) {
            requestProgress(instance, ProgressRequest.newBuilder(), /* repeated= */ true);
        }
    }

    void requestProgress(Instance instance, ProgressRequest.Builder request, boolean repeated) {
        long timeMicros = replication.getClusterTimeMicros();
        request.setNodeId(nodeId)
                .setTimeMicros(timeMicros)
                .setClockOffsetMicros(timeMicros - scheduler.getMonotonicMicros());
        if (!instance.isLinked() && instance.isReachable()) {
            links.relayMessage(
                    instance.relayNodeId,
                    instance.key,
                    TrunkMessage.newBuilder().addProgressRequests(request));
        }
        if (instance.isInboundLinked()) {
            links.sendOverLink(instance, request.setRepeatedReports(repeated).build());
        }
    }

    /** {@code direct} is false if another node has relayed the report. */
    void handleReport(Trunk trunk, Instance instance, ProgressReport received, boolean direct) {
        ProgressReport report = LegacyReports.upgradeReport(received);
        ProgressRequest request = report.getRequest();
        if (direct) {
            instance.unansweredMicros = Math.min(instance.unansweredMicros, report.getRequestAgeMicros());
        }
        if (!request.getNodeId().equals(nodeId)) {
            links.relayMessage(
                    request.getNodeId(), instance.key, TrunkMessage.newBuilder().addProgressReports(report));
            return;
        }
        long timeMicros = replication.getClusterTimeMicros();
        long clockOffsetMicros = timeMicros - scheduler.getMonotonicMicros();
        if ((request.getRepeatedReports() || instance.repeatsReports())
                && Math.abs(clockOffsetMicros - request.getClockOffsetMicros()) > MAX_CLOCK_STEP_MICROS) {
            instance.repeatedRequestAgeMicros = renewalAgeMicros;
            return;
        }
        if (request.getRepeatedReports()) {
            instance.repeatedRequestAgeMicros = report.getRequestAgeMicros();
        }
        if (!cluster.isOnline()) {
            // No majority has checked this node's clock, and a watermark that is too late would hide a hangup.
            return;
        }
        instance.roundTripMicros = timeMicros - request.getTimeMicros() - report.getRequestAgeMicros();
        TrunkProgress.Builder builder = createProgress(trunk, instance, report, timeMicros, clockOffsetMicros);
        if (formats.canWriteFormat4()) {
            builder.setAllowsManyInstances(true)
                    .setInstanceName(instance.getStatus().getName())
                    .setAdoptionTimeoutMicros(instance.getStatus().getAdoptionTimeoutMicros());
        }
        TrunkProgress progress = builder.build();
        instance.progress = progress;
        instance.partialProgress.recordReport(progress, report);
        owners.handleProgress(instance.key, progress, report);
    }

    /** {@code timeMicros} is the cluster's time, which exceeds the monotonic time by {@code clockOffsetMicros}. */
    static TrunkProgress.Builder createProgress(
            Trunk trunk, Instance instance, ProgressReport report, long timeMicros, long clockOffsetMicros) {
        // Counted from the receipt, a delay cannot move the start back to the legs of an earlier process.
        long startedAtMicros = timeMicros
                - Math.min(report.getUptimeMicros(), timeMicros - clockOffsetMicros - trunk.getOldestSinceMicros());
        return TrunkProgress.newBuilder()
                .setTrunk(trunk.name)
                .setInstanceId(instance.key.id())
                .setStartedAtMicros(trunk.isOldest(instance) ? startedAtMicros : Long.MAX_VALUE)
                .setConfirmedThroughMicros(report.getRequest().getTimeMicros()
                        + report.getRequestAgeMicros()
                        - report.getSignalAgeMicros());
    }
}
