package io.callswitch.shard;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Attribute;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.replication.GroupGenesis;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.runtime.Disk;
import io.callswitch.shard.state.ShardState;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedNetwork;
import io.callswitch.testkit.Simulation;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.UUID;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Five switch nodes and a gateway in a simulation. Shard N starts on switch-N, with the next two nodes as followers. */
final class TestCluster {
    static final long SECOND = 1_000_000;
    static final int SHARD_COUNT = 5;
    static final String APPLICATION = "router";
    static final String GATEWAY = "gateway-1";
    static final List<String> SWITCH_IDS =
            IntStream.range(0, SHARD_COUNT).mapToObj(index -> "switch-" + index).toList();
    static final List<String> NODE_IDS =
            Stream.concat(SWITCH_IDS.stream(), Stream.of(GATEWAY)).toList();
    static final ShardSettings SHORT_RETENTION =
            ShardSettings.createDefault().withRetention(new ShardSettings.Retention(20 * SECOND, 48 * SECOND));

    final Simulation simulation;
    final SimulatedNetwork network;
    final TestFeed feed = new TestFeed();
    private final ShardSettings settings;
    private final ReplicationSettings replicationSettings;
    private final Map<String, TestNode> nodes = new TreeMap<>();
    private int requestCount;

    TestCluster() {
        this(1, ShardSettings.createDefault());
    }

    TestCluster(long seed, ShardSettings settings) {
        this(seed, settings, ReplicationSettings.createSmall());
    }

    TestCluster(long seed, ShardSettings settings, ReplicationSettings replicationSettings) {
        this.replicationSettings = replicationSettings;
        this.simulation = new Simulation(seed);
        this.network = simulation.getNetwork();
        this.settings = settings;
        NODE_IDS.forEach(this::writeGenesis);
        NODE_IDS.forEach(this::startNode);
        awaitOwners();
    }

    TestNode getNode(String nodeId) {
        return nodes.get(nodeId);
    }

    SimulatedMachine getMachine(String nodeId) {
        return simulation.getMachine(nodeId);
    }

    void startNode(String nodeId) {
        nodes.put(nodeId, getMachine(nodeId).start(environment -> {
            if (nodeId.equals(GATEWAY)) {
                feed.attachNetwork(environment.network());
            }
            return new TestNode(environment, settings, replicationSettings);
        }));
    }

    void runFor(long micros) {
        simulation.runFor(micros);
    }

    long getCounter(String name) {
        return simulation.getCounterTotals().get(name).longValue();
    }

    String getOwnerId(int shard) {
        return getNode(GATEWAY).replication.getLeaderId(shard);
    }

    ShardState getOwnerState(int shard) {
        return getNode(getOwnerId(shard)).host.findReplica(shard).applyDeferredEntries();
    }

    void awaitOwners() {
        runFor(2 * SECOND);
        simulation.runUntil(
                () -> IntStream.range(0, SHARD_COUNT).allMatch(shard -> getOwnerId(shard) != null), 30 * SECOND);
        runFor(SECOND);
    }

    /** Starts to hand {@code shard} to another of its replicas. */
    void moveOwner(int shard) {
        String ownerId = getOwnerId(shard);
        if (ownerId != null
                && getMachine(ownerId).isRunning()
                && !getMachine(ownerId).isPaused()) {
            List<String> memberIds = getMemberIds(shard);
            getNode(ownerId)
                    .replication
                    .getLog(shard)
                    .transferLeadership(memberIds.get((memberIds.indexOf(ownerId) + 1) % memberIds.size()));
        }
    }

    /** Returns a command with a new request id. */
    Command.Builder createCommand(Command.Type type) {
        return Command.newBuilder().setRequestId("request-" + ++requestCount).setType(type);
    }

    /** Returns a new UUIDv7 whose time is {@code offsetMicros} after the gateway's clock. */
    String createUuidV7(long offsetMicros) {
        long timeMillis = (getMachine(GATEWAY).getWallMicros() + offsetMicros) / 1000;
        return new UUID((timeMillis << 16) | 0x7000, Long.MIN_VALUE + ++requestCount).toString();
    }

    Command.Builder createOriginate() {
        return createCommand(Command.Type.ORIGINATE)
                .setTo("100")
                .setTrunk(Trunks.MANUAL)
                .setRingTimeoutMs(3_600_000);
    }

    Command.Builder createUpdate() {
        return createCommand(Command.Type.SET_ATTRIBUTES)
                .addAttributes(Attribute.newBuilder().setKey("step").setValueJson(Integer.toString(requestCount)));
    }

    Command.Builder createJoin(Command.Type type, CommandResult other) {
        return createCommand(type).setOtherCallId(other.getCallId());
    }

    static Signal createSignal(CommandResult call, long sequence, Signal.Type type) {
        return Signal.newBuilder()
                .setCallId(call.getCallId())
                .setLegId(call.getLegId())
                .setSignalSequence(sequence)
                .setType(type)
                .build();
    }

    /** Creates calls until one lands in {@code shard}, and returns that one. */
    CommandResult createCallIn(int shard) {
        CommandResult call;
        do {
            call = createCall(GATEWAY, createOriginate()).awaitValue();
        } while (CallIds.parseShard(call.getCallId()) != shard);
        return call;
    }

