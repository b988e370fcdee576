package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class InPlaceHandlerTest extends ScriptedCluster {
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();

    @ParameterizedTest
    @EnumSource
    void keepsOnlyTheEventsThatTheHandlerCopies(StreamTransport transport) throws Exception {
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            client.consumeEvents(Filter.ALL)
                    .transport(transport)
                    .handleInPlace()
                    .start(event -> {
                        if (event.getOffset() == 1) {
                            assertThat(event.getBuffer()).isEqualTo(ByteBuffer.wrap(event.getBytes()));
                        }
                        events.add(event);
                    });
            Exchange stream = first.takeRequest().startStream(0, 0);
            stream.sendMessages(formatEvent(1));
            Event copied = events.take();
            stream.sendMessages(formatEvent(2));
            Event borrowed = events.take();

            assertThat(copied.getSequence()).isEqualTo(1);
            assertThatThrownBy(borrowed::getSequence).hasMessageContaining("was not copied");
        }
    }

    @Test
    void copiesTheEventsThatWaitForTheirHandler() throws Exception {
        int eventCount = 100;
        var sequences = new CompletableFuture<List<Long>>();
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            client.consumeEvents(Filter.ALL)
                    .handleInPlace()
                    .batchLimits(eventCount, Duration.ofMinutes(1))
                    .startBatches((batch, context) -> sequences.complete(
                            batch.stream().map(Event::getSequence).toList()));
            Exchange stream = first.takeRequest().startStream(0, 0);
            for (int offset = 1; offset <= eventCount; offset++) {
                // The batch is several times as large as the receive buffer.
                stream.sendMessages(formatEvent(offset, "a", "leg.held", "{'text':'%s'}".formatted("x".repeat(5000))));
            }

            assertThat(sequences.join())
                    .isEqualTo(LongStream.rangeClosed(1, eventCount).boxed().toList());
        }
    }
}
