package io.callswitch.client.consumer;

import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;

/**
 * What a stream asks for when it connects.
 *
 * @param partition {@link #NO_PARTITION} unless the subscription is known to be partitioned
 * @param shared whether the stream waits for its partition, and releases it to other instances
 * @param attemptCount the connections of all streams with this {@code instanceId}
 * @param hasConnected whether a gateway has accepted one of them
 */
record Assignment(
        int partition, boolean shared, String instanceId, AtomicLong attemptCount, AtomicBoolean hasConnected) {
    static final int NO_PARTITION = -1;

    Assignment sharePartition(int index) {
        return new Assignment(index, /* shared= */ true, instanceId, attemptCount, hasConnected);
    }

    void addQueryParameters(QueryStringEncoder query, boolean holdsPartition) {
        query.addParam("instance_id", instanceId);
        query.addParam("attempt", Long.toString(attemptCount.incrementAndGet()));
        if (partition != NO_PARTITION) {
            query.addParam("partition", Integer.toString(partition));
        }
        if (shared) {
            query.addParam("balance", "true");
            query.addParam("standby", Boolean.toString(!holdsPartition));
        }
    }
}
