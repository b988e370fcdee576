package io.callswitch.comparison.nats;

import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentMap;
import java.util.concurrent.Executor;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Retries publishes, which the NATS client does not, with one in flight for each key so that no retry reorders them. */
final class OrderedSender implements AutoCloseable {
    private static final Executor RETRY_EXECUTOR = CompletableFuture.delayedExecutor(100, TimeUnit.MILLISECONDS);

    private final ConcurrentMap<Integer, CompletableFuture<Boolean>> lastConfirmationsByKey = new ConcurrentHashMap<>();
    private final Semaphore permits;
    private volatile boolean closed;

    OrderedSender(int maxPendingCount) {
        permits = new Semaphore(maxPendingCount);
    }

    /** Blocks while {@code maxPendingCount} publishes are unconfirmed. */
    void sendInOrder(int key, Supplier<CompletableFuture<?>> publish) {
        try {
            permits.acquire();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
            throw new CancellationException("The run was interrupted");
        }
        var confirmation = new CompletableFuture<Boolean>();
        Runnable attempt = () -> sendUntilConfirmed(publish, () -> {
            lastConfirmationsByKey.remove(key, confirmation);
            permits.release();
            confirmation.complete(true);
        });
        CompletableFuture<Boolean> previous = lastConfirmationsByKey.put(key, confirmation);
        if (previous == null) {
            attempt.run();
        } else {
            var _ = previous.thenRun(attempt);
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    private void sendUntilConfirmed(Supplier<CompletableFuture<?>> publish, Runnable onConfirmed) {
        if (closed) {
            return;
        }
        var _ = publish.get().whenComplete((_, failure) -> {
            if (failure == null) {
                onConfirmed.run();
            } else {
                RETRY_EXECUTOR.execute(() -> sendUntilConfirmed(publish, onConfirmed));
            }
        });
    }
}
