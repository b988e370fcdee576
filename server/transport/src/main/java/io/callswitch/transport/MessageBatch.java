package io.callswitch.transport;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.function.Supplier;

/**
 * Collects the messages that one thread reads from or writes to its clients in a cycle. It converts them on other
 * threads if there are many, and then passes them on in their order.
 */
public final class MessageBatch {
    /** Less work does not pay for its hand-off to the helper loop. */
    private static final int MIN_HELPER_MICROS = 100;

    private final Scheduler scheduler;
    private final int microsPerMessage;
    private final CycleEndTask task;
    /** The parts whose results have not run, oldest first. */
    private final Queue<Part> parts = new ArrayDeque<>();

    private List<Supplier<Runnable>> conversions = new ArrayList<>();

    public MessageBatch(Scheduler scheduler, int microsPerMessage) {
        this.scheduler = scheduler;
        this.microsPerMessage = microsPerMessage;
        this.task = new CycleEndTask(scheduler, this::convertMessages);
    }

    /** {@code conversion} runs on any thread and must not throw. Its result runs on the scheduler. */
    public void addMessage(Supplier<Runnable> conversion) {
        conversions.add(conversion);
        task.requestRun();
    }

    /** Returns whether every result has run. */
    public boolean isEmpty() {
        return conversions.isEmpty() && parts.isEmpty();
    }

    private void convertMessages() {
        List<Supplier<Runnable>> batch = conversions;
        conversions = new ArrayList<>(batch.size());
        if (scheduler.getChildThreadCount() > 0 && (long) batch.size() * microsPerMessage >= MIN_HELPER_MICROS) {
            Part part = addParts(batch, 1).getFirst();
            scheduler.runOnHelperLoop(part::convertMessages, part::finish);
            return;
        }
        List<Part> added = addParts(batch, scheduler.countParallelParts((long) batch.size() * microsPerMessage));
        if (added.size() == 1) {
            added.getFirst().convertMessages();
        } else {
            scheduler.runInParallel(added.size(), index -> added.get(index).convertMessages());
        }
        added.forEach(Part::finish);
    }

    private List<Part> addParts(List<Supplier<Runnable>> batch, int partCount) {
        var added = new ArrayList<Part>(partCount);
        for (int index = 0; index < partCount; index++) {
            added.add(
                    new Part(batch.subList(index * batch.size() / partCount, (index + 1) * batch.size() / partCount)));
        }
        parts.addAll(added);
        return added;
    }

    private final class Part {
        private final List<Supplier<Runnable>> messages;
        private final Runnable[] results;
        private boolean finished;

        Part(List<Supplier<Runnable>> messages) {
            this.messages = messages;
            this.results = new Runnable[messages.size()];
        }

        void convertMessages() {
            Arrays.setAll(results, index -> messages.get(index).get());
        }

        void finish() {
            finished = true;
            while (!parts.isEmpty() && parts.element().finished) {
                for (Runnable result : parts.remove().results) {
                    result.run();
                }
            }
        }
    }
}
