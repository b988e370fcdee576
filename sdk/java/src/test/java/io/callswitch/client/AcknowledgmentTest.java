package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.ScriptedNode.Exchange;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Test;

class AcknowledgmentTest extends ScriptedCluster {
    @Test
    void acknowledgesCallsThatOvertookAnUnhandledEventWhenItStops() throws Exception {
        int otherCallCount = 1500;
        var otherCallsHandled = new CountDownLatch(otherCallCount);
        var stopRequested = new CountDownLatch(1);
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            var consumer = client.consumeSubscription("billing").parallelism(2).start(event -> {
                if (event.getCallId().equals("c-a")) {
                    stopRequested.await();
                } else {
                    otherCallsHandled.countDown();
                }
            });
            Exchange stream = first.takeRequest().startStream(7, 0);
            stream.sendMessages("{'type':'acked','acked_offset':0}", formatEvent(1), formatEvent(2));
            Map<String, Long> expected = new HashMap<>();
            for (long offset = 3; expected.size() < otherCallCount; offset++) {
                stream.sendMessages(formatEvent(offset, "b" + offset, "leg.held", "{}"));
                expected.put("c-b" + offset, offset);
            }
            otherCallsHandled.await();

            var completion = consumer.stop();
            stopRequested.countDown();
            Map<String, Long> acknowledged = new HashMap<>();
            await().until(() -> {
                while (!first.listWaitingRequests().isEmpty()) {
                    Exchange ack = first.takeRequest();
                    ack.json().path("calls").forEachEntry((callId, value) -> acknowledged.put(callId, value.asLong()));
                    ack.respond(200, "{'acked_offset':1}");
                }
                return completion.isDone();
            });

            assertThat(completion.join()).isEqualTo(1);
            assertThat(acknowledged).hasSize(otherCallCount).isEqualTo(expected);
        }
    }

    @Test
    void doesNotResendAnUnconfirmedAcknowledgmentAtEachInterval() throws Exception {
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            var consumer = client.consumeSubscription("billing")
                    .ackInterval(Duration.ofMillis(1))
                    .start(event -> {});
            Exchange stream = first.takeRequest().startStream(7, 1);
            assertThat(first.takeRequest().json().path("offset").asLong()).isEqualTo(1);

            await().pollDelay(Duration.ofMillis(200))
                    .until(() -> first.listWaitingRequests().isEmpty());
            stream.sendMessages("{'type':'acked','acked_offset':1}", formatEvent(2));
            assertThat(first.takeRequest().json().path("offset").asLong()).isEqualTo(2);

            var completion = consumer.stop();
            first.takeRequest().respond(200, "{'acked_offset':2}");
            assertThat(completion.join()).isEqualTo(2);
        }
    }
}
