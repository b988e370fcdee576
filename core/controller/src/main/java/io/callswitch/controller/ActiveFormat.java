package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.Topology;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.PeerFormats;
import io.callswitch.runtime.Release;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes a node follow the cluster's active format, which the controller's leader raises after a rolling upgrade. */
final class ActiveFormat {
    private static final Logger LOG = LoggerFactory.getLogger(ActiveFormat.class);
    private static final long CHECK_INTERVAL_MICROS = 1_000_000;

    private final PeerFormats formats;
    private final Release release;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private long nextCheckMicros = Long.MIN_VALUE;

    ActiveFormat(PeerFormats formats, ControllerReplica replica, ChangeSubmitter submitter, ReportCollector collector) {
        this.formats = formats;
        this.release = formats.getLocalRelease();
        this.replica = replica;
        this.submitter = submitter;
        this.collector = collector;
    }

    void start(Metrics metrics) {
        formats.raiseActiveFormat(replica.readStoredState().getActiveFormat());
        replica.addListener(this::followState);
        metrics.registerGauge("active_format", "The format that the node writes.", formats::getWriteFormat);
        metrics.register(
                Metrics.Type.GAUGE,
                "release",
                "1, with the node's release as a label.",
                List.of("version"),
                samples -> samples.add(1, release.version()));
    }

    /** Runs on the controller's leader. */
    void raiseIfSupported(long nowMicros) {
        if (replica.getState().getActiveFormat() >= release.maxFormat() || nowMicros < nextCheckMicros) {
            return;
        }
        nextCheckMicros = nowMicros + CHECK_INTERVAL_MICROS;
        collector.collectReports(reports -> {
            ReportedReleases releases = ReportedReleases.decodeReports(reports);
            if (submitter.isIdle()
                    && selectFormat(releases, replica.getTopology())
                            > replica.getState().getActiveFormat()) {
                // A member that is added before the commit has no report, so the repeated computation raises nothing.
                submitter.submitChange(
                        state -> ControllerChange.newBuilder()
                                .setActiveFormat(selectFormat(releases, state.getTopology())),
                        _ -> {});
            }
        });
    }

    private int selectFormat(ReportedReleases releases, Topology topology) {
        int format = release.minFormat();
        while (format < release.maxFormat()
                && releases.listPeersWithout(format + 1, topology).isEmpty()) {
            format++;
        }
        return format;
    }

    private void followState() {
        int format = replica.getState().getActiveFormat();
        if (format > release.maxFormat()) {
            throw new IllegalStateException(
                    "The cluster's active format is %d, but this node runs release %s; upgrade it"
                            .formatted(format, release));
        }
        if (format > formats.getActiveFormat()) {
            LOG.info("The cluster's active format is now {}", format);
            formats.raiseActiveFormat(format);
        }
    }
}
