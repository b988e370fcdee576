package io.callswitch.simulation.client;

import io.callswitch.checker.SubscriptionPartition;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.Filter;
import io.callswitch.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;

/** Instances that share a partitioned subscription from the start of the feed, and are frozen, killed and replaced. */
public final class PartitionedApplication {
    private static final long MAX_FREEZE_MICROS = 2 * Subscriptions.SESSION_TIMEOUT_MICROS;

    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final String name;
    private final Filter filter;
    private final Partitioning partitioning;
    private final List<PartitionConsumer.Store> stores = new ArrayList<>();
    private final List<List<PartitionConsumer>> instances = new ArrayList<>();

    private int subscriptionCount;
    private int instanceCount;

    public PartitionedApplication(
            SimulatedCluster cluster, ClientNetwork network, String name, Filter filter, Partitioning partitioning) {
        this.cluster = cluster;
        this.network = network;
        this.name = name;
        this.filter = filter;
        this.partitioning = partitioning;
        createSubscription();
    }

    /** Freezes a random instance, resets its connections, or replaces it by a new one. */
    public void disturbInstance() {
        if (instances.isEmpty()) {
            return;
        }
        int index = cluster.getRandom().nextInt(instances.size());
        int choice = cluster.getRandom().nextInt(4);
        if (choice == 0) {
            instances.get(index).forEach(PartitionConsumer::resetConnection);
        } else if (choice == 1) {
            long untilMicros =
                    cluster.getSimulation().getNowMicros() + cluster.getRandom().nextLong(MAX_FREEZE_MICROS);
            instances.get(index).forEach(consumer -> consumer.freezeUntil(untilMicros));
        } else {
            instances.remove(index).forEach(PartitionConsumer::kill);
            startInstance();
        }
    }

    /** Each attempt has a new name, so that all partitions start at the offset in its response. */
    private void createSubscription() {
        if (!stores.isEmpty()) {
            return;
        }
        cluster.getSimulation().schedule(SimulatedConsumer.IDLE_TIMEOUT_MICROS, this::createSubscription);
        new ConsumerSubscription(cluster, network, createKey()).deleteSubscription();
        int number = ++subscriptionCount;
        new ConsumerSubscription(cluster, network, createKey()).createAtEarliest(filter, partitioning, created -> {
            if (number == subscriptionCount) {
                startConsuming(created);
            }
        });
    }

    private SubscriptionKey createKey() {
        return new SubscriptionKey(SimulatedConsumer.getApplication(filter), name + "-" + subscriptionCount);
    }

    private void startConsuming(Subscription created) {
        boolean delaysCalls = partitioning.causal() && cluster.getRandom().nextBoolean();
        for (int index = 0; index < partitioning.count(); index++) {
            var partition =
                    new SubscriptionPartition(created.key().name(), index, partitioning.count(), partitioning.causal());
            stores.add(new PartitionConsumer.Store(
                    new ConsumerSubscription(cluster, network, created.key().withPartition(index)),
                    cluster.getChecker()
                            .addPartition(
                                    partition,
                                    SimulatedConsumer.toCheckedFilter(cluster, filter),
                                    created.ackedOffset()),
                    delaysCalls));
        }
        for (int count = cluster.getRandom().nextInt(1, 4); count > 0; count--) {
            startInstance();
        }
    }

    private void startInstance() {
        String instanceId = name + "/" + ++instanceCount;
        instances.add(stores.stream()
                .map(store -> new PartitionConsumer(cluster, network, store, instanceId, this::restartAfterExpiry))
                .toList());
    }

    private void restartAfterExpiry() {
        instances.forEach(instance -> instance.forEach(PartitionConsumer::kill));
        instances.clear();
        for (PartitionConsumer.Store store : stores) {
            store.recorder.recordDeparture();
            store.subscription.ignorePendingResponses();
        }
        stores.clear();
        createSubscription();
    }
}
