package io.callswitch.shard.owner.signal;

import io.callswitch.calls.WireLeg;
import io.callswitch.calls.hangup.EndTime;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.shard.owner.SwitchContext;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;
import org.jspecify.annotations.Nullable;

/** Whether a leg may have a signal of any type that occurred before a given time, and that the owner has not applied. */
public final class SignalProgress {
    private static final long RECORD_LIFETIME_MICROS = 2_000_000;

    /** How long after an outage the clients of the manual trunk have to retry their signals. */
    private static final long RETRY_PERIOD_MICROS = 3_000_000;

    /** Exceeds the duration of a handoff, during which no request fails. */
    private static final long MIN_OUTAGE_MICROS = 300_000;

    /** A shorter stall of the owner, as for a garbage collection, delays requests without failing them. */
    private static final long MAX_STALL_MICROS = 1_000_000;

    private final SwitchContext node;
    private final Map<String, Long> confirmedThroughMicrosByTrunk = new HashMap<>();

    /** All three are in the order of their expiry. */
    private final SequencedMap<String, LegRecord> reportsByLeg = new LinkedHashMap<>();

    private final SequencedMap<String, LegRecord> nextSignalsByLeg = new LinkedHashMap<>();

    /** The {@code timeMicros} of each record is the signal's age at its receipt. */
    private final SequencedMap<String, LegRecord> skippedSignalAgesByLeg = new LinkedHashMap<>();

    private long lastTickMicros;

    /** The monotonic time since which the owner has served without an interruption. */
    private long servingSinceMicros;

    /** A manual signal from before this monotonic time has had an uninterrupted retry period, which no later outage repeats. */
    private long retriedThroughMicros = Long.MIN_VALUE;

    private long lastServingTickMicros;

    /** The monotonic time at which the last failover, or stall of over {@link #MAX_STALL_MICROS}, ended. */
    private long outageEndMicros;

    public SignalProgress(SwitchContext node, boolean followsHandoff) {
        this.node = node;
        lastTickMicros = node.getMonotonicMicros();
        servingSinceMicros = lastTickMicros;
        lastServingTickMicros = lastTickMicros;
        outageEndMicros = lastTickMicros - (followsHandoff ? 2 * RETRY_PERIOD_MICROS : 0);
    }

    /** Runs once a tick. */
    public void checkTimeouts(long nowMicros, boolean serving) {
        if (!serving || wasPaused(nowMicros)) {
            servingSinceMicros = nowMicros;
        }
        if (isStalled(nowMicros)) {
            outageEndMicros = nowMicros;
        }
        if (serving) {
            lastServingTickMicros = nowMicros;
        }
        // A timer that fires before the next tick can stall the owner, so the period counts as complete one tick early.
        long retryStartMicros = nowMicros + node.settings().tickMicros() - RETRY_PERIOD_MICROS;
        if (retryStartMicros >= servingSinceMicros) {
            retriedThroughMicros = retryStartMicros;
        }
        lastTickMicros = nowMicros;
        removeExpiredRecords(reportsByLeg, nowMicros);
        removeExpiredRecords(nextSignalsByLeg, nowMicros);
        removeExpiredRecords(skippedSignalAgesByLeg, nowMicros);
    }

    /** A trunk of release 0.2.0 reports no {@code any_signal} age, so the other ages are lower bounds. */
    public void recordReport(String trunk, ProgressReport report) {
        long requestMicros = report.getRequest().getTimeMicros();
        confirmedThroughMicrosByTrunk.put(
                trunk, requestMicros - Math.max(report.getSignalAgeMicros(), report.getAnySignalAgeMicros()));
        for (String legId : report.getRequest().getLegIdsList()) {
            long ageMicros = Math.max(
                    report.getAnySignalAgeMicrosByLegOrDefault(legId, 0),
                    Math.max(
                            report.getSignalAgeMicrosByLegOrDefault(legId, 0),
                            report.getDigitAgeMicrosByLegOrDefault(legId, 0)));
            reportsByLeg.putLast(legId, createRecord(0, requestMicros - ageMicros, /* hangup= */ false));
        }
    }

    /** Records that the next signal of {@code leg} occurred at {@code timeMicros}, and has arrived but waits or was refused. */
    void recordNextSignal(WireLeg leg, long timeMicros, boolean hangup) {
        nextSignalsByLeg.putLast(leg.getLegId(), createRecord(leg.getLastSignalSequence() + 1, timeMicros, hangup));
    }

    /** Records that the next signal of {@code leg}, which is dated {@code timeMicros}, has no event. */
    void recordSkippedSignal(WireLeg leg, long timeMicros) {
        long ageMicros = node.actionClock().getWallMicros() - timeMicros;
        LegRecord previous = findRecord(skippedSignalAgesByLeg, leg);
        long maxAgeMicros = previous == null ? ageMicros : Math.max(ageMicros, previous.timeMicros());
        skippedSignalAgesByLeg.putLast(leg.getLegId(), createRecord(0, maxAgeMicros, /* hangup= */ false));
    }

    /** Returns the time of the next signal of {@code leg}, or 0 if that has not arrived. */
    long getNextSignalMicros(WireLeg leg) {
        LegRecord next = findNextSignal(leg);
        return next == null ? 0 : next.timeMicros();
    }

