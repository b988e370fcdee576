package io.callswitch.feed.subscription;

import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.SubscriptionState;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;

/** The connected partitions of a {@link SubscriptionTable}, by gateway and consumer epoch. */
public final class ConnectionIndex {
    private final Map<String, Map<Long, SubscriptionKey>> connectionsByGateway = new TreeMap<>();

    public Set<String> getGatewayIds() {
        return Collections.unmodifiableSet(connectionsByGateway.keySet());
    }

    public Map<Long, SubscriptionKey> getConnections(String gatewayId) {
        return Collections.unmodifiableMap(connectionsByGateway.getOrDefault(gatewayId, Map.of()));
    }

    void addSubscription(SubscriptionKey key, SubscriptionState subscription) {
        List<SubscriptionState> partitions = Partitions.listPartitions(subscription);
        for (int index = 0; index < partitions.size(); index++) {
            SubscriptionState partition = partitions.get(index);
            if (partition.hasConnection()) {
                connectionsByGateway
                        .computeIfAbsent(partition.getConnection().getGatewayId(), _ -> new LinkedHashMap<>())
                        .put(partition.getConsumerEpoch(), key.withPartition(index));
            }
        }
    }

    void removeSubscription(SubscriptionState subscription) {
        for (SubscriptionState partition : Partitions.listPartitions(subscription)) {
            connectionsByGateway.computeIfPresent(partition.getConnection().getGatewayId(), (_, connections) -> {
                connections.remove(partition.getConsumerEpoch());
                return connections.isEmpty() ? null : connections;
            });
        }
    }
}
