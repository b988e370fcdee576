package io.callswitch.simulation.fault;

import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.client.SimulatedPhones.Instance;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.trunkclient.TrunkLeg;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;

/** Faults and operator actions of the trunk's instances. One of them always runs and is not drained. */
final class TrunkFaults {
    private static final int MAX_INSTANCE_COUNT = 4;

    /** So long that actions run without the instance's signals. */
    private static final long MIN_SILENCE_MICROS = 3_000_000;

    private static final long DRAIN_RETRY_MICROS = 300_000;
    private static final long MAX_ADOPTION_DELAY_MICROS = 4_000_000;

    private final SimulatedCluster cluster;
    private final SimulatedPhones phones;
    private final ActiveFaults faults;
    private final NetworkFaults network;
    private final RandomGenerator random;
    private final Set<Instance> drainingInstances = new HashSet<>();

    TrunkFaults(SimulatedCluster cluster, SimulatedPhones phones, ActiveFaults faults, NetworkFaults network) {
        this.cluster = cluster;
        this.phones = phones;
        this.faults = faults;
        this.network = network;
        this.random = cluster.getRandom();
    }

    void duplicateInstance() {
        if (phones.getInstances().size() < MAX_INSTANCE_COUNT) {
            cluster.addTrace("start of " + phones.addInstance());
        }
    }

    void restartInstance() {
        if (phones.isRestartable()) {
            Instance instance = pickInstance();
            List<TrunkLeg> legs = List.copyOf(instance.getTrunk().getLegs());
            cluster.addTrace("restart of " + instance);
            phones.killInstance(instance, /* closesConnections= */ random.nextInt(4) > 0);
            phones.startInstance(instance.machine());
            scheduleAdoption(legs);
        }
    }

    void pauseInstance() {
        Instance instance = pickInstance();
        instance.machine().pause();
        faults.addFault("pause of " + instance, instance.machine()::resume, random.nextLong(3 * MIN_SILENCE_MICROS));
        scheduleAdoption(List.copyOf(instance.getTrunk().getLegs()));
    }

    /** Cuts an instance off in one direction or both. */
    void cutInstance() {
        Instance instance = pickInstance();
        List<String> ids = List.of(instance.machine().getId());
        List<String> otherIds = network.getOtherIds(ids);
        long durationMicros = random.nextLong(MIN_SILENCE_MICROS, 3 * MIN_SILENCE_MICROS);
        int directions = random.nextInt(4);
        if (directions != 0) {
            faults.addFault("cut from " + instance, network.blockLinks(ids, otherIds), durationMicros);
        }
        if (directions != 1) {
            faults.addFault("cut to " + instance, network.blockLinks(otherIds, ids), durationMicros);
        }
        scheduleAdoption(List.copyOf(instance.getTrunk().getLegs()));
    }

    /** One step of a rolling restart. */
    void replaceInstance() {
        duplicateInstance();
        Instance instance = pickInstance();
        if (phones.getInstances().stream()
                        .anyMatch(other -> !other.equals(instance) && !drainingInstances.contains(other))
                && drainingInstances.add(instance)) {
            cluster.addTrace("drain of " + instance);
            continueDrain(instance);
        }
    }

    /** Moves the instances of {@code site} to other sites. */
    void evacuateSite(String site) {
        phones.getInstances().stream()
                .map(Instance::machine)
                .filter(machine -> phones.getSite(machine).equals(site))
                .forEach(machine -> phones.moveToSite(machine, cluster.pickRandom(cluster.getOtherSites(site))));
    }

    private void continueDrain(Instance instance) {
        if (!phones.getInstances().contains(instance)) {
            return;
        }
        Runnable retry = () -> cluster.getSimulation().schedule(DRAIN_RETRY_MICROS, () -> continueDrain(instance));
        if (instance.machine().isPaused()) {
            retry.run();
        } else if (instance.getTrunk().tryStop()) {
            // A lost status turns the stop into a kill, or with a cut into a power loss, which only the restart
            // reveals.
            cluster.getSimulation().schedule(random.nextLong(DRAIN_RETRY_MICROS), () -> {
                if (phones.getInstances().contains(instance)) {
                    cluster.addTrace("restart of the drained " + instance);
                    phones.killInstance(instance, /* closesConnections= */ true);
                    phones.startInstance(instance.machine());
                }
            });
        } else {
            instance.simulator().handOffPhones(retry);
        }
    }

    /** Half of the time, any instance takes some of {@code legs}, whether or not their own still runs. */
    private void scheduleAdoption(List<TrunkLeg> legs) {
        if (phones.isRestartable() && random.nextBoolean()) {
            cluster.getSimulation().schedule(random.nextLong(MAX_ADOPTION_DELAY_MICROS), () -> {
                Instance adopter = pickInstance();
                if (!adopter.machine().isPaused()) {
                    cluster.addTrace("adoptions by " + adopter);
                    legs.stream()
                            .filter(leg ->
                                    random.nextInt(4) > 0 && !adopter.getTrunk().knowsLeg(leg.getLegId()))
                            .forEach(leg -> phones.takeLeg(adopter, leg));
                }
            });
        }
    }

    private Instance pickInstance() {
        return cluster.pickRandom(phones.getInstances());
    }
}
