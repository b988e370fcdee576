package io.callswitch.feed.segment;

import io.callswitch.calls.LiveCall;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.SegmentRecord;
import io.callswitch.feed.proto.StoredCalls;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.runtime.Messages;
import it.unimi.dsi.fastutil.HashCommon;
import it.unimi.dsi.fastutil.longs.Long2ObjectLinkedOpenHashMap;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The live calls after a prefix of the feed. Different threads may apply the events of different partitions at the same time. */
final class EncodedCalls {
    private static final int FORMAT_VERSION = 2;

    private static final int RECORD_BYTES = 160 << 10;
    private static final int UNKNOWN_CALLS_PER_RECORD = 2048;

    /** Each has its calls by key, oldest first. */
    private final List<Long2ObjectLinkedOpenHashMap<EncodedCall>> partitions = Stream.generate(
                    Long2ObjectLinkedOpenHashMap<EncodedCall>::new)
            .limit(Projection.PARTITION_COUNT)
            .toList();

    /** One for each partition, from the first query by agent or queue on. A replay for a checkpoint needs none. */
    private List<AgentQueueIndex> indexes = List.of();

    private final UnknownCalls unknownCalls = new UnknownCalls();
    private long nextRestoredOrder = Long.MIN_VALUE;

    /** Passes each record that {@link #writeCalls} wrote to {@code consumer}. */
    static void readRecords(SegmentFile file, Consumer<StoredCalls> consumer) {
        StoredCalls stored;
        long position = 0;
        do {
            SegmentFile.StoredRecord record = file.readRecord(position);
            stored = record.decodeContent().getCalls();
            if (stored.getFormatVersion() != FORMAT_VERSION) {
                throw new IllegalStateException("The live calls have format version " + stored.getFormatVersion()
                        + ", expected " + FORMAT_VERSION);
            }
            consumer.accept(stored);
            position = record.endPosition();
        } while (!stored.getLast());
    }

    void removeCall(long callKey) {
        removeFromIndex(callKey, partitions.get(selectPartition(callKey)).remove(callKey));
        unknownCalls.removeCall(callKey);
    }

    /** Applies the event at {@code offset}, which does not close its call. */
    void applyEvent(long callKey, long offset, WireMessage event) {
        var callsByKey = partitions.get(selectPartition(callKey));
        EncodedCall call = callsByKey.get(callKey);
        // A resynchronization has sequence 0.
        if (event.getLong(Event.SEQUENCE_FIELD_NUMBER) <= 1) {
            removeFromIndex(callKey, call);
            unknownCalls.removeCall(callKey);
            call = new EncodedCall(callKey, call == null ? offset : call.getCreationOrder());
            callsByKey.put(callKey, call);
        }
        // A call is unknown after its first event only if that event was lost on every replica.
        if (call == null) {
            unknownCalls.addEvent(event);
        } else {
            call.applyEvent(event);
            if (!indexes.isEmpty()) {
                indexes.get(selectPartition(callKey)).updateCall(call, event);
            }
        }
    }

    /** Returns a superset of the calls that match {@code filter}, oldest first. */
    List<LiveCall> findCandidates(Filter filter, Descendants descendants) {
        long[] agentBits = selectKeyBits(filter.getAgentIdsList());
        long[] queueBits = selectKeyBits(filter.getQueuesList());
        long[] interactionBits = selectKeyBits(filter.getInteractionIdsList());
        return listCalls(
                        findIndexedCalls(filter, descendants),
                        call -> (agentBits.length == 0 || call.mayHaveKey(agentBits))
                                && (queueBits.length == 0 || call.mayHaveKey(queueBits))
                                && (filter.getCallIdsCount() == 0
                                        || descendants.ofCallIds().contains(call.getCallId()))
                                && (interactionBits.length == 0
                                        || call.mayHaveKey(interactionBits)
                                        || descendants.ofInteractionIds().contains(call.getCallId())))
                .stream()
                .map(EncodedCall::captureCall)
                .toList();
    }

