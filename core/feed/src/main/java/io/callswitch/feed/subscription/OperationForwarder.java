package io.callswitch.feed.subscription;

import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.feed.subscription.SubscriptionRows.Row;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.SharedBudget;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Sends this node's operations to the leader, one batch at a time, until the local replica applies the batch. The log
 * is the only reply, so a result is never ahead of the local state. Applications take turns in filling a batch, and each has its own limit on queued operations.
 */
public final class OperationForwarder {
    private static final long RESEND_INTERVAL_MICROS = 50_000;
    private static final long FREQUENT_BATCH_INTERVAL_MICROS = 20_000;
    private static final long INFREQUENT_BATCH_INTERVAL_MICROS = 100_000;

    /** A subscription's operations are frequent if they are at most this far apart. */
    private static final long MAX_FREQUENT_GAP_MICROS = 500_000;

    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_QUEUED_BYTES = 32 << 20;
    private static final int MAX_QUEUED_OPERATIONS = 65_536;

    private final String nodeId;
    private final Scheduler scheduler;
    private final long timeoutMicros;
    private final LongSupplier appliedBatchCount;
    private final Predicate<Operation> hasCompactForm;
    private final Consumer<OperationBatch> sendToLeader;
    private final CycleEndTask batchStart;
    private final FairQueue<Request> queue = new FairQueue<>();
    private final Set<String> lastBatchNames = new HashSet<>();

    /** The time of each subscription's latest operation, oldest first, for {@link #MAX_FREQUENT_GAP_MICROS}. */
    private final SequencedMap<String, Long> recentMicrosByName = new LinkedHashMap<>();

    private SharedBudget<String> budget = new SharedBudget<>(Tenants::getTenant);
    private boolean batchDue;
    private long batchDeadlineMicros = Long.MAX_VALUE;
    private Scheduler.Timer batchTimer = () -> {};
    private @Nullable SentBatch sentBatch;
    private Scheduler.Timer resendTimer = () -> {};
    private long timeoutCount;

    /** The results of a batch's compact acknowledgments, which are null for those that had no effect, and of its operations. */
    public record BatchResults(
            List<@Nullable Row> acknowledgedRows, List<Result<SubscriptionState>> operationResults) {}

    /**
     * Creates the forwarder.
     *
     * @param appliedBatchCount the replicated count of this node's applied batches
     * @param hasCompactForm whether an operation can be sent as a {@link CompactAcknowledgment}
     */
    public OperationForwarder(
            Environment environment,
            long timeoutMicros,
            LongSupplier appliedBatchCount,
            Predicate<Operation> hasCompactForm,
            Consumer<OperationBatch> sendToLeader) {
        nodeId = environment.nodeId();
        scheduler = environment.scheduler();
        this.timeoutMicros = timeoutMicros;
        this.appliedBatchCount = appliedBatchCount;
        this.hasCompactForm = hasCompactForm;
        this.sendToLeader = sendToLeader;
        batchStart = new CycleEndTask(scheduler, this::startBatch);
        environment
                .metrics()
                .registerCounter(
                        "feed_operation_timeouts",
                        "Batches of subscription operations that timed out.",
                        () -> timeoutCount);
    }

    /**
     * Queues an operation, which is dropped if {@code isCancelled} is true when its batch is formed.
     *
     * @param urgent whether a client or another partition may wait for it. Otherwise it waits briefly for other operations.
     */
    public void submit(
            Operation operation,
            boolean urgent,
            BooleanSupplier isCancelled,
            Consumer<Result<SubscriptionState>> callback) {
        String application = operation.getApplication();
        if (queue.countElements(application) >= MAX_QUEUED_OPERATIONS
                || !budget.hasCapacity(application, MAX_QUEUED_BYTES)) {
            callback.accept(Result.ofError(
                    ErrorCode.OVERLOADED,
                    "%d subscription operations of application '%s' are waiting on node %s"
                            .formatted(queue.countElements(application), application, nodeId)));
            return;
        }
        addRequest(new Request(operation, isCancelled, callback, /* mayBeCompact= */ true));
        // A subscription in consecutive batches probably waits for each acknowledgment before it continues.
        if (urgent || lastBatchNames.contains(operation.getName())) {
            requestBatch();
        } else {
            scheduleBatch(
                    recordOperation(operation.getName())
                            ? FREQUENT_BATCH_INTERVAL_MICROS
                            : INFREQUENT_BATCH_INTERVAL_MICROS);
        }
    }

    /** Handles an applied batch of this node, which may be one that timed out or that an earlier process sent. */
    public void onBatchApplied(long batchId, BatchResults results) {
        SentBatch batch = sentBatch;
        if (batch == null || batch.batchId() != batchId) {
            sendBatch();
            return;
        }
        sentBatch = null;
        resendTimer.cancel();
        batchStart.requestRun();
        for (int index = 0; index < batch.compactRequests().size(); index++) {
            Request request = batch.compactRequests().get(index);
            Row row = results.acknowledgedRows().get(index);
            if (row != null) {
                request.callback().accept(Result.of(row.toState()));
            } else {
                addRequest(new Request(
                        request.operation(), request.isCancelled(), request.callback(), /* mayBeCompact= */ false));
                requestBatch();
            }
        }
        for (int index = 0; index < batch.requests().size(); index++) {
            batch.requests()
                    .get(index)
                    .callback()
                    .accept(results.operationResults().get(index));
        }
    }

