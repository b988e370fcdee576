package io.callswitch.simulation.fault;

import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.random.RandomGenerator;

/**
 * Injects one run's faults. Each run draws only a few fault types, so that those overlap often and the cluster
 * is not simply down all the time.
 */
public final class FaultInjector {
    private final SimulatedCluster cluster;
    private final ClientNetwork clientNetwork;
    private final SimulatedPhones phones;
    private final RandomGenerator random;
    private final ActiveFaults active;
    private final NetworkFaults network;
    private final ProcessFaults processes;
    private final DiskFaults disks;
    private final SiteFaults sites;
    private final TrunkFaults trunk;
    private final Operator operator;

    public FaultInjector(SimulatedCluster cluster, ClientNetwork clientNetwork, SimulatedPhones phones) {
        this.cluster = cluster;
        this.clientNetwork = clientNetwork;
        this.phones = phones;
        this.random = cluster.getRandom();
        this.active = new ActiveFaults(cluster);
        this.network = new NetworkFaults(cluster, active);
        this.processes = new ProcessFaults(cluster, active);
        this.disks = new DiskFaults(cluster, active);
        this.sites = new SiteFaults(cluster, active);
        this.trunk = new TrunkFaults(cluster, phones, active, network);
        this.operator = new Operator(cluster, active);
        cluster.getSimulation().setFailureHandler(failure -> {
            if (!disks.isExpected(failure)) {
                throw new AssertionError(failure.machineId() + " stopped: " + failure.cause(), failure.cause());
            }
            cluster.addTrace(failure.machineId() + " stopped after an I/O error");
        });
    }

    /** Runs the simulation through overlapping faults of {@code allowedTypes}. Some are still in effect afterwards. */
    public void runRandomFaults(List<FaultType> allowedTypes) {
        var types = new ArrayList<>(allowedTypes);
        if (!cluster.hasSites()) {
            types.removeAll(FaultType.getSiteTypes());
        }
        Collections.shuffle(types, random);
        List<FaultType> enabledTypes = types.subList(0, Math.min(types.size(), random.nextInt(2, 12)));
        long meanGapMicros = random.nextLong(150_000, 700_000);
        for (int faultCount = random.nextInt(8, 32); faultCount > 0; faultCount--) {
            cluster.getSimulation().runFor((long) (random.nextExponential() * meanGapMicros));
            injectFault(cluster.pickRandom(enabledTypes), cluster.pickRandom(cluster.getNodes()));
        }
    }

    /**
     * Ends every fault, but disables one switch node and one replica of the feed until {@link #healCompletely}. They are
     * the nodes with damaged disks, if there are any, so every group keeps a majority. Some runs cut links instead.
     * Most runs with sites disable a whole site instead, unless two sites have damaged disks.
     */
    public void healPartially() {
        if (cluster.hasSites() && random.nextInt(4) > 0 && getDamagedSites().size() <= 1) {
            disableSite();
            return;
        }
        List<SimulatedNode> disabledNodes = disks.getDamagedNodes();
        active.repairAll();
        phones.runUntilInstancesKnowMajority();
        if (disabledNodes.isEmpty() && random.nextBoolean()) {
            network.isolateNodePartially();
            return;
        }
        var candidates = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(candidates, random);
        for (SimulatedNode node : candidates) {
            if (disabledNodes.stream()
                    .noneMatch(disabled -> disabled.equals(node) || DiskFaults.canShareData(disabled, node))) {
                disabledNodes.add(node);
            }
        }
        disabledNodes.forEach(this::disableNode);
    }

    /** Ends every fault, and runs until the operator has finished and every node is ready. */
    public void healCompletely() {
        active.repairAll();
        cluster.runUntil(operator::isIdle, () -> "the operator's procedure has finished");
        cluster.runUntilReady();
    }

    /**
     * The earlier faults may have moved two voters of a group into one site, so the cluster first has to spread them
     * again. The trunk keeps its connections with the other sites.
     */
    private void disableSite() {
        healCompletely();
        cluster.runUntilSpreadOverSites();
        List<String> damagedSites = getDamagedSites();
        String site =
                cluster.pickRandom(damagedSites.isEmpty() ? cluster.getSites().getNames() : damagedSites);
        trunk.evacuateSite(site);
        sites.injectLastingFault(site);
    }

