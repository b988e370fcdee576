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
        waitUntil(() -> handledOffsets.size() == lastOffset - 3);
        assertThat(consumer.getProcessedOffset()).isZero();

        var completion = consumer.stop();
        handlerLatch.countDown();

        // More events follow offset 2 than a subscription can have acknowledged by call, so the stop has to handle it.
        assertThat(confirmAck().path("offset").asLong()).isEqualTo(lastOffset - 2);
        assertThat(confirmAck().path("calls")).hasToString("{\"c-last\":" + lastOffset + "}");
        assertThat(completion.join()).isEqualTo(lastOffset - 2);
        assertThat(handledOffsets).contains(1L, 2L).doesNotContain(lastOffset - 1L);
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

    /** Returns the next posted acknowledgment that is no keepalive. */
    private JsonNode confirmAck() throws InterruptedException {
        while (true) {
            Exchange ack = first.takeRequest();
            ack.respond(200, "{}");
            if (ack.json().path("offset").asLong(-1) != 0) {
                return ack.json();
            }
        }
    }
}
