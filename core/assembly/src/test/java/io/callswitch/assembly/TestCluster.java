package io.callswitch.assembly;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.LiveCall;
import io.callswitch.controller.ClusterStatus;
import io.callswitch.controller.ControllerSettings;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedSettings;
import io.callswitch.feed.LiveCallsSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.phones.PhoneSimulator;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.shard.CallRequests;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Production nodes and phones in a simulation: switch nodes, three voting gateways and one learning gateway. */
final class TestCluster {
    static final long SECOND = 1_000_000;
    static final int SHARD_COUNT = 6;
    static final String PHONES_ID = Trunks.toPeerId(Trunks.SIMULATOR);

    final Simulation simulation;
    final List<String> switchIds;
    final List<String> gatewayIds = List.of("gateway-1", "gateway-2", "gateway-3", "gateway-4");
    final TrunkClient trunk;
    final Map<String, ClusterSettings> seedsByNodeId;
    final DeliveredEvents delivered = new DeliveredEvents();
    String clusterId = "test";
    private final NodeSettings settings;
    private final Map<String, ClusterNode> members = new LinkedHashMap<>();
    private final Map<String, Node> nodes = new HashMap<>();

    TestCluster(long seed, int switchCount, ReplicationSettings replication) {
        this(
                seed,
                switchCount,
                SHARD_COUNT,
                new NodeSettings(
                        StorageSettings.createSmall(),
                        replication,
                        ControllerSettings.createDefault(),
                        ShardSettings.createDefault(),
                        FeedSettings.createDefault().withSizes(8192, 1024, 8192, seed % 2 == 0 ? 2048 : 1 << 20),
                        DeliverySettings.createSmall()));
    }

    TestCluster(long seed, int switchCount, int shardCount, NodeSettings settings) {
        this(seed, switchCount, shardCount, settings, Map.of());
    }

    TestCluster(
            long seed,
            int switchCount,
            int shardCount,
            NodeSettings settings,
            Map<String, ClusterSettings> seedsByNodeId) {
        this.seedsByNodeId = new HashMap<>(seedsByNodeId);
        simulation = new Simulation(seed);
        this.settings = settings;
        switchIds = IntStream.rangeClosed(1, switchCount)
                .mapToObj(number -> "switch-" + number)
                .toList();
        switchIds.forEach(id -> addMember(id, List.of(Role.SWITCH)));
        gatewayIds.subList(0, 3).forEach(id -> addMember(id, List.of(Role.GATEWAY, Role.SEQUENCER)));
        addMember(gatewayIds.getLast(), List.of(Role.GATEWAY));
        var genesis = new Genesis(List.copyOf(members.values()), shardCount, List.of(), simulation.getRandom());
        members.keySet()
                .forEach(id -> genesis.writeNode(id, simulation.addMachine(id).getDisk(), settings.storage()));
        members.keySet().forEach(this::startNode);
        trunk = simulation
                .addMachine(PHONES_ID)
                .start(environment -> new PhoneSimulator(
                        environment.scheduler(), environment.network(), switchIds, TrunkSettings.createDefault()))
                .getTrunk();
        waitUntilServing();
    }

    Node getNode(String nodeId) {
        return Objects.requireNonNull(nodes.get(nodeId));
    }

    /** Returns a running node that knows the cluster, as a client would find one. */
    Node getEntryNode() {
        return members.keySet().stream()
                .filter(id -> simulation.getMachine(id).isRunning())
                .map(this::getNode)
                .filter(node -> !node.getController().getNodes().isEmpty())
                .toList()
                .getLast();
    }

    String getOwnerId(int shard) {
        return Objects.requireNonNull(getEntryNode().getReplication().getLeaderId(shard));
    }

    List<String> getOwnerIds() {
        return IntStream.range(0, SHARD_COUNT).mapToObj(this::getOwnerId).toList();
    }

    long countLeaderChanges() {
        Map<String, Double> totals = simulation.getCounterTotals();
        return (long) (totals.get("elections") + totals.get("leadership_transfers"));
    }

    /** Delays everything that {@code senderId} sends, to nodes and to the trunk. */
    void setSendDelay(String senderId, long delayMicros) {
        LinkConditions conditions = LinkConditions.createDefault().withDelay(delayMicros, delayMicros);
        simulation
                .getMachines()
                .forEach(receiver -> simulation.getNetwork().setConditions(senderId, receiver.getId(), conditions));
    }

    Feed getFeed(String nodeId) {
        return Objects.requireNonNull(getNode(nodeId).getFeed());
    }

    void startNode(String nodeId) {
        startNode(nodeId, Objects.requireNonNull(members.get(nodeId)).getRolesList());
    }

