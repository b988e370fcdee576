package io.callswitch.simulation;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.calls.WireCall;
import io.callswitch.calls.json.EnumNames;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.simulation.client.ApiClient;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.cluster.ClusterLayout;
import io.callswitch.simulation.cluster.FeedDurabilityCheck;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulationSettings;
import io.callswitch.simulation.fault.FaultInjector;
import io.callswitch.simulation.fault.FaultType;
import io.callswitch.simulation.workload.ForeignRequests;
import io.callswitch.simulation.workload.RandomConsumers;
import io.callswitch.simulation.workload.RandomTraffic;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;

/** One run: traffic under faults, then required progress with part of the cluster, then a complete and clean end. */
public final class SeedRun {
    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final Map<String, ApiClient> clientsByTenant = new LinkedHashMap<>();
    private final SimulatedPhones phones;

    private SeedRun(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.network = new ClientNetwork(cluster);
        cluster.getTenants().forEach(tenant -> clientsByTenant.put(tenant, new ApiClient(cluster, network, tenant)));
        this.phones = new SimulatedPhones(cluster, cluster.getRandom().nextBoolean());
        for (int count = cluster.getRandom().nextInt(3); count > 0; count--) {
            phones.addInstance();
        }
    }

    /** Returns whether the cluster of {@code seed} has three sites, which holds for 3, 7, 11 and so on. */
    public static boolean hasSites(long seed) {
        return Math.floorMod(seed, 4) == 3;
    }

    /** Returns whether the cluster of {@code seed} has three tenants, which holds for 2, 7, 12 and so on. */
    public static boolean hasTenants(long seed) {
        return Math.floorMod(seed, 5) == 2;
    }

    /** Runs {@code seed} on the calling thread. The seed alone determines the layout, settings, traffic and faults. */
    public static SeedResult runSeed(long seed) {
        return runSeed(seed, List.of(FaultType.values()));
    }

    /** Runs {@code seed} with only some of the fault types. */
    public static SeedResult runSeed(long seed, List<FaultType> faultTypes) {
        var simulation = new Simulation(seed);
        var cluster = new SimulatedCluster(
                simulation,
                hasSites(seed)
                        ? ClusterLayout.drawThreeSites(simulation.getRandom())
                        : ClusterLayout.drawLayout(simulation.getRandom()),
                SimulationSettings.drawSettings(simulation.getRandom()));
        Throwable failure = null;
        try {
            if (hasTenants(seed)) {
                addTenants(cluster);
            }
            new SeedRun(cluster).runPhases(faultTypes);
        } catch (AssertionError | RuntimeException cause) {
            failure = cause;
        }
        cluster.addTrace(failure == null ? "passed" : "failed");
        SortedMap<String, Double> counters = simulation.getCounterTotals();
        EnumNames.EVENT_TYPES.getNames().forEach(type -> counters.put("event " + type, 0.0));
        for (Event event : cluster.getHistory().getEvents()) {
            counters.merge("event " + EnumNames.EVENT_TYPES.getName(event.getType()), 1.0, Double::sum);
        }
        return new SeedResult(
                seed, failure, simulation.getNowMicros(), simulation.getTraceHash(), counters, cluster.describeRun());
    }

    /** The limits of {@code acme} exceed its traffic, so that only a fault of their allocation can refuse a call. */
    private static void addTenants(SimulatedCluster cluster) {
        cluster.addTenant(TenantRecord.newBuilder()
                .setId("acme")
                .setMaxCalls(1_000)
                .setMaxCallsPerSecond(500)
                .setMaxEventBytesPerSecond(10_000_000)
                .build());
        cluster.addTenant(TenantRecord.newBuilder().setId("globex").build());
    }

    private void runPhases(List<FaultType> faultTypes) {
        var faults = new FaultInjector(cluster, network, phones);
        List<ApiClient> clients = List.copyOf(clientsByTenant.values());
        List<RandomTraffic> traffic = clients.stream()
                .map(client -> new RandomTraffic(cluster, client, phones))
                .toList();
        var foreignRequests = new ForeignRequests(cluster, network, clients);
        var consumers = new RandomConsumers(cluster, network);
        faults.runRandomFaults(faultTypes);

        cluster.addTrace("partial healing");
        faults.healPartially();
        cluster.getSimulation().runFor(SECOND_MICROS);
        traffic.forEach(RandomTraffic::stop);
        foreignRequests.stop();
        consumers.stop();
        for (int index = 0; index < 2 * cluster.getShardCount(); index++) {
            traffic.get(index % traffic.size()).createCall();
        }
        requireProgress();

        cluster.addTrace("complete healing");
        faults.healCompletely();
        endAllCalls();
        FeedDurabilityCheck.verifyReplicas(cluster);
        cluster.verifyPromises();
    }

    private void requireProgress() {
        clientsByTenant.values().forEach(ApiClient::runUntilIdle);
        cluster.runUntil(
                () -> phones.listTrunks().stream().noneMatch(TrunkClient::hasUnconfirmedSignals),
                () -> "every signal of the trunk is confirmed");
        long wallMicros =
                SimulatedMachine.WALL_ORIGIN_MICROS + cluster.getSimulation().getNowMicros();
        cluster.runUntil(
                () -> cluster.getHistory().getLiveCalls().stream()
                        .allMatch(call -> WireCall.encodeState(call).getNextTimerMicros() > wallMicros),
                () -> "every due timer has fired");
        cluster.runUntilDelivered();
    }

    /** A fallback may have transferred the call meanwhile. */
    private void endCall(ApiClient client, String callId) {
        client.submitCommand(callId, client.parseCommand("{'type':'hangup'}"), result -> {
            if (result instanceof Result.Failure<?>(Problem problem)) {
                problem.successors().forEach(successorId -> endCall(client, successorId));
            }
        });
    }

    private void endAllCalls() {
        cluster.getHistory()
                .getLiveCalls()
                .forEach(call ->
                        endCall(Objects.requireNonNull(clientsByTenant.get(call.getTenant())), call.getCallId()));
        clientsByTenant.values().forEach(ApiClient::runUntilIdle);
        cluster.runUntil(() -> cluster.getHistory().getLiveCalls().isEmpty(), () -> "every call has ended");
        requireZero(Role.SWITCH, "owned_calls");
        requireZero(Role.SWITCH, "shard_locked_calls");
        requireZero(Role.SEQUENCER, "feed_holdback_events");
        cluster.runUntil(() -> listPhones().isEmpty(), () -> "these phones are released: " + listPhones());
    }

    private List<String> listPhones() {
        return phones.listTrunks().stream()
                .flatMap(trunk -> trunk.getLegs().stream())
                .map(TrunkLeg::getLegId)
                .toList();
    }

    private void requireZero(Role role, String gaugeName) {
        cluster.runUntil(
                () -> cluster.getNodes(role).stream()
                        .allMatch(node -> node.isReady() && node.getMetric(gaugeName) == 0),
                () -> gaugeName + " is 0 on every node");
    }
}
