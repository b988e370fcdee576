package io.callswitch.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.PartitionContext;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.stream.IntStream;

/** An instance with an event handler and one that buffers batches share a subscription, while calls are joined. */
final class SharedSubscriptionScenario implements Runnable {
    private static final String NAME = "shared";
    private static final int EVENTS_PER_BRIDGE = 6;

    private final CallswitchClient client;
    private final StreamTransport transport;
    private final List<Event> finishedEvents = new CopyOnWriteArrayList<>();
    private final Map<Integer, List<Event>> buffers = new HashMap<>();
    private int bridgeCount;

    SharedSubscriptionScenario(CallswitchClient client, StreamTransport transport) {
        this.client = client;
        this.transport = transport;
    }

    @Override
    public void run() {
        client.getSubscriptions()
                .createSubscription(
                        NAME, Filter.ALL.withQueues(NAME), Subscription.Start.LATEST, 4, Subscription.Order.CAUSAL)
                .join();
        EventConsumer buffering = startBufferingInstance();
        buffering.getReadiness().join();
        bridgeCallsUntilShares(List.of(4L));
        try (EventConsumer _ =
                client.consumeSubscription(NAME).transport(transport).start(finishedEvents::add)) {
            bridgeCallsUntilShares(List.of(2L, 2L));
            buffering.stop().join();
            bridgeCallsUntilShares(List.of(4L));
            await().atMost(Duration.ofMinutes(1)).until(() -> finishedEvents.size() >= bridgeCount * EVENTS_PER_BRIDGE);
        }
        client.getSubscriptions().deleteSubscription(NAME).join();

        assertThat(finishedEvents).hasSize(bridgeCount * EVENTS_PER_BRIDGE);
        Map<String, Long> sequences = new HashMap<>();
        for (Event event : finishedEvents) {
            assertThat(sequences.merge(event.getCallId(), 1L, Long::sum)).isEqualTo(event.getSequence());
            event.getSources()
                    .forEach(source -> assertThat(sequences).containsEntry(source.callId(), source.lastSequence()));
        }
    }

    /** It finishes events only when their acknowledgment is requested. */
    private EventConsumer startBufferingInstance() {
        return client.consumeSubscription(NAME)
                .transport(transport)
                .manualAck()
                .batchLimits(3, Duration.ofHours(1))
                .offsetLoader((_, cursor) -> cursor)
                .listener(new ConsumerListener() {
                    @Override
                    public void onAckRequested(PartitionContext context) {
                        flushBuffer(context);
                    }
                })
                .startBatches(this::bufferEvents);
    }

    private synchronized void bufferEvents(List<Event> events, PartitionContext context) {
        assertThat(events).hasSizeBetween(1, 3);
        buffers.computeIfAbsent(context.getPartition(), _ -> new ArrayList<>()).addAll(events);
    }

    private synchronized void flushBuffer(PartitionContext context) {
        List<Event> events = buffers.remove(context.getPartition());
        if (events != null) {
            finishedEvents.addAll(events);
            context.acknowledge(events.getLast().getOffset());
        }
    }

    private void bridgeCallsUntilShares(List<Long> expected) {
        await().atMost(Duration.ofMinutes(1)).until(() -> {
            IntStream.range(0, 4).forEach(_ -> bridgeCalls());
            List<String> instanceIds = client.getSubscriptions()
                    .getSubscription(NAME)
                    .join()
                    .json()
                    .findValuesAsString("instance_id");
            return instanceIds.stream()
                    .distinct()
                    .map(id -> (long) Collections.frequency(instanceIds, id))
                    .toList()
                    .equals(expected);
        });
    }

    private void bridgeCalls() {
        String joinedId = client.sendCommand(createCall(), Command.bridge(createCall()))
                .join()
                .getCallId();
        client.sendCommand(joinedId, Command.hangup()).join();
        bridgeCount++;
    }

    private String createCall() {
        return client.createCall(Command.originate("200").withTrunk("manual").withQueue(NAME))
                .join()
                .getCallId();
    }
}
