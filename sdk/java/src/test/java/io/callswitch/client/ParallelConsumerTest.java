package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Event;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CountDownLatch;
import java.util.stream.LongStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** What one call that cannot proceed means for the others. The handler of offset 1 waits for {@link #handlerLatch}. */
class ParallelConsumerTest extends ScriptedCluster {
    private final CallswitchClient client =
            configureClient().gatewayUrls(List.of(first.getUrl())).build();
    private final ConsumerBuilder builder =
            client.consumeSubscription("crm").parallelism(4).ackInterval(Duration.ofDays(1_000));
    private final Set<Long> handledOffsets = ConcurrentHashMap.newKeySet();
    private final CountDownLatch handlerLatch = new CountDownLatch(1);

    @AfterEach
    void closeClient() {
        handlerLatch.countDown();
        client.close();
    }

    @Test
    void slowCallDelaysOnlyItsOwnEventsAndStopRepeatsNoOther() throws Exception {
        int lastOffset = 70_000;
        EventConsumer consumer = builder.start(this::handleEvent);
        Exchange stream = first.takeRequest().startStream(7, 0);
        stream.sendMessages(formatEvent(1), formatEvent(2));
        stream.sendMessages(LongStream.range(3, lastOffset - 1)
                .mapToObj(offset -> formatCallEvent(offset, "other" + offset % 100))
                .toArray(String[]::new));
        stream.sendMessages(formatEvent(lastOffset - 1), formatCallEvent(lastOffset, "last"));
        waitUntil(() -> {
            // A consumer with a backlog verifies its epoch, and starts no handler once that is unanswered for 4.5 s.
            confirmWaitingAcks();
            return handledOffsets.size() == lastOffset - 3;
        });
        assertThat(consumer.getProcessedOffset()).isZero();

        var completion = consumer.stop();
        handlerLatch.countDown();

        // More events follow offset 2 than a subscription can have acknowledged by call, so the stop has to handle it.
        assertThat(confirmAck().path("offset").asLong()).isEqualTo(lastOffset - 2);
        assertThat(confirmAck().path("calls")).hasToString("{\"c-last\":" + lastOffset + "}");
        assertThat(completion.join()).isEqualTo(lastOffset - 2);
        assertThat(handledOffsets).contains(1L, 2L).doesNotContain(lastOffset - 1L);
    }

    @Test
    void acknowledgesTheUnmatchedEventsOfSuccessiveConnections() throws Exception {
        EventConsumer consumer = builder.start(this::handleEvent);
        Exchange stream = first.takeRequest().startStream(7, 10);
        assertThat(stream.request().headers().get("Callswitch-Sharing")).isEqualTo("auto");
        stream.sendMessages("{\"type\":\"heartbeat\",\"scanned_offset\":20,\"unmatched_event_count\":5}");
        waitUntil(() -> consumer.getProcessedOffset() == 20);
        stream.disconnect();
        takeStreamRequest()
                .startStream(8, 20)
                .sendMessages("{\"type\":\"heartbeat\",\"scanned_offset\":30,\"unmatched_event_count\":10}");
        waitUntil(() -> consumer.getProcessedOffset() == 30);

        var completion = consumer.stop();

        assertThat(confirmAck().path("unmatched_event_count").asLong()).isEqualTo(15);
        assertThat(completion.join()).isEqualTo(30);
    }

    @Test
    void delaysOnlyAListedCallAndKeepsItsOffsetsUnprocessed() throws Exception {
        EventConsumer consumer = builder.partition(1).start(this::handleEvent);
        Exchange stream = first.takeRequest().startStream(7, 1);
        stream.sendMessages(formatBarriers("'c-a'", 9), formatEvent(2), formatEvent(3), formatCallEvent(4, "b"));
        waitUntil(() -> handledOffsets.contains(4L));
        stream.disconnect();

        Exchange resumed = takeStreamRequest().startStream(8, 4);
        resumed.sendMessages(formatBarriers("", 1), formatCallEvent(5, "b"));
        waitUntil(() -> handledOffsets.contains(5L));
        assertThat(resumed.request().headers().get("Callswitch-Barriers")).isEqualTo("client");
        assertThat(handledOffsets).containsOnly(4L, 5L);
        assertThat(consumer.getProcessedOffset()).isEqualTo(1);

        resumed.sendMessages(formatBarriers("", 5));
        waitUntil(() -> consumer.getProcessedOffset() == 5);
        stopConsumer(consumer);
    }

    @Test
    void readsTheMessageThatFreesACallBehindMoreEventsThanItBuffers() throws Exception {
        EventConsumer consumer = builder.partition(1).start(this::handleEvent);
        Exchange stream = first.takeRequest().startStream(7, 1);
        stream.sendMessages(formatBarriers("'c-a'", 2), formatEvent(2));
        String data = "{'text':'%s'}".formatted("x".repeat(32 << 10));
        for (int offset = 3; offset <= 500; offset++) {
            stream.sendMessages(
                    formatEvent(offset, "a", "speech.transcribed", data).replace("c-a", "c-successor"));
        }
        stream.sendMessages(formatBarriers("", 500));

        waitUntil(() -> {
            confirmWaitingAcks();
            return consumer.getProcessedOffset() == 500;
        });
        stopConsumer(consumer);
    }

    @Test
    void acknowledgesOnlyAnAwaitedCallAheadOfASlowOne() throws Exception {
        EventConsumer consumer = builder.partition(1).start(this::handleEvent);
        first.takeRequest()
                .startStream(7, 0)
                .sendMessages(
                        formatEvent(1),
                        formatCallEvent(2, "b"),
                        formatCallEvent(3, "c"),
                        "{'type':'ack_request','through_offset':3,'call_ids':['c-a','c-c']}");

        assertThat(confirmAck().path("calls")).hasToString("{\"c-c\":3}");
        stopConsumer(consumer);
    }

    @Test
    void serialConsumerLeavesBarriersToTheGateway() throws Exception {
        builder.partition(1).parallelism(1).start(this::handleEvent);

        assertThat(first.takeRequest().request().headers().contains("Callswitch-Barriers"))
                .isFalse();
    }

    private void stopConsumer(EventConsumer consumer) {
        handlerLatch.countDown();
        var completion = consumer.stop();
        waitUntil(() -> {
            confirmWaitingAcks();
            return completion.isDone();
        });
    }

    private void confirmWaitingAcks() throws InterruptedException {
        while (!first.listWaitingRequests().isEmpty()) {
            Exchange request = first.takeRequest();
            if (request.getLine().endsWith("/acks")) {
                request.respond(200, "{}");
            }
        }
    }

    private Exchange takeStreamRequest() throws InterruptedException {
        Exchange request = first.takeRequest();
        return request.json().has("consumer_epoch") ? takeStreamRequest() : request;
    }

    private static String formatBarriers(String callIds, long completeOffset) {
        return "{'type':'barriers','call_ids':[%s],'complete_offset':%d}".formatted(callIds, completeOffset);
    }

    private void handleEvent(Event event) throws InterruptedException {
        if (event.getOffset() == 1) {
            handlerLatch.await();
        }
        handledOffsets.add(event.getOffset());
    }

    private static String formatCallEvent(long offset, String interactionId) {
        return formatEvent(offset, interactionId, "leg.held", "{}");
    }

    /** Returns the next acknowledgment that has any progress. */
    private JsonNode confirmAck() throws InterruptedException {
        while (true) {
            Exchange ack = first.takeRequest();
            if (ack.getLine().endsWith("/acks")) {
                ack.respond(200, "{}");
            }
            if (ack.json().path("offset").asLong(-1) != 0) {
                return ack.json();
            }
        }
    }
}
