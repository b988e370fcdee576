package io.callswitch.shard.state;

import io.callswitch.shard.proto.StoredConference;
import io.callswitch.shard.routing.ShardRequest;
import it.unimi.dsi.fastutil.longs.LongArrayList;

/**
 * A conference id, which is its own request-id scope. It can outlive any number of calls, so its outcomes expire. Each leaves
 * the time or the key of its id behind, which keeps the command from running again.
 */
public final class Conference {
    /** The size of the latest outcomes, which never expire. */
    private static final int RETAINED_BYTES = 64 << 10;

    /** An expiry copies the log, so it waits until the oldest outcome is overdue by its lifetime divided by this. */
    private static final int EXPIRY_DELAY_DIVISOR = 16;

    private final long number;
    private final DroppedIds expiredIds;
    private ExpiredKeys expiredKeys;
    private long callNumber;
    private OutcomeLog outcomes;

    /** As in {@link MemoryUsage}. */
    private long attribution;

    Conference(long number) {
        this(StoredConference.newBuilder().setNumber(number).build());
    }

    Conference(StoredConference stored) {
        number = stored.getNumber();
        expiredIds = DroppedIds.decodeRanges(stored.getExpiredIdsList());
        expiredKeys = new ExpiredKeys(stored.getExpiredKeys());
        callNumber = stored.getCallNumber();
        outcomes = OutcomeLog.decodeLog(stored.getOutcomes());
        attribution = stored.getAttribution();
    }

    /** Returns the number of the newest call that has the id. */
    public long getCallNumber() {
        return callNumber;
    }

    public OutcomeLog getOutcomes() {
        return outcomes;
    }

    /** Returns whether {@code request}, whose outcome is not stored, may have run on this conference. */
    public boolean mayHaveExpired(ShardRequest request, long clockMicros) {
        return expiredKeys.containsKey(request.getKey())
                || expiredIds.coversId(request, /* includesConferences= */ true, clockMicros);
    }

    /** Returns whether {@link #mayHaveExpired} can miss an id that is no UUIDv7. */
    public boolean omitsExpiredKeys() {
        return expiredKeys.isFull();
    }

    /** Counts the keys twice, for their copy in an encoded snapshot. */
    long estimateMemoryBytes() {
        return outcomes.estimateMemoryBytes() + 2L * expiredKeys.encoded().size();
    }

    long getNumber() {
        return number;
    }

    int getApplicationKey() {
        return MemoryUsage.getApplicationKey(attribution);
    }

    void setCallNumber(long newCallNumber) {
        callNumber = newCallNumber;
    }

    void addOutcome(int applicationKey, Outcome outcome) {
        int previousBytes = outcomes.getSizeBytes();
        outcomes = outcomes.appendOutcome(outcome);
        attribution =
                MemoryUsage.updateAttribution(attribution, applicationKey, outcomes.getSizeBytes() - previousBytes);
    }

    void expireOutcomes(ShardClock clock, boolean keepsKeys) {
        long delayMicros = clock.getLifetimes().getOutcomeMicros() / EXPIRY_DELAY_DIVISOR;
        if (outcomes.getSizeBytes() > 2 * RETAINED_BYTES
                && isExpired(outcomes.getOldestOutcome(), clock, delayMicros)) {
            var untimedKeys = new LongArrayList();
            outcomes = outcomes.dropOldestOutcomes(outcome -> isExpired(outcome, clock, 0), RETAINED_BYTES, outcome -> {
                expiredIds.addOutcome(outcome);
                if (keepsKeys && outcome.idGroup() == 0) {
                    untimedKeys.add(outcome.key());
                }
            });
            expiredKeys = expiredKeys.withKeys(untimedKeys);
        }
    }

    /** Later changes do not affect the result. */
    StoredConference captureState() {
        return StoredConference.newBuilder()
                .setNumber(number)
                .setCallNumber(callNumber)
                .setOutcomes(outcomes.encodeLog())
                .setAttribution(attribution)
                .addAllExpiredIds(expiredIds.encodeRanges())
                .setExpiredKeys(expiredKeys.encoded())
                .build();
    }

    private static boolean isExpired(Outcome outcome, ShardClock clock, long delayMicros) {
        // The stored time is rounded up, so a recent one would look as if it preceded a backward step.
        long startMicros = clock.getRetentionStartMicros((outcome.timeSeconds() - 1) * 1_000_000) + 1_000_000;
        return startMicros <= clock.getOutcomeCutoffMicros(clock.getClockMicros() - delayMicros);
    }
}
