package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.runtime.Environment;
import io.callswitch.storage.Storage;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;

/** Simulated nodes with real storage and replication. Create the groups first, then start the nodes. */
public final class ReplicationCluster {
    private static final long TIMEOUT_MICROS = 30_000_000;

    private final Simulation simulation;
    private final List<String> nodeIds;
    private final ReplicationSettings settings;
    private final StorageSettings storageSettings;
    private final Function<Node, StateMachine.Factory> application;
    private final Map<String, Long> genesisStorageIds = new HashMap<>();
    private final Map<String, Node> nodes = new HashMap<>();

    /** One process. */
    public record Node(Environment environment, Storage storage, Replication replication) {
        public String getId() {
            return environment.nodeId();
        }
    }

    /** Adds one machine per node id. {@code application} runs at each start of a node, before replication starts. */
    public ReplicationCluster(
            Simulation simulation,
            List<String> nodeIds,
            ReplicationSettings settings,
            StorageSettings storageSettings,
            Function<Node, StateMachine.Factory> application) {
        this.simulation = simulation;
        this.nodeIds = nodeIds;
        this.settings = settings;
        this.storageSettings = storageSettings;
        this.application = application;
        for (String nodeId : nodeIds) {
            simulation.addMachine(nodeId);
            genesisStorageIds.put(nodeId, editStorage(nodeId, _ -> {}));
        }
    }

    /** Writes the genesis of a group. {@code firstPayload} may be null. */
    public void createGroup(int groupId, List<String> voterIds, List<String> learnerIds, ByteString firstPayload) {
        List<GroupGenesis.Member> members = Stream.concat(voterIds.stream(), learnerIds.stream())
                .map(nodeId ->
                        new GroupGenesis.Member(nodeId, genesisStorageIds.get(nodeId), voterIds.contains(nodeId)))
                .toList();
        for (GroupGenesis.Member member : members) {
            editStorage(member.nodeId(), storage -> GroupGenesis.writeGroup(storage, groupId, members, firstPayload));
        }
    }

    /** Edits the storage of a stopped node, and returns its storage id. */
    public long editStorage(String nodeId, Consumer<Storage> editor) {
        return WalStorage.editOffline(getMachine(nodeId).getDisk(), simulation.getRandom(), storageSettings, editor);
    }

    /** Starts each node that is not running. */
    public void startNodes() {
        nodeIds.forEach(this::startNode);
    }

    /** Starts a node, unless it is running. */
    public void startNode(String nodeId) {
        if (getMachine(nodeId).isRunning()) {
            return;
        }
        nodes.put(nodeId, getMachine(nodeId).start(environment -> {
            Storage storage = WalStorage.open(environment, storageSettings);
            var node = new Node(environment, storage, new RaftReplication(environment, storage, settings));
            node.replication().setClusterNodes(nodeIds);
            node.replication().start(application.apply(node));
            return node;
        }));
    }

    public List<String> getNodeIds() {
        return nodeIds;
    }

    public SimulatedMachine getMachine(String nodeId) {
        return simulation.getMachine(nodeId);
    }

    /** Returns the latest process of a node. */
    public Node getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    /** Returns the processes that are running and not paused. */
    public List<Node> getActiveNodes() {
        return nodeIds.stream()
                .filter(nodeId ->
                        getMachine(nodeId).isRunning() && !getMachine(nodeId).isPaused())
                .map(nodes::get)
                .toList();
    }

    /** Returns the active node that leads the highest term of a group. */
    public Optional<Node> findLeader(int groupId) {
        return getActiveNodes().stream()
                .filter(node -> node.replication().getLog(groupId) != null)
                .filter(node -> node.replication().getLog(groupId).isLeader())
                .max(Comparator.comparingLong(
                        node -> node.replication().getLog(groupId).getTerm()));
    }

    public Node waitForLeader(int groupId) {
        simulation.runUntil(() -> findLeader(groupId).isPresent(), TIMEOUT_MICROS);
        return findLeader(groupId).orElseThrow();
    }

    public boolean areActiveNodesReady() {
        return getActiveNodes().stream().allMatch(node -> node.replication().isReady());
    }

    public void waitUntilReady() {
        simulation.runUntil(this::areActiveNodesReady, TIMEOUT_MICROS);
    }
}