    List<CallState> listUnknownCalls() {
        return List.copyOf(unknownCalls.getCalls());
    }

    /** Syncs each record, because one large sync would delay the write-ahead log. */
    void writeCalls(SegmentFile file) {
        var stored = StoredCalls.newBuilder();
        int recordBytes = 0;
        for (EncodedCall liveCall : listCalls(streamAllCalls(), _ -> true)) {
            StoredCalls.Call.Builder call = liveCall.toStoredCall();
            stored.addCalls(call);
            recordBytes += call.getState().size();
            if (recordBytes >= RECORD_BYTES) {
                writeRecord(file, stored);
                stored.clear();
                recordBytes = 0;
            }
        }
        for (CallState call : unknownCalls.getCalls()) {
            if (stored.addUnknownCalls(call.toByteString()).getUnknownCallsCount() == UNKNOWN_CALLS_PER_RECORD) {
                writeRecord(file, stored);
                stored.clear();
            }
        }
        writeRecord(file, stored.setLast(true));
    }

    void restoreCalls(SegmentFile file) {
        readRecords(file, stored -> {
            for (StoredCalls.Call call : stored.getCallsList()) {
                partitions
                        .get(selectPartition(call.getKey()))
                        .put(call.getKey(), new EncodedCall(nextRestoredOrder++, call));
            }
            stored.getUnknownCallsList()
                    .forEach(call -> unknownCalls.addCall(Messages.parseMessage(CallState.parser(), call)));
        });
    }

    /** Uses the most selective field of {@code filter} that has an index. */
    private Stream<EncodedCall> findIndexedCalls(Filter filter, Descendants descendants) {
        if (filter.getCallIdsCount() > 0) {
            return descendants.ofCallIds().stream()
                    .filter(CallKeys::hasCallKey)
                    .map(CallKeys::toCallKey)
                    .flatMap(callKey -> Stream.ofNullable(
                            partitions.get(selectPartition(callKey)).get((long) callKey)));
        }
        List<String> keys = filter.getAgentIdsCount() > 0 ? filter.getAgentIdsList() : filter.getQueuesList();
        if (keys.isEmpty()) {
            return streamAllCalls();
        }
        if (indexes.isEmpty()) {
            indexes = partitions.stream()
                    .map(partition -> new AgentQueueIndex(partition.values()))
                    .toList();
        }
        return keys.stream()
                .flatMap(key -> indexes.stream().flatMap(index -> index.findCalls(key).stream()))
                .distinct();
    }

    private Stream<EncodedCall> streamAllCalls() {
        return partitions.stream().flatMap(partition -> partition.values().stream());
    }

    private void removeFromIndex(long callKey, @Nullable EncodedCall call) {
        if (call != null && !indexes.isEmpty()) {
            indexes.get(selectPartition(callKey)).removeCall(call);
        }
    }

    /** Returns those of {@code calls} that pass {@code callFilter}, oldest first. */
    private static List<EncodedCall> listCalls(Stream<EncodedCall> calls, Predicate<EncodedCall> callFilter) {
        return calls.filter(callFilter)
                .sorted(Comparator.comparingLong(EncodedCall::getStartMicros)
                        .thenComparingLong(EncodedCall::getCreationOrder))
                .toList();
    }

    static int selectPartition(long callKey) {
        return Math.floorMod(HashCommon.mix(callKey) >>> Integer.SIZE, Projection.PARTITION_COUNT);
    }

    private static void writeRecord(SegmentFile file, StoredCalls.Builder stored) {
        file.appendRecord(SegmentRecord.newBuilder().setCalls(stored.setFormatVersion(FORMAT_VERSION)));
        file.sync();
    }

    private static long[] selectKeyBits(List<String> keys) {
        return keys.stream().mapToLong(EncodedCall::selectKeyBits).toArray();
    }
}