    Response<CommandResult> createCall(String nodeId, Command.Builder command) {
        var response = new Response<CommandResult>(simulation);
        getNode(nodeId).requests.createCall(APPLICATION, command.build(), response);
        return response;
    }

    Response<CommandResult> sendCommand(String targetId, Command.Builder command) {
        return sendCommand(GATEWAY, targetId, command);
    }

    Response<CommandResult> sendCommand(String nodeId, String targetId, Command.Builder command) {
        var response = new Response<CommandResult>(simulation);
        getNode(nodeId).requests.sendCommand(APPLICATION, targetId, command.build(), response);
        return response;
    }

    /** An empty {@code targetId} creates a call. */
    Response<CommandResult> sendCommandAs(String application, String targetId, Command.Builder command) {
        var response = new Response<CommandResult>(simulation);
        if (targetId.isEmpty()) {
            getNode(GATEWAY).requests.createCall(application, command.build(), response);
        } else {
            getNode(GATEWAY).requests.sendCommand(application, targetId, command.build(), response);
        }
        return response;
    }

    /** Resends a command, as a client does, until its outcome is final. */
    Response<CommandResult> retryCommand(String targetId, Command.Builder command) {
        for (int attempt = 0; attempt < 10; attempt++) {
            Response<CommandResult> response = sendCommand(targetId, command);
            if (!Response.isRetryable(response.awaitResult())) {
                return response;
            }
            runFor(SECOND / 2);
        }
        throw new AssertionError("Command " + command.getRequestId() + " has no final outcome after 10 attempts");
    }

    Response<SignalAck> sendSignal(Signal signal) {
        var response = new Response<SignalAck>(simulation);
        getNode(GATEWAY).requests.sendSignal("trunk", signal, response);
        return response;
    }

    Response<CallView> readCall(String nodeId, String targetId) {
        var response = new Response<CallView>(simulation);
        getNode(nodeId).requests.readCall("reader", targetId, response);
        return response;
    }

    CallState getCall(String targetId) {
        CallView view = readCall(GATEWAY, targetId).awaitValue();
        assertThat(view.offline()).isFalse();
        return view.call();
    }

    void healFaults() {
        network.heal();
        network.setConditions(LinkConditions.createDefault());
        for (String nodeId : NODE_IDS) {
            getMachine(nodeId).resume();
            if (!getMachine(nodeId).isRunning()) {
                startNode(nodeId);
            }
        }
    }

    /** Heals every fault, then checks the journals, that no join is unfinished, and that replicas are identical. */
    void verifyConvergence() {
        healFaults();
        awaitOwners();
        runFor(2 * settings.maintenanceMicros());
        feed.verifyJournals();
        for (int shard = 0; shard < SHARD_COUNT; shard++) {
            verifyReplicas(shard);
        }
    }

    private void verifyReplicas(int shard) {
        List<TestNode> members = getMemberIds(shard).stream().map(this::getNode).toList();
        simulation.runUntil(
                () -> members.stream()
                                .map(node -> node.replication.getLog(shard).getAppliedIndex())
                                .distinct()
                                .count()
                        == 1,
                5 * SECOND);
        ByteString expectedSnapshot = getOwnerState(shard).captureSnapshot().get();
        for (TestNode member : members) {
            ShardState state = member.host.findReplica(shard).applyDeferredEntries();
            assertThat(state.getLocks()).isEmpty();
            assertThat(state.getDecisions()).isEmpty();
            assertThat(state.getBacklog().getSizeBytes()).isZero();
            assertThat(state.getCalls().getOutcomeBytes())
                    .isEqualTo(getOwnerState(shard).getCalls().getOutcomeBytes());
            assertThat(state.captureSnapshot().get())
                    .as("snapshot of shard %d", shard)
                    .isEqualTo(expectedSnapshot);
        }
        assertThat(ShardState.restoreSnapshot(shard, settings.retention(), expectedSnapshot)
                        .captureSnapshot()
                        .get())
                .isEqualTo(expectedSnapshot);
    }

    private void writeGenesis(String nodeId) {
        Disk disk = simulation.addMachine(nodeId).getDisk();
        WalStorage.format(disk, NODE_IDS.indexOf(nodeId) + 1L);
        WalStorage.editOffline(disk, simulation.getRandom(), StorageSettings.createSmall(), storage -> {
            for (int groupId = Groups.FEED; groupId < SHARD_COUNT; groupId++) {
                List<String> memberIds = getMemberIds(groupId);
                if (memberIds.contains(nodeId)) {
                    GroupGenesis.writeGroup(
                            storage,
                            groupId,
                            memberIds.stream()
                                    .map(id -> new GroupGenesis.Member(id, NODE_IDS.indexOf(id) + 1L, true))
                                    .toList(),
                            null);
                }
            }
        });
    }

    private static List<String> getMemberIds(int groupId) {
        return groupId == Groups.FEED
                ? List.of(GATEWAY)
                : IntStream.range(groupId, groupId + 3)
                        .mapToObj(index -> SWITCH_IDS.get(index % SHARD_COUNT))
                        .toList();
    }
}
