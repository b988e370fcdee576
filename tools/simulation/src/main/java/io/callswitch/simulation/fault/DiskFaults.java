package io.callswitch.simulation.fault;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.protocol.proto.Role;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.ProcessFailure;
import io.callswitch.testkit.SimulatedDisk;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** Slow, stalled, full and failing disks, and the loss of a disk's content within the fault model. */
final class DiskFaults {
    private static final DelayRange NORMAL_DELAY = new DelayRange(50, 1_000);
    private static final DelayRange SLOW_DELAY = new DelayRange(1_000, 60_000);
    private static final long WITNESS_MICROS = SECOND_MICROS / 4;

    private final SimulatedCluster cluster;
    private final ActiveFaults faults;
    private final Set<String> nodeIdsWithIoErrors = new HashSet<>();
    private final Set<SimulatedNode> rebuildingNodes = new LinkedHashSet<>();

    /** A flipped bit may stay unnoticed until it is read, so such a disk never counts as repaired. */
    private final Set<SimulatedNode> corruptedNodes = new LinkedHashSet<>();

    DiskFaults(SimulatedCluster cluster, ActiveFaults faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    /** Returns whether two different nodes can be members of one shard or of the feed. */
    static boolean canShareData(SimulatedNode first, SimulatedNode second) {
        return !first.equals(second)
                && ((first.hasRole(Role.SWITCH) && second.hasRole(Role.SWITCH))
                        || (holdsFeed(first) && holdsFeed(second)));
    }

    /** Returns whether a process stopped because of an injected I/O error, as it must. */
    boolean isExpected(ProcessFailure failure) {
        Throwable cause = failure.cause();
        return nodeIdsWithIoErrors.contains(failure.machineId())
                && cause instanceof UncheckedIOException
                && String.valueOf(cause.getMessage()).matches(".*(No space left on device|Input/output error)");
    }

    /** Returns the nodes whose data the cluster cannot rely on. */
    List<SimulatedNode> getDamagedNodes() {
        if (cluster.isReady()) {
            rebuildingNodes.clear();
        }
        var nodes = new LinkedHashSet<>(corruptedNodes);
        nodes.addAll(rebuildingNodes);
        nodes.retainAll(cluster.getNodes());
        return new ArrayList<>(nodes);
    }

    void slowDisk(SimulatedNode node) {
        node.getMachine().setWorkerDelay(SLOW_DELAY);
        faults.addFault("slow disk on " + node, () -> node.getMachine().setWorkerDelay(NORMAL_DELAY));
    }

    void stallDisk(SimulatedNode node) {
        enableTemporarily("stalled disk on " + node, getDisk(node)::setStalled);
    }

    void fillDisk(SimulatedNode node) {
        nodeIdsWithIoErrors.add(node.getId());
        enableTemporarily("full disk on " + node, getDisk(node)::setFull);
    }

    void failSyncs(SimulatedNode node) {
        nodeIdsWithIoErrors.add(node.getId());
        enableTemporarily("failing syncs on " + node, getDisk(node)::setSyncFailing);
    }

    /** Cuts the power between two disk operations, of the running process or of a recovery. */
    void cutPowerDuringWrite(SimulatedNode node) {
        boolean restarts = cluster.getRandom().nextBoolean();
        if (restarts) {
            node.getMachine().crash();
        }
        getDisk(node).losePowerAfterOperations(cluster.getRandom().nextInt(30));
        faults.addFault(
                "power loss during a " + (restarts ? "recovery" : "write") + " on " + node,
                getDisk(node)::cancelPowerLoss);
    }

    void wipeDisk(SimulatedNode node) {
        if (mayLoseDisk(node)) {
            rebuildingNodes.add(node);
            corruptedNodes.remove(node);
            node.getMachine().crash();
            getDisk(node).wipe();
            cluster.addTrace("empty disk on " + node);
        }
    }

    void corruptDisk(SimulatedNode node) {
        if (mayLoseDisk(node)) {
            corruptedNodes.add(node);
            // Damage to the last synced batch looks like a torn write, so it is a rollback and needs a witness.
            alterWithWitnesses(
                    node,
                    () -> cluster.addTrace("flipped bit on " + node + " in "
                            + getDisk(node).flipRandomBit("").orElse("no file")));
        }
    }

    /** Takes a backup now, and restores it after the node has written more. */
    void restoreOldDisk(SimulatedNode node) {
        SimulatedDisk.Backup backup = getDisk(node).createBackup();
        cluster.addTrace("backup of " + node);
        cluster.getSimulation().runFor(faults.drawDurationMicros());
        if (mayLoseDisk(node)) {
            alterWithWitnesses(node, () -> {
                getDisk(node).restoreBackup(backup);
                cluster.addTrace("old disk on " + node);
            });
            rebuildingNodes.add(node);
        }
    }

    /** Restarts {@code node} around {@code alteration}, while the peers that know its position are reachable. */
    private void alterWithWitnesses(SimulatedNode node, Runnable alteration) {
        faults.repairAll();
        cluster.getSimulation().runFor(WITNESS_MICROS);
        cluster.runUntilReady();
        if (cluster.getNodes().contains(node)) {
            node.getMachine().crash();
            alteration.run();
            node.startIfStopped();
            cluster.getSimulation().runFor(WITNESS_MICROS);
        }
    }

    private boolean mayLoseDisk(SimulatedNode node) {
        return getDamagedNodes().stream().noneMatch(damaged -> canShareData(damaged, node));
    }

    private void enableTemporarily(String description, Consumer<Boolean> setEnabled) {
        setEnabled.accept(true);
        faults.addFault(description, () -> setEnabled.accept(false));
    }

    private static SimulatedDisk getDisk(SimulatedNode node) {
        return node.getMachine().getDisk();
    }

    private static boolean holdsFeed(SimulatedNode node) {
        return node.hasRole(Role.SEQUENCER) || node.hasRole(Role.GATEWAY);
    }
}
