package io.callswitch.simulation.client;

import io.callswitch.phones.PhoneSimulator;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.trunkclient.TrunkClient;
import io.callswitch.trunkclient.TrunkLeg;
import io.callswitch.trunkclient.TrunkSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;

/** The production phone simulator, as one or more instances on machines of their own. */
public final class SimulatedPhones {
    private static final TrunkSettings SETTINGS = TrunkSettings.createDefault().withProbeIntervalMicros(10_000_000);

    private static final long ADOPTION_TIMEOUT_MICROS = 3_000_000;

    private final SimulatedCluster cluster;
    private final boolean restartable;
    private final PhoneRecorder recorder;
    private final List<Instance> instances = new ArrayList<>();
    private final List<String> endedLegIds = new ArrayList<>();

    /** The legs that each call has had, or that its split has moved elsewhere. */
    private final Map<String, Set<String>> legIdsByCallId = new HashMap<>();

    private int machineCount;
    private boolean hasLostRecords;
    private boolean mayHaveSilentInstance;

    /** One process. */
    public record Instance(SimulatedMachine machine, PhoneSimulator simulator) {
        public TrunkClient getTrunk() {
            return simulator.getTrunk();
        }

        @Override
        public String toString() {
            return "instance " + getTrunk().getInstanceId() + " on " + machine.getId();
        }
    }

    /** Only if the phones are {@code restartable} may an instance lose signals, by a kill or by being fenced. */
    public SimulatedPhones(SimulatedCluster cluster, boolean restartable) {
        this.cluster = cluster;
        this.restartable = restartable;
        this.recorder = new PhoneRecorder(cluster, restartable, this::listTrunks);
        cluster.getHistory().addListener(this::observeEvent);
        addInstance();
    }

    /** Returns the running instances, oldest first. */
    public List<Instance> getInstances() {
        return List.copyOf(instances);
    }

    public List<TrunkClient> listTrunks() {
        return instances.stream().map(Instance::getTrunk).toList();
    }

    /** Returns the oldest running instance. */
    public TrunkClient getTrunk() {
        return instances.getFirst().getTrunk();
    }

    public boolean isRestartable() {
        return restartable;
    }

    /** Records a fault that can make an instance unreachable. The checker allows for that only if there is another. */
    public void recordInstanceFault() {
        mayHaveSilentInstance = true;
        if (machineCount > 1) {
            cluster.getChecker().recordInstanceFaults();
        }
    }

    /** Starts an instance on a new machine, in a random site. */
    public Instance addInstance() {
        if (mayHaveSilentInstance) {
            cluster.getChecker().recordInstanceFaults();
        }
        String peerId = Trunks.toPeerId(Trunks.SIMULATOR);
        SimulatedMachine machine = cluster.getSimulation()
                .addMachine(
                        machineCount++ == 0 ? peerId : Trunks.toConnectionId(peerId, Integer.toString(machineCount)));
        if (cluster.hasSites()) {
            moveToSite(machine, cluster.drawSite());
        }
        return startInstance(machine);
    }

    /** Starts an instance that has the name of the previous one on {@code machine}. */
    public Instance startInstance(SimulatedMachine machine) {
        List<String> switchNodeIds =
                cluster.getNodes(Role.SWITCH).stream().map(SimulatedNode::getId).toList();
        TrunkSettings settings = SETTINGS.withSite(getSite(machine))
                .withInstanceName(machine.getId())
                .withAdoptionTimeoutMicros(restartable ? ADOPTION_TIMEOUT_MICROS : 0);
        var instance = new Instance(
                machine,
                machine.start(environment -> new PhoneSimulator(
                        environment.scheduler(), environment.network(), switchNodeIds, settings, recorder)));
        instances.add(instance);
        return instance;
    }

    /** Ends the process, which loses its phones and its records. Only if it {@code closesConnections} do the nodes notice at once. */
    public void killInstance(Instance instance, boolean closesConnections) {
        if (instances.remove(instance)) {
            hasLostRecords = true;
            recordLostRecords(Stream.concat(
                    endedLegIds.stream(), instance.getTrunk().getLegs().stream().map(TrunkLeg::getLegId)));
            recorder.recordExit(instance.getTrunk());
            if (closesConnections) {
                instance.machine().crash();
            } else {
                instance.machine().losePower();
            }
        }
    }

