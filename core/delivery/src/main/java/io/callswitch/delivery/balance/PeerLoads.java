package io.callswitch.delivery.balance;

import io.callswitch.delivery.proto.GatewayLoad;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.Environment;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Exchanges the load of this gateway with the others, and knows which of them can take streams. Runs on the core thread. */
final class PeerLoads {
    private static final Channel<GatewayLoad> CHANNEL = new Channel<>(Channel.Id.STREAM_BALANCE, GatewayLoad.parser());
    private static final long LIFETIME_MICROS = 5 * StreamBalancer.TICK_MICROS / 2;

    private static final int ACCEPTING_TO_SATURATED_RATIO = 3;

    private final Environment environment;
    private final ClusterView cluster;
    private final Map<String, ReceivedLoad> loadsByNodeId = new TreeMap<>();

    private record ReceivedLoad(GatewayLoad load, long expiryMicros) {}

    /** {@code onReport} runs after each received report. */
    PeerLoads(Environment environment, ClusterView cluster, Runnable onReport) {
        this.environment = environment;
        this.cluster = cluster;
        environment.network().registerReceiver(CHANNEL, (senderId, load) -> {
            loadsByNodeId.put(
                    senderId, new ReceivedLoad(load, environment.scheduler().getMonotonicMicros() + LIFETIME_MICROS));
            onReport.run();
        });
    }

    void removeExpiredLoads() {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        loadsByNodeId.values().removeIf(received -> received.expiryMicros() <= nowMicros);
    }

    /** Healthy gateways with little load exchange nothing. */
    void reportLoad(GatewayLoad load) {
        if (isSignificant(load)
                || countLoads(PeerLoads::isSignificant) > 0
                || cluster.getNodes().stream().anyMatch(node -> cluster.getHealth(node.getId()) != Health.HEALTHY)) {
            streamPeerIds().forEach(nodeId -> environment.network().send(nodeId, CHANNEL, load));
        }
    }

    /** Returns whether so many of the other gateways are saturated that a stream which is closed with no target would often reach one. */
    boolean areManySaturated() {
        return ACCEPTING_TO_SATURATED_RATIO * countSaturated() > countLoads(GatewayLoad::getAcceptsStreams);
    }

    long countSaturated() {
        return countLoads(GatewayLoad::getSaturated);
    }

    private long countLoads(Predicate<GatewayLoad> condition) {
        return loadsByNodeId.values().stream()
                .map(ReceivedLoad::load)
                .filter(condition)
                .count();
    }

    /** Returns the cost of each gateway that accepts streams. A {@code distant} one would delay a stream's events, and carry them over a long link once more. */
    Map<String, Long> findTargetCosts(boolean distant) {
        Map<String, Long> costs = new TreeMap<>();
        loadsByNodeId.forEach((nodeId, received) -> {
            if (received.load().getAcceptsStreams()
                    && cluster.getSites().isDistant(nodeId) == distant
                    && cluster.getHealth(nodeId) != Health.DEGRADED) {
                costs.put(nodeId, received.load().getCost());
            }
        });
        return costs;
    }

    int getHighRateStreamCount(String nodeId) {
        return Objects.requireNonNull(loadsByNodeId.get(nodeId)).load().getHighRateStreamCount();
    }

    String findUrl(String nodeId) {
        return cluster.getNodes().stream()
                .filter(node -> node.getId().equals(nodeId))
                .map(ClusterNode::getUrl)
                .findFirst()
                .orElse("");
    }

    private static boolean isSignificant(GatewayLoad load) {
        return load.getSaturated() || load.getCost() > MovePlanner.MIN_EXCESS_COST;
    }

    private Stream<String> streamPeerIds() {
        return cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(Role.GATEWAY))
                .map(ClusterNode::getId)
                .filter(nodeId -> !nodeId.equals(environment.nodeId()));
    }
}
