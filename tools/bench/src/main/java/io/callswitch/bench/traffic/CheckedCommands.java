package io.callswitch.bench.traffic;

import io.callswitch.bench.cluster.TenantClients;
import io.callswitch.bench.workload.Workload;
import io.callswitch.checker.Checker;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.RequestIds;
import io.callswitch.transport.EventLoopScheduler;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Sends commands, some of them twice, and records them and their outcomes in the checker. */
final class CheckedCommands {
    // Spans a command's usual latency, so that some duplicates race the original and others follow its outcome.
    private static final long MAX_DUPLICATE_DELAY_MICROS = 10_000;

    private final EventLoopScheduler scheduler;
    private final TenantClients clients;
    private final Checker checker;
    private final RandomGenerator random;
    private final Workload.Retries retries;
    private final double randomRequestIdFraction;
    private int pendingCount;

    CheckedCommands(
            EventLoopScheduler scheduler,
            TenantClients clients,
            Checker checker,
            RandomGenerator random,
            Workload workload) {
        this.scheduler = scheduler;
        this.clients = clients;
        this.checker = checker;
        this.random = random;
        this.retries = workload.retries();
        this.randomRequestIdFraction = workload.randomRequestIdFraction();
    }

    /** Returns the request id of a new call, which either the application or the SDK chooses. The checker must know it before the request is sent. */
    String generateCreationId(String tenant) {
        boolean chosenBySdk = randomRequestIdFraction < 1 && random.nextDouble() >= randomRequestIdFraction;
        return chosenBySdk ? clients.obtainClient(tenant).generateCreationId() : RequestIds.generateId();
    }

    /** Sends {@code command} to {@code callId}, or creates a call if that is null. */
    void sendCommand(
            String tenant,
            @Nullable String callId,
            String requestId,
            Command command,
            Consumer<CommandResult> onSuccess,
            Consumer<CallswitchException> onFailure) {

        Command identified = command.withRequestId(requestId);
        pendingCount++;
        sendRequest(tenant, callId, requestId, identified, onSuccess, onFailure);
        // The duplicate of a refused call could create the call after its caller has given up.
        if (random.nextDouble() < retries.duplicateFraction() && (callId != null || retries.callAttempts() == 0)) {
            pendingCount++;
            scheduler.schedule(
                    random.nextLong(MAX_DUPLICATE_DELAY_MICROS),
                    () -> sendRequest(tenant, callId, requestId, identified, _ -> {}, _ -> {}));
        }
    }

    int getCallAttempts() {
        return retries.callAttempts();
    }

    boolean knowsOwner(String tenant, @Nullable String callId, String requestId) {
        CallswitchClient client = clients.obtainClient(tenant);
        return callId == null ? client.knowsOwnerOfNewCall(requestId) : client.knowsOwner(callId);
    }

    int getPendingCount() {
        return pendingCount;
    }

    private void sendRequest(
            String tenant,
            @Nullable String callId,
            String requestId,
            Command command,
            Consumer<CommandResult> onSuccess,
            Consumer<CallswitchException> onFailure) {
        checker.recordCommand(requestId, command.getType(), tenant);
        CallswitchClient client = clients.obtainClient(tenant);
        CompletableFuture<CommandResult> response =
                callId == null ? client.createCall(command) : client.sendCommand(callId, command);
        var _ = response.whenComplete((result, error) -> scheduler.runGuarded(() -> {
            pendingCount--;
            if (error == null) {
                checker.recordResponse(requestId, 200, result.json());
                onSuccess.accept(result);
            } else if (error.getCause() instanceof CallswitchException failure) {
                if (failure.getStatus() != 0) {
                    checker.recordResponse(requestId, failure.getStatus(), failure.getProblem());
                }
                onFailure.accept(failure);
            } else {
                throw new IllegalStateException("Unexpected failure of " + command, error);
            }
        }));
    }
}