    /** Sends the outstanding batch, if there is one, to the current leader. */
    public void sendBatch() {
        if (sentBatch != null) {
            var batch = OperationBatch.newBuilder()
                    .setNodeId(nodeId)
                    .setBatchId(sentBatch.batchId())
                    .setPreviousBatchCount(appliedBatchCount.getAsLong());
            sentBatch
                    .compactRequests()
                    .forEach(request -> CompactAcknowledgment.addToBatch(
                            batch, request.operation().getAcknowledge()));
            sentBatch.requests().forEach(request -> batch.addOperations(request.operation()));
            sendToLeader.accept(batch.build());
        }
    }

    /** Fails every operation. Required when the replica skips entries, since one of them may hold the sent batch. */
    public void failOperations(String reason) {
        List<Request> sentRequests = sentBatch == null
                ? List.of()
                : Stream.concat(sentBatch.compactRequests().stream(), sentBatch.requests().stream())
                        .toList();
        List<Request> queuedRequests = queue.copyElements();
        sentBatch = null;
        queue.clear();
        budget = new SharedBudget<>(Tenants::getTenant);
        for (Request request : sentRequests) {
            boolean isRead = request.operation().getActionCase() == Operation.ActionCase.ACTION_NOT_SET;
            request.callback()
                    .accept(Result.ofError(isRead ? ErrorCode.UNAVAILABLE : ErrorCode.OUTCOME_UNKNOWN, reason));
        }
        queuedRequests.forEach(request -> request.callback().accept(Result.ofError(ErrorCode.UNAVAILABLE, reason)));
    }

    private void addRequest(Request request) {
        queue.addLast(request.operation().getApplication(), request);
        budget.addBytes(
                request.operation().getApplication(), request.operation().getSerializedSize());
    }

    private void requestBatch() {
        batchDue = !queue.isEmpty();
        batchStart.requestRun();
    }

    /** Aligned to the wall clock, so that the acknowledgments of all gateways share a commit. */
    private void scheduleBatch(long intervalMicros) {
        long delayMicros = Math.floorMod(-scheduler.getWallMicros(), intervalMicros);
        long deadlineMicros = scheduler.getMonotonicMicros() + delayMicros;
        if (deadlineMicros < batchDeadlineMicros) {
            batchDeadlineMicros = deadlineMicros;
            batchTimer.cancel();
            batchTimer = scheduler.schedule(delayMicros, () -> {
                batchDeadlineMicros = Long.MAX_VALUE;
                requestBatch();
            });
        }
    }

    /** Returns whether the operations of the subscription {@code name} are frequent. */
    private boolean recordOperation(String name) {
        long nowMicros = scheduler.getMonotonicMicros();
        while (!recentMicrosByName.isEmpty()
                && recentMicrosByName.firstEntry().getValue() < nowMicros - MAX_FREQUENT_GAP_MICROS) {
            recentMicrosByName.pollFirstEntry();
        }
        return recentMicrosByName.putLast(name, nowMicros) != null;
    }

    private void startBatch() {
        if (sentBatch != null || !batchDue) {
            return;
        }
        lastBatchNames.clear();
        List<Request> compactRequests = new ArrayList<>();
        List<Request> requests = new ArrayList<>();
        int batchBytes = 0;
        while (batchBytes < MAX_BATCH_BYTES && !queue.isEmpty()) {
            Request request = queue.removeNext();
            budget.addBytes(
                    request.operation().getApplication(), -request.operation().getSerializedSize());
            if (request.isCancelled().getAsBoolean()) {
                request.callback()
                        .accept(Result.ofError(
                                ErrorCode.UNAVAILABLE, "The connection closed before the operation was sent"));
            } else {
                boolean compact = request.mayBeCompact() && hasCompactForm.test(request.operation());
                (compact ? compactRequests : requests).add(request);
                lastBatchNames.add(request.operation().getName());
                batchBytes += request.operation().getSerializedSize();
            }
        }
        batchDue = !queue.isEmpty();
        if (!requests.isEmpty() || !compactRequests.isEmpty()) {
            long batchId = scheduler.getRandom().nextLong();
            sentBatch = new SentBatch(batchId, compactRequests, requests);
            sendUntilApplied(batchId, scheduler.getMonotonicMicros() + timeoutMicros);
        }
    }

    private void sendUntilApplied(long batchId, long deadlineMicros) {
        if (sentBatch == null || sentBatch.batchId() != batchId) {
            return;
        }
        if (scheduler.getMonotonicMicros() >= deadlineMicros) {
            timeoutCount++;
            failOperations(
                    "The feed committed no operation of node " + nodeId + " within " + timeoutMicros / 1000 + " ms");
            return;
        }
        sendBatch();
        resendTimer = scheduler.schedule(RESEND_INTERVAL_MICROS, () -> sendUntilApplied(batchId, deadlineMicros));
    }

    private record Request(
            Operation operation,
            BooleanSupplier isCancelled,
            Consumer<Result<SubscriptionState>> callback,
            boolean mayBeCompact) {}

    private record SentBatch(long batchId, List<Request> compactRequests, List<Request> requests) {}
}
