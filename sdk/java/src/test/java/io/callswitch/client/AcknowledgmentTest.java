package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.ScriptedNode.Exchange;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class AcknowledgmentTest extends ScriptedCluster {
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
