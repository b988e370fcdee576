package io.callswitch.delivery.query;

import io.callswitch.delivery.DeliveryMetrics;
import io.callswitch.delivery.DeliverySettings;
import io.callswitch.feed.Feed;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.ConcurrencyLimiter;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.SharedBudget;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Admits the queries of one kind, on the core thread. Each application runs a few at a time, and only while the results
 * that its clients have not yet received are within its part of the memory budget. Its equal queries share one result.
 */
public final class QueryQueue<T> {

    public static final long WAIT_TIMEOUT_MICROS = 15_000_000;

    /** An application may always hold this fraction of the budget, even after another's one result has exceeded it. */
    private static final int BUDGET_TO_MINIMUM_RATIO = 64;

    private final String name;
    private final Scheduler core;
    private final Feed feed;
    private final DeliverySettings settings;
    private final DeliveryMetrics metrics;
    private final ToLongFunction<T> sizeFunction;
    private final SharedBudget<String> budget = new SharedBudget<>(Tenants::getTenant);
    private final ConcurrencyLimiter limiter;
    private final Map<String, Integer> pendingCountsByApplication = new HashMap<>();

    /** The latest query of each key that is waiting, running or leased. */
    private final Map<Key, Query> queries = new HashMap<>();

    private record Key(String application, Object parameters) {}

    QueryQueue(
            String name,
            int maxRunningCount,
            Scheduler core,
            Feed feed,
            DeliverySettings settings,
            DeliveryMetrics metrics,
            ToLongFunction<T> sizeFunction) {
        this.name = name;
        this.core = core;
        this.feed = feed;
        this.settings = settings;
        this.metrics = metrics;
        this.sizeFunction = sizeFunction;
        limiter = new ConcurrencyLimiter(maxRunningCount, this::hasCapacity);
    }

    /**
     * Runs {@code reader} once this replica has every event that the feed had committed at this call. Readers with equal
     * {@code parameters} must be interchangeable at one offset. May be called from any thread.
     */
    public void submitQuery(
            String application,
            Object parameters,
            Consumer<Consumer<Result<T>>> reader,
            Consumer<Result<Lease<T>>> callback) {
        core.execute(() -> admitRequest(new Key(application, parameters), reader, callback));
    }

    private void admitRequest(Key key, Consumer<Consumer<Result<T>>> reader, Consumer<Result<Lease<T>>> callback) {
        if (pendingCountsByApplication.getOrDefault(key.application(), 0) >= settings.maxPendingQueries()) {
            callback.accept(refuseQuery(key, "%d waiting %s requests".formatted(settings.maxPendingQueries(), name)));
            return;
        }
        pendingCountsByApplication.merge(key.application(), 1, Integer::sum);
        Consumer<Result<Lease<T>>> onFinished = result -> {
            pendingCountsByApplication.computeIfPresent(key.application(), (_, count) -> count == 1 ? null : count - 1);
            callback.accept(result);
        };
        feed.readEndOffset(barrier -> {
            switch (barrier) {
                case Result.Failure<Long>(Problem problem) -> onFinished.accept(new Result.Failure<>(problem));
                case Result.Success<Long>(Long offset) -> joinOrQueue(key, offset, reader, onFinished);
            }
        });
    }

    private void joinOrQueue(
            Key key, long requiredOffset, Consumer<Consumer<Result<T>>> reader, Consumer<Result<Lease<T>>> callback) {
        Query latest = queries.get(key);
        if (latest != null && latest.startOffset >= requiredOffset) {
            latest.addCallback(callback);
            return;
        }
        var query = new Query(key, reader);
        queries.put(key, query);
        query.addCallback(callback);
        query.timeout = core.schedule(WAIT_TIMEOUT_MICROS, query::expire);
        limiter.submitTask(key.application(), query);
    }

    private boolean hasCapacity(String application) {
        return budget.getUsedBytes(application) < settings.maxResponseBytes() / BUDGET_TO_MINIMUM_RATIO
                || budget.hasCapacity(application, settings.maxResponseBytes());
    }

    private <U> Result<U> refuseQuery(Key key, String limit) {
        metrics.queryRefusals.increment();
        return Result.ofError(
                ErrorCode.OVERLOADED,
                "Application \"%s\" is at this gateway's limit of %s.".formatted(key.application(), limit));
    }

    private final class Query implements ConcurrencyLimiter.Task {
        final Key key;
        final Consumer<Consumer<Result<T>>> reader;
        final Queue<Consumer<Result<Lease<T>>>> callbacks = new ArrayDeque<>();
        Scheduler.Timer timeout = () -> {};

        /** The result includes every event up to this offset. A waiting query will include all that are applied. */
        long startOffset = Long.MAX_VALUE;

        @Nullable
        Result<T> result;

        long byteCount;
        int leaseCount;

        Query(Key key, Consumer<Consumer<Result<T>>> reader) {
            this.key = key;
            this.reader = reader;
        }

        @Override
        public void start(Runnable onFinished) {
            timeout.cancel();
            startOffset = feed.getEndOffset();
            reader.accept(outcome -> {
                finish(outcome);
                onFinished.run();
            });
        }

        void addCallback(Consumer<Result<Lease<T>>> callback) {
            if (result == null) {
                callbacks.add(callback);
            } else {
                leaseCount++;
                callback.accept(result.map(value -> new Lease<>(value, () -> core.execute(this::releaseLease))));
            }
        }

        void expire() {
            if (limiter.cancelTask(key.application(), this)) {
                finish(refuseQuery(
                        key,
                        "running %s requests: its clients have yet to receive %d bytes of earlier responses"
                                .formatted(name, budget.getUsedBytes(key.application()))));
            }
        }

        private void finish(Result<T> outcome) {
            result = outcome;
            if (outcome instanceof Result.Success<T>(T value)) {
                byteCount = sizeFunction.applyAsLong(value);
                addBytes(byteCount);
            } else {
                queries.remove(key, this);
            }
            while (!callbacks.isEmpty()) {
                addCallback(callbacks.remove());
            }
        }

        private void releaseLease() {
            if (--leaseCount == 0) {
                queries.remove(key, this);
                addBytes(-byteCount);
                limiter.startWaitingTasks();
            }
        }

        private void addBytes(long addedBytes) {
            budget.addBytes(key.application(), addedBytes);
            metrics.responseBytes.add(addedBytes);
        }
    }
}
