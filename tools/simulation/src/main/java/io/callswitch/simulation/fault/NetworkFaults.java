package io.callswitch.simulation.fault;

import io.callswitch.runtime.Channel;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;

/** Faults of the links between nodes and the trunk. */
final class NetworkFaults {
    private static final double MAX_PROBABILITY = 0.3;

    private final SimulatedCluster cluster;
    private final ActiveFaults faults;
    private final SimulatedNetwork network;
    private final RandomGenerator random;

    NetworkFaults(SimulatedCluster cluster, ActiveFaults faults) {
        this.cluster = cluster;
        this.faults = faults;
        this.network = cluster.getSimulation().getNetwork();
        this.random = cluster.getRandom();
    }

    void degradeAllLinks() {
        LinkConditions conditions = LinkConditions.createDefault()
                .withDelay(50, random.nextBoolean() ? 500 : 20_000)
                .withLoss(drawProbability())
                .withDuplication(drawProbability())
                .withReordering(drawProbability(), 1 + faults.drawDurationMicros());
        network.setConditions(conditions);
        faults.addFault(
                "loss, duplication and reordering on all links",
                () -> network.setConditions(LinkConditions.createDefault()));
    }

    void isolateMachine() {
        String id = pickMachineId();
        partitionMachines(List.of(id), getOtherIds(List.of(id)));
    }

    /** Cuts two random sets of machines apart. A machine in neither set reaches both. */
    void partitionRandomly() {
        List<String> firstSide = drawSubset(getOtherIds(List.of()));
        List<String> otherIds = getOtherIds(firstSide);
        partitionMachines(firstSide, random.nextBoolean() ? otherIds : drawSubset(otherIds));
    }

    void cutOneWay() {
        List<String> machine = List.of(pickMachineId());
        List<String> peers = random.nextBoolean() ? getOtherIds(machine) : drawSubset(getOtherIds(machine));
        boolean outbound = random.nextBoolean();
        List<String> senderIds = outbound ? machine : peers;
        List<String> receiverIds = outbound ? peers : machine;
        faults.addFault("cut from " + senderIds + " to " + receiverIds, blockLinks(senderIds, receiverIds));
    }

    /** Cuts one link of a node, some of them, or all but one, each in one direction or both, until all faults are repaired. */
    void isolateNodePartially() {
        List<String> peerIds = new ArrayList<>(
                cluster.getNodes().stream().map(SimulatedNode::getId).toList());
        Collections.shuffle(peerIds, random);
        List<String> node = List.of(peerIds.removeLast());
        int cutCount = cluster.pickRandom(List.of(1, random.nextInt(1, peerIds.size()), peerIds.size() - 1));
        for (String peerId : peerIds.subList(0, cutCount)) {
            List<String> peer = List.of(peerId);
            int directions = random.nextInt(4);
            if (directions != 0) {
                faults.addLastingFault("lasting cut from " + node + " to " + peer, blockLinks(node, peer));
            }
            if (directions != 1) {
                faults.addLastingFault("lasting cut from " + peer + " to " + node, blockLinks(peer, node));
            }
        }
    }

    void resetConnections() {
        String id = pickMachineId();
        List<String> peerIds = drawSubset(getOtherIds(List.of(id)));
        cluster.addTrace("reset the connections of " + id + " to " + peerIds);
        peerIds.forEach(peerId -> network.resetConnection(id, peerId, random.nextLong(200_000)));
    }

    void fillSendBuffers() {
        List<String> machine = List.of(pickMachineId());
        List<String> peerIds = drawSubset(getOtherIds(machine));
        forEachLink(machine, peerIds, (senderId, receiverId) -> network.setWritable(senderId, receiverId, false));
        faults.addFault(
                "full buffers from " + machine + " to " + peerIds,
                () -> forEachLink(
                        machine, peerIds, (senderId, receiverId) -> network.setWritable(senderId, receiverId, true)));
    }

    /** Drops or delays one protocol's messages while the others flow, which a link fault rarely achieves. */
    void disturbChannel() {
        Channel.Id channelId = cluster.pickRandom(List.of(Channel.Id.values()));
        double probability = random.nextDouble(0.2, 1);
        MessageInterceptor interceptor = envelope -> {
            if (envelope.channelId() != channelId || random.nextDouble() >= probability) {
                return true;
            }
            if (random.nextBoolean()) {
                network.injectMessage(envelope, faults.drawDurationMicros());
            }
            return random.nextInt(4) == 0;
        };
        network.addInterceptor(interceptor);
        faults.addFault("loss and late copies on channel " + channelId, () -> network.removeInterceptor(interceptor));
    }

    /** Blocks every link from {@code senderIds} to {@code receiverIds} until the result is run. */
    Runnable blockLinks(List<String> senderIds, List<String> receiverIds) {
        forEachLink(senderIds, receiverIds, network::blockLink);
        return () -> forEachLink(senderIds, receiverIds, network::unblockLink);
    }

    List<String> getOtherIds(List<String> excludedIds) {
        return cluster.getSimulation().getMachines().stream()
                .map(SimulatedMachine::getId)
                .filter(id -> !excludedIds.contains(id))
                .toList();
    }

    private void partitionMachines(List<String> firstSide, List<String> secondSide) {
        List<Runnable> repairs = List.of(blockLinks(firstSide, secondSide), blockLinks(secondSide, firstSide));
        faults.addFault("partition between " + firstSide + " and " + secondSide, () -> repairs.forEach(Runnable::run));
    }

    private String pickMachineId() {
        return cluster.pickRandom(getOtherIds(List.of()));
    }

    private List<String> drawSubset(List<String> ids) {
        return ids.stream().filter(_ -> random.nextBoolean()).toList();
    }

    private double drawProbability() {
        return random.nextBoolean() ? 0 : random.nextDouble(MAX_PROBABILITY);
    }

    private static void forEachLink(
            List<String> senderIds, List<String> receiverIds, BiConsumer<String, String> action) {
        senderIds.forEach(senderId -> receiverIds.forEach(receiverId -> action.accept(senderId, receiverId)));
    }
}
