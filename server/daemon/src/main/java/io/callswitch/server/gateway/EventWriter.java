package io.callswitch.server.gateway;

import io.callswitch.delivery.FeedEvent;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.transport.DirectOutput;
import io.callswitch.transport.ScratchBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events that one delivery thread sends in a cycle, and then frames, compresses, encrypts and writes them.
 * Workers share that work once it takes long. The delivery thread waits for them, so no state of a stream needs a lock.
 */
final class EventWriter {
    /** The streams of one filter form tasks of this size, so that workers can share them. Each task frames the events. */
    private static final int MAX_PLAIN_STREAMS_PER_TASK = 16;

    private static final int MAX_ENCODED_STREAMS_PER_TASK = 256;
    private static final ScratchBuffer FRAMES = new ScratchBuffer();

    private final ParallelRunner runner;
    private final CycleEndTask flushTask;
    private List<WriteTask> tasks = new ArrayList<>();
    private long flushNumber = 1;

    EventWriter(Scheduler scheduler, int workerCount) {
        runner = new ParallelRunner(
                Stream.generate(() -> scheduler.createWorker("delivery-writer"))
                        .limit(workerCount)
                        .toList(),
                scheduler::getMonotonicMicros);
        flushTask = new CycleEndTask(scheduler, () -> flushIfPending(flushNumber));
    }

    /**
     * Adds a write, and returns its flush number. {@code output} must get no other write until {@link
     * #flushIfPending} was called with that number.
     *
     * @param pages the results of {@link StreamFormat#getPageEncoder} for {@code events}, or none
     */
    long addWrite(DirectOutput output, StreamFormat format, List<FeedEvent> events, List<byte[]> pages) {
        obtainTask(format, events, pages).outputs.add(output);
        flushTask.requestRun();
        return flushNumber;
    }

    void flushIfPending(long writeFlushNumber) {
        if (writeFlushNumber != flushNumber || tasks.isEmpty()) {
            return;
        }
        List<WriteTask> flushedTasks = tasks;
        tasks = new ArrayList<>(flushedTasks.size());
        flushNumber++;
        runner.runTasks(flushedTasks);
        flushedTasks.forEach(WriteTask::completeSends);
    }

    @SuppressWarnings("ReferenceEquality") // Streams with the same events receive the same list, one after the other.
    private WriteTask obtainTask(StreamFormat format, List<FeedEvent> events, List<byte[]> pages) {
        int maxStreamCount = format.isPlain() ? MAX_PLAIN_STREAMS_PER_TASK : MAX_ENCODED_STREAMS_PER_TASK;
        for (int index = tasks.size() - 1; index >= 0 && tasks.get(index).events == events; index--) {
            WriteTask task = tasks.get(index);
            if (task.format.equals(format) && task.outputs.size() < maxStreamCount) {
                return task;
            }
        }
        var task = new WriteTask(format, events, pages);
        tasks.add(task);
        return task;
    }

    private static final class WriteTask implements Runnable {
        final StreamFormat format;
        final List<FeedEvent> events;
        final List<byte[]> pages;
        final List<DirectOutput> outputs = new ArrayList<>(1);

        /** The one copy of the frames for all sockets that did not accept them whole. */
        private @Nullable ByteBuf sharedCopy;

        WriteTask(StreamFormat format, List<FeedEvent> events, List<byte[]> pages) {
            this.format = format;
            this.events = events;
            this.pages = pages;
        }

        @Override
        public void run() {
            ByteBuf frames = format.frameEvents(FRAMES.getEmptyBuffer(), events, pages);
            Supplier<ByteBuf> copier = () -> retainCopy(frames);
            for (int index = 0; index < outputs.size(); index++) {
                outputs.get(index).sendBytes(frames, copier);
            }
            if (sharedCopy != null) {
                sharedCopy.release();
            }
        }

        void completeSends() {
            for (int index = 0; index < outputs.size(); index++) {
                outputs.get(index).completeSend();
            }
        }

        private ByteBuf retainCopy(ByteBuf frames) {
            if (sharedCopy == null) {
                int length = frames.readableBytes();
                sharedCopy = ByteBufAllocator.DEFAULT.ioBuffer(length).writeBytes(frames, frames.readerIndex(), length);
            }
            return sharedCopy.retainedDuplicate();
        }
    }
}
