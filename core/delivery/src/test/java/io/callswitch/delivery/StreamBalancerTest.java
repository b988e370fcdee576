package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Role;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.OptionalLong;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class StreamBalancerTest implements ClusterView {
    private static final List<String> NODE_IDS = List.of("a", "b", "c");
    private static final int QUEUE_COUNT = 10;

    private final Simulation simulation = new Simulation(1);
    private final List<TestGateway> gateways = new ArrayList<>();
    private final List<Client> clients = new ArrayList<>();
    private final Map<String, Health> healthByNodeId = new HashMap<>();
    private final List<Runnable> listeners = new ArrayList<>();
    private int reconnectCount;
    private boolean usesLoadBalancer;
    private boolean slowInDelivery;

    /** A consumer that reconnects to the suggested gateway or the next one, unless it knows only one. */
    private final class Client {
        private final Filter filter;
        private final boolean failsOver;
        private int gatewayIndex;
        private RecordingSink sink;

        Client(Filter filter, boolean failsOver) {
            this.filter = filter;
            this.failsOver = failsOver;
            connect(0);
        }

        void reconnectIfClosed() {
            if (sink.hasEnded()) {
                reconnectCount++;
                int nextIndex = sink.suggestedUrl == null ? gatewayIndex + 1 : NODE_IDS.indexOf(sink.suggestedUrl);
                nextIndex = usesLoadBalancer ? reconnectCount : nextIndex;
                gatewayIndex = failsOver ? nextIndex % NODE_IDS.size() : gatewayIndex;
                connect(sink.position);
            }
        }

        void moveTo(int index) {
            sink.disconnect();
            gatewayIndex = index;
            connect(0);
        }

        private void connect(long afterOffset) {
            var request = new StreamRequest(new StreamRequest.Ephemeral(filter), OptionalLong.of(afterOffset));
            sink = gateways.get(gatewayIndex).startStream(request, Long.MAX_VALUE);
            sink.position = afterOffset;
            sink.direct = !usesLoadBalancer;
        }
    }

    @BeforeEach
    void startGateways() {
        for (String nodeId : NODE_IDS) {
            var node = new TestGateway(simulation, nodeId, DeliverySettings.createDefault());
            NODE_IDS.forEach(peerId -> node.environment.network().addPeer(peerId, peerId));
            node.submitToCore(() -> node.gateway.startBalancer(node.environment, this, () -> true));
            gateways.add(node);
        }
    }

    @Test
    void balancesCostsAndThenMovesNothing() {
        addClients(/* failsOver= */ true);
        runSeconds(30);

        LongSummaryStatistics costs = gateways.stream()
                .mapToLong(node -> (long) node.getMetric("stream_cost"))
                .summaryStatistics();
        assertThat((double) costs.getMax()).isLessThan(1.15 * costs.getAverage());
        assertThat(reconnectCount).isBetween(clients.size() / 2, clients.size() * 4 / 5);
        // At most two thirds of the cost move, and no client moves twice.
        assertThat(gateways.getFirst().getMetric("stream_cost")).isGreaterThanOrEqualTo(costs.getAverage());
        assertThat(clients).filteredOn(client -> client.gatewayIndex != 0).hasSize(reconnectCount);
        reconnectCount = 0;
        runSeconds(15);
        assertThat(reconnectCount).isZero();
    }

    @Test
    void fillsAnEmptyGatewayThroughALoadBalancer() {
        usesLoadBalancer = true;
        addClients(/* failsOver= */ true);
        for (int index = 0; index < clients.size(); index += 2) {
            clients.get(index).moveTo(1);
        }
        runSeconds(20);

        double totalCost = gateways.stream()
                .mapToDouble(node -> node.getMetric("stream_cost"))
                .sum();
        assertThat(gateways.getLast().getMetric("stream_cost")).isGreaterThan(0.8 * totalCost / NODE_IDS.size());
        runSeconds(15);
        reconnectCount = 0;
        runSeconds(15);
        assertThat(reconnectCount).isZero();
    }

    @Test
    void leavesASmallImbalanceAlone() {
        for (int index = 0; index < 100; index++) {
            var client = new Client(TestGateway.ALL, /* failsOver= */ true);
            client.moveTo(index < 40 ? 0 : 1 + index % 2);
            clients.add(client);
        }

        runSeconds(20);

        assertThat(reconnectCount).isZero();
    }

    @Test
    void movesNothingToRecoveringOrColdGateway() {
        healthByNodeId.put("b", Health.RECOVERING);
        gateways.getLast().gateway.setWarmingUp(true);
        addClients(/* failsOver= */ true);
        runSeconds(15);

        assertThat(reconnectCount).isZero();
    }

    @Test
    void backsOffIfConsumersReturn() {
        addClients(/* failsOver= */ false);
        runSeconds(35);
        assertThat(reconnectCount).isPositive();
        reconnectCount = 0;
        runSeconds(30);

        assertThat(reconnectCount).isZero();
    }

    @Test
    void evacuatesDegradedGatewayButServesConsumerWithNoAlternative() {
        addClients(/* failsOver= */ true);
        var pinned = new Client(TestGateway.ALL, /* failsOver= */ false);
        clients.add(pinned);
        runSeconds(1);
        long position = pinned.sink.position;
        healthByNodeId.put("a", Health.DEGRADED);
        gateways.getFirst().submitToCore(listeners.getFirst());

        runSeconds(1);
        assertThat(clients).filteredOn(client -> client.gatewayIndex == 0).containsExactly(pinned);
        runSeconds(1);
        assertThat(pinned.sink.position).isEqualTo(3 * position);
    }

    @Test
    void shedsTheMostExpensiveStreamsInStepsWhileDeliveryIsSlow() {
        addClients(/* failsOver= */ true);
        runSeconds(4);

        degradeDelivery();
        runSteps(3);
        assertThat(clients.subList(20, 120)).allMatch(client -> client.gatewayIndex == 0);
        assertThat(reconnectCount).isBetween(1, 20);

        runSeconds(2);
        assertThat(clients).noneMatch(client -> client.gatewayIndex == 0);
    }

    @Test
    void closesNoStreamWhileEveryGatewayIsBehind() {
        runSeconds(300);
        for (int index = 0; index < NODE_IDS.size(); index++) {
            gateways.get(index).feed.readsStalled = true;
            addClients(/* failsOver= */ true);
            for (Client client : clients.subList(clients.size() - 120, clients.size())) {
                client.moveTo(index);
            }
        }
        runSeconds(3);

        degradeDelivery();
        runSeconds(10);

        assertThat(reconnectCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void closesNoStreamUntilTheOtherGatewaysHaveCapacity(boolean degradedByDelivery) {
        NODE_IDS.forEach(nodeId -> simulation.getMachine(nodeId).setSaturated(true));
        addClients(/* failsOver= */ true);
        runSeconds(3);

        slowInDelivery = degradedByDelivery;
        healthByNodeId.put("a", Health.DEGRADED);
        for (int second = 0; second < 10; second++) {
            gateways.getFirst().submitToCore(listeners.getFirst());
            runSeconds(1);
        }
        assertThat(reconnectCount).isZero();
        assertThat(gateways.getFirst().gateway.arePeersSaturated()).isTrue();

        List.of("b", "c").forEach(nodeId -> simulation.getMachine(nodeId).setSaturated(false));
        runSeconds(5);
        assertThat(clients).noneMatch(client -> client.gatewayIndex == 0);
    }

    @Test
    @ExpectedFailure(bug = "starved-gateways", message = "reconnects")
    void closesNoStreamWhileTheOtherGatewaysAreTooStarvedToReport() {
        NODE_IDS.forEach(nodeId -> simulation.getMachine(nodeId).setSaturated(true));
        addClients(/* failsOver= */ true);
        runSeconds(3);

        List.of("b", "c").forEach(nodeId -> simulation.getMachine(nodeId).pause());
        healthByNodeId.put("a", Health.DEGRADED);
        runSeconds(5);

        assertThat(reconnectCount).as("reconnects").isZero();
    }

    @Test
    void sendsNoStreamOfADegradedGatewayToASaturatedOne() {
        simulation.getMachine("b").setSaturated(true);
        addClients(/* failsOver= */ true);
        runSeconds(3);

        healthByNodeId.put("a", Health.DEGRADED);
        runSeconds(10);

        assertThat(clients).allMatch(client -> client.gatewayIndex == 2);
        assertThat(reconnectCount).isEqualTo(clients.size());
    }

    @Test
    void givesStreamsToARecoveringGatewayWhileTheOthersAreSaturated() {
        healthByNodeId.put("c", Health.RECOVERING);
        List.of("a", "b").forEach(nodeId -> simulation.getMachine(nodeId).setSaturated(true));
        addClients(/* failsOver= */ true);

        runSeconds(15);

        assertThat(clients).noneMatch(client -> client.gatewayIndex == 1);
        assertThat(clients).filteredOn(client -> client.gatewayIndex == 2).hasSizeGreaterThan(clients.size() / 5);
    }

    @Test
    void givesASingleTargetOnlyAQuarterOfTheCostInEachStep() {
        gateways.getLast().gateway.setWarmingUp(true);
        addClients(/* failsOver= */ true);
        runSeconds(4);
        double initialCost = gateways.getFirst().getMetric("stream_cost");

        degradeDelivery();
        runSteps(12);
        healthByNodeId.put("a", Health.RECOVERING);
        runSeconds(2);

        assertThat(gateways.get(1).getMetric("stream_cost")).isBetween(0.45 * initialCost, 0.56 * initialCost);
    }

    @ParameterizedTest
    @CsvSource({"1,0", "8,4"})
    void shedsOnlyStreamsWithFullSocketsIfTheyHaveMostOfTheEvents(int blockedCount, int expectedMoveCount) {
        for (int index = 0; index < 3 * 20; index++) {
            var client = new Client(
                    index < 3 * 8
                            ? TestGateway.ALL
                            : Filter.newBuilder().addQueues("q1").build(),
                    /* failsOver= */ true);
            client.moveTo(index % 3);
            clients.add(client);
        }
        runSeconds(3);
        List<Client> blocked = clients.stream()
                .filter(client -> client.gatewayIndex == 0)
                .limit(blockedCount)
                .toList();

        blocked.forEach(client -> client.sink.drainBuffer(1));
        for (int second = 0; second < 5 && reconnectCount == 0; second++) {
            runSeconds(1);
        }

        assertThat(reconnectCount).isEqualTo(expectedMoveCount);
        assertThat(blocked).filteredOn(client -> client.gatewayIndex != 0).hasSize(expectedMoveCount);
    }

    @ParameterizedTest
    @CsvSource({"1,true,0", "2,false,0", "2,true,1"})
    void movesAStreamWithAHighRateOnlyIfItIsLateBesideAnother(int streamCount, boolean late, int expectedMoveCount) {
        for (int index = 0; index < streamCount; index++) {
            clients.add(new Client(TestGateway.ALL, /* failsOver= */ true));
        }
        TestGateway node = gateways.getFirst();
        List<Event> events = node.createEvents("q0", 6_000);
        for (int step = 0; step < 70; step++) {
            node.submitToCore(() -> node.feed.appendEvents(events));
            simulation.runFor(SECOND_MICROS / 10);
            if (late && step == 20) {
                clients.getFirst().sink.drainBuffer(1);
            }
        }

        assertThat(clients).filteredOn(client -> client.sink.hasEnded()).hasSize(expectedMoveCount);
    }

    private void degradeDelivery() {
        slowInDelivery = true;
        healthByNodeId.put("a", Health.DEGRADED);
        gateways.getFirst().submitToCore(listeners.getFirst());
    }

    @Override
    public boolean isSlowInDelivery() {
        return slowInDelivery;
    }

    @Test
    void movesStreamsThatNeverCatchUp() {
        runSeconds(300);
        gateways.getFirst().feed.readsStalled = true;
        addClients(/* failsOver= */ true);

        runSeconds(10);

        assertThat(gateways.getFirst().getMetric("live_streams")).isZero();
        assertThat(clients).filteredOn(client -> client.gatewayIndex != 0).hasSizeGreaterThan(clients.size() / 10);
    }

    private void addClients(boolean failsOver) {
        for (int index = 0; index < 120; index++) {
            Filter filter =
                    Filter.newBuilder().addQueues("q" + index % QUEUE_COUNT).build();
            clients.add(new Client(index < 20 ? TestGateway.ALL : filter, failsOver));
        }
    }

    private void runSeconds(int seconds) {
        runSteps(seconds * QUEUE_COUNT);
    }

    private void runSteps(int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            String queue = "q" + step % QUEUE_COUNT;
            gateways.forEach(node -> node.submitToCore(() -> node.feed.appendEvents(node.createEvents(queue, 20))));
            clients.forEach(Client::reconnectIfClosed);
            simulation.runFor(SECOND_MICROS / QUEUE_COUNT);
        }
    }

    @Override
    public List<ClusterNode> getNodes() {
        return NODE_IDS.stream()
                .map(id -> ClusterNode.newBuilder()
                        .setId(id)
                        .setUrl(id)
                        .addRoles(Role.GATEWAY)
                        .build())
                .toList();
    }

    @Override
    public Health getHealth(String nodeId) {
        return healthByNodeId.getOrDefault(nodeId, Health.HEALTHY);
    }

    @Override
    public void addChangeListener(Runnable listener) {
        listeners.add(listener);
    }

    @Override
    public int getShardCount() {
        return 0;
    }

    @Override
    public boolean isOnline() {
        return true;
    }

    @Override
    public boolean isDraining() {
        return false;
    }
}
