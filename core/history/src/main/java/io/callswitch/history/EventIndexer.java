package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.EventType;
import it.unimi.dsi.fastutil.longs.Long2LongOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.function.LongConsumer;

/** Turns events into postings. Only the events that {@link CallSummary} reads get any. */
final class EventIndexer {
    /** The start offset of each live call, by call key. It is negated if the call's creation was not indexed. */
    private final Long2LongOpenHashMap startOffsets = new Long2LongOpenHashMap();

    private final EventScanner scanner = new EventScanner(this::addValue);
    private final LongConsumer sourceCloser = this::closeSource;
    private ActiveRun run;
    private long startOffset;

    EventIndexer(ActiveRun run) {
        this.run = run;
    }

    ActiveRun getRun() {
        return run;
    }

    void setRun(ActiveRun nextRun) {
        run = nextRun;
    }

    void writeLiveCalls(LongList values) {
        startOffsets.long2LongEntrySet().fastForEach(entry -> {
            values.add(entry.getLongKey());
            values.add(entry.getLongValue());
        });
    }

    void readLiveCalls(LongList values) {
        // Growing the table while it receives keys in hash order would take quadratic time.
        startOffsets.ensureCapacity(values.size() / 2);
        for (int index = 0; index < values.size(); index += 2) {
            startOffsets.put(values.getLong(index), values.getLong(index + 1));
        }
    }

    /** Adds {@code batch}, which has an event and continues the run. */
    void addEvents(EventBatch batch) {
        byte[] array = EventScanner.getArray(batch);
        for (int index = 0; index < batch.getEventCount(); index++) {
            scanner.readHeader(array, batch.getPrefixPosition(index));
            run.addEventTime(scanner.getTimeMicros());
            switch (scanner.getTypeNumber()) {
                case EventType.CALL_CREATED_VALUE,
                        EventType.CALL_JOINED_VALUE,
                        EventType.CALL_RESYNCHRONIZED_VALUE,
                        EventType.CALL_ENQUEUED_VALUE,
                        EventType.CALL_DEQUEUED_VALUE,
                        EventType.LEG_CREATED_VALUE -> addEvent(/* mayAddValue= */ true);
                case EventType.LEG_ANSWERED_VALUE,
                        EventType.LEG_HANGUP_VALUE,
                        EventType.CALL_ENDED_VALUE,
                        EventType.CALL_SPLIT_VALUE -> addEvent(/* mayAddValue= */ false);
                default -> {}
            }
        }
    }

    private void addEvent(boolean mayAddValue) {
        int type = scanner.getTypeNumber();
        boolean creates = type == EventType.CALL_CREATED_VALUE || type == EventType.CALL_JOINED_VALUE;
        boolean closes = type == EventType.CALL_ENDED_VALUE
                || type == EventType.CALL_SPLIT_VALUE
                || (type == EventType.CALL_RESYNCHRONIZED_VALUE && !scanner.hasCallState());
        long callKey = scanner.readCallKey();
        long signedStartOffset = closes ? startOffsets.remove(callKey) : startOffsets.get(callKey);
        if (signedStartOffset == 0 || !run.canEncode(Math.abs(signedStartOffset))) {
            signedStartOffset = creates ? run.getLastOffset() : -run.getLastOffset();
            if (!closes) {
                startOffsets.put(callKey, signedStartOffset);
            }
        }
        startOffset = Math.abs(signedStartOffset);
        run.addEventPosting(startOffset);
        // Earlier runs expire first, so only the run with the call's creation can rely on earlier postings.
        if (mayAddValue || signedStartOffset < run.firstOffset) {
            scanner.visitValues();
        }
        if (type == EventType.CALL_JOINED_VALUE) {
            scanner.visitSources(sourceCloser);
        }
    }

    private void addValue(SearchField field, byte[] array, int start, int end) {
        run.addValuePosting(field.hashValue(array, start, end), startOffset);
    }

    private void closeSource(long callKey) {
        long sourceStartOffset = Math.abs(startOffsets.remove(callKey));
        if (sourceStartOffset != 0 && run.canEncode(sourceStartOffset)) {
            run.addEventPosting(sourceStartOffset);
        }
    }
}