    private List<String> getDamagedSites() {
        return disks.getDamagedNodes().stream()
                .map(SimulatedNode::getSite)
                .distinct()
                .toList();
    }

    private void disableNode(SimulatedNode node) {
        SimulatedMachine machine = node.getMachine();
        List<String> ids = List.of(node.getId());
        List<String> otherIds = network.getOtherIds(ids);
        switch (random.nextInt(5)) {
            case 0 -> {
                machine.losePower();
                active.addLastingFault("lasting power loss of " + node, active.keepDown(node));
            }
            case 1 -> {
                machine.pause();
                active.addLastingFault("lasting pause of " + node, machine::resume);
            }
            case 2 -> {
                machine.getDisk().setStalled(true);
                active.addLastingFault(
                        "lasting disk stall of " + node, () -> machine.getDisk().setStalled(false));
            }
            case 3 -> active.addLastingFault("lasting outbound cut of " + node, network.blockLinks(ids, otherIds));
            default -> active.addLastingFault("lasting inbound cut of " + node, network.blockLinks(otherIds, ids));
        }
    }

    private void injectFault(FaultType type, SimulatedNode node) {
        if (type.canSilenceInstance()) {
            phones.recordInstanceFault();
        }
        switch (type) {
            case DEGRADED_LINKS -> network.degradeAllLinks();
            case ISOLATION -> network.isolateMachine();
            case PARTITION -> network.partitionRandomly();
            case ONE_WAY_CUT -> network.cutOneWay();
            case CONNECTION_RESET -> network.resetConnections();
            case FULL_SEND_BUFFER -> network.fillSendBuffers();
            case DISTURBED_CHANNEL -> network.disturbChannel();
            case CLIENT_MESSAGE_LOSS -> loseClientMessages();
            case CRASH -> processes.crashNode(node);
            case CRASH_DURING_JOIN -> processes.crashDuringJoins();
            case FEED_OUTAGE -> processes.crashSequencers();
            case GRACEFUL_STOP -> processes.stopGracefully(node);
            case POWER_LOSS -> processes.cutPower(node);
            case POWER_LOSS_DURING_WRITE -> disks.cutPowerDuringWrite(node);
            case CLUSTER_POWER_LOSS -> processes.cutAllPower();
            case PAUSE -> processes.pauseNode(node);
            case PAUSED_SHARD_LOOP -> processes.pauseShardLoop(cluster.pickRandom(cluster.getNodes(Role.SWITCH)));
            case CLOCK_JUMP -> processes.jumpClock(node);
            case TRUNK_RESTART -> trunk.restartInstance();
            case TRUNK_CUT -> trunk.cutInstance();
            case TRUNK_PAUSE -> trunk.pauseInstance();
            case TRUNK_DUPLICATE -> trunk.duplicateInstance();
            case TRUNK_HANDOFF -> trunk.replaceInstance();
            case SLOW_DISK -> disks.slowDisk(node);
            case STALLED_DISK -> disks.stallDisk(node);
            case FULL_DISK -> disks.fillDisk(node);
            case FAILING_SYNC -> disks.failSyncs(node);
            case EMPTY_DISK -> disks.wipeDisk(node);
            case CORRUPT_DISK -> disks.corruptDisk(node);
            case OLD_DISK -> disks.restoreOldDisk(node);
            case DRAIN -> operator.drainAndRestart(node);
            case NODE_REPLACEMENT -> operator.replaceNode(node);
            case SITE_KILL, SITE_PARTITION, SITE_ONE_WAY_CUT, SITE_FLAPPING, SITE_LOW_BANDWIDTH ->
                sites.injectFault(type, node.getSite());
        }
    }

    private void loseClientMessages() {
        clientNetwork.setLossProbability(random.nextDouble(0.5));
        active.addFault("loss of requests and responses", () -> clientNetwork.setLossProbability(0));
    }
}
