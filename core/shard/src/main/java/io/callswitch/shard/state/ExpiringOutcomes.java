package io.callswitch.shard.state;

import com.google.protobuf.ByteString;
import io.callswitch.shard.proto.DroppedIdRange;
import io.callswitch.shard.routing.ShardRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.util.List;

/**
 * The outcomes of a request-id scope that can outlive any number of calls, so that they have to expire. Each leaves the time or the
 * key of its id behind, which keeps the command from running again.
 */
public final class ExpiringOutcomes {
    /** The size of the latest outcomes, which never expire. */
    private static final int RETAINED_BYTES = 64 << 10;

    /** An expiry copies the log, so it waits until the oldest outcome is overdue by its lifetime divided by this. */
    private static final int EXPIRY_DELAY_DIVISOR = 16;

    private final DroppedIds expiredIds;
    private ExpiredKeys expiredKeys;
    private OutcomeLog log;

    ExpiringOutcomes(OutcomeLog log, List<DroppedIdRange> expiredIds, ByteString expiredKeys) {
        this.log = log;
        this.expiredIds = DroppedIds.decodeRanges(expiredIds);
        this.expiredKeys = new ExpiredKeys(expiredKeys);
    }

    public OutcomeLog getLog() {
        return log;
    }

    /** Returns whether {@code request}, whose outcome is not stored, may have run in this scope. */
    public boolean mayHaveExpired(ShardRequest request, long clockMicros) {
        return expiredKeys.containsKey(request.getKey())
                || expiredIds.coversId(request, /* includesConferences= */ true, clockMicros);
    }

    /** Returns whether {@link #mayHaveExpired} can miss an id that is no UUIDv7. */
    public boolean omitsExpiredKeys() {
        return expiredKeys.isFull();
    }

    /** Returns whether {@link #expireOutcomes} would remove any. */
    public boolean hasOverdueOutcomes(ShardClock clock) {
        long delayMicros = clock.getLifetimes().getOutcomeMicros() / EXPIRY_DELAY_DIVISOR;
        return log.getSizeBytes() > 2 * RETAINED_BYTES && isExpired(log.getOldestOutcome(), clock, delayMicros);
    }

    List<DroppedIdRange> encodeExpiredIds() {
        return expiredIds.encodeRanges();
    }

    ByteString getExpiredKeys() {
        return expiredKeys.encoded();
    }

    /** Counts the keys twice, for their copy in an encoded snapshot. */
    long estimateMemoryBytes() {
        return log.estimateMemoryBytes() + 2L * getExpiredKeys().size();
    }

    void addOutcome(Outcome outcome) {
        log = log.appendOutcome(outcome);
    }

    void addAll(ExpiringOutcomes other) {
        other.log.forEachOutcome(this::addOutcome);
        expiredIds.addAll(other.expiredIds);
        expiredKeys = expiredKeys.withKeys(other.expiredKeys.listKeys());
    }

    void expireOutcomes(ShardClock clock, boolean keepsKeys) {
        if (hasOverdueOutcomes(clock)) {
            var untimedKeys = new LongArrayList();
            log = log.dropOldestOutcomes(outcome -> isExpired(outcome, clock, 0), RETAINED_BYTES, outcome -> {
                expiredIds.addOutcome(outcome);
                if (keepsKeys && outcome.idGroup() == 0) {
                    untimedKeys.add(outcome.key());
                }
            });
            expiredKeys = expiredKeys.withKeys(untimedKeys);
        }
    }

    /** Later changes do not affect the result. */
    ExpiringOutcomes copyOutcomes() {
        return new ExpiringOutcomes(log.copyLog(), encodeExpiredIds(), getExpiredKeys());
    }

    private static boolean isExpired(Outcome outcome, ShardClock clock, long delayMicros) {
        // The stored time is rounded up, so a recent one would look as if it preceded a backward step.
        long startMicros = clock.getRetentionStartMicros((outcome.timeSeconds() - 1) * 1_000_000) + 1_000_000;
        return startMicros <= clock.getOutcomeCutoffMicros(clock.getClockMicros() - delayMicros);
    }
}
