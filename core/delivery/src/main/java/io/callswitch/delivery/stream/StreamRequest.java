package io.callswitch.delivery.stream;

import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.TenantFilters;
import io.callswitch.feed.proto.Filter;
import java.util.OptionalLong;

/**
 * What a consumer asks for when it connects.
 *
 * @param afterOffset the offset to resume after; if empty, the subscription's cursor or the end of the feed
 * @param heartbeatMicros the idle time after which the stream sends a heartbeat
 */
public record StreamRequest(Source source, OptionalLong afterOffset, long heartbeatMicros) {
    public static final long DEFAULT_HEARTBEAT_MICROS = 1_000_000;

    public StreamRequest(Source source, OptionalLong afterOffset) {
        this(source, afterOffset, DEFAULT_HEARTBEAT_MICROS);
    }

    boolean startsAtEarliest() {
        return afterOffset.isEmpty() && source instanceof Ephemeral ephemeral && ephemeral.startEarliest();
    }

    /** Where a stream's filter comes from. */
    public sealed interface Source {
        /** Returns the application whose limits the stream counts against. */
        String application();
    }

    /**
     * A stream with no stored cursor.
     *
     * @param startEarliest whether a request with no offset starts at the oldest retained event instead of the end
     */
    public record Ephemeral(String application, Filter filter, boolean startEarliest) implements Source {
        public Ephemeral {
            filter = TenantFilters.restrictFilter(application, filter);
        }

        public Ephemeral(Filter filter) {
            this("", filter, /* startEarliest= */ false);
        }
    }

    /**
     * The stream of a subscription's partition.
     *
     * @param clientBarriers whether the consumer can delay the calls that wait for another partition, so that the stream need not
     * @param sharesIfAsked whether the consumer connects again as a standby of each partition if it is refused for naming none
     */
    public record Durable(SubscriptionKey key, ConsumerIdentity consumer, boolean clientBarriers, boolean sharesIfAsked)
            implements Source {
        public Durable(SubscriptionKey key, ConsumerIdentity consumer, boolean clientBarriers) {
            this(key, consumer, clientBarriers, /* sharesIfAsked= */ false);
        }

        public Durable(SubscriptionKey key, ConsumerIdentity consumer) {
            this(key, consumer, /* clientBarriers= */ false);
        }

        public Durable(SubscriptionKey key, String instanceId, long attempt) {
            this(key, new ConsumerIdentity(instanceId, attempt));
        }

        @Override
        public String application() {
            return key.application();
        }
    }
}
