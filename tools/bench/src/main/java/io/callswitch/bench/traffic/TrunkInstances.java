package io.callswitch.bench.traffic;

import com.google.protobuf.ByteString;
import io.callswitch.launcher.TrunkRuntime;
import io.callswitch.runtime.Network;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The instances of one generator's trunk. They share its thread, and each has its own connections. A fault affects the oldest. */
final class TrunkInstances {
    private final TrunkRuntime runtime;
    private final TrunkSettings settings;
    private final TrunkClient.Listener listener;

    /** Oldest first. */
    private final List<Instance> instances = new ArrayList<>();

    /** Those that have stopped after a drain. */
    private final List<TrunkClient> stoppedClients = new ArrayList<>();

    private int startCount;
    private boolean hasKilled;

    private record Instance(TrunkClient client, FaultyNetwork network) {}

    TrunkInstances(TrunkRuntime runtime, String site, TrunkClient.Listener listener) {
        this.runtime = runtime;
        this.settings = TrunkSettings.createDefault().withSite(site);
        this.listener = listener;
        startInstance(runtime.getNetwork());
    }

    int getCount() {
        return instances.size();
    }

    void addInstance() {
        startInstance(runtime.createNetwork());
    }

    void setOldestState(FaultyNetwork.State state) {
        instances.getFirst().network().setState(state);
    }

    /** Returns the id of the instance, and the legs that it had. */
    KilledInstance killOldest() {
        Instance killed = instances.removeFirst();
        killed.network().setState(FaultyNetwork.State.CLOSED);
        hasKilled = true;
        return new KilledInstance(
                killed.client().getInstanceId(),
                killed.client().getLegs().stream().map(TrunkLeg::getLegId).toList());
    }

    /** Hands off some phones of the oldest instance, and returns whether it has stopped. */
    boolean continueDrain() {
        TrunkClient client = instances.getFirst().client();
        return client.drainLegs(leg -> client.tryHandOffLeg(leg, ByteString.EMPTY));
    }

    /** Requires that {@link #continueDrain} has returned true. */
    void closeOldest() {
        Instance stopped = instances.removeFirst();
        stopped.network().setState(FaultyNetwork.State.CLOSED);
        stoppedClients.add(stopped.client());
    }

    /** Tells the nodes that the instances without legs end on purpose. */
    void stopAll() {
        instances.forEach(instance -> instance.client().tryStop());
    }

    /** Returns the instance that serves the phone of {@code legId}, or null. */
    @Nullable
    TrunkClient findClient(String legId) {
        for (int index = 0; index < instances.size(); index++) {
            TrunkClient client = instances.get(index).client();
            TrunkLeg leg = client.getLeg(legId);
            if (leg != null && leg.canSignal()) {
                return client;
            }
        }
        return null;
    }

    boolean hasKilled() {
        return hasKilled;
    }

    /** Returns whether no instance but a killed one has had the leg. */
    boolean isLost(String legId) {
        return Stream.concat(instances.stream().map(Instance::client), stoppedClients.stream())
                .noneMatch(client -> client.knowsLeg(legId));
    }

    Stream<TrunkLeg> streamLegs() {
        return instances.stream().flatMap(instance -> instance.client().getLegs().stream());
    }

    int getLegCount() {
        return instances.stream()
                .mapToInt(instance -> instance.client().getLegs().size())
                .sum();
    }

    private void startInstance(Network connections) {
        var network = new FaultyNetwork(connections, runtime.getSwitchNodeIds());
        TrunkSettings named = settings.withInstanceName("instance-" + ++startCount);
        instances.add(new Instance(
                new TrunkClient(runtime.getScheduler(), network, runtime.getSwitchNodeIds(), named, listener),
                network));
    }

    record KilledInstance(String id, List<String> legIds) {}
}
