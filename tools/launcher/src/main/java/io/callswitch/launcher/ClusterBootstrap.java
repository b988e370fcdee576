package io.callswitch.launcher;

import io.callswitch.config.ConfigFiles;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.server.admin.BootstrapRoutes;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.transport.RootCauses;
import io.callswitch.transport.disk.FileOperations;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.Base64;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.locks.LockSupport;
import tools.jackson.databind.json.JsonMapper;

/**
 * Forms a cluster from running nodes with empty disks. It changes nothing unless all are empty. They get the plan in one order,
 * and each accepts only one, so the first node decides between two concurrent runs.
 */
public final class ClusterBootstrap {
    private static final Duration REQUEST_TIMEOUT = Duration.ofSeconds(10);
    private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

    private final HttpClient client;
    private final long deadlineNanos;

    private ClusterBootstrap(HttpClient client, Duration timeout) {
        this.client = client;
        this.deadlineNanos = System.nanoTime() + timeout.toNanos();
    }

    /** Returns once every node of the cluster in {@code root} is ready. {@code timeout} includes the wait for their start. */
    public static void formCluster(Path root, Duration timeout) {
        var directory = new ClusterDirectory(root);
        Path planFile = directory.getGenesisPlanFile();
        if (!Files.exists(planFile)) {
            throw new LaunchException(
                    planFile + " does not exist: the cluster has formed, or init ran without --no-data.");
        }
        GenesisPlan plan = FileOperations.callUnchecked(
                "read",
                planFile,
                () -> GenesisPlan.parseFrom(
                        Base64.getDecoder().decode(Files.readString(planFile).strip())));
        String encodedPlan = encodePlan(
                plan.toBuilder().setStorageSeed(new SecureRandom().nextLong()).build());
        ClusterFile cluster = ClusterFile.read(directory.getClusterFile());
        String secret = NodeConfig.read(List.of(
                        directory.getConfigFile(cluster.nodes().getFirst().id())))
                .cluster()
                .secret();
        try (HttpClient client = cluster.createHttpClient()) {
            new ClusterBootstrap(client, timeout).sendPlan(cluster.nodes(), encodedPlan, secret);
        }
        FileOperations.runUnchecked("delete", planFile, () -> Files.delete(planFile));
    }

    static String encodePlan(GenesisPlan plan) {
        return Base64.getEncoder().encodeToString(plan.toByteArray());
    }

    private void sendPlan(List<ClusterFile.Node> nodes, String encodedPlan, String secret) {
        Map<ClusterFile.Node, String> challenges = new LinkedHashMap<>();
        for (ClusterFile.Node node : nodes) {
            String body = sendUntilAvailable(
                    node, createRequest(node, BootstrapRoutes.PATH).build());
            challenges.put(
                    node, JsonMapper.shared().readTree(body).path("challenge").asString());
        }
        try {
            challenges.forEach((node, challenge) -> {
                String body = ConfigFiles.toTree(Map.of(
                                "plan",
                                encodedPlan,
                                "signature",
                                BootstrapRoutes.signPlan(secret, challenge, encodedPlan)))
                        .toString();
                sendUntilAvailable(
                        node,
                        createRequest(node, BootstrapRoutes.PATH)
                                .POST(HttpRequest.BodyPublishers.ofString(body))
                                .build());
            });
            nodes.forEach(node ->
                    sendUntilAvailable(node, createRequest(node, "/readyz").build()));
        } catch (LaunchException exception) {
            throw new LaunchException(
                    exception.getMessage()
                            + " Unless status shows a running cluster, empty each node's data directory, restart it and repeat bootstrap.",
                    exception);
        }
    }

    private static HttpRequest.Builder createRequest(ClusterFile.Node node, String path) {
        return HttpRequest.newBuilder(URI.create(node.url() + path)).timeout(REQUEST_TIMEOUT);
    }

    /** Returns the body of a successful response. */
    private String sendUntilAvailable(ClusterFile.Node node, HttpRequest request) {
        while (true) {
            String failure;
            try {
                HttpResponse<String> response = client.send(request, HttpResponse.BodyHandlers.ofString());
                if (response.statusCode() < 300) {
                    return response.body();
                }
                failure = response.statusCode() + " " + response.body();
                if (response.statusCode() < 500) {
                    throw new LaunchException(node.id() + " at " + node.url() + " answered " + failure + ".");
                }
            } catch (IOException exception) {
                failure = RootCauses.getRootCauseMessage(exception);
            } catch (InterruptedException exception) {
                Thread.currentThread().interrupt();
                throw new LaunchException("Interrupted while waiting for " + node.id() + ".", exception);
            }
            if (System.nanoTime() - deadlineNanos > 0) {
                throw new LaunchException(
                        "Timed out waiting for " + request.uri() + " of " + node.id() + ": " + failure + ".");
            }
            LockSupport.parkNanos(POLL_INTERVAL.toNanos());
        }
    }
}
