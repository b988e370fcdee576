package io.callswitch.server.admin;

import com.google.protobuf.InvalidProtocolBufferException;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.ProblemException;
import io.callswitch.runtime.Release;
import io.callswitch.runtime.Scheduler;
import io.callswitch.server.http.Exchange;
import io.callswitch.server.http.Json;
import io.callswitch.server.http.Router;
import io.callswitch.transport.Hmac;
import io.netty.handler.codec.http.HttpMethod;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Gives a node with an empty disk its part of a new cluster. Such a node has no tokens, so the cluster's secret signs the request.
 *
 * <p>A node that took its first storage id again after a disk loss could deny what it had acknowledged. So the signature covers
 * {@code challenge}, which ends with this object, and a repeated request is refused.
 */
public final class BootstrapRoutes {
    /** Only the CLI of the same release can use it, so it is no part of the API. */
    public static final String PATH = "/bootstrap";

    private static final Problem NOT_EMPTY =
            new Problem(ErrorCode.INVALID_STATE, "This node belongs to a cluster that has formed.");

    private final String challenge = UUID.randomUUID().toString();
    private final Scheduler core;
    private final BooleanSupplier isDiskEmpty;
    private final Supplier<List<String>> clusterSecrets;
    private final CompletableFuture<GenesisPlan> acceptedPlan = new CompletableFuture<>();
    private boolean accepted;

    /** {@code isDiskEmpty} runs on {@code core}. */
    public BootstrapRoutes(Scheduler core, BooleanSupplier isDiskEmpty, Supplier<List<String>> clusterSecrets) {
        this.core = core;
        this.isDiskEmpty = isDiskEmpty;
        this.clusterSecrets = clusterSecrets;
    }

    /** The signature includes the release, because all nodes must derive the same first entries from {@code encodedPlan}. */
    public static String signPlan(String clusterSecret, String challenge, String encodedPlan) {
        return HexFormat.of()
                .formatHex(Hmac.signFields(
                        clusterSecret, List.of("bootstrap", Release.CURRENT_VERSION, challenge, encodedPlan)));
    }

    public void register(Router router) {
        router.addPublicRoute(
                HttpMethod.GET, PATH, exchange -> runIfEmpty(exchange, () -> respondChallenge(exchange, 200)));
        router.addPublicRoute(HttpMethod.POST, PATH, this::acceptPlan);
    }

    /** Completes once the response to a valid request has been written. */
    public CompletableFuture<GenesisPlan> getAcceptedPlan() {
        return acceptedPlan;
    }

    private void acceptPlan(Exchange exchange) {
        var fields = new RequestFields(exchange.readJsonObject(), List.of("plan", "signature"));
        String encodedPlan = fields.requireString("plan", "[A-Za-z0-9+/=]+", "Base64");
        byte[] signature = fields.requireString("signature", "[0-9a-f]{64}", "64 hexadecimal digits")
                .getBytes(StandardCharsets.UTF_8);
        if (clusterSecrets.get().stream()
                .noneMatch(secret -> MessageDigest.isEqual(
                        signature, signPlan(secret, challenge, encodedPlan).getBytes(StandardCharsets.UTF_8)))) {
            throw new ProblemException(
                    ErrorCode.FORBIDDEN,
                    "signature is not that of this node's cluster.secret, challenge and release "
                            + Release.CURRENT_VERSION + ".");
        }
        GenesisPlan plan = parsePlan(encodedPlan);
        runIfEmpty(exchange, () -> {
            accepted = true;
            respondChallenge(exchange, 202);
            Scheduler connection = exchange.getScheduler();
            connection.execute(() -> connection.runAfterFlush(() -> acceptedPlan.complete(plan)));
        });
    }

    private static GenesisPlan parsePlan(String encodedPlan) {
        try {
            return GenesisPlan.parseFrom(Base64.getDecoder().decode(encodedPlan));
        } catch (InvalidProtocolBufferException | IllegalArgumentException _) {
            throw RequestFields.createProblem("plan", "is not one that callswitch bootstrap has encoded");
        }
    }

    private void runIfEmpty(Exchange exchange, Runnable action) {
        core.execute(() -> {
            if (!accepted && isDiskEmpty.getAsBoolean()) {
                action.run();
            } else {
                exchange.respondProblem(NOT_EMPTY);
            }
        });
    }

    private void respondChallenge(Exchange exchange, int status) {
        exchange.respondJson(
                status, Json.writeObject(generator -> generator.writeStringProperty("challenge", challenge)));
    }
}
