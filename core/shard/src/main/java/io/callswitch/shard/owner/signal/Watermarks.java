package io.callswitch.shard.owner.signal;

import io.callswitch.calls.WireLeg;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Adoption;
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
 * The watermark of each leg of a shard: the time before which the owner has applied all of its signals.
 *
 * <p>A trunk keeps each signal until it is saved, and reports the age of its oldest one. The report is created after its request, so
 * no delay can make {@code request.time_micros - age} too late. It covers a leg only if it is from the leg's instance.
 *
 * <p>An adopter counts its request as an unconfirmed signal, until the signals that waited for the reply are saved. So its report
 * covers the leg if it passes the time of the adoption, and until then the leg keeps the watermark that it had.
 */
public final class Watermarks {
    private static final long SAVE_INTERVAL_MICROS = 1_000_000;
    private static final long RECORD_LIFETIME_MICROS = 2_000_000;

    private final SwitchContext node;
    private final long generation;
    private final ManualRetries manualRetries;
    private final TrunkProgressTable table = new TrunkProgressTable();
    private final Map<InstanceKey, TrunkProgress> unsavedByInstance = new LinkedHashMap<>();

    /** Both are in the order of their expiry. */
    private final SequencedMap<LegKey, LegReport> legReports = new LinkedHashMap<>();

    private final SequencedMap<String, NextSignal> nextSignalsByLegId = new LinkedHashMap<>();

    private List<TrunkProgress> unsavedLegacyRecords;
    private long saveAtMicros = Long.MIN_VALUE;

    public Watermarks(SwitchContext node, ShardState state, long generation, ManualRetries manualRetries) {
        this.node = node;
        this.manualRetries = manualRetries;
        this.generation = generation;
        state.getTrunkProgress().listRecords().forEach(table::restoreRecord);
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
        unsavedByInstance.put(new InstanceKey(progress.getTrunk(), progress.getInstanceId()), progress);
    }

    public void recordLegReports(InstanceKey sender, ProgressReport report) {
        for (String legId : report.getRequest().getLegIdsList()) {
            legReports.putLast(
                    new LegKey(sender, legId),
                    new LegReport(
                            report.containsSignalAgeMicrosByLeg(legId),
                            report.getSentDigitCountByLegOrDefault(legId, 0),
                            report.getRequest().getTimeMicros() - report.getSignalAgeMicrosByLegOrDefault(legId, 0),
                            node.getMonotonicMicros() + RECORD_LIFETIME_MICROS));
        }
    }

    /** Records that the next signal of {@code leg} occurred at {@code timeMicros}, and has arrived but waits or was refused. */
    void recordNextSignal(WireLeg leg, long timeMicros, boolean hangup) {
        long expiresAtMicros = node.actionClock().getMonotonicMicros() + RECORD_LIFETIME_MICROS;
        nextSignalsByLegId.putLast(
                leg.getLegId(),
                new NextSignal(leg.getEpoch(), leg.getLastSignalSequence() + 1, timeMicros, hangup, expiresAtMicros));
    }

    /** Runs once a tick. */
    public void removeExpiredRecords(long nowMicros) {
        while (!legReports.isEmpty() && legReports.firstEntry().getValue().expiresAtMicros() <= nowMicros) {
            legReports.pollFirstEntry();
        }
        while (!nextSignalsByLegId.isEmpty()
                && nextSignalsByLegId.firstEntry().getValue().expiresAtMicros() <= nowMicros) {
            nextSignalsByLegId.pollFirstEntry();
        }
    }

    /** The manual trunk has no phone that could hold a signal back. */
    public long getWatermarkMicros(WireLeg leg) {
        InstanceKey instance = leg.getInstance();
        if (instance.trunk().equals(Trunks.MANUAL)) {
            return Long.MAX_VALUE;
        }
        LegReport report = findReport(leg);
        long reportedMicros = Math.max(
                Math.max(
                        table.getConfirmedThroughMicros(instance, leg.getLastActivityMicros(), generation),
                        node.trunks().getPartialProgressMicros(instance, leg)),
                report == null ? 0 : report.watermarkMicros());
        NextSignal next = findNextSignal(leg);
        return Math.max(applyAdoption(leg, reportedMicros), next == null ? 0 : next.timeMicros());
    }

    private static long applyAdoption(WireLeg leg, long reportedMicros) {
        Adoption adoption = leg.getAdoption();
        return reportedMicros >= adoption.getTimeMicros() ? reportedMicros : adoption.getWatermarkMicros();
    }

