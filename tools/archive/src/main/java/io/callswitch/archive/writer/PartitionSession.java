package io.callswitch.archive.writer;

import io.callswitch.archive.format.Commit;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.PartitionContext;
import io.callswitch.client.model.Event;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Connects one stream to its {@link PartitionWriter}, which this object's monitor guards. The listener's methods run on an I/O thread, so they only
 * leave work for the handler and for {@link #runFlushes}.
 */
final class PartitionSession implements ConsumerListener {
    private final PartitionWriter writer;
    private final Duration flushInterval;
    private final Consumer<PartitionSession> onAssigned;
    private final Semaphore flushRequests = new Semaphore(0);

    /** The start offsets of the connections that the writer has not reached. */
    private final Queue<Long> connectionOffsets = new ConcurrentLinkedQueue<>();

    private volatile long cursor = -1;
    private volatile long caughtUpOffset;
    private volatile boolean released;
    private volatile @Nullable PartitionContext context;
    private long startOffset = -1;
    private @Nullable RuntimeException failure;

    PartitionSession(
            Function<Consumer<Commit>, PartitionWriter> writerFactory,
            Duration flushInterval,
            Consumer<PartitionSession> onAssigned) {
        this.flushInterval = flushInterval;
        this.onAssigned = onAssigned;
        writer = writerFactory.apply(commit -> {
            PartitionContext current = context;
            if (current != null) {
                current.acknowledge(commit.throughOffset());
            }
        });
    }

    @Override
    public void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {
        if (cursor < 0) {
            cursor = afterOffset;
            onAssigned.accept(this);
        } else if (!connectionOffsets.contains(afterOffset)) {
            connectionOffsets.add(afterOffset);
        }
    }

    @Override
    public void onCaughtUp(long scannedOffset) {
        caughtUpOffset = scannedOffset;
    }

    @Override
    public void onAckRequested(PartitionContext requestContext) {
        flushRequests.release();
    }

    @Override
    public void onReleased() {
        released = true;
        flushRequests.release();
    }

    boolean isReleased() {
        return released;
    }

    synchronized long loadOffset() {
        if (startOffset < 0) {
            startOffset = writer.acquireLog(cursor);
        }
        return startOffset;
    }

    void handleBatch(List<Event> events, PartitionContext batchContext) {
        context = batchContext;
        runWriter(() -> {
            for (Event event : events) {
                passConnections(event.getOffset() - 1);
                writer.addEvent(event.getBytes());
            }
        });
    }

    /** Returns after the release. The last flush keeps events that the cluster may have lost, and is fenced if a successor was faster. */
    void runFlushes() throws InterruptedException {
        for (boolean isLast = false; !isLast; ) {
            var _ = flushRequests.tryAcquire(flushInterval.toNanos(), TimeUnit.NANOSECONDS);
            flushRequests.drainPermits();
            isLast = released;
            boolean asksCluster = !isLast;
            runWriter(() -> {
                if (startOffset >= 0) {
                    if (asksCluster) {
                        long offset = caughtUpOffset;
                        passConnections(offset);
                        writer.skipThrough(offset);
                    }
                    writer.flushEvents();
                }
            });
        }
    }

    private void passConnections(long offset) {
        for (Long next; (next = connectionOffsets.peek()) != null && next <= offset; ) {
            connectionOffsets.remove();
            writer.handleConnection(next);
        }
    }

    /** After a failure the writer may lack an event, so it must never commit a later one. */
    private synchronized void runWriter(Runnable action) {
        if (failure != null) {
            throw failure;
        }
        failure = new IllegalStateException("The partition's writer has failed");
        try {
            action.run();
            failure = null;
        } catch (RuntimeException exception) {
            failure = exception;
            throw exception;
        }
    }
}
