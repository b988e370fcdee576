package io.callswitch.checker;

import it.unimi.dsi.fastutil.ints.IntArrayList;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Takes what one consumer receives and acknowledges, across all its connections. Any thread may call it, in the order in
 * which the consumer saw things.
 */
public final class ConsumerRecorder {
    private final Checker checker;
    private final Findings findings;
    private final HistorySink history;
    private final int id;
    private final String name;
    private final EventFilter filter;
    private final boolean suppliesEvents;
    private final @Nullable SubscriptionPartition partition;
    private final LongArrayList unwrittenOrdinals = new LongArrayList();
    private final LongArrayList unwrittenOffsets = new LongArrayList();
    private final IntArrayList unwrittenHashes = new IntArrayList();
    /** The offset and the content hash of each delivery that {@code stream} has yet to get. A batch shares its cache misses. */
    private final long[] unverifiedDeliveries;

    private int unverifiedLength;
    private Acknowledgments acknowledgments = new Acknowledgments();
    private PartitionOrder.@Nullable Deliveries orderedDeliveries;
    private StreamVerifier stream;
    private long position;
    private long highestPosition;
    private long confirmedCursor;
    private long cursorAtConnection;
    private long consumerEpoch;
    private long connectionNumber;
    private long deliveryCount;
    private long highestDeliveredOffset;

    ConsumerRecorder(
            Checker checker,
            Findings findings,
            HistorySink history,
            int id,
            Observation.Consumer start,
            @Nullable SubscriptionPartition partition) {
        this.checker = checker;
        this.findings = findings;
        this.history = history;
        this.id = id;
        name = start.name();
        unverifiedDeliveries = new long[2 * checker.getDeliveryBatchSize()];
        filter = start.filter();
        this.partition = partition;
        orderedDeliveries = partition != null && partition.causal()
                ? checker.addToPartitionOrder(partition, start.afterOffset())
                : null;
        suppliesEvents = checker.isSupplier(id, partition == null && filter.equals(EventFilter.ALL));
        position = start.afterOffset();
        highestPosition = position;
        stream = checker.openStream(name, filter, partition, position, acknowledgments);
    }

    /**
     * Records a {@code ready} message. It is optional for a consumer that always resumes after its last event.
     *
     * @param newConsumerEpoch the epoch, or 0 for a stream with no subscription
     */
    public synchronized void recordConnection(long newConsumerEpoch, long afterOffset) {
        writeObservation(new Observation.Connection(id, newConsumerEpoch, afterOffset));
        if (newConsumerEpoch != 0 && newConsumerEpoch <= consumerEpoch) {
            report(Rule.CONSUMER_EPOCH_REUSED, "got consumer_epoch " + newConsumerEpoch + " after " + consumerEpoch);
        }
        consumerEpoch = Math.max(consumerEpoch, newConsumerEpoch);
        cursorAtConnection = confirmedCursor;
        connectionNumber = acknowledgments.startConnection();
        long resumeOffset = Math.min(afterOffset, highestPosition);
        if (resumeOffset != position) {
            restartStream(resumeOffset);
        }
        advancePosition(afterOffset);
    }

    /** Does the same for a client that resumes after the events that it has received, some of which may still wait for its handler. */
    public synchronized void recordResumption(long newConsumerEpoch, long afterOffset) {
        recordConnection(newConsumerEpoch, Math.min(afterOffset, position));
    }

    /** Records an event's JSON exactly as received, without its framing.  */
    public void recordEvent(byte[] json) {
        recordEvent(json, 0, json.length);
    }

    /** Does the same for the JSON from {@code start} to {@code end}. */
    public void recordEvent(byte[] bytes, int start, int end) {
        recordEvents(EventBatch.createSingleton(bytes, start, end));
    }

    /** Does the same for several events, which share the locks. */
    public void recordEvents(EventBatch batch) {
        if (suppliesEvents) {
            checker.offerEvents(batch);
        }
        synchronized (this) {
            for (int index = 0; index < batch.size(); index++) {
                EventBatch.Delivery delivery = batch.getDelivery(index);
                if (orderedDeliveries != null) {
                    recordOrdinal(delivery.offset, orderedDeliveries.takeOrdinal());
                }
                addDelivery(delivery.offset, delivery.contentHash);
            }
        }
    }

    /** Returns the recorder of a partition whose handler runs in parallel. Call it before any event, and record all events there. */
    public synchronized ParallelRecorder createParallelRecorder() {
        return new ParallelRecorder(this, position);
    }

    /** A serial handler gets each call's events in offset order, so only a parallel one needs ordinals with {@code order: call}. */
    synchronized PartitionOrder.Deliveries requireCallOrder() {
        if (partition == null) {
            throw new IllegalArgumentException("consumer " + name + " is not a partition");
        }
        writeObservation(new Observation.Parallel(id));
        orderedDeliveries = checker.addToPartitionOrder(partition, position);
        return orderedDeliveries;
    }

    synchronized void recordHandlerCall(long offset, long startOrdinal, long endOrdinal) {
        history.write(new Observation.HandlerCall(id, offset, startOrdinal, endOrdinal));
        getOrderedDeliveries().addDelivery(offset, startOrdinal, endOrdinal);
    }

    private PartitionOrder.Deliveries getOrderedDeliveries() {
        if (orderedDeliveries == null) {
            throw new IllegalArgumentException("consumer " + name + " is not a causal partition");
        }
        return orderedDeliveries;
    }

    synchronized void recordOrdinal(long offset, long ordinal) {
        getOrderedDeliveries().addDelivery(offset, ordinal, ordinal);
        if (history.isEnabled()) {
            unwrittenOrdinals.add(ordinal);
        }
    }

