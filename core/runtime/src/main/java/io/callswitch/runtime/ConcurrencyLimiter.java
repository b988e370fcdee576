package io.callswitch.runtime;

import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.function.Predicate;

/**
 * Runs a few asynchronous tasks of each application at a time, in submission order. A shared worker's queue then holds
 * only those, so one application's backlog does not delay another. The caller bounds the number of waiting tasks.
 */
public final class ConcurrencyLimiter {
    private final int maxRunningCount;
    private final Predicate<String> canStart;
    private final Map<String, Tasks> tasksByApplication = new LinkedHashMap<>();

    /** An asynchronous task. */
    public interface Task {
        /** Starts the task, which must run {@code onFinished} exactly once, on the limiter's thread. */
        void start(Runnable onFinished);
    }

    private static final class Tasks {
        final Queue<Task> waiting = new ArrayDeque<>();
        int runningCount;
        boolean starting;
    }

    /** {@code canStart} is a further condition on an application. Call {@link #startWaitingTasks} when it changes. */
    public ConcurrencyLimiter(int maxRunningCount, Predicate<String> canStart) {
        this.maxRunningCount = maxRunningCount;
        this.canStart = canStart;
    }

    public ConcurrencyLimiter(int maxRunningCount) {
        this(maxRunningCount, _ -> true);
    }

    /** May start {@code task} before returning. */
    public void submitTask(String application, Task task) {
        tasksByApplication
                .computeIfAbsent(application, _ -> new Tasks())
                .waiting
                .add(task);
        startTasks(application);
    }

    /** Returns false if {@code task} has already started. */
    public boolean cancelTask(String application, Task task) {
        Tasks tasks = tasksByApplication.get(application);
        return tasks != null && tasks.waiting.remove(task);
    }

    public int countWaitingTasks(String application) {
        Tasks tasks = tasksByApplication.get(application);
        return tasks == null ? 0 : tasks.waiting.size();
    }

    public void startWaitingTasks() {
        List.copyOf(tasksByApplication.keySet()).forEach(this::startTasks);
    }

    private void startTasks(String application) {
        Tasks tasks = tasksByApplication.get(application);
        // Tasks that finish synchronously would otherwise recurse once for each waiting task.
        if (tasks == null || tasks.starting) {
            return;
        }
        tasks.starting = true;
        while (tasks.runningCount < maxRunningCount && !tasks.waiting.isEmpty() && canStart.test(application)) {
            tasks.runningCount++;
            tasks.waiting.remove().start(() -> {
                tasks.runningCount--;
                startTasks(application);
            });
        }
        tasks.starting = false;
        if (tasks.runningCount == 0 && tasks.waiting.isEmpty()) {
            tasksByApplication.remove(application);
        }
    }
}
