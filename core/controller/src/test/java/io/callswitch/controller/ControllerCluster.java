package io.callswitch.controller;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.GroupGenesis;
import io.callswitch.replication.RaftReplication;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.replication.StateMachine;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** Controllers on real replication and storage, with empty shards. Node {@code n} is {@code switch-n}. */
final class ControllerCluster {
    static final int SHARD_COUNT = 12;
    static final TokenRecord ADMIN_TOKEN = TokenRegistry.createRecord("secret", "admin", List.of(Scope.ADMIN), 1);

    final Simulation simulation = new Simulation(11);
    final Map<Integer, SimulatedMachine> machines = new HashMap<>();
    final Map<Integer, RaftReplication> replications = new HashMap<>();
    final Map<Integer, Controller> controllers = new HashMap<>();

    boolean feedAvailable = true;
    ClusterSettings seeds = ClusterSettings.DEFAULTS.withValue(ClusterSetting.LOST_NODE_TIMEOUT, 20_000_000);

    ControllerCluster(int nodeCount) {
        this(nodeCount, nodeCount);
        waitForStatus(1, ControllerCluster::isBalanced);
    }

    ControllerCluster(int nodeCount, int startedNodeCount) {
        this(
                IntStream.rangeClosed(1, nodeCount)
                        .mapToObj(number -> PlacementPlannerTest.createNode(number, number))
                        .toList(),
                startedNodeCount);
    }

    ControllerCluster(List<ClusterNode> nodes, int startedNodeCount) {
        var genesis = new ControllerGenesis(nodes, SHARD_COUNT, List.of(ADMIN_TOKEN));
        for (int number = 1; number <= nodes.size(); number++) {
            writeGenesis(genesis, number);
            if (number <= startedNodeCount) {
                startNode(number);
            }
        }
    }

    static boolean isBalanced(ClusterStatus status) {
        return status.shardCount() == SHARD_COUNT
                && status.offlineShardCount() == 0
                && status.nodes().stream()
                        .allMatch(node -> node.state() == ClusterStatus.State.ONLINE
                                && node.ownedShardCount()
                                        == SHARD_COUNT / status.nodes().size()
                                && node.replicaCount()
                                        == 3 * SHARD_COUNT / status.nodes().size());
    }

    void startNode(int number) {
        controllers.put(number, getMachine(number).start(environment -> {
            var storage = WalStorage.open(environment, StorageSettings.createSmall());
            var replication = new RaftReplication(environment, storage, ReplicationSettings.createSmall());
            replications.put(number, replication);
            var settings = ControllerSettings.createDefault();
            var controller = new Controller(environment, storage, replication, settings, seeds);
            controller.start(new IdleRole());
            replication.start(
                    log -> log.getGroupId() == Groups.CONTROLLER ? controller.createStateMachine() : new IdleRole());
            return controller;
        }));
    }

    SimulatedMachine getMachine(int number) {
        return machines.computeIfAbsent(number, _ -> simulation.addMachine("switch-" + number));
    }

    ClusterAdmin getAdmin(int number) {
        return controllers.get(number).getAdmin();
    }

    <T> T waitForResult(Consumer<Consumer<T>> operation) {
        var results = new ArrayList<T>();
        operation.accept(results::add);
        simulation.runUntil(() -> !results.isEmpty(), 90_000_000);
        return results.getFirst();
    }

    ClusterStatus waitForStatus(int number, Predicate<ClusterStatus> condition) {
        ClusterStatus status = null;
        for (int attempt = 0; attempt < 240; attempt++) {
            status = waitForResult(getAdmin(number)::readStatus);
            if (condition.test(status)) {
                return status;
            }
            simulation.runFor(250_000);
        }
        throw new AssertionError("condition not reached: " + status);
    }

    private void writeGenesis(ControllerGenesis genesis, int number) {
        var disk = getMachine(number).getDisk();
        WalStorage.format(disk, getStorageId("switch-" + number));
        WalStorage.editOffline(disk, new Random(number), StorageSettings.createSmall(), storage -> {
            genesis.writeState(storage);
            for (var group : genesis.getGroups()) {
                var members = new ArrayList<GroupGenesis.Member>();
                group.voterIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), true)));
                group.learnerIds().forEach(id -> members.add(new GroupGenesis.Member(id, getStorageId(id), false)));
                if (members.stream().anyMatch(member -> member.storageId() == storage.getStorageId())) {
                    GroupGenesis.writeGroup(
                            storage,
                            group.groupId(),
                            members,
                            group.groupId() == Groups.CONTROLLER ? genesis.getFirstPayload() : null);
                }
            }
        });
    }

    private static long getStorageId(String nodeId) {
        return Long.parseLong(nodeId.substring("switch-".length()));
    }

    private final class IdleRole implements StateMachine, NodeActivity {
        @Override
        public boolean isFeedAvailable() {
            return feedAvailable;
        }

        @Override
        public void applyEntry(long index, long term, ByteString payload) {}

        @Override
        public Supplier<ByteString> captureSnapshot() {
            return () -> ByteString.EMPTY;
        }

        @Override
        public void restoreSnapshot(long index, ByteString content) {}

        @Override
        public long getCallCount() {
            return 0;
        }

        @Override
        public int getConsumerCount() {
            return 0;
        }

        @Override
        public long getFeedOffset() {
            return 0;
        }

        @Override
        public List<String> getWarnings() {
            return List.of();
        }
    }
}
