package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.client.ApiClient;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.client.SimulatedConsumer;
import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.simulation.cluster.SimulationSettings;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/**
 * A ready cluster with phones and an unfiltered subscription, driven by blocking calls. Closing it verifies every
 * promise, which includes that the consumer has received exactly the events that the test saw.
 */
final class Scenario implements AutoCloseable {
    final Simulation simulation;
    final SimulatedCluster cluster;
    final ClientNetwork network;
    final ApiClient client;
    final SimulatedPhones phones;

    Scenario(long seed) {
        this(seed, ClusterLayout.createDefault());
    }

    Scenario(long seed, ClusterLayout layout) {
        this(seed, layout, /* restartable= */ false);
    }

    /** {@code restartable} is as in {@link SimulatedPhones}. */
    Scenario(long seed, ClusterLayout layout, boolean restartable) {
        simulation = new Simulation(seed);
        cluster = new SimulatedCluster(simulation, layout, SimulationSettings.createSmall());
        network = new ClientNetwork(cluster);
        client = new ApiClient(cluster, network, Tenants.DEFAULT);
        phones = new SimulatedPhones(cluster, restartable);
        var _ = new SimulatedConsumer(
                cluster, network, "billing", Filter.getDefaultInstance(), SimulatedConsumer.Mode.OFFSET_ACKS);
        cluster.runUntilReady();
    }

    /** Creates a call on the manual trunk. {@code fields} is empty or starts with a comma. */
    CommandResult createCall(String fields) {
        return sendCommand("", "{'type':'incoming','to':'800','trunk':'manual'" + fields + "}");
    }

    /** Creates calls until one has another owner than {@code callId}, and returns that one. */
    CommandResult createCallOnOtherNode(String callId, String fields) {
        CommandResult call = createCall(fields);
        return getOwner(call.getCallId()).equals(getOwner(callId)) ? createCallOnOtherNode(callId, fields) : call;
    }

    CommandResult sendCommand(String targetId, String json) {
        return getValue(this.<CommandResult>waitForResult(
                callback -> client.submitCommand(targetId, client.parseCommand(json), callback)));
    }

    CommandResult sendLegCommand(String targetId, String type, String legId) {
        return sendCommand(targetId, "{'type':'" + type + "','leg_id':'" + legId + "'}");
    }

    CommandResult joinCalls(String targetId, String type, String otherId) {
        return sendCommand(targetId, "{'type':'" + type + "','other_call_id':'" + otherId + "'}");
    }

    /** Posts a signal to the call that created the leg, without waiting. */
    void postSignal(CommandResult leg, long signalSequence, Signal.Type type) {
        client.submitSignal(createSignal(leg, signalSequence, type).build());
    }

    static Signal.Builder createSignal(CommandResult leg, long signalSequence, Signal.Type type) {
        return Signal.newBuilder()
                .setCallId(leg.getCallId())
                .setLegId(leg.getLegId())
                .setSignalSequence(signalSequence)
                .setType(type);
    }

    CallState readCall(String callId) {
        CallView view = getValue(this.<CallView>waitForResult(callback -> client.submitRead(callId, callback)));
        assertThat(view.offline()).isFalse();
        return view.call();
    }

    SimulatedNode getOwner(String callId) {
        return cluster.getNodes().stream()
                .filter(node -> {
                    ReplicatedLog log = node.findNode() == null
                            ? null
                            : node.findNode().getReplication().getLog(CallIds.parseShard(callId));
                    return log != null && log.isLeader();
                })
                .findFirst()
                .orElseThrow();
    }

    void drainNode(SimulatedNode node) {
        getValue(this.<Long>waitForResult(callback -> network.sendAttempt(
                node,
                (running, onResult) -> running.getController().getAdmin().drainNode(node.getId(), onResult),
                callback)));
    }

    /** Waits for the pending requests and their delivery, and returns every event. */
    List<Event> getEvents() {
        client.runUntilIdle();
        cluster.runUntilDelivered();
        return cluster.getHistory().getEvents();
    }

    List<Event> getEvents(EventType type) {
        return getEvents().stream().filter(event -> event.getType() == type).toList();
    }

    <T> Result<T> waitForResult(Consumer<Consumer<Result<T>>> request) {
        List<Result<T>> results = new ArrayList<>();
        request.accept(results::add);
        simulation.runUntil(() -> !results.isEmpty(), 60 * SECOND_MICROS);
        return results.getFirst();
    }

    static <T> T getValue(Result<T> result) {
        assertThat(result).isInstanceOf(Result.Success.class);
        return ((Result.Success<T>) result).value();
    }

    @Override
    public void close() {
        client.runUntilIdle();
        cluster.verifyPromises();
    }
}
