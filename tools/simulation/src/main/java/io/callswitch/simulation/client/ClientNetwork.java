package io.callswitch.simulation.client;

import io.callswitch.assembly.Node;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SiteLink;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * The requests from the clients of one site to nodes. They have the delays between sites. Cuts between nodes and between
 * sites do not affect them, so clients reach both sides.
 */
public final class ClientNetwork {
    private static final long MAX_DELAY_MICROS = 1_000;
    private static final long MIN_ATTEMPT_TIMEOUT_MICROS = 100_000;
    private static final long MAX_ATTEMPT_TIMEOUT_MICROS = 1_000_000;
    private static final long MAX_BACKOFF_MICROS = 300_000;

    private final SimulatedCluster cluster;
    private String site;
    private double lossProbability;

    public ClientNetwork(SimulatedCluster cluster) {
        this.cluster = cluster;
        this.site = cluster.drawSite();
    }

    public void moveToSite(String newSite) {
        site = newSite;
    }

    /** Returns the one-way delay between the clients' site and that of {@code node}. */
    long getSiteDelayMicros(SimulatedNode node) {
        SiteLink link = cluster.getSites().findLink(site, node.getSite());
        return link == null ? 0 : link.getDelayMicros();
    }

    /** Sets the probability with which a request, and a response, is lost. */
    public void setLossProbability(double probability) {
        lossProbability = probability;
    }

    /** Sends one attempt. {@code callback} runs outside the node, and not at all if a message or the node is lost. */
    public <T> void sendAttempt(SimulatedNode node, Operation<T> operation, Consumer<Result<T>> callback) {
        transmitMessage(
                node,
                () -> node.execute(running ->
                        operation.run(running, result -> transmitMessage(node, () -> callback.accept(result)))));
    }

    /**
     * Repeats {@code attempt} on random nodes until it has a final result, which {@code callback} gets once. An attempt
     * that has timed out may still run, concurrently with later ones.
     */
    public <T> void retryUntilFinal(
            Supplier<List<SimulatedNode>> nodes, Attempt<T> attempt, Consumer<Result<T>> callback) {
        new Retry<>(nodes, attempt, callback).sendNextAttempt();
    }

    private void transmitMessage(SimulatedNode node, Runnable arrival) {
        if (cluster.getRandom().nextDouble() >= lossProbability) {
            cluster.getSimulation()
                    .schedule(getSiteDelayMicros(node) + cluster.getRandom().nextLong(MAX_DELAY_MICROS), arrival);
        }
    }

    /** Returns whether {@code result} is a refusal or has an unknown outcome. */
    public static boolean isRetryable(Result<?> result) {
        return result instanceof Result.Failure<?>(Problem problem)
                && (problem.code().getOutcome() == ErrorCode.Outcome.REFUSED
                        || problem.code().getOutcome() == ErrorCode.Outcome.UNKNOWN);
    }

    /** What an API route does on a node's core thread. */
    public interface Operation<T> {
        void run(Node node, Consumer<Result<T>> callback);
    }

    /** Sends a request to one node. */
    public interface Attempt<T> {
        void send(SimulatedNode node, Consumer<Result<T>> callback);
    }

    private final class Retry<T> {
        private final Supplier<List<SimulatedNode>> nodes;
        private final Attempt<T> attempt;
        private final Consumer<Result<T>> callback;
        private Scheduler.Timer timer = () -> {};
        private boolean finished;

        Retry(Supplier<List<SimulatedNode>> nodes, Attempt<T> attempt, Consumer<Result<T>> callback) {
            this.nodes = nodes;
            this.attempt = attempt;
            this.callback = callback;
        }

        void sendNextAttempt() {
            scheduleAttempt(cluster.getRandom().nextLong(MIN_ATTEMPT_TIMEOUT_MICROS, MAX_ATTEMPT_TIMEOUT_MICROS));
            attempt.send(cluster.pickRandom(nodes.get()), this::handleResult);
        }

        private void handleResult(Result<T> result) {
            if (finished) {
                return;
            }
            timer.cancel();
            if (isRetryable(result)) {
                scheduleAttempt(cluster.getRandom().nextLong(MAX_BACKOFF_MICROS));
            } else {
                finished = true;
                callback.accept(result);
            }
        }

        private void scheduleAttempt(long delayMicros) {
            timer = cluster.getSimulation().schedule(delayMicros, this::sendNextAttempt);
        }
    }
}
