package io.callswitch.simulation.fault;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.protocol.proto.Role;
import io.callswitch.runtime.Channel;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.Simulation;
import java.util.List;

/** Crashes, power losses, pauses and clock jumps. */
final class ProcessFaults {
    private static final long MAX_CLOCK_ERROR_MICROS = 300 * SECOND_MICROS;

    private final SimulatedCluster cluster;
    private final Simulation simulation;
    private final ActiveFaults faults;

    ProcessFaults(SimulatedCluster cluster, ActiveFaults faults) {
        this.cluster = cluster;
        this.simulation = cluster.getSimulation();
        this.faults = faults;
    }

    void crashNode(SimulatedNode node) {
        node.getMachine().crash();
        faults.addFault("crash of " + node, faults.keepDown(node));
    }

    /** Keeps every sequencer down while the shards build a backlog. */
    void crashSequencers() {
        List<SimulatedNode> sequencers = cluster.getNodes(Role.SEQUENCER);
        List<Runnable> restarts = sequencers.stream().map(faults::keepDown).toList();
        sequencers.forEach(node -> node.getMachine().crash());
        cluster.addTrace("crash of every sequencer");
        simulation.runFor(2 * faults.drawDurationMicros());
        faults.addFault("overlap of the feed's outage with further faults", () -> restarts.forEach(Runnable::run));
    }

    void cutPower(SimulatedNode node) {
        node.getMachine().losePower();
        faults.addFault("power loss of " + node, faults.keepDown(node));
    }

    /** Cuts every node's power as a shard publishes an event, when writes are likely to be unsynced. */
    void cutAllPower() {
        boolean[] published = {false};
        MessageInterceptor interceptor = envelope -> {
            published[0] |= envelope.channelId() == Channel.Id.PUBLICATION;
            return true;
        };
        simulation.getNetwork().addInterceptor(interceptor);
        boolean busy = simulation.tryRunUntil(() -> published[0], SECOND_MICROS);
        simulation.getNetwork().removeInterceptor(interceptor);
        cluster.addTrace("power loss of all nodes" + (busy ? " during a publication" : ""));
        cluster.getNodes().forEach(node -> node.getMachine().losePower());
    }

    /** Crashes the senders and receivers of random messages of cross-shard joins. */
    void crashDuringJoins() {
        MessageInterceptor interceptor = envelope -> {
            if (envelope.channelId() == Channel.Id.JOINS && cluster.getRandom().nextInt(8) == 0) {
                String id = cluster.getRandom().nextBoolean() ? envelope.senderId() : envelope.receiverId();
                cluster.addTrace("crash of " + id + " during a join");
                simulation.schedule(cluster.getRandom().nextLong(2_000), simulation.getMachine(id)::crash);
            }
            return true;
        };
        simulation.getNetwork().addInterceptor(interceptor);
        faults.addFault("crashes during joins", () -> simulation.getNetwork().removeInterceptor(interceptor));
    }

    /** Stops a node as SIGTERM does. */
    void stopGracefully(SimulatedNode node) {
        cluster.addTrace("graceful stop of " + node);
        node.execute(running -> running.prepareToStop(() -> simulation.schedule(0, node.getMachine()::crash)));
    }

    void pauseNode(SimulatedNode node) {
        node.getMachine().pause();
        faults.addFault("pause of " + node, node.getMachine()::resume);
    }

    /** The node's logs, elections and heartbeats continue, so the loop later acts on leaderships that have ended. */
    void pauseShardLoop(SimulatedNode node) {
        if (node.findNode() != null) {
            faults.addFault(
                    "pause of a shard loop of " + node,
                    node.getMachine().getProcess().pauseChildLoop(cluster.getRandom()));
        }
    }

    void jumpClock(SimulatedNode node) {
        long maxErrorMicros = cluster.getRandom().nextBoolean() ? SECOND_MICROS : MAX_CLOCK_ERROR_MICROS;
        long errorMicros = cluster.getRandom().nextLong(-maxErrorMicros, maxErrorMicros);
        setClockError(node.getMachine(), errorMicros);
        faults.addFault("clock error of " + errorMicros + " us on " + node, () -> setClockError(node.getMachine(), 0));
    }

    private void setClockError(SimulatedMachine machine, long errorMicros) {
        machine.jumpWallClock(SimulatedMachine.WALL_ORIGIN_MICROS
                + simulation.getNowMicros()
                + errorMicros
                - machine.getWallMicros());
    }
}
