package io.callswitch.server.gateway;

import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Scheduler;
import io.callswitch.transport.DirectOutput;
import io.callswitch.transport.ScratchBuffer;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufAllocator;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Collects the events that one delivery thread sends in a cycle, and then frames, compresses, encrypts and writes them.
 * Its helper threads share a large amount of that work. The delivery thread waits for them, so no state of a stream needs a lock.
 */
final class EventWriter {
    /** The streams of one filter form tasks of this length, so that threads can share them. Each task frames the events. */
    private static final long MAX_PLAIN_TASK_MICROS = 250;

    private static final long MAX_ENCODING_TASK_MICROS = 2500;
    private static final long MICROS_PER_WRITE = 8;
    private static final int WRITTEN_BYTES_PER_MICROSECOND = 3000;
    private static final int ENCODED_BYTES_PER_MICROSECOND = 250;
    private static final ScratchBuffer FRAMES = new ScratchBuffer();

    private final Scheduler scheduler;
    private final CycleEndTask flushTask;
    private List<WriteTask> tasks = new ArrayList<>();
    private long flushNumber = 1;
    private long pendingMicros;

    EventWriter(Scheduler scheduler) {
        this.scheduler = scheduler;
        flushTask = new CycleEndTask(scheduler, () -> flushIfPending(flushNumber));
    }

    /**
     * Adds a write, and returns its flush number. {@code output} must get no other write until {@link
     * #flushIfPending} was called with that number.
     *
     * @param pages the results of {@link StreamFormat#getPageEncoder} for {@code events}, or none
     */
    long addWrite(DirectOutput output, StreamFormat format, List<FeedEvent> events, List<byte[]> pages) {
        WriteTask task = obtainTask(format, events, pages);
        task.outputs.add(output);
        pendingMicros += task.microsPerWrite;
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
        int partCount = flushedTasks.size() == 1 ? 1 : scheduler.countParallelParts(pendingMicros);
        pendingMicros = 0;
        scheduler.runInParallel(partCount, part -> {
            for (int index = part; index < flushedTasks.size(); index += partCount) {
                flushedTasks.get(index).run();
            }
        });
        flushedTasks.forEach(WriteTask::completeSends);
    }

    @SuppressWarnings("ReferenceEquality") // Streams with the same events receive the same list, one after the other.
    private WriteTask obtainTask(StreamFormat format, List<FeedEvent> events, List<byte[]> pages) {
        long maxTaskMicros = format.isPlain() ? MAX_PLAIN_TASK_MICROS : MAX_ENCODING_TASK_MICROS;
        for (int index = tasks.size() - 1; index >= 0 && tasks.get(index).events == events; index--) {
            WriteTask task = tasks.get(index);
            if (task.format.equals(format) && task.outputs.size() * task.microsPerWrite < maxTaskMicros) {
                return task;
            }
        }
        long byteCount = 0;
        for (int index = 0; index < events.size(); index++) {
            byteCount += events.get(index).getJson().length;
        }
        if (!format.isPlain() && pages.isEmpty()) {
            pendingMicros += byteCount / ENCODED_BYTES_PER_MICROSECOND;
        }
        var task = new WriteTask(format, events, pages, MICROS_PER_WRITE + byteCount / WRITTEN_BYTES_PER_MICROSECOND);
        tasks.add(task);
        return task;
    }

    private static final class WriteTask implements Runnable {
        final StreamFormat format;
        final List<FeedEvent> events;
        final List<byte[]> pages;
        final long microsPerWrite;
        final List<DirectOutput> outputs = new ArrayList<>(1);

        /** The one copy of the frames for all sockets that did not accept them whole. */
        private @Nullable ByteBuf sharedCopy;

        WriteTask(StreamFormat format, List<FeedEvent> events, List<byte[]> pages, long microsPerWrite) {
            this.microsPerWrite = microsPerWrite;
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