    void startNode(String nodeId, List<Role> roles) {
        SimulatedMachine machine = simulation.getMachine(nodeId);
        nodes.put(
                nodeId,
                machine.start(environment -> new Node(
                        environment,
                        clusterId,
                        roles,
                        seedsByNodeId.getOrDefault(nodeId, ClusterSettings.DEFAULTS),
                        settings,
                        List.of(machine.getProcess().createScheduler()))));
        if (roles.contains(Role.GATEWAY)) {
            getFeed(nodeId).addListener(delivered);
        }
    }

    /** Restarts the nodes with empty disks, and returns the disks that they had. */
    Map<String, SimulatedDisk.Backup> loseDisks(List<String> nodeIds) {
        Map<String, SimulatedDisk.Backup> backups = new LinkedHashMap<>();
        for (String nodeId : nodeIds) {
            SimulatedMachine machine = simulation.getMachine(nodeId);
            machine.crash();
            backups.put(nodeId, machine.getDisk().createBackup());
            machine.getDisk().wipe();
            startNode(nodeId);
        }
        return backups;
    }

    void restoreDisk(String nodeId, SimulatedDisk.Backup backup) {
        simulation.getMachine(nodeId).crash();
        simulation.getMachine(nodeId).getDisk().restoreBackup(backup);
        startNode(nodeId);
    }

    RecoveryPlan readPlan() {
        return waitForCallback(
                callback -> getEntryNode().getController().getRecovery().readPlan(/* forced= */ false, callback));
    }

    Result<RecoveryPlan> executePlan(String planId) {
        return waitForCallback(callback ->
                getEntryNode().getController().getRecovery().executePlan(planId, /* forced= */ false, callback));
    }

    /** Recovers the lost groups, of which there must be some, and returns them. */
    List<RecoveryPlan.LostGroup> recoverGroups() {
        simulation.runFor(5 * SECOND);
        RecoveryPlan plan = readPlan();
        assertThat(plan.groups()).isNotEmpty();
        assertThat(executePlan(plan.getId())).isEqualTo(Result.of(plan));
        simulation.runFor(5 * SECOND);
        waitUntilServing();
        return plan.groups();
    }

    ClusterStatus readStatus() {
        return waitForCallback(getEntryNode().getController().getAdmin()::readStatus);
    }

    void waitUntilServing() {
        simulation.runUntil(
                () -> members.keySet().stream()
                        .allMatch(id -> !simulation.getMachine(id).isRunning()
                                || getNode(id).isReady()),
                60 * SECOND);
        simulation.runFor(5 * SECOND);
        for (int attempt = 0; readStatus().offlineShardCount() > 0; attempt++) {
            assertThat(attempt).as("seconds with offline shards").isLessThan(30);
            simulation.runFor(SECOND);
        }
    }

    Result<CommandResult> sendCommand(String callId, Command command) {
        return waitForCallback(callback -> submitCommand(callId, command, callback));
    }

    /** An empty {@code callId} creates a call. */
    void submitCommand(String callId, Command command, Consumer<Result<CommandResult>> callback) {
        CallRequests requests = getEntryNode().getCallRequests();
        if (callId.isEmpty()) {
            requests.createCall("test", command, callback);
        } else {
            requests.sendCommand("test", callId, command, callback);
        }
    }

    List<CallState> readLiveCalls(String gatewayId) {
        LiveCallsSnapshot snapshot =
                waitForValue(callback -> getFeed(gatewayId).readLiveCalls(Filter.getDefaultInstance(), callback));
        return snapshot.calls().stream().map(LiveCall::decodeState).toList();
    }

    /** Returns every event that a gateway retains. */
    List<Event> readFeed(String gatewayId) {
        Feed feed = getFeed(gatewayId);
        List<Event> events = new ArrayList<>();
        while (feed.getFloorOffset() + events.size() < feed.getEndOffset()) {
            EventBatch batch =
                    waitForValue(callback -> feed.readEvents(feed.getFloorOffset() + events.size(), 1 << 20, callback));
            batch.getEvents().forEach(event -> events.add(DeliveredEvents.parseEvent(event)));
        }
        return events;
    }

    <T> T waitForValue(Consumer<Consumer<Result<T>>> operation) {
        return getValue(waitForCallback(operation));
    }

    <T> T waitForCallback(Consumer<Consumer<T>> operation) {
        List<T> results = new ArrayList<>();
        operation.accept(results::add);
        simulation.runUntil(() -> !results.isEmpty(), 70 * SECOND);
        return results.getFirst();
    }

    static <T> T getValue(Result<T> result) {
        assertThat(result).isInstanceOf(Result.Success.class);
        return ((Result.Success<T>) result).value();
    }

    static ErrorCode getErrorCode(Result<?> result) {
        assertThat(result).isInstanceOf(Result.Failure.class);
        return ((Result.Failure<?>) result).problem().code();
    }

    private void addMember(String id, List<Role> roles) {
        members.put(
                id,
                ClusterNode.newBuilder()
                        .setId(id)
                        .addAllRoles(roles)
                        .setPeerAddress(id + ":1")
                        .build());
    }
}
