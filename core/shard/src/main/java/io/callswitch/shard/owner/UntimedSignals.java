package io.callswitch.shard.owner;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.proto.Signal;
import java.util.LinkedHashMap;
import java.util.SequencedMap;

/** How early a client may first have posted a signal that has no {@code occurred_at}. Only masking uses that bound. */
final class UntimedSignals {
    /** How long after the owner's start of service a signal may be a retry, and how old it may then be. */
    private static final long MAX_RETRY_DELAY_MICROS = 10_000_000;

    /** How long before the owner's start of service the previous owner may have run a command ahead of a retry. */
    private static final long MAX_FAILOVER_MICROS = 3_000_000;

    /** A signal that follows a delayed one within this interval may have waited for it in the client. */
    private static final long MAX_BACKLOG_INTERVAL_MICROS = 1_000_000;

    private static final long RECORD_LIFETIME_MICROS = 60_000_000;

    /** In the order of {@code lastReceiptMicros}. */
    private final SequencedMap<String, Backlog> backlogsByLegId = new LinkedHashMap<>();

    /** Records {@code signal}, whether or not it can be applied. The owner has served for {@code servingMicros} without an interruption. */
    void recordReceipt(WireCall call, Signal signal, long nowMicros, long servingMicros) {
        WireLeg leg = signal.getOccurredAtMicros() == 0 ? call.findLeg(signal.getLegId()) : null;
        if (leg == null || signal.getSignalSequence() == 0) {
            return;
        }
        removeExpiredBacklogs(nowMicros);
        boolean mayBeRetry =
                servingMicros < MAX_RETRY_DELAY_MICROS && leg.getCreatedAtMicros() < nowMicros - servingMicros;
        long firstPostMicros =
                nowMicros - (mayBeRetry ? Math.min(MAX_RETRY_DELAY_MICROS, servingMicros + MAX_FAILOVER_MICROS) : 0);
        long maxSequence = signal.getSignalSequence();
        Backlog previous = backlogsByLegId.get(signal.getLegId());
        if (previous != null && previous.isOpen(leg, nowMicros)) {
            firstPostMicros = Math.min(firstPostMicros, previous.firstPostMicros());
            maxSequence = Math.max(maxSequence, previous.maxSequence());
        }
        backlogsByLegId.putLast(signal.getLegId(), new Backlog(maxSequence, firstPostMicros, nowMicros));
    }

    /** Returns whether the last recorded signal of {@code leg} may first have been posted before {@code timeMicros}. */
    boolean mayHaveBeenPostedBefore(WireLeg leg, long timeMicros) {
        Backlog backlog = backlogsByLegId.get(leg.getLegId());
        return backlog != null && backlog.firstPostMicros() < timeMicros;
    }

    private void removeExpiredBacklogs(long nowMicros) {
        while (!backlogsByLegId.isEmpty()
                && nowMicros - backlogsByLegId.firstEntry().getValue().lastReceiptMicros() > RECORD_LIFETIME_MICROS) {
            backlogsByLegId.pollFirstEntry();
        }
    }

    /** A leg's signals up to {@code maxSequence} may have been posted as early as {@code firstPostMicros}. */
    private record Backlog(long maxSequence, long firstPostMicros, long lastReceiptMicros) {
        /** Returns whether a signal of {@code leg} that arrives at {@code nowMicros} belongs to this backlog. */
        boolean isOpen(WireLeg leg, long nowMicros) {
            boolean delayed = lastReceiptMicros - firstPostMicros > MAX_BACKLOG_INTERVAL_MICROS;
            return maxSequence > leg.getLastSignalSequence()
                    || (delayed && nowMicros - lastReceiptMicros < MAX_BACKLOG_INTERVAL_MICROS);
        }
    }
}
