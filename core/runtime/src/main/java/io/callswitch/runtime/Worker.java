package io.callswitch.runtime;

import java.util.function.Consumer;
import java.util.function.Supplier;

/**
 * A thread that runs blocking or long tasks in submission order. A task must not touch the mutable state of the
 * scheduler that created the worker. The caller bounds the number of waiting tasks. An exception that escapes a task
 * stops the node.
 */
public interface Worker {
    /** Runs {@code task} on the worker, then passes its result to {@code callback} on the scheduler. */
    <T> void submit(Supplier<T> task, Consumer<T> callback);

    /** Runs {@code task} on the worker, then {@code callback} on the scheduler. */
    default void execute(Runnable task, Runnable callback) {
        submit(
                () -> {
                    task.run();
                    return true;
                },
                _ -> callback.run());
    }
}