    /** Replaces the oldest process, which loses every phone. */
    public void restartProcess() {
        Instance oldest = instances.getFirst();
        killInstance(oldest, /* closesConnections= */ true);
        startInstance(oldest.machine());
    }

    /** Makes {@code adopter} take {@code leg} from its instance, as a standby would that also has the phone. */
    public void takeLeg(Instance adopter, TrunkLeg leg) {
        hasLostRecords = true;
        recorder.markTaken(leg.getLegId());
        cluster.getChecker().recordLostRecords(List.of(leg.getLegId()));
        adopter.getTrunk().adoptLeg(leg.getCallId(), leg.getLegId());
    }

    /** Sends {@code signal} from a running instance that serves the phone, if there is one. It may have been fenced. */
    public void sendSignal(String legId, Signal.Builder signal) {
        List<Instance> serving = instances.stream()
                .filter(instance -> {
                    TrunkLeg leg = instance.getTrunk().getLeg(legId);
                    return leg != null && leg.canSignal() && !instance.machine().isPaused();
                })
                .toList();
        if (!serving.isEmpty()) {
            TrunkClient trunk = (serving.size() == 1 ? serving.getFirst() : cluster.pickRandom(serving)).getTrunk();
            recorder.addScriptedSignal(trunk.sendSignal(Objects.requireNonNull(trunk.getLeg(legId)), signal));
        }
    }

    public String getSite(SimulatedMachine machine) {
        return cluster.getSites().getSite(machine.getId());
    }

    /** An instance that was cut off while nodes were replaced learns their successors only from a node that it still knows. */
    public void runUntilInstancesKnowMajority() {
        cluster.runUntil(
                () -> listTrunks().stream().allMatch(this::knowsMajority),
                () -> "each instance knows a majority of the switch nodes");
    }

    private boolean knowsMajority(TrunkClient trunk) {
        List<SimulatedNode> nodes = cluster.getNodes(Role.SWITCH);
        return nodes.stream().map(SimulatedNode::getId).filter(trunk::knowsNode).count() > nodes.size() / 2;
    }

    /** Gives {@code machine} the delays and cuts of {@code site}. */
    public void moveToSite(SimulatedMachine machine, String site) {
        cluster.addTrace(machine.getId() + " is in site " + site);
        cluster.getSites().assignMachines(site, machine.getId());
    }

    /** Until an instance has exited or was overruled, even a leg that reached none of them can be corrected. */
    private void observeEvent(Event event) {
        trackLegs(event);
        if (event.getType() == EventType.LEG_HANGUP
                && !event.getBill().getLeg().getTrunk().equals(Trunks.MANUAL)) {
            endedLegIds.add(event.getLegId());
            if (event.getBill().getEstimated()) {
                recorder.addAwaitedLegs(obtainLegIds(event.getCallId()));
            }
            if (hasLostRecords) {
                recordLostRecords(Stream.of(event.getLegId()));
            }
        }
    }

    private void trackLegs(Event event) {
        if (event.getType() == EventType.CALL_CREATED || event.getType() == EventType.LEG_CREATED) {
            obtainLegIds(event.getCallId()).add(event.getLegId());
        }
        for (RelatedCall target : event.getTargetsList()) {
            event.getTargetsList()
                    .forEach(sibling -> obtainLegIds(target.getCallId()).addAll(sibling.getLegIdsList()));
        }
    }

    private Set<String> obtainLegIds(String callId) {
        return legIdsByCallId.computeIfAbsent(callId, _ -> new LinkedHashSet<>());
    }

    /** Tells the checker which of {@code legIds} no running instance knows. */
    private void recordLostRecords(Stream<String> legIds) {
        List<TrunkClient> trunks = listTrunks();
        cluster.getChecker()
                .recordLostRecords(legIds.filter(legId -> trunks.stream().noneMatch(trunk -> trunk.knowsLeg(legId)))
                        .toList());
    }
}
