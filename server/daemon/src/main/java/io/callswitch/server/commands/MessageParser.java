package io.callswitch.server.commands;

import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Parses the messages that one thread has read from its command sockets in a cycle, on several threads if there are many, and
 * then submits them in the order of their arrival.
 */
final class MessageParser {
    private static final int ESTIMATED_MESSAGE_MICROS = 6;

    private final Scheduler scheduler;
    private final CycleEndTask parseTask;
    private List<Input> messages = new ArrayList<>();

    MessageParser(Scheduler scheduler) {
        this.scheduler = scheduler;
        this.parseTask = new CycleEndTask(scheduler, this::parseMessages);
    }

    void addMessage(Input message) {
        messages.add(message);
        parseTask.requestRun();
    }

    private void parseMessages() {
        List<Input> batch = messages;
        messages = new ArrayList<>(batch.size());
        int partCount = scheduler.countParallelParts((long) batch.size() * ESTIMATED_MESSAGE_MICROS);
        if (partCount == 1) {
            parseRange(batch, 0, batch.size());
        } else {
            scheduler.runInParallel(
                    partCount,
                    part -> parseRange(batch, part * batch.size() / partCount, (part + 1) * batch.size() / partCount));
        }
        for (Input message : batch) {
            message.submitRequest();
        }
    }

    private static void parseRange(List<Input> batch, int start, int end) {
        for (int index = start; index < end; index++) {
            batch.get(index).parseRequest();
        }
    }

    interface Input {
        /** Runs on any thread, and does not throw. */
        void parseRequest();

        /** Runs afterwards, on the socket's scheduler. */
        void submitRequest();
    }
}
