package io.callswitch.shard.owner.signal;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.calls.command.Digits;
import io.callswitch.protocol.proto.Signal;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import java.util.Set;

/** How early a client may first have posted a signal that has no {@code occurred_at}. Only masking uses that bound. */
public final class UntimedSignals {
    /** How long after the owner's start of service a signal may be a retry, and how old it may then be. */
    private static final long MAX_RETRY_DELAY_MICROS = 10_000_000;

    /** How long before the owner's start of service the previous owner may have run a command ahead of a retry. */
    private static final long MAX_FAILOVER_MICROS = 3_000_000;

    /** A signal that follows a delayed one within this interval may have waited for it in the client. */
    private static final long MAX_BACKLOG_INTERVAL_MICROS = 1_000_000;

    /** A start of service later than this after a handoff follows an outage. */
    private static final long MAX_HANDOFF_MICROS = 300_000;

    private static final long RECORD_LIFETIME_MICROS = 60_000_000;

    /** In the order of {@code lastReceiptMicros}. */
    private final SequencedMap<String, Backlog> backlogsByLegId = new LinkedHashMap<>();

    /** The legs whose masking began after the handoff, so that it delayed none of their masked input. */
    private final Set<String> legIdsMaskedAfterHandoff = new HashSet<>();

    private final long handoffMicros;

    /** {@code handoffMicros} is when the owner received its shard by a handoff, or 0 after a failover. */
    public UntimedSignals(long handoffMicros) {
        this.handoffMicros = handoffMicros;
    }

    /** Records that a sensitive gather is about to start on the leg {@code legId} of {@code call}. */
    public void recordSensitiveGather(WireCall call, String legId, long nowMicros, long servingMicros) {
        WireLeg leg = call.findLeg(legId);
        if (leg == null
                || !isHandoffTime(nowMicros - servingMicros)
                || servingMicros >= 2 * MAX_RETRY_DELAY_MICROS
                || Digits.wasMaskedSince(leg, handoffMicros - MAX_FAILOVER_MICROS)) {
            return;
        }
        legIdsMaskedAfterHandoff.add(legId);
        Backlog backlog = backlogsByLegId.get(legId);
        if (backlog != null && backlog.maxSequence() <= leg.getLastSignalSequence()) {
            backlogsByLegId.remove(legId);
        }
    }

    /** Records {@code signal}, whether or not it can be applied. The owner has served for {@code servingMicros} without an interruption. */
    public void recordReceipt(WireCall call, Signal signal, long nowMicros, long servingMicros) {
        WireLeg leg = signal.getOccurredAtMicros() == 0 ? call.findLeg(signal.getLegId()) : null;
        if (leg == null || signal.getSignalSequence() == 0) {
            return;
        }
        removeExpiredBacklogs(nowMicros);
        if (servingMicros >= MAX_RETRY_DELAY_MICROS || !isHandoffTime(nowMicros - servingMicros)) {
            legIdsMaskedAfterHandoff.clear();
        }
        boolean mayBeRetry = !legIdsMaskedAfterHandoff.contains(signal.getLegId())
                && servingMicros < MAX_RETRY_DELAY_MICROS
                && leg.getCreatedAtMicros() < nowMicros - servingMicros;
        long firstPostMicros =
                nowMicros - (mayBeRetry ? Math.min(MAX_RETRY_DELAY_MICROS, servingMicros + MAX_FAILOVER_MICROS) : 0);
        long maxSequence = signal.getSignalSequence();
        long expiryMicros = nowMicros + MAX_RETRY_DELAY_MICROS;
        Backlog previous = backlogsByLegId.get(signal.getLegId());
        if (previous != null && previous.isOpen(leg, nowMicros)) {
            firstPostMicros = Math.min(firstPostMicros, previous.firstPostMicros());
            maxSequence = Math.max(maxSequence, previous.maxSequence());
            if (!mayBeRetry && previous.maxSequence() <= leg.getLastSignalSequence()) {
                expiryMicros = previous.expiryMicros();
            }
        }
        backlogsByLegId.putLast(signal.getLegId(), new Backlog(maxSequence, firstPostMicros, nowMicros, expiryMicros));
    }

    /** Returns whether the last recorded signal of {@code leg} may first have been posted before {@code timeMicros}. */
    public boolean mayHaveBeenPostedBefore(WireLeg leg, long timeMicros) {
        Backlog backlog = backlogsByLegId.get(leg.getLegId());
        return backlog != null && backlog.firstPostMicros() < timeMicros;
    }

    private boolean isHandoffTime(long serviceStartMicros) {
        return Math.abs(serviceStartMicros - handoffMicros) < MAX_HANDOFF_MICROS;
    }

    private void removeExpiredBacklogs(long nowMicros) {
        while (!backlogsByLegId.isEmpty()
                && nowMicros - backlogsByLegId.firstEntry().getValue().lastReceiptMicros() > RECORD_LIFETIME_MICROS) {
            backlogsByLegId.pollFirstEntry();
        }
    }

    /** A leg's signals up to {@code maxSequence} may have been posted as early as {@code firstPostMicros}. */
    private record Backlog(long maxSequence, long firstPostMicros, long lastReceiptMicros, long expiryMicros) {
        /** Returns whether a signal of {@code leg} that arrives at {@code nowMicros} belongs to this backlog. */
        boolean isOpen(WireLeg leg, long nowMicros) {
            boolean delayed = lastReceiptMicros - firstPostMicros > MAX_BACKLOG_INTERVAL_MICROS;
            return maxSequence > leg.getLastSignalSequence()
                    || (delayed
                            && nowMicros < expiryMicros
                            && nowMicros - lastReceiptMicros < MAX_BACKLOG_INTERVAL_MICROS);
        }
    }
}
