package io.callswitch.feed.subscription;

import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;

/**
 * A cumulative acknowledgment that names its subscription only by the consumer epoch. Every replica applies one for each stream
 * and second, so it is four numbers in a batch instead of an {@link Operation}.
 *
 * <p><b>It moves the right cursor.</b> One counter issues the epochs of all subscriptions, so an epoch belongs to one of them for good. The
 * gateway uses this form only if its replica shows that the client's subscription has the epoch.
 *
 * <p><b>Its order is valid.</b> A batch applies these before its operations. No request of a batch is answered before all of them were
 * submitted, so any order among them is linearizable.
 */
public record CompactAcknowledgment(long consumerEpoch, long throughOffset, long unmatchedEventCount, long wallMicros) {
    private static final int VALUE_COUNT = 4;

    public static int countInBatch(OperationBatch batch) {
        return batch.getCompactAcknowledgmentsCount() / VALUE_COUNT;
    }

    public static CompactAcknowledgment readFromBatch(OperationBatch batch, int index) {
        int start = index * VALUE_COUNT;
        return new CompactAcknowledgment(
                batch.getCompactAcknowledgments(start),
                batch.getCompactAcknowledgments(start + 1),
                batch.getCompactAcknowledgments(start + 2),
                batch.getCompactAcknowledgments(start + 3));
    }

    static void addToBatch(OperationBatch.Builder batch, Operation.Acknowledge acknowledgment) {
        batch.addCompactAcknowledgments(acknowledgment.getConsumerEpoch())
                .addCompactAcknowledgments(acknowledgment.getThroughOffset())
                .addCompactAcknowledgments(acknowledgment.getUnmatchedEventCount())
                .addCompactAcknowledgments(acknowledgment.getWallMicros());
    }
}