    /**
     * Returns whether {@code leg} may have an unapplied signal before {@code timeMicros}. The periodic reports cannot cover the last
     * {@link EndTime#MAX_UNCONFIRMED_MICROS}. That interval counts only if a signal in it could change more than a duration: an
     * answer, or a key of a gather.
     */
    public boolean mayLackSignals(WireLeg leg, long timeMicros) {
        // Two signals' own times cannot both be the later one, so two hangups never wait for each other.
        NextSignal next = findNextSignal(leg);
        if (next != null) {
            return next.timeMicros() < timeMicros;
        }
        if (leg.hasTrunk(Trunks.MANUAL)) {
            return manualRetries.mayRetrySignalBefore(timeMicros);
        }
        long requiredMicros = leg.isAnswered() && !leg.hasGather()
                ? Math.min(timeMicros, node.actionClock().getWallMicros() - EndTime.MAX_UNCONFIRMED_MICROS)
                : timeMicros;
        return leg.getLastActivityMicros() < requiredMicros && getWatermarkMicros(leg) < requiredMicros;
    }

    public boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        NextSignal next = findNextSignal(leg);
        return next != null && next.hangup() && next.timeMicros() < timeMicros;
    }

    private @Nullable NextSignal findNextSignal(WireLeg leg) {
        NextSignal next = nextSignalsByLegId.isEmpty() ? null : nextSignalsByLegId.get(leg.getLegId());
        return next != null
                        && next.epoch() == leg.getEpoch()
                        && next.signalSequence() == leg.getLastSignalSequence() + 1
                ? next
                : null;
    }

    /** A trunk that has no phone for {@code leg} has lost it, unless the leg was never dialed. */
    private @Nullable LegReport findReport(WireLeg leg) {
        LegReport report = legReports.isEmpty()
                ? null
                : legReports.get(new LegKey(node.trunks().resolveInstance(leg.getInstance()), leg.getLegId()));
        return report != null && (report.hasPhone() || (leg.isUnansweredTarget() && leg.getLastSignalSequence() == 0))
                ? report
                : null;
    }

    /** Returns whether the owner has every key before the gather deadline of {@code leg}. */
    public boolean hasAllDigits(WireLeg leg) {
        return !mayHavePhone(leg) || !mayLackSignals(leg, leg.getGatherDeadlineMicros());
    }

    /** Returns whether the trunk of {@code leg} is known to have its first {@code digitCount} sent digits. */
    boolean hasDeliveredDigits(WireLeg leg, long digitCount) {
        LegReport report = findReport(leg);
        return leg.hasTrunk(Trunks.MANUAL) || digitCount <= (report == null ? 0 : report.deliveredDigitCount());
    }

    /** Ignores the reports since the last recovery, which may have lost a hangup that the trunk counts as confirmed. */
    public long getWatermarkBeforeRecoveryMicros(WireLeg leg) {
        return table.getConfirmedThroughMicros(leg.getInstance(), leg.getLastActivityMicros(), generation - 1);
    }

    /** Returns whether a directive of {@code leg} may have reached its trunk, or the leg needs none. */
    public boolean mayHavePhone(WireLeg leg) {
        return leg.getLastSignalSequence() > 0
                || leg.hasTrunk(Trunks.MANUAL)
                || leg.getLastActivityMicros() <= node.trunks().getContactEndMicros(leg.getInstance());
    }

    public boolean needsSave() {
        return !unsavedLegacyRecords.isEmpty()
                || (node.actionClock().getMonotonicMicros() >= saveAtMicros && !unsavedByInstance.isEmpty());
    }

    /** Returns the records for the next entry, with which an estimate survives a restart of every node. */
    public List<TrunkProgress> takeUnsavedRecords() {
        List<TrunkProgress> records = Stream.concat(unsavedLegacyRecords.stream(), unsavedByInstance.values().stream())
                .toList();
        unsavedLegacyRecords = List.of();
        unsavedByInstance.clear();
        saveAtMicros = node.getMonotonicMicros() + SAVE_INTERVAL_MICROS;
        return records;
    }

    private record LegKey(InstanceKey instance, String legId) {}

    private record LegReport(boolean hasPhone, long deliveredDigitCount, long watermarkMicros, long expiresAtMicros) {}

    private record NextSignal(long epoch, long signalSequence, long timeMicros, boolean hangup, long expiresAtMicros) {}
}
