package io.callswitch.feed.segment;

import io.callswitch.calls.WireEvent;
import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.wire.WireMessage;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Those events of consecutive blocks that a replay must apply, by partition. */
public final class ReplayChunk {
    final int blockCount;

    /** Set if a block is corrupt. The chunk then has the events before it. */
    @Nullable
    CorruptSegmentException damage;

    private final List<ArrayList<CallEvent>> eventsByPartition = Stream.generate(ArrayList<CallEvent>::new)
            .limit(Projection.PARTITION_COUNT)
            .toList();

    ReplayChunk(int blockCount) {
        this.blockCount = blockCount;
    }

    /** Copies the events of {@code batch}, except a call's events through its offset in {@code closingOffsets}. */
    void addEvents(EventBatch batch, Long2LongMap closingOffsets) {
        for (int index = 0; index < batch.getEventCount(); index++) {
            long callKey = batch.readHeader(index).getCallKey();
            long offset = batch.getFirstOffset() + index;
            if (offset > closingOffsets.get(callKey)) {
                eventsByPartition
                        .get(EncodedCalls.selectPartition(callKey))
                        .add(new CallEvent(
                                callKey, offset, batch.getEvent(index).toByteArray()));
            }
        }
    }

    void applyEvents(int partition, EncodedCalls calls) {
        int[] fieldIndex = WireMessage.createIndex(WireEvent.LAST_FIELD);
        for (CallEvent event : eventsByPartition.get(partition)) {
            calls.applyEvent(
                    event.callKey, event.offset, new WireMessage(event.encoded, 0, event.encoded.length, fieldIndex));
        }
    }

    private static final class CallEvent {
        final long callKey;
        final long offset;
        final byte[] encoded;

        CallEvent(long callKey, long offset, byte[] encoded) {
            this.callKey = callKey;
            this.offset = offset;
            this.encoded = encoded;
        }
    }
}