    public boolean hasPendingHangup(WireLeg leg, long timeMicros) {
        LegRecord next = findNextSignal(leg);
        return next != null && next.hangup() && next.timeMicros() < timeMicros;
    }

    /** The manual trunk sends no reports, so only an outage of the owner after {@code signalMicros} or a client's backlog shows a delay. */
    public boolean mayHaveOvertaken(WireLeg leg, long signalMicros, long commandMicros) {
        long latestReportMicros = node.actionClock().getWallMicros() - EndTime.MAX_UNCONFIRMED_MICROS;
        return leg.hasTrunk(Trunks.MANUAL)
                ? precedesService(signalMicros) || findNextSignal(leg) != null || followsBacklog(leg, signalMicros)
                : mayLackSignals(leg, Math.min(commandMicros, latestReportMicros));
    }

    /**
     * The periodic reports cannot cover the last {@link EndTime#MAX_UNCONFIRMED_MICROS}. That interval needs a report on the
     * leg only if a signal in it could change more than a duration: an answer, or a digit of a gather.
     */
    public boolean mayLackSignals(WireLeg leg, long timeMicros) {
        // Unlike two reports, two signals' own times cannot both be the later one, so two hangups never wait for each
        // other.
        long nextSignalMicros = getNextSignalMicros(leg);
        if (nextSignalMicros != 0) {
            return nextSignalMicros < timeMicros;
        }
        long ageMicros = node.actionClock().getWallMicros() - timeMicros;
        if (leg.hasTrunk(Trunks.MANUAL)) {
            return getServingMicros() < RETRY_PERIOD_MICROS
                    && precedesService(timeMicros)
                    && node.actionClock().getMonotonicMicros() - ageMicros > retriedThroughMicros;
        }
        long toleranceMicros =
                leg.isAnswered() && !leg.hasGather() ? Math.max(0, EndTime.MAX_UNCONFIRMED_MICROS - ageMicros) : 0;
        LegRecord report = findRecord(reportsByLeg, leg);
        long confirmedThroughMicros = Math.max(
                Math.max(leg.getLastActivityMicros(), report == null ? 0 : report.timeMicros()),
                confirmedThroughMicrosByTrunk.getOrDefault(leg.getTrunk(), 0L));
        return confirmedThroughMicros < timeMicros - toleranceMicros;
    }

    /** Returns whether {@code leg} is on the manual trunk, and existed in an outage whose retry period has not ended. */
    boolean isInRetryPeriod(WireLeg leg) {
        long nowMicros = node.actionClock().getMonotonicMicros();
        long elapsedMicros = isStalled(nowMicros) ? 0 : nowMicros - outageEndMicros;
        return elapsedMicros < RETRY_PERIOD_MICROS
                && leg.hasTrunk(Trunks.MANUAL)
                && node.actionClock().getWallMicros() - leg.getCreatedAtMicros() > elapsedMicros + MIN_OUTAGE_MICROS;
    }

    private boolean isStalled(long nowMicros) {
        return nowMicros - lastServingTickMicros > node.settings().tickMicros() + MAX_STALL_MICROS;
    }

    private @Nullable LegRecord findNextSignal(WireLeg leg) {
        LegRecord next = findRecord(nextSignalsByLeg, leg);
        return next != null && next.signalSequence() == leg.getLastSignalSequence() + 1 ? next : null;
    }

    /** A slow clock gives all prompt signals the same age, so an older one shows that the client is sending a backlog. */
    private boolean followsBacklog(WireLeg leg, long signalMicros) {
        LegRecord skipped = findRecord(skippedSignalAgesByLeg, leg);
        return skipped != null
                && skipped.timeMicros() > node.actionClock().getWallMicros() - signalMicros + MIN_OUTAGE_MICROS;
    }

    private boolean precedesService(long timeMicros) {
        return node.actionClock().getWallMicros() - timeMicros > getServingMicros() + MIN_OUTAGE_MICROS;
    }

    public long getServingMicros() {
        long nowMicros = node.actionClock().getMonotonicMicros();
        return wasPaused(nowMicros) ? 0 : nowMicros - servingSinceMicros;
    }

    private boolean wasPaused(long nowMicros) {
        return nowMicros - lastTickMicros > node.settings().tickMicros() + MIN_OUTAGE_MICROS;
    }

    private LegRecord createRecord(long signalSequence, long timeMicros, boolean hangup) {
        return new LegRecord(signalSequence, timeMicros, hangup, lastTickMicros + RECORD_LIFETIME_MICROS);
    }

    private static @Nullable LegRecord findRecord(Map<String, LegRecord> records, WireLeg leg) {
        return records.isEmpty() ? null : records.get(leg.getLegId());
    }

    private static void removeExpiredRecords(SequencedMap<String, LegRecord> records, long nowMicros) {
        while (!records.isEmpty() && records.firstEntry().getValue().expiresAtMicros() <= nowMicros) {
            records.pollFirstEntry();
        }
    }

    private record LegRecord(long signalSequence, long timeMicros, boolean hangup, long expiresAtMicros) {}
}
