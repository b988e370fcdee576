package io.callswitch.launcher;

import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.Collection;

/** Polls nodes' {@code /readyz}. */
final class ReadinessProbe implements AutoCloseable {
    private static final Duration POLL_INTERVAL = Duration.ofMillis(50);
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(5);

    private final HttpClient client;
    private final Duration timeout;

    ReadinessProbe(ClusterFile cluster) {
        this.client = cluster.createHttpClient();
        // The nodes share this machine's cores while they start.
        this.timeout = Duration.ofSeconds(90 + 3L * cluster.nodes().size());
    }

    /** Blocks until the node is ready, or throws a {@link LaunchException} that quotes the failed process's log. */
    void waitUntilReady(ClusterFile.Node node, ChildProcess process, Collection<ChildProcess> requiredProcesses) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(node.url() + "/readyz"))
                .timeout(REQUEST_TIMEOUT)
                .build();
        long startNanos = System.nanoTime();
        try {
            while (!isReady(request)) {
                process.requireAlive();
                requiredProcesses.forEach(ChildProcess::requireAlive);
                if (System.nanoTime() - startNanos > timeout.toNanos()) {
                    throw process.createFailure("was not ready after " + timeout.toSeconds() + " s");
                }
                Thread.sleep(POLL_INTERVAL);
            }
        } catch (InterruptedException exception) {
            Thread.currentThread().interrupt();
            throw new LaunchException("Interrupted while waiting for " + node.id() + ".", exception);
        }
    }

    private boolean isReady(HttpRequest request) throws InterruptedException {
        try {
            return client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode() == 200;
        } catch (IOException _) {
            return false;
        }
    }

    @Override
    public void close() {
        client.shutdownNow();
    }
}
