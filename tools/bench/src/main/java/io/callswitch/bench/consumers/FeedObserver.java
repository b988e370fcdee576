package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.ActionTagCodec;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.EventType;
import io.callswitch.protocol.CallIds;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Counts what actually happened, from one unfiltered consumer's events. Confined to that consumer's thread. */
final class FeedObserver {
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
        var fields = new EventFields(event);
        if (fields.hasLifecycleType()) {
            recordCallEvent(fields, transfer, receivedMicros);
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

    private void recordCallEvent(EventFields fields, boolean transfer, long receivedMicros) {
        String owner = fields.getOwner();
        String callId = fields.getCallId();
        EventType type = fields.getType();
        ownersByShard.put(CallIds.parseShard(callId), owner);
        otherCallsStalls.recordOwner(callId, owner, receivedMicros);
        if (type == EventType.CALL_JOINED || type == EventType.CALL_SPLIT) {
            recordJoinOrSplit(fields, owner, transfer, receivedMicros);
        }
        liveCallCount += switch (type) {
            case CALL_CREATED -> 1;
            // A join replaces two calls by one.
            case CALL_ENDED, CALL_SPLIT, CALL_JOINED -> -1;
            default -> 0;
        };
    }

    private void recordJoinOrSplit(EventFields fields, String owner, boolean transfer, long receivedMicros) {
        List<String> sourceIds = fields.listSourceIds();
        otherCallsStalls.recordSuccessors(sourceIds, fields.listTargetIds(), receivedMicros);
        if (transfer) {
            String otherCallId = sourceIds.get(1);
            crossNodeTransferCount += ownersByShard
                            .getOrDefault(CallIds.parseShard(otherCallId), owner)
                            .equals(owner)
                    ? 0
                    : 1;
        }
    }
}
