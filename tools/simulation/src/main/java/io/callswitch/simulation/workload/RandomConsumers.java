package io.callswitch.simulation.workload;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.feed.Partitioning;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.proto.Event;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.client.PartitionedApplication;
import io.callswitch.simulation.client.SimulatedConsumer;
import io.callswitch.simulation.cluster.SimulatedCluster;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Adds consumers with random filters, makes them stall, disconnect and seek, and queries the gateways. */
public final class RandomConsumers {
    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final RandomGenerator random;
    private final GatewayQueries queries;
    private final int maxConsumerCount;
    private final List<SimulatedConsumer> consumers = new ArrayList<>();
    private final List<PartitionedApplication> applications = new ArrayList<>();
    private boolean stopped;

    public RandomConsumers(SimulatedCluster cluster, ClientNetwork network) {
        this.cluster = cluster;
        this.network = network;
        this.random = cluster.getRandom();
        this.queries = new GatewayQueries(cluster, network);
        this.maxConsumerCount = random.nextInt(2, 7);
        addConsumer(Filter.getDefaultInstance());
        cluster.getSimulation().schedule(0, this::runAction);
    }

    /** Stops disturbing the consumers, which keep consuming. */
    public void stop() {
        stopped = true;
    }

    private void runAction() {
        if (stopped) {
            return;
        }
        cluster.getSimulation().schedule(random.nextLong(SECOND_MICROS / 2), this::runAction);
        List<Event> events = cluster.getHistory().getEvents();
        if (events.isEmpty()) {
            return;
        }
        SimulatedConsumer consumer = cluster.pickRandom(consumers);
        switch (random.nextInt(12)) {
            case 0, 1 -> consumer.disconnect();
            case 2 -> consumer.stallReading(random.nextLong(4 * SECOND_MICROS));
            case 3 -> consumer.seekTo(cluster.getHistory().getStartOffset() + random.nextLong(events.size() + 1L));
            case 4, 5 -> queries.verifySnapshot();
            case 8, 9 -> {
                if (applications.size() < 2 && (applications.isEmpty() || random.nextInt(4) == 0)) {
                    addApplication(
                            random.nextBoolean()
                                    ? Filter.getDefaultInstance()
                                    : drawFilter(cluster.pickRandom(events)));
                } else {
                    cluster.pickRandom(applications).disturbInstance();
                }
            }
            case 6, 7 -> queries.verifyJournal(cluster.pickRandom(events).getCallId());
            default -> {
                if (consumers.size() < maxConsumerCount) {
                    addConsumer(drawFilter(cluster.pickRandom(events)));
                }
            }
        }
    }

    private Filter drawFilter(Event example) {
        Filter.Builder filter = Filter.newBuilder();
        for (int fieldCount = random.nextInt(1, 3); fieldCount > 0; fieldCount--) {
            switch (random.nextInt(5)) {
                case 0 -> filter.clearTypes().addAllTypes(List.of("call.created", "call.joined", "leg.hangup"));
                case 1 -> filter.clearAgentIds().addAgentIds(cluster.pickRandom(RandomCommands.AGENT_IDS));
                case 2 -> filter.clearQueues().addQueues(cluster.pickRandom(RandomCommands.QUEUES));
                case 3 -> filter.clearCallIds().addCallIds(example.getCallId());
                default -> filter.clearInteractionIds().addInteractionIds(example.getInteractionId());
            }
        }
        return filter.build();
    }

    private Filter addTenant(Filter filter) {
        return filter.toBuilder().setTenant(queries.drawTenant()).build();
    }

    private void addApplication(Filter filter) {
        String name = "application-" + (applications.size() + 1);
        var partitioning = new Partitioning(random.nextInt(2, 5), /* causal= */ random.nextInt(4) > 0);
        cluster.addTrace("add " + name + " with " + partitioning);
        applications.add(new PartitionedApplication(cluster, network, name, addTenant(filter), partitioning));
    }

    private void addConsumer(Filter filter) {
        String name = "consumer-" + (consumers.size() + 1);
        SimulatedConsumer.Mode mode = cluster.pickRandom(List.of(SimulatedConsumer.Mode.values()));
        cluster.addTrace("add " + name + " with " + mode);
        consumers.add(new SimulatedConsumer(cluster, network, name, addTenant(filter), mode));
    }
}
