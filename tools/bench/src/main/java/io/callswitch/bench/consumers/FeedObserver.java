package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.model.Event;
import io.callswitch.protocol.CallIds;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;

/** Counts what actually happened, from one unfiltered consumer's events. Confined to that consumer's thread. */
final class FeedObserver {
    private static final byte[] TYPE_FIELD = "\"type\":\"".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] CALL_TYPE_PREFIX = "call.".getBytes(StandardCharsets.US_ASCII);
    private static final byte[] ATTRIBUTES_TYPE_PREFIX = "call.attr".getBytes(StandardCharsets.US_ASCII);

    private final RunClock clock;
    private final Map<Integer, String> ownersByShard = new HashMap<>();
    private final OtherCallsStalls otherCallsStalls;
    private int liveCallCount;
    private long eventCount;
    private long eventBytes;
    private long actionCount;
    private long crossNodeTransferCount;
    private long finishedMeasuredActionCount;
    private long finishedMeasuredTransferCount;

    FeedObserver(RunClock clock, OtherCallsStalls otherCallsStalls) {
        this.clock = clock;
        this.otherCallsStalls = otherCallsStalls;
    }

    void recordEvent(Event event, long actionTag, long receivedMicros) {
        eventCount++;
        eventBytes += event.getByteCount();
        boolean transfer = actionTag != ActionTagCodec.ABSENT && ActionTagCodec.isTransfer(actionTag);
        if (actionTag != ActionTagCodec.ABSENT) {
            actionCount++;
            int measuredCount = clock.countIfMeasured(ActionTagCodec.getScheduledMicros(actionTag));
            finishedMeasuredActionCount += measuredCount;
            finishedMeasuredTransferCount += transfer ? measuredCount : 0;
        }
        // This one thread sees every event, so it parses only those that can start, move or end a call.
        if (hasLifecycleType(event.getBuffer())) {
            recordCallEvent(event, transfer);
            otherCallsStalls.recordCallEvent(event, receivedMicros);
        }
        if (actionTag != ActionTagCodec.ABSENT) {
            otherCallsStalls.recordAction(event, actionTag, receivedMicros);
        }
    }

    FeedCounts getCounts() {
        return new FeedCounts(
                liveCallCount,
                eventCount,
                eventBytes,
                actionCount,
                crossNodeTransferCount,
                finishedMeasuredActionCount,
                finishedMeasuredTransferCount);
    }

    private static boolean hasLifecycleType(ByteBuffer event) {
        int end = event.arrayOffset() + event.limit();
        byte[] json = event.array();
        for (int index = end - event.remaining();
                index + TYPE_FIELD.length + ATTRIBUTES_TYPE_PREFIX.length <= end;
                index++) {
            if (json[index + 1] == TYPE_FIELD[1] && matchesAt(json, index, TYPE_FIELD)) {
                int typeIndex = index + TYPE_FIELD.length;
                return matchesAt(json, typeIndex, CALL_TYPE_PREFIX)
                        && !matchesAt(json, typeIndex, ATTRIBUTES_TYPE_PREFIX);
            }
        }
        return false;
    }

    private static boolean matchesAt(byte[] json, int index, byte[] expected) {
        return Arrays.equals(json, index, index + expected.length, expected, 0, expected.length);
    }

    private void recordCallEvent(Event event, boolean transfer) {
        String owner = event.getOwner();
        ownersByShard.put(CallIds.parseShard(event.getCallId()), owner);
        liveCallCount += switch (event.getType()) {
            case CALL_CREATED -> 1;
            // A join replaces two calls by one.
            case CALL_ENDED, CALL_SPLIT, CALL_JOINED -> -1;
            default -> 0;
        };
        if (transfer) {
            String otherCallId = event.getSources().get(1).callId();
            crossNodeTransferCount += ownersByShard
                            .getOrDefault(CallIds.parseShard(otherCallId), owner)
                            .equals(owner)
                    ? 0
                    : 1;
        }
    }
}
