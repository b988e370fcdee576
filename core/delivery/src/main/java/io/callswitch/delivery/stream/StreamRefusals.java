package io.callswitch.delivery.stream;

import io.callswitch.delivery.subscription.SubscriptionFollower;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.subscription.Assignments;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import org.jspecify.annotations.Nullable;

/** The reasons for which a consumer may not take a subscription, or start at its offset. */
public final class StreamRefusals {
    private StreamRefusals() {}

    public static Problem createLostOffsetProblem(long offset) {
        return Problem.createLostOffset(
                "The offset %d has expired: it is of another cluster, or a recovery has lost events around it."
                        .formatted(offset));
    }

    /** The instances that shared several partitions would supersede each other once one is left. */
    static boolean mustShare(StreamRequest.Durable durable, Subscription subscription) {
        return durable.sharesIfAsked()
                && subscription.shared()
                && durable.key().partition() == SubscriptionKey.NO_PARTITION;
    }

    static @Nullable Problem findResumeRefusal(ConsumerIdentity consumer, Subscription subscription) {
        return Assignments.isResumeSuperseded(
                        consumer.instanceId(),
                        consumer.resumedEpoch(),
                        subscription.holder().instanceId(),
                        subscription.consumerEpoch())
                ? new Problem(
                        ErrorCode.CONSUMER_SUPERSEDED,
                        "Another consumer, a seek or a deletion took subscription '%s' from consumer_epoch %d."
                                .formatted(subscription.key().name(), consumer.resumedEpoch()))
                : null;
    }

    static @Nullable Problem findRefusal(StreamRequest.Durable durable, Subscription subscription) {
        Problem invalidKey = subscription.partitioning().validateKey(durable.key());
        ConsumerIdentity consumer = durable.consumer();
        Problem resumeRefusal = findResumeRefusal(consumer, subscription);
        if (resumeRefusal != null) {
            return resumeRefusal;
        }
        if (invalidKey != null) {
            return invalidKey;
        }
        if (mustShare(durable, subscription)) {
            return new Problem(
                    ErrorCode.INVALID_REQUEST,
                    "Subscription '%s' is shared. Connect with partition=0 and standby=true."
                            .formatted(subscription.key().name()));
        }
        if (consumer.balanced()
                && !consumer.standby()
                // If a recovery has lost the resumed connection, the offset may be lost too, and is checked first.
                && consumer.resumedEpoch() <= subscription.consumerEpoch()
                && !consumer.instanceId().equals(subscription.holder().instanceId())) {
            return new Problem(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "instance_id '%s' does not hold this partition. Connect with standby=true."
                            .formatted(consumer.instanceId()));
        }
        return SubscriptionFollower.findExpiry(subscription);
    }
}
