package io.callswitch.feed.segment;

import io.callswitch.calls.LiveCall;
import io.callswitch.calls.WireEvent;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.EventBatch;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.feed.proto.StoredCalls;
import it.unimi.dsi.fastutil.longs.Long2LongMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;

/** The live calls after a prefix of the feed, oldest first. */
final class EncodedCalls {
    private static final int FORMAT_VERSION = 2;

    private static final int RECORD_BYTES = 160 << 10;

    private final Long2ObjectLinkedOpenHashMap<EncodedCall> callsByKey = new Long2ObjectLinkedOpenHashMap<>();

    /** Passes each record that {@link #writeCalls} wrote to {@code consumer}. */
    static void readRecords(SegmentFile file, Consumer<StoredCalls> consumer) {
        StoredCalls stored;
        long position = 0;
        do {
            SegmentFile.StoredRecord record = file.readRecord(position);
            stored = record.content().getCalls();
            if (stored.getFormatVersion() != FORMAT_VERSION) {
                throw new IllegalStateException("The live calls have format version " + stored.getFormatVersion()
                        + ", expected " + FORMAT_VERSION);
            }
            consumer.accept(stored);
            position = record.endPosition();
        } while (!stored.getLast());
    }

    void removeCall(long callKey) {
        callsByKey.remove(callKey);
    }

    /**
     * Applies the events of {@code batch}, except a call's events through its offset in {@code closingOffsets}. That map
     * has every call that the batch closes, and the caller has removed those calls.
     */
    void applyEvents(EventBatch batch, Long2LongMap closingOffsets) {
        for (int index = 0; index < batch.getEventCount(); index++) {
            EventHeader header = batch.readHeader(index);
            long callKey = header.getCallKey();
            if (batch.getFirstOffset() + index <= closingOffsets.get(callKey)) {
                continue;
            }
            // A resynchronization has sequence 0.
            if (header.getSequence() <= 1) {
                callsByKey.put(callKey, new EncodedCall());
            }
            EncodedCall call = callsByKey.get(callKey);
            // A call is unknown after its first event only if that event was lost on every replica.
            if (call != null) {
                call.applyEvent(CallKeys.toCallNumber(callKey), batch.wrapEvent(index, WireEvent.LAST_FIELD));
            }
        }
    }

    /** Returns a superset of the calls that match {@code filter}. */
    List<LiveCall> findCandidates(Filter filter, Descendants descendants) {
        long[] agentBits = selectKeyBits(filter.getAgentIdsList());
        long[] queueBits = selectKeyBits(filter.getQueuesList());
        long[] interactionBits = selectKeyBits(filter.getInteractionIdsList());
        List<LiveCall> candidates = new ArrayList<>();
        callsByKey.long2ObjectEntrySet().fastForEach(entry -> {
            EncodedCall call = entry.getValue();
            long callKey = entry.getLongKey();
            if ((agentBits.length == 0 || call.mayHaveKey(agentBits))
                    && (queueBits.length == 0 || call.mayHaveKey(queueBits))
                    && (filter.getCallIdsCount() == 0 || descendants.ofCallIds().contains(CallKeys.toCallId(callKey)))
                    && (interactionBits.length == 0
                            || call.mayHaveKey(interactionBits)
                            || descendants.ofInteractionIds().contains(CallKeys.toCallId(callKey)))) {
                candidates.add(call.captureCall());
            }
        });
        return candidates;
    }

    /** Syncs each record, because one large sync would delay the write-ahead log. */
    void writeCalls(SegmentFile file) {
        var stored = StoredCalls.newBuilder();
        int recordBytes = 0;
        for (var entry : callsByKey.long2ObjectEntrySet()) {
            StoredCalls.Call.Builder call = entry.getValue().toStoredCall();
            stored.addCalls(call.setKey(entry.getLongKey()));
            recordBytes += call.getState().size();
            if (recordBytes >= RECORD_BYTES) {
                writeRecord(file, stored);
                stored.clear();
                recordBytes = 0;
            }
        }
        writeRecord(file, stored.setLast(true));
    }

    void restoreCalls(SegmentFile file) {
        readRecords(file, stored -> {
            for (StoredCalls.Call call : stored.getCallsList()) {
                callsByKey.put(call.getKey(), new EncodedCall(call));
            }
        });
    }

    private static void writeRecord(SegmentFile file, StoredCalls.Builder stored) {
        file.appendRecord(SegmentRecord.newBuilder().setCalls(stored.setFormatVersion(FORMAT_VERSION)));
        file.sync();
    }

    private static long[] selectKeyBits(List<String> keys) {
        return keys.stream().mapToLong(EncodedCall::selectKeyBits).toArray();
    }
}
