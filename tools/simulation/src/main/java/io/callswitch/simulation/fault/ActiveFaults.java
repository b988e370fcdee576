package io.callswitch.simulation.fault;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.List;

/** The faults in effect. It ends each after a random time, and restarts the stopped nodes that no fault keeps down. */
final class ActiveFaults {
    private static final long MAX_RESTART_DELAY_MICROS = 300_000;
    private static final List<Long> MAX_DURATIONS_MICROS =
            List.of(SECOND_MICROS / 10, SECOND_MICROS, 2 * SECOND_MICROS, 4 * SECOND_MICROS);

    private final SimulatedCluster cluster;
    private final List<Runnable> repairs = new ArrayList<>();
    private final List<SimulatedNode> nodesKeptDown = new ArrayList<>();

    ActiveFaults(SimulatedCluster cluster) {
        this.cluster = cluster;
        cluster.getSimulation().schedule(0, this::restartStoppedNodes);
    }

    /** Registers a fault that has begun, and runs {@code repair} after a random time. */
    void addFault(String description, Runnable repair) {
        addFault(description, repair, drawDurationMicros());
    }

    void addFault(String description, Runnable repair, long durationMicros) {
        Runnable tracedRepair = addLastingFault(description, repair);
        cluster.getSimulation().schedule(durationMicros, () -> {
            if (repairs.remove(tracedRepair)) {
                tracedRepair.run();
            }
        });
    }

    /** Registers a fault that lasts until {@link #repairAll}, and returns what that runs. */
    Runnable addLastingFault(String description, Runnable repair) {
        cluster.addTrace("begin: " + description);
        Runnable tracedRepair = () -> {
            cluster.addTrace("end: " + description);
            repair.run();
        };
        repairs.add(tracedRepair);
        return tracedRepair;
    }

    /** Prevents the restart of {@code node} until the result is run. */
    Runnable keepDown(SimulatedNode node) {
        nodesKeptDown.add(node);
        return () -> nodesKeptDown.remove(node);
    }

    void repairAll() {
        while (!repairs.isEmpty()) {
            repairs.removeLast().run();
        }
    }

    long drawDurationMicros() {
        return cluster.getRandom().nextLong(cluster.pickRandom(MAX_DURATIONS_MICROS));
    }

    private void restartStoppedNodes() {
        cluster.getSimulation()
                .schedule(cluster.getRandom().nextLong(MAX_RESTART_DELAY_MICROS), this::restartStoppedNodes);
        for (SimulatedNode node : cluster.getNodes()) {
            if (!node.getMachine().isRunning() && !nodesKeptDown.contains(node)) {
                cluster.addTrace("start " + node);
                node.startIfStopped();
            }
        }
    }
}
