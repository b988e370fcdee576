package io.callswitch.archive.writer;

import io.callswitch.client.transport.Backoff;
import java.io.UncheckedIOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Repeats an idempotent operation through an outage of the store, until {@code isStopping} holds. The blocked caller reads no more events. */
record Retrier(BooleanSupplier isStopping) {
    private static final Logger LOGGER = LoggerFactory.getLogger(Retrier.class);
    private static final long MAX_DELAY_MILLIS = 2_000;
    private static final int FAILURES_PER_WARNING = 20;

    <T extends @Nullable Object> T callStore(Supplier<T> operation) {
        for (int failureCount = 0; ; failureCount++) {
            try {
                return operation.get();
            } catch (UncheckedIOException exception) {
                if (isStopping.getAsBoolean()) {
                    throw exception;
                }
                if (failureCount % FAILURES_PER_WARNING == 0) {
                    LOGGER.warn("Retrying, while the events wait in the cluster: {}", exception.getMessage());
                }
                LockSupport.parkNanos(
                        TimeUnit.MILLISECONDS.toNanos(Backoff.getDelayMillis(failureCount, MAX_DELAY_MILLIS)));
            }
        }
    }
}
