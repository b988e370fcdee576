package io.callswitch.feed;

import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Records the highest number of a node's workers that have a task at once. */
final class BusyWorkerCounter {
    private int busyCount;
    private int maxBusyCount;

    Environment wrapEnvironment(Environment environment) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = method.invoke(environment.scheduler(), arguments);
            return result instanceof Worker worker ? new CountedWorker(worker) : result;
        };
        var scheduler = (Scheduler)
                Proxy.newProxyInstance(Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, handler);
        return new Environment(
                environment.nodeId(), scheduler, environment.network(), environment.disk(), environment.metrics());
    }

    /** Returns the highest count since the previous call. */
    int takeMaxBusyCount() {
        int count = maxBusyCount;
        maxBusyCount = busyCount;
        return count;
    }

    private final class CountedWorker implements Worker {
        private final Worker delegate;
        private int taskCount;

        CountedWorker(Worker delegate) {
            this.delegate = delegate;
        }

        @Override
        public <T> void submit(Supplier<T> task, Consumer<T> callback) {
            if (taskCount++ == 0) {
                maxBusyCount = Math.max(maxBusyCount, ++busyCount);
            }
            delegate.submit(task, result -> {
                if (--taskCount == 0) {
                    busyCount--;
                }
                callback.accept(result);
            });
        }
    }
}
