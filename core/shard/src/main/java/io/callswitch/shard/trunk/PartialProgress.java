package io.callswitch.shard.trunk;

import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.shard.proto.TrunkProgress;
import it.unimi.dsi.fastutil.ints.IntOpenHashSet;
import it.unimi.dsi.fastutil.ints.IntSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** The progress of a trunk's legs apart from those with delayed signals, so that an offline shard shortens no other estimate. */
final class PartialProgress {
    private static final int MAX_INSTANCE_COUNT = 4;

    /** Least recently updated first. */
    private final SequencedMap<Long, InstanceReport> reportsByInstanceId = new LinkedHashMap<>();

    /** {@code progress} is what {@code report} shows for all legs. */
    void recordReport(TrunkProgress progress, ProgressReport report) {
        if (report.getRequest().getLegIdsCount() > 0) {
            return;
        }
        InstanceReport previous = reportsByInstanceId.remove(report.getInstanceId());
        if (report.getDelayedLegHashesCount() == 0
                || report.getDelayedLegHashesCount() > Trunks.MAX_DELAYED_LEG_COUNT) {
            return;
        }
        reportsByInstanceId.put(
                report.getInstanceId(),
                new InstanceReport(
                        Math.min(
                                progress.getStartedAtMicros(),
                                previous == null ? Long.MAX_VALUE : previous.startedAtMicros()),
                        report.getRequest().getTimeMicros() - report.getOtherSignalAgeMicros(),
                        new IntOpenHashSet(report.getDelayedLegHashesList())));
        if (reportsByInstanceId.size() > MAX_INSTANCE_COUNT) {
            reportsByInstanceId.pollFirstEntry();
        }
    }

    /** Returns the time through which the signals of {@code leg} are saved, or 0. A collision of hashes only gives 0. */
    long getConfirmedThroughMicros(WireLeg leg) {
        long confirmedThroughMicros = 0;
        for (InstanceReport report : reportsByInstanceId.values()) {
            if (report.startedAtMicros() <= leg.getLastActivityMicros()
                    && !report.delayedLegHashes().contains(leg.getLegId().hashCode())) {
                confirmedThroughMicros = Math.max(confirmedThroughMicros, report.confirmedThroughMicros());
            }
        }
        return confirmedThroughMicros;
    }

    private record InstanceReport(long startedAtMicros, long confirmedThroughMicros, IntSet delayedLegHashes) {}
}
