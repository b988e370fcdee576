package io.callswitch.simulation.cluster;

import io.callswitch.assembly.Node;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.testkit.SimulatedMachine;
import io.callswitch.testkit.SimulatedProcess;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One cluster member: its machine, and the production {@link Node} of that machine's current process. */
public final class SimulatedNode {
    private final ClusterNode member;
    private final SimulatedMachine machine;
    private final Function<SimulatedProcess, Node> nodeFactory;
    private @Nullable Node node;

    SimulatedNode(ClusterNode member, SimulatedMachine machine, Function<SimulatedProcess, Node> nodeFactory) {
        this.member = member;
        this.machine = machine;
        this.nodeFactory = nodeFactory;
    }

    public String getId() {
        return member.getId();
    }

    /** Returns the empty string in a cluster without sites. */
    public String getSite() {
        return member.getSite();
    }

    public ClusterNode getMember() {
        return member;
    }

    public boolean hasRole(Role role) {
        return member.getRolesList().contains(role);
    }

    public SimulatedMachine getMachine() {
        return machine;
    }

    /** Returns null if the machine has no process. */
    public @Nullable Node findNode() {
        return machine.isRunning() ? node : null;
    }

    public boolean isReady() {
        Node current = findNode();
        return current != null && !machine.isPaused() && current.isReady();
    }

    /** Starts a process, unless one is running. A faulty disk may stop it at once. */
    public void startIfStopped() {
        if (!machine.isRunning()) {
            node = machine.tryStart(_ -> nodeFactory.apply(machine.getProcess()))
                    .orElse(null);
        }
    }

    /** Runs {@code task} on the core thread, or drops it if there is no process. */
    public void execute(Consumer<Node> task) {
        Node current = findNode();
        if (current != null) {
            machine.getProcess().getEnvironment().scheduler().execute(() -> task.accept(current));
        }
    }

    public double getMetric(String name) {
        return machine.getProcess().getMetrics().getValue(name);
    }

    /** Returns the state of the process and its replicas, for the report of a failure. */
    String describeState() {
        Node current = findNode();
        if (current == null) {
            return getId() + ": stopped";
        }
        var text = new StringBuilder("%s: ready=%b online=%b draining=%b paused=%b"
                .formatted(
                        getId(),
                        current.isReady(),
                        current.getController().isOnline(),
                        current.getController().isDraining(),
                        machine.isPaused()));
        for (ReplicatedLog log : current.getReplication().getLogs()) {
            text.append("\n  group %d: term=%d leader=%b applied=%d caughtUp=%b members="
                    .formatted(
                            log.getGroupId(), log.getTerm(), log.isLeader(), log.getAppliedIndex(), log.isCaughtUp()));
            log.getMembers()
                    .forEach(status -> text.append(" %s/%04x%s"
                            .formatted(
                                    status.nodeId(), (short) status.storageId(), status.voter() ? "" : "(learner)")));
        }
        return text.toString();
    }

    @Override
    public String toString() {
        return getId();
    }
}
