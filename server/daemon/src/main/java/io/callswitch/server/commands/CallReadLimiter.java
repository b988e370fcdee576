package io.callswitch.server.commands;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.ConcurrencyLimiter;
import io.callswitch.runtime.Scheduler;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.function.Consumer;

/**
 * Runs a few of each application's reads of calls at a time, on the core thread. A read is small but its reply is a whole
 * call, so the router's budget for requests does not bound the work that reads queue on core threads.
 */
public final class CallReadLimiter {
    static final int MAX_RUNNING_READS = 16;
    static final int MAX_WAITING_READS = 8192;

    /** A read stops counting after this time, so that those of an offline shard do not block the others. */
    private static final long MAX_COUNTED_MICROS = 100_000;

    private final Scheduler core;
    private final ConcurrencyLimiter limiter = new ConcurrencyLimiter(MAX_RUNNING_READS);

    public CallReadLimiter(Scheduler core) {
        this.core = core;
    }

    public <T> void submitRead(String application, Consumer<Consumer<Result<T>>> read, Consumer<Result<T>> callback) {
        if (limiter.countWaitingTasks(application) >= MAX_WAITING_READS) {
            callback.accept(Result.ofError(
                    ErrorCode.OVERLOADED,
                    "Application \"%s\" is at this node's limit of %d waiting reads of calls."
                            .formatted(application, MAX_WAITING_READS)));
            return;
        }
        limiter.submitTask(application, onFinished -> {
            var counted = new AtomicBoolean(true);
            Runnable stopCounting = () -> {
                if (counted.getAndSet(false)) {
                    core.execute(onFinished);
                }
            };
            Scheduler.Timer timeout = core.schedule(MAX_COUNTED_MICROS, stopCounting);
            read.accept(result -> {
                timeout.cancel();
                stopCounting.run();
                callback.accept(result);
            });
        });
    }
}