    /** Records a heartbeat's {@code scanned_offset}. */
    public synchronized void recordProgress(long scannedOffset) {
        writeObservation(new Observation.Progress(id, scannedOffset));
        if (scannedOffset < position) {
            report(Rule.OFFSET_NOT_ASCENDING, "got a heartbeat for offset " + scannedOffset + " after " + position);
        }
        advancePosition(scannedOffset);
    }

    /** Records that the server confirmed an acknowledgment through {@code offset}. Confirmations may be unordered. */
    public synchronized void recordConfirmedAck(long offset) {
        writeObservation(new Observation.ConfirmedAck(id, offset));
        confirmedCursor = Math.max(confirmedCursor, offset);
    }

    /** Records an acknowledgment of one call: before sending it, and again once it is {@code confirmed}. */
    public synchronized void recordCallAck(String callId, long sequence, boolean confirmed) {
        writeObservation(new Observation.CallAck(id, callId, sequence, confirmed));
        acknowledgments.addCallAck(callId, sequence, confirmed);
    }

    /** Records a subscription's {@code acked_offset} from a read that began after every recorded confirmation. */
    public synchronized void recordStoredCursor(long ackedOffset) {
        writeObservation(new Observation.StoredCursor(id, ackedOffset));
        if (ackedOffset < confirmedCursor) {
            report(Rule.CURSOR_REGRESSION, "has acked_offset " + ackedOffset + " after confirmed " + confirmedCursor);
        }
        confirmedCursor = Math.max(confirmedCursor, ackedOffset);
    }

    /** Records a deliberate move, as by {@code seek} or after {@code cursor_expired}, which voids acknowledgments. */
    public synchronized void recordSeek(long afterOffset) {
        writeObservation(new Observation.Seek(id, afterOffset));
        // A new stream would have to match its filter against the whole replay window.
        if (afterOffset >= position
                && confirmedCursor == 0
                && connectionNumber == 0
                && stream.trySkipAhead(afterOffset)) {
            setPosition(afterOffset);
            return;
        }
        acknowledgments = new Acknowledgments();
        connectionNumber = 0;
        confirmedCursor = 0;
        cursorAtConnection = 0;
        highestPosition = afterOffset;
        restartStream(afterOffset);
    }

    /** Records that the consumer left before the end of the run, so that it need not get the remaining events. */
    public synchronized void recordDeparture() {
        writeObservation(new Observation.Departure(id));
        stream.close();
        if (orderedDeliveries != null) {
            orderedDeliveries.addProgress(Long.MAX_VALUE);
        }
    }

    synchronized void recordDelivery(long offset, int contentHash) {
        addDelivery(offset, contentHash);
    }

    private void addDelivery(long offset, int contentHash) {
        deliveryCount++;
        if (history.isEnabled()) {
            unwrittenOffsets.add(offset);
            unwrittenHashes.add(contentHash);
            if (unwrittenOffsets.size() == Observation.Deliveries.MAX_COUNT) {
                flushDeliveries();
            }
        }
        if (offset <= 0) {
            report(Rule.MALFORMED_MESSAGE, "got an event that does not start with an offset, after " + position);
        } else if (offset <= position) {
            report(Rule.OFFSET_NOT_ASCENDING, "got offset " + offset + " after " + position);
        } else {
            if (offset <= cursorAtConnection) {
                report(Rule.ACKNOWLEDGED_REDELIVERY, "got offset " + offset + " with cursor " + cursorAtConnection);
            }
            setPosition(offset);
            highestDeliveredOffset = Math.max(highestDeliveredOffset, offset);
            unverifiedDeliveries[unverifiedLength++] = offset;
            unverifiedDeliveries[unverifiedLength++] = contentHash;
            if (unverifiedLength == unverifiedDeliveries.length) {
                verifyDeliveries();
            }
        }
    }

    synchronized void verifyDeliveries() {
        if (unverifiedLength > 0) {
            stream.addDeliveries(unverifiedDeliveries, unverifiedLength, connectionNumber);
        }
        unverifiedLength = 0;
    }

    synchronized long getDeliveryCount() {
        return deliveryCount;
    }

    synchronized long getHighestDeliveredOffset() {
        return highestDeliveredOffset;
    }

    synchronized void flushDeliveries() {
        verifyDeliveries();
        if (!unwrittenOrdinals.isEmpty()) {
            history.write(new Observation.Ordinals(id, unwrittenOffsets, unwrittenOrdinals));
            unwrittenOrdinals.clear();
        }
        if (!unwrittenOffsets.isEmpty()) {
            history.write(new Observation.Deliveries(id, unwrittenOffsets, unwrittenHashes));
            unwrittenOffsets.clear();
            unwrittenHashes.clear();
        }
    }

    private void advancePosition(long offset) {
        if (offset > position) {
            setPosition(offset);
            stream.addProgress(offset);
            if (orderedDeliveries != null) {
                orderedDeliveries.addProgress(offset);
            }
        }
    }

    private void setPosition(long offset) {
        position = offset;
        highestPosition = Math.max(highestPosition, offset);
    }

    private void restartStream(long afterOffset) {
        stream.close();
        stream = checker.openStream(name, filter, partition, afterOffset, acknowledgments);
        position = afterOffset;
    }

    private void writeObservation(Observation observation) {
        flushDeliveries();
        history.write(observation);
    }

    private void report(Rule rule, String detail) {
        findings.report(rule, "consumer " + name + " " + detail);
    }
}
