package io.callswitch.shard.state;

import io.callswitch.shard.proto.StoredConference;

/** A conference id, which is its own request-id scope. */
public final class Conference {
    private final long number;
    private final ExpiringOutcomes scope;
    private long callNumber;

    /** As in {@link MemoryUsage}. */
    private long attribution;

    Conference(long number) {
        this(StoredConference.newBuilder().setNumber(number).build());
    }

    Conference(StoredConference stored) {
        number = stored.getNumber();
        scope = new ExpiringOutcomes(
                OutcomeLog.decodeLog(stored.getOutcomes()), stored.getExpiredIdsList(), stored.getExpiredKeys());
        callNumber = stored.getCallNumber();
        attribution = stored.getAttribution();
    }

    /** Returns the number of the newest call that has the id. */
    public long getCallNumber() {
        return callNumber;
    }

    public ExpiringOutcomes getScope() {
        return scope;
    }

    public OutcomeLog getOutcomes() {
        return scope.getLog();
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
        int previousBytes = getOutcomes().getSizeBytes();
        scope.addOutcome(outcome);
        attribution = MemoryUsage.updateAttribution(
                attribution, applicationKey, getOutcomes().getSizeBytes() - previousBytes);
    }

    /** Later changes do not affect the result. */
    StoredConference captureState() {
        return StoredConference.newBuilder()
                .setNumber(number)
                .setCallNumber(callNumber)
                .setOutcomes(getOutcomes().encodeLog())
                .setAttribution(attribution)
                .addAllExpiredIds(scope.encodeExpiredIds())
                .setExpiredKeys(scope.getExpiredKeys())
                .build();
    }
}
