package io.callswitch.feed;

import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.runtime.Worker;
import java.lang.reflect.InvocationHandler;
import java.lang.reflect.Proxy;

/** Intercepts the tasks of a node's workers. */
interface WorkerWrapper {
    Worker wrapWorker(Worker worker);

    /** Returns an environment whose new workers pass through {@link #wrapWorker}. */
    default Environment wrapEnvironment(Environment environment) {
        InvocationHandler handler = (_, method, arguments) -> {
            Object result = method.invoke(environment.scheduler(), arguments);
            return result instanceof Worker worker ? wrapWorker(worker) : result;
        };
        var scheduler = (Scheduler)
                Proxy.newProxyInstance(Scheduler.class.getClassLoader(), new Class<?>[] {Scheduler.class}, handler);
        return new Environment(
                environment.nodeId(), scheduler, environment.network(), environment.disk(), environment.metrics());
    }
}
