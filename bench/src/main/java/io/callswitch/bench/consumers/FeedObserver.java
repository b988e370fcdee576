package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.measurement.Stamps;
import io.callswitch.client.model.Event;
import java.util.HashMap;
import java.util.Map;

/** Counts what actually happened, from one unfiltered consumer's events. Confined to that consumer's thread. */
final class FeedObserver {
    private final RunClock clock;
    private final Map<String, String> ownersByLiveCallId = new HashMap<>();
    private final Map<String, String> internedOwners = new HashMap<>();
    private long eventCount;
    private long eventBytes;
    private long actionCount;
    private long crossNodeTransferCount;
    private long finishedMeasuredActionCount;
    private long finishedMeasuredTransferCount;

    FeedObserver(RunClock clock) {
        this.clock = clock;
    }

    void recordEvent(Event event, long stamp) {
        eventCount++;
        eventBytes += event.getBytes().length;
        boolean transfer = stamp != Stamps.ABSENT && Stamps.isTransfer(stamp);
        if (stamp != Stamps.ABSENT) {
            actionCount++;
            if (clock.isMeasured(Stamps.getScheduledMicros(stamp))) {
                finishedMeasuredActionCount++;
                finishedMeasuredTransferCount += transfer ? 1 : 0;
            }
        }
        switch (event.getType()) {
            case CALL_ENDED, CALL_SPLIT -> ownersByLiveCallId.remove(event.getCallId());
            case CALL_JOINED -> {
                for (Event.RelatedCall source : event.getSources()) {
                    String sourceOwner = ownersByLiveCallId.remove(source.callId());
                    if (transfer && sourceOwner != null && !sourceOwner.equals(event.getOwner())) {
                        crossNodeTransferCount++;
                        transfer = false;
                    }
                }
                recordOwner(event);
            }
            default -> recordOwner(event);
        }
    }

    FeedCounts getCounts() {
        return new FeedCounts(
                ownersByLiveCallId.size(),
                eventCount,
                eventBytes,
                actionCount,
                crossNodeTransferCount,
                finishedMeasuredActionCount,
                finishedMeasuredTransferCount);
    }

    private void recordOwner(Event event) {
        ownersByLiveCallId.put(event.getCallId(), internedOwners.computeIfAbsent(event.getOwner(), owner -> owner));
    }
}
