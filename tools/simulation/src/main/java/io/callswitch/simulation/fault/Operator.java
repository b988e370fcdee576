package io.callswitch.simulation.fault;

import io.callswitch.controller.ClusterAdmin;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedProcess;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Restarts and replaces nodes through the admin API, one procedure at a time, while faults continue. */
final class Operator {
    private static final long POLL_INTERVAL_MICROS = 50_000;

    private final SimulatedCluster cluster;
    private final ActiveFaults faults;
    private boolean busy;

    Operator(SimulatedCluster cluster, ActiveFaults faults) {
        this.cluster = cluster;
        this.faults = faults;
    }

    boolean isIdle() {
        return !busy;
    }

    /** Drains a node, restarts it and undrains it. */
    void drainAndRestart(SimulatedNode node) {
        if (busy) {
            return;
        }
        busy = true;
        submitRequest("drain " + node, (admin, callback) -> admin.drainNode(node.getId(), callback), result -> {
            if (result instanceof Result.Success<Long>) {
                node.getMachine().crash();
            }
            cluster.getSimulation()
                    .schedule(
                            faults.drawDurationMicros(),
                            () -> submitRequest(
                                    "undrain " + node,
                                    (admin, callback) -> admin.undrainNode(node.getId(), callback),
                                    _ -> busy = false));
        });
    }

    /** Adds a node with the same roles and site, then removes {@code node} and discards its machine. */
    void replaceNode(SimulatedNode node) {
        if (busy) {
            return;
        }
        busy = true;
        SimulatedNode replacement = cluster.addNode(node.getMember().getRolesList(), node.getSite());
        submitRequest(
                "add " + replacement,
                (admin, callback) -> admin.putNode(replacement.getMember(), callback),
                _ -> submitRequest(
                        "remove " + node, (admin, callback) -> admin.removeNode(node.getId(), callback), result -> {
                            if (result instanceof Result.Failure<Long>(Problem problem)
                                    && problem.code() != ErrorCode.NODE_NOT_FOUND) {
                                throw new AssertionError(
                                        "The removal of " + node + " got the impossible error " + problem);
                            }
                            cluster.discardNode(node);
                            busy = false;
                        }));
    }

    private void submitRequest(
            String description,
            BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation,
            Consumer<Result<Long>> callback) {
        cluster.addTrace("request: " + description);
        new AdminRequest(description, operation, callback).poll();
    }

    /** Has one attempt at a time, since a late attempt of one request could undo the next request. */
    private final class AdminRequest {
        private final String description;
        private final BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation;
        private final Consumer<Result<Long>> callback;
        private @Nullable SimulatedProcess process;
        private @Nullable Result<Long> result;

        AdminRequest(
                String description,
                BiConsumer<ClusterAdmin, Consumer<Result<Long>>> operation,
                Consumer<Result<Long>> callback) {
            this.description = description;
            this.operation = operation;
            this.callback = callback;
        }

        void poll() {
            if (result != null && !ClientNetwork.isRetryable(result)) {
                cluster.addTrace("response: " + description + ": " + result);
                callback.accept(result);
                return;
            }
            cluster.getSimulation().schedule(POLL_INTERVAL_MICROS, this::poll);
            SimulatedNode node = cluster.pickRandom(cluster.getNodes());
            if ((result != null || process == null || process.isStopped()) && node.isReady()) {
                result = null;
                process = node.getMachine().getProcess();
                node.execute(
                        running -> operation.accept(running.getController().getAdmin(), response -> result = response));
            }
        }
    }
}
