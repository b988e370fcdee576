package io.callswitch.checker;

import java.util.Comparator;
import java.util.PriorityQueue;
import java.util.Queue;

/**
 * Takes the handler calls of a consumer that handles several events at once. Thread-safe.
 *
 * <p>Finished calls wait until the consumer claims, by an acknowledgment or at a heartbeat, that it has handled every event through
 * some offset. They then reach the rules about streams in offset order. So a claim that passes an unhandled event is an omission, and
 * a second call for one event is a repeat. {@link PartitionOrder} requires each call to start after those of its ancestors have ended.
 */
public final class ParallelRecorder {
    private final ConsumerRecorder recorder;
    private final PartitionOrder.Deliveries ordinals;
    private final Queue<FinishedCall> finishedCalls =
            new PriorityQueue<>(Comparator.comparingLong(FinishedCall::offset));
    private long handledOffset;

    private record FinishedCall(long offset, int contentHash, long startOrdinal, long endOrdinal) {}

    ParallelRecorder(ConsumerRecorder recorder, long afterOffset) {
        this.recorder = recorder;
        ordinals = recorder.requireCallOrder();
        handledOffset = afterOffset;
    }

    /** Call it when the handler starts, and pass the result to {@link #recordHandlerEnd}. */
    public long recordHandlerStart() {
        return ordinals.takeOrdinal();
    }

    /** Call it just before the handler returns. */
    public void recordHandlerEnd(byte[] json, long startOrdinal) {
        var call = new FinishedCall(
                PublicJson.parseOffset(json),
                PublicJson.hashContent(json, 0, json.length),
                startOrdinal,
                ordinals.takeOrdinal());
        synchronized (this) {
            finishedCalls.add(call);
        }
    }

    /** Moves the start. No handler may be running. */
    public synchronized void recordSeek(long afterOffset) {
        handledOffset = afterOffset;
        recorder.recordSeek(afterOffset);
    }

    /** Records a {@code ready} message. Its offset is no claim, because earlier events may still wait for a handler. */
    public synchronized void recordConnection(long consumerEpoch) {
        recorder.recordConnection(consumerEpoch, handledOffset);
    }

    /** Records the consumer's claim that it has handled every event through {@code offset}. */
    public synchronized void recordProgress(long offset) {
        handledOffset = Math.max(handledOffset, offset);
        while (!finishedCalls.isEmpty() && finishedCalls.element().offset() <= handledOffset) {
            FinishedCall call = finishedCalls.remove();
            recorder.recordHandlerCall(call.offset(), call.startOrdinal(), call.endOrdinal());
            recorder.recordDelivery(call.offset(), call.contentHash());
        }
        recorder.recordProgress(handledOffset);
    }

    public synchronized void recordConfirmedAck(long offset) {
        recordProgress(offset);
        recorder.recordConfirmedAck(offset);
    }
}
