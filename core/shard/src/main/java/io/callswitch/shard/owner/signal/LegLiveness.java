package io.callswitch.shard.owner.signal;

import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.state.TrunkProgressTable;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * When each leg of a shard was last known to be live. If its trunk had no unconfirmed hangup at some time, and the shard
 * has applied none, the phone had not hung up by then.
 */
public final class LegLiveness {
    private static final long SAVE_INTERVAL_MICROS = 1_000_000;
    private static final long LEG_REPORT_LIFETIME_MICROS = 2_000_000;

    private final SwitchContext node;
    private final long generation;
    private final SignalProgress signals;
    private final TrunkProgressTable table = new TrunkProgressTable();
    private final Map<String, TrunkProgress> unsavedByTrunk = new LinkedHashMap<>();

    /** Oldest first. */
    private final SequencedMap<LegKey, LegReport> legReports = new LinkedHashMap<>();

    private List<TrunkProgress> unsavedLegacyRecords;
    private long saveAtMicros = Long.MIN_VALUE;

    public LegLiveness(SwitchContext node, ShardState state, long generation, SignalProgress signals) {
        this.node = node;
        this.signals = signals;
        this.generation = generation;
        state.getTrunkProgress().listRecords().forEach(table::putRecord);
        unsavedLegacyRecords = state.estimateLegacyProgress();
        unsavedLegacyRecords.forEach(table::putRecord);
        node.trunks().listProgress().forEach(this::recordProgress);
    }

    public void recordProgress(TrunkProgress reported) {
        TrunkProgress progress = reported.getGeneration() == generation
                ? reported
                : reported.toBuilder().setGeneration(generation).build();
        TrunkProgress previous = table.findPrevious(progress);
        if (previous == null) {
            saveAtMicros = Long.MIN_VALUE;
        } else if (progress.getConfirmedThroughMicros() < previous.getConfirmedThroughMicros()
                && previous.getConfirmedThroughMicros() <= node.getWallMicros()) {
            // An earlier time replaces a later one only after the cluster's clock has moved back.
            return;
        } else if (previous.getStartedAtMicros() < progress.getStartedAtMicros()) {
            // Each report gives an upper bound of the start.
            progress = progress.toBuilder()
                    .setStartedAtMicros(previous.getStartedAtMicros())
                    .build();
        }
        table.putRecord(progress);
        unsavedByTrunk.put(progress.getTrunk(), progress);
    }

    public void recordLegReports(String trunk, ProgressReport report) {
        long nowMicros = node.getMonotonicMicros();
        while (!legReports.isEmpty() && legReports.firstEntry().getValue().expiresAtMicros() <= nowMicros) {
            legReports.pollFirstEntry();
        }
        long requestMicros = report.getRequest().getTimeMicros();
        for (String legId : report.getRequest().getLegIdsList()) {
            long ageMicros = report.getSignalAgeMicrosByLegOrDefault(legId, 0);
            legReports.putLast(
                    new LegKey(trunk, legId),
                    new LegReport(
                            report.containsSignalAgeMicrosByLeg(legId),
                            // A trunk of release 0.2.0 reports no count, and must not block the leg's digits forever.
                            report.getSentDigitCountByLegOrDefault(
                                    legId, report.containsSignalAgeMicrosByLeg(legId) ? Long.MAX_VALUE : 0),
                            requestMicros - ageMicros,
                            requestMicros - Math.max(ageMicros, report.getDigitAgeMicrosByLegOrDefault(legId, 0)),
                            nowMicros + LEG_REPORT_LIFETIME_MICROS));
        }
    }

    /** The manual trunk has no phone that could hold a signal back. */
    public long getLastLiveMicros(WireLeg leg) {
        String trunk = leg.getTrunk();
        if (trunk.equals(Trunks.MANUAL)) {
            return Long.MAX_VALUE;
        }
        LegReport report = findReport(leg);
        return Math.max(
                Math.max(
                        table.getConfirmedThroughMicros(trunk, leg.getLastActivityMicros(), generation),
                        node.trunks().getPartialProgressMicros(leg)),
                Math.max(signals.getNextSignalMicros(leg), report == null ? 0 : report.confirmedThroughMicros()));
    }

    /** A trunk that has no phone for {@code leg} has lost it, unless the leg was never dialed. */
    private @Nullable LegReport findReport(WireLeg leg) {
        LegReport report = legReports.isEmpty() ? null : legReports.get(new LegKey(leg.getTrunk(), leg.getLegId()));
        return report != null && (report.hasPhone() || (leg.isUnansweredTarget() && leg.getLastSignalSequence() == 0))
                ? report
                : null;
    }

    /**
     * Returns whether the owner has every digit before the gather deadline of {@code leg}. Only a report on the leg covers digits, so that a delayed digit never turns a bill into an estimate.
     */
    public boolean hasAllDigits(WireLeg leg) {
        if (leg.hasTrunk(Trunks.MANUAL)) {
            return !signals.mayLackSignals(leg, leg.getGatherDeadlineMicros());
        }
        if (!mayHavePhone(leg)) {
            return true;
        }
        LegReport report = findReport(leg);
        return report != null && report.digitsConfirmedMicros() >= leg.getGatherDeadlineMicros();
    }

    /** Returns whether the trunk of {@code leg} is known to have its first {@code digitCount} sent digits. */
    boolean hasDeliveredDigits(WireLeg leg, long digitCount) {
        LegReport report = findReport(leg);
        return leg.hasTrunk(Trunks.MANUAL) || digitCount <= (report == null ? 0 : report.deliveredDigitCount());
    }

    /** Ignores the reports since the last recovery, which may have lost a hangup that the trunk counts as confirmed. */
    public long getLastLiveBeforeRecoveryMicros(WireLeg leg) {
        return table.getConfirmedThroughMicros(leg.getTrunk(), leg.getLastActivityMicros(), generation - 1);
    }

    /** Returns whether a directive of {@code leg} may have reached its trunk, or the leg needs none. */
    public boolean mayHavePhone(WireLeg leg) {
        return leg.getLastSignalSequence() > 0
                || leg.hasTrunk(Trunks.MANUAL)
                || leg.getLastActivityMicros() <= node.trunks().getContactEndMicros(leg.getTrunk());
    }

    public boolean needsSave() {
        return !unsavedLegacyRecords.isEmpty()
                || (node.actionClock().getMonotonicMicros() >= saveAtMicros && !unsavedByTrunk.isEmpty());
    }

    /** Returns the records for the next entry, with which an estimate survives a restart of every node. */
    public List<TrunkProgress> takeUnsavedRecords() {
        List<TrunkProgress> records = Stream.concat(unsavedLegacyRecords.stream(), unsavedByTrunk.values().stream())
                .toList();
        unsavedLegacyRecords = List.of();
        unsavedByTrunk.clear();
        saveAtMicros = node.getMonotonicMicros() + SAVE_INTERVAL_MICROS;
        return records;
    }

    private record LegKey(String trunk, String legId) {}

    private record LegReport(
            boolean hasPhone,
            long deliveredDigitCount,
            long confirmedThroughMicros,
            long digitsConfirmedMicros,
            long expiresAtMicros) {}
}
