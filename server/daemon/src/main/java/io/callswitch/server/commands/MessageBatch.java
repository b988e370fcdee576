package io.callswitch.server.commands;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/**
 * Collects the messages that one thread reads from or writes to its command sockets in a cycle. It converts them on several
 * threads if there are many, and then passes them on in their order.
 */
final class MessageBatch {
    private final Scheduler scheduler;
    private final int microsPerMessage;
    private final CycleEndTask task;
    private List<Supplier<Runnable>> conversions = new ArrayList<>();

    MessageBatch(Scheduler scheduler, int microsPerMessage) {
        this.scheduler = scheduler;
        this.microsPerMessage = microsPerMessage;
        this.task = new CycleEndTask(scheduler, this::convertMessages);
    }

    /** {@code conversion} runs on any thread and must not throw. Its result runs on the scheduler. */
    void addMessage(Supplier<Runnable> conversion) {
        conversions.add(conversion);
        task.requestRun();
    }

    private void convertMessages() {
        List<Supplier<Runnable>> batch = conversions;
        conversions = new ArrayList<>(batch.size());
        var results = new Runnable[batch.size()];
        int partCount = scheduler.countParallelParts((long) results.length * microsPerMessage);
        IntConsumer convertPart = part -> {
            for (int index = part * results.length / partCount;
                    index < (part + 1) * results.length / partCount;
                    index++) {
                results[index] = batch.get(index).get();
            }
        };
        if (partCount == 1) {
            convertPart.accept(0);
        } else {
            scheduler.runInParallel(partCount, convertPart);
        }
        for (Runnable result : results) {
            result.run();
        }
    }
}
