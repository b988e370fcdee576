package io.callswitch.simulation.client;

import io.callswitch.checker.ParallelRecorder;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.protocol.proto.Event;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.random.RandomGenerator;

/**
 * The least that a consumer with client barriers must do: it processes events in offset order, except those of the listed calls. It knows nothing
 * about joins, so the checker tests the gateway's lists alone.
 */
final class DelayingHandler implements PartitionHandler {
    private final ConsumerSubscription subscription;
    private final Database database;
    private final RandomGenerator random;
    private final List<FeedEvent> pendingEvents = new ArrayList<>();

    /** The offset of the first pending event of each call at a barrier. */
    private final Map<String, Long> offsetsByDelayedCall = new HashMap<>();

    private final Set<String> awaitedCallIds = new HashSet<>();
    private Set<String> listedCallIds = Set.of();

    /** What all instances of one partition share. It has each call's last sequence, and so skips the events that come again after a crash. */
    record Database(ParallelRecorder recorder, Map<String, Long> sequencesByCall) {}

    DelayingHandler(ConsumerSubscription subscription, Database database, RandomGenerator random) {
        this.subscription = subscription;
        this.database = database;
        this.random = random;
    }

    @Override
    public boolean delaysCalls() {
        return true;
    }

    @Override
    public void recordConnection(long consumerEpoch, long afterOffset) {
        database.recorder().recordConnection(consumerEpoch);
    }

    @Override
    public void addEvent(FeedEvent event) {
        pendingEvents.add(event);
        String callId = event.getEvent().getCallId();
        if (listedCallIds.contains(callId)) {
            offsetsByDelayedCall.putIfAbsent(callId, event.getOffset());
        }
    }

    @Override
    public void setBarriers(List<String> callIds, long completeOffset) {
        listedCallIds = Set.copyOf(callIds);
        offsetsByDelayedCall
                .entrySet()
                .removeIf(call -> call.getValue() <= completeOffset && !listedCallIds.contains(call.getKey()));
    }

    @Override
    public void addAwaitedCalls(List<String> callIds) {
        awaitedCallIds.addAll(callIds);
    }

    @Override
    public void processEvents(long consumerEpoch, long position) {
        // Ending early leaves the cursor behind, as a slow handler does.
        int remainingCount = random.nextInt(4) == 0 ? random.nextInt(pendingEvents.size() + 1) : Integer.MAX_VALUE;
        for (Iterator<FeedEvent> events = pendingEvents.iterator(); events.hasNext() && remainingCount > 0; ) {
            FeedEvent event = events.next();
            if (!offsetsByDelayedCall.containsKey(event.getEvent().getCallId())) {
                storeEvent(event);
                events.remove();
                remainingCount--;
            }
        }
        long processedOffset =
                pendingEvents.isEmpty() ? position : pendingEvents.getFirst().getOffset() - 1;
        database.recorder().recordProgress(processedOffset);
        subscription.sendUnrecorded(new Acknowledgment.ThroughOffset(consumerEpoch, processedOffset), () -> {});
        acknowledgeAwaitedCalls(consumerEpoch);
    }

    @Override
    public void dropEvents() {
        pendingEvents.clear();
        offsetsByDelayedCall.clear();
        awaitedCallIds.clear();
    }

    private void storeEvent(FeedEvent received) {
        Event event = received.getEvent();
        if (event.getSequence() > database.sequencesByCall().getOrDefault(event.getCallId(), 0L)) {
            database.sequencesByCall().put(event.getCallId(), event.getSequence());
            database.recorder()
                    .recordHandlerEnd(received.getJson(), database.recorder().recordHandlerStart());
        }
    }

    /** As in the SDKs, this acknowledgment is not repeated if it fails. */
    private void acknowledgeAwaitedCalls(long consumerEpoch) {
        Map<String, Long> sequences = new TreeMap<>();
        awaitedCallIds.forEach(
                callId -> sequences.put(callId, database.sequencesByCall().getOrDefault(callId, 0L)));
        pendingEvents.forEach(event -> sequences.remove(event.getEvent().getCallId()));
        awaitedCallIds.removeAll(sequences.keySet());
        if (!sequences.isEmpty()) {
            subscription.sendUnrecorded(new Acknowledgment.OfCalls(consumerEpoch, sequences), () -> {});
        }
    }
}
