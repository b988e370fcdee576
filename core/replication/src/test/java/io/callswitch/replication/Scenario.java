package io.callswitch.replication;

import com.google.protobuf.ByteString;
import io.callswitch.replication.ReplicatedLog.MemberStatus;
import io.callswitch.replication.proto.PeerBatch;
import io.callswitch.storage.GroupStore;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testkit.Envelope;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedNetwork;
import io.callswitch.testkit.Simulation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;
import java.util.function.BiPredicate;
import java.util.function.BooleanSupplier;

/** A cluster of {@link HashingStateMachine}s under the {@link Invariants}. Methods without a group id use group 0. */
final class Scenario {
    static final int GROUP = 0;
    static final long SECOND = 1_000_000;
    static final List<String> VOTERS = List.of("a", "b", "c");

    final Simulation simulation;
    final SimulatedNetwork network;
    final ReplicationCluster cluster;
    final Invariants invariants = new Invariants();
    private final Map<String, HashingStateMachine> stateMachines = new HashMap<>();

    Scenario(long seed, List<String> nodeIds) {
        this(seed, nodeIds, ReplicationSettings.createSmall(), StorageSettings.createSmall());
    }

    Scenario(long seed, List<String> nodeIds, ReplicationSettings settings, StorageSettings storageSettings) {
        simulation = new Simulation(seed);
        network = simulation.getNetwork();
        network.addInterceptor(invariants);
        cluster = new ReplicationCluster(simulation, nodeIds, settings, storageSettings, node -> log -> {
            var stateMachine = new HashingStateMachine(node.getId(), log, invariants);
            stateMachines.put(node.getId() + "/" + log.getGroupId(), stateMachine);
            return stateMachine;
        });
    }

    /** Starts group 0 on the voters a, b and c, led by a, with the learner d. */
    static Scenario startGroup(long seed) {
        var scenario = new Scenario(seed, List.of("a", "b", "c", "d"));
        scenario.cluster.createGroup(GROUP, VOTERS, List.of("d"), null);
        scenario.cluster.startNodes();
        scenario.cluster.waitUntilReady();
        return scenario;
    }

    HashingStateMachine getStateMachine(String nodeId, int groupId) {
        return stateMachines.get(nodeId + "/" + groupId);
    }

    HashingStateMachine getStateMachine(String nodeId) {
        return getStateMachine(nodeId, GROUP);
    }

    Replication getReplication(String nodeId) {
        return cluster.getNode(nodeId).replication();
    }

    ReplicatedLog getLog(String nodeId) {
        return getReplication(nodeId).getLog(GROUP);
    }

    GroupStore getStore(String nodeId) {
        return cluster.getNode(nodeId).storage().openGroup(GROUP);
    }

    long getStorageId(String nodeId) {
        return cluster.getNode(nodeId).storage().getStorageId();
    }

    SimulatedMachine getMachine(String nodeId) {
        return cluster.getMachine(nodeId);
    }

    long getCount(String counterName) {
        return simulation.getCounterTotals().get(counterName).longValue();
    }

    /** Returns the voters in the leader's configuration. */
    List<String> getVoterIds() {
        return cluster.findLeader(GROUP).stream()
                .flatMap(node -> getLog(node.getId()).getMembers().stream())
                .filter(MemberStatus::voter)
                .map(MemberStatus::nodeId)
                .sorted()
                .toList();
    }

    void waitUntil(BooleanSupplier condition) {
        simulation.runUntil(condition, 30 * SECOND);
    }

    void activateFormat4() {
        cluster.getActiveNodes()
                .forEach(node -> node.environment().network().getFormats().raiseActiveFormat(4));
    }

    String waitForLeader() {
        return cluster.waitForLeader(GROUP).getId();
    }

    String waitForLeaderOtherThan(String nodeId) {
        waitUntil(() -> cluster.findLeader(GROUP)
                .filter(node -> !node.getId().equals(nodeId))
                .isPresent());
        return waitForLeader();
    }

    /** Waits until a node has applied every entry that any node has. */
    void waitUntilApplied(String nodeId) {
        waitUntil(() -> getLog(nodeId) != null
                && getStateMachine(nodeId).lastIndex == invariants.getHighestAppliedIndex(GROUP));
    }

    ByteString createPayload() {
        byte[] payload = new byte[simulation.getRandom().nextInt(100, 400)];
        simulation.getRandom().nextBytes(payload);
        return ByteString.copyFrom(payload);
    }

    long proposeEntry(String nodeId) {
        return getStateMachine(nodeId).proposePayload(createPayload());
    }

    /** Commits entries one by one through the current leader, and returns the last index. */
    long commitEntries(int count) {
        HashingStateMachine leader = getStateMachine(waitForLeader());
        for (int i = 0; i < count; i++) {
            waitUntil(leader.log::canPropose);
            long index = leader.proposePayload(createPayload());
            waitUntil(() -> leader.lastIndex >= index);
        }
        return leader.lastIndex;
    }

    void restartNode(String nodeId) {
        getMachine(nodeId).crash();
        cluster.startNode(nodeId);
    }

    void restartWithEmptyDisk(String nodeId) {
        getMachine(nodeId).crash();
        getMachine(nodeId).getDisk().wipe();
        cluster.startNode(nodeId);
    }

    /** Drops the matching group messages, and delivers the rest of their batches. */
    MessageInterceptor dropMessages(BiPredicate<Envelope, SentMessage> filter) {
        return replaceMessages(
                (envelope, message) -> filter.test(envelope, message) ? ByteString.EMPTY : message.bytes());
    }

    /** Delivers the result of the idempotent {@code replacement} for each group message. */
    MessageInterceptor replaceMessages(BiFunction<Envelope, SentMessage, ByteString> replacement) {
        MessageInterceptor interceptor = envelope -> {
            var batch = (PeerBatch) envelope.message();
            PeerBatch replaced = batch.toBuilder()
                    .setMessages(ByteString.copyFrom(SentMessage.readMessages(envelope).stream()
                            .map(message -> replacement.apply(envelope, message))
                            .toList()))
                    .build();
            if (replaced.equals(envelope.message())) {
                return true;
            }
            network.injectMessage(
                    new Envelope(envelope.senderId(), envelope.receiverId(), envelope.channelId(), replaced), 500);
            return false;
        };
        network.addInterceptor(interceptor);
        return interceptor;
    }
}
