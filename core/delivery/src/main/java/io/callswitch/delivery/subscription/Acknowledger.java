package io.callswitch.delivery.subscription;

import io.callswitch.delivery.LoopContext;
import io.callswitch.delivery.fanout.FanOut;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.FairQueue;
import io.callswitch.runtime.SharedBudget;
import io.callswitch.runtime.TokenBucket;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.EnumSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Consumer;

/**
 * Queues the acknowledgments of one loop. A subscription has one save running, and its next save merges all that have
 * arrived meanwhile. Saves have a rate limit, which applications share in turn, so the feed's work does not depend on how
 * often consumers acknowledge.
 */
public final class Acknowledger {
    /** For a whole gateway. Each save costs every replica's core thread a few microseconds. */
    public static final int SAVES_PER_SECOND = 10_000;

    public static final int BURST_SAVE_COUNT = 256;

    /** A save copies the offsets above the cursor. This many cost as much as another save. */
    private static final int OFFSETS_PER_SAVE = 512;

    private static final long MICROS_PER_SECOND = 1_000_000;
    private static final long TOKEN_WAIT_MICROS = 10_000;
    private static final int MAX_QUEUED_BYTES = 128 << 20;
    private static final int REQUEST_BYTES = 256;
    private static final int CALL_OVERHEAD_BYTES = 128;

    /** The errors that one of the merged acknowledgments, or only their sum, may have caused. */
    private static final Set<ErrorCode> SPLITTING_ERRORS = EnumSet.of(
            ErrorCode.INVALID_REQUEST, ErrorCode.CURSOR_EXPIRED, ErrorCode.REQUEST_TOO_LARGE, ErrorCode.OVERLOADED);

    private final LoopContext context;
    private final FanOut fanOut;
    private final TokenBucket saveTokens;
    private final SharedBudget<String> budget = new SharedBudget<>(Tenants::getTenant);

    /** Each of these is either saving or in {@link #readyQueues}. */
    private final Map<SubscriptionKey, RequestQueue> queuesByKey = new HashMap<>();

    private final FairQueue<RequestQueue> readyQueues = new FairQueue<>();
    private boolean waitingForTokens;

    /** Stands for {@code count} acknowledgments of one sender, of which {@code acknowledgment} covers the others. */
    private record Request(Acknowledgment acknowledgment, int count, Consumer<Result<Subscription>> callback) {
        long countBytes() {
            return REQUEST_BYTES
                    + (acknowledgment instanceof Acknowledgment.OfCalls calls
                            ? calls.sequences().keySet().stream()
                                    .mapToLong(callId -> CALL_OVERHEAD_BYTES + callId.length())
                                    .sum()
                            : 0);
        }
    }

    private static final class RequestQueue {
        final SubscriptionKey key;
        final Deque<Request> requests = new ArrayDeque<>(2);
        int maxBatchSize = Integer.MAX_VALUE;

        RequestQueue(SubscriptionKey key) {
            this.key = key;
        }
    }

    public Acknowledger(LoopContext context, FanOut fanOut) {
        this.context = context;
        this.fanOut = fanOut;

        saveTokens = new TokenBucket(BURST_SAVE_COUNT, MICROS_PER_SECOND / SAVES_PER_SECOND);
    }

    public void acknowledge(
            SubscriptionKey key, Acknowledgment acknowledgment, Consumer<Result<Subscription>> callback) {
        RequestQueue queue = queuesByKey.get(key);
        if (queue != null && tryReplaceLast(queue.requests, acknowledgment, callback)) {
            return;
        }
        if (!budget.hasCapacity(key.application(), context.divideLimit(MAX_QUEUED_BYTES))) {
            callback.accept(Result.ofError(
                    ErrorCode.OVERLOADED,
                    "Application \"" + key.application()
                            + "\" is at this gateway's limit of unsaved acknowledgments."));
            return;
        }
        if (queue == null) {
            queue = new RequestQueue(key);
            queuesByKey.put(key, queue);
            readyQueues.addLast(key.application(), queue);
        }
        var request = new Request(acknowledgment, 1, callback);
        queue.requests.add(request);
        budget.addBytes(key.application(), request.countBytes());
        startSaves();
    }

    /** Only an offset that the feed has reached replaces another, so that an invalid one cannot fail a valid one. */
    private boolean tryReplaceLast(
            Deque<Request> requests, Acknowledgment acknowledgment, Consumer<Result<Subscription>> callback) {
        Request last = requests.peekLast();
        if (last != null
                && last.callback().equals(callback)
                && last.acknowledgment() instanceof Acknowledgment.ThroughOffset previous
                && acknowledgment instanceof Acknowledgment.ThroughOffset next
                && next.consumerEpoch() == previous.consumerEpoch()
                && next.offset() >= previous.offset()
                && next.offset() <= fanOut.getOffset()) {
            requests.removeLast();
            requests.addLast(new Request(next, last.count() + 1, callback));
            return true;
        }
        return false;
    }

    private void startSaves() {
        while (!waitingForTokens && !readyQueues.isEmpty()) {
            if (saveTokens.tryAcquire(context.scheduler().getMonotonicMicros())) {
                reserveTokens(context.limits().getShareCount() - 1);
                startSave(readyQueues.removeNext());
            } else {
                waitingForTokens = true;
                context.scheduler().schedule(TOKEN_WAIT_MICROS, () -> {
                    waitingForTokens = false;
                    startSaves();
                });
            }
        }
    }

    /** Each loop's bucket has the rate of the whole gateway, so a save costs one token for each loop that shares it. */
    private void reserveTokens(int tokenCount) {
        for (int count = 0; count < tokenCount; count++) {
            saveTokens.reserveToken(context.scheduler().getMonotonicMicros());
        }
    }

    private void startSave(RequestQueue queue) {
        long epoch = queue.requests.getFirst().acknowledgment().consumerEpoch();
        List<Request> batch = new ArrayList<>();
        var saver =
                new AcknowledgmentSaver(context, fanOut, queue.key, epoch, result -> finishSave(queue, batch, result));
        while (batch.size() < queue.maxBatchSize
                && !queue.requests.isEmpty()
                && queue.requests.getFirst().acknowledgment().consumerEpoch() == epoch) {
            batch.add(queue.requests.removeFirst());
            saver.addAcknowledgment(batch.getLast().acknowledgment());
        }
        context.metrics().ackSaves.increment();
        saver.start(context.unmatchedRanges());
    }

    private void finishSave(RequestQueue queue, List<Request> batch, Result<Subscription> result) {
        if (result instanceof Result.Success<Subscription>(Subscription saved)) {
            queue.maxBatchSize = (int) Math.min(2L * queue.maxBatchSize, Integer.MAX_VALUE);
            reserveTokens(saved.ackedOffsetsAboveCursor().size()
                    / OFFSETS_PER_SAVE
                    * context.limits().getShareCount());
        }
        if (batch.size() > 1
                && result instanceof Result.Failure<Subscription>(Problem problem)
                && SPLITTING_ERRORS.contains(problem.code())) {
            // Retries each half separately, so that only the invalid acknowledgment gets the error.
            queue.maxBatchSize = batch.size() / 2;
            batch.reversed().forEach(queue.requests::addFirst);
        } else {
            for (Request request : batch) {
                budget.addBytes(queue.key.application(), -request.countBytes());
                for (int count = 0; count < request.count(); count++) {
                    request.callback().accept(result);
                }
            }
        }
        if (queue.requests.isEmpty()) {
            queuesByKey.remove(queue.key);
        } else {
            readyQueues.addLast(queue.key.application(), queue);
            startSaves();
        }
    }
}
