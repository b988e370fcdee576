package io.callswitch.history;

import io.callswitch.feed.EventBatch;
import io.callswitch.protocol.proto.EventType;
import java.util.function.LongConsumer;

/** Turns events into postings. Only the events that {@link CallSummary} reads get any. */
final class EventIndexer {
    private final IndexedLiveCalls liveCalls;
    private final EventScanner scanner = new EventScanner(this::addValue);
    private final LongConsumer sourceCloser = this::closeSource;
    private ActiveRun run;
    private long startOffset;

    EventIndexer(ActiveRun run) {
        this.run = run;
        liveCalls = new IndexedLiveCalls(/* complete= */ run.firstOffset == 1);
    }

    ActiveRun getRun() {
        return run;
    }

    void setRun(ActiveRun nextRun) {
        run = nextRun;
    }

    IndexedLiveCalls getLiveCalls() {
        return liveCalls;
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
        IndexedLiveCalls.Call call = closes ? liveCalls.removeCall(callKey) : liveCalls.findCall(callKey);
        if (call == null || !canEncode(call)) {
            IndexedLiveCalls.Call previous = call;
            call = new IndexedLiveCalls.Call(
                    callKey,
                    creates ? run.getLastOffset() : -run.getLastOffset(),
                    Math.clamp(scanner.getTimeMicros(), 0, IndexRun.MAX_START_MICROS),
                    /* lastOffset= */ 0);
            if (previous != null && previous.signedStartOffset == 0) {
                liveCalls.keepPosition(previous, call);
            }
            if (!closes) {
                liveCalls.putCall(call);
            }
        }
        startOffset = Math.abs(call.signedStartOffset);
        addEventPostings(call);
        // Earlier runs expire first, so only the run with the call's creation can rely on earlier postings.
        if (mayAddValue || call.signedStartOffset < run.firstOffset) {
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
        IndexedLiveCalls.Call source = liveCalls.removeCall(callKey);
        if (source != null && canEncode(source)) {
            addEventPostings(source);
        }
    }

    private boolean canEncode(IndexedLiveCalls.Call call) {
        return call.signedStartOffset != 0 && run.canEncode(Math.abs(call.signedStartOffset));
    }

    /** Each run repeats the start time, so that the position of a call outlasts its first event. */
    private void addEventPostings(IndexedLiveCalls.Call call) {
        run.addEventPosting(Math.abs(call.signedStartOffset));
        if (call.lastOffset < run.firstOffset) {
            run.addTimePostings(Math.abs(call.signedStartOffset), call.startMicros);
        }
        call.recordEvent(run.getLastOffset());
    }
}
