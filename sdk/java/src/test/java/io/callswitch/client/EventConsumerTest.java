package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.EventHandler;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.CountDownLatch;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class EventConsumerTest extends ScriptedCluster {
    private final List<Long> handledOffsets = new CopyOnWriteArrayList<>();
    private final CountDownLatch handlerLatch = new CountDownLatch(1);
    private final List<String> disconnectReasons = new CopyOnWriteArrayList<>();
    private final ConsumerListener disconnectRecorder = new ConsumerListener() {
        @Override
        public void onDisconnected(CallswitchException cause) {
            disconnectReasons.add(cause.getMessage());
        }
    };

    @ParameterizedTest
    @EnumSource
    void resumesFromLatestOffsetAfterRepeatedDisconnectsWithinEvents(StreamTransport transport) throws Exception {
        try (var client = configureClient().build()) {
            var consumer =
                    configureStream(client).transport(transport).afterOffset(10).start(this::recordEvent);
            for (int offset = 11; offset <= 14; offset++) {
                Exchange stream = (offset % 2 == 1 ? first : second).takeRequest();
                assertThat(stream.getParameter("after_offset")).containsExactly(String.valueOf(offset - 1));
                assertThat(stream.getParameter("queues")).containsExactly("sales & more");
                stream.startStream(0, offset - 1).sendMessages(formatEvent(offset));
                long sentOffset = offset;
                waitUntil(() -> consumer.getProcessedOffset() == sentOffset);
                stream.disconnectWithinMessage(formatEvent(offset + 1).substring(0, 30));
            }

            assertThat(handledOffsets).containsExactly(11L, 12L, 13L, 14L);
        }
    }

    @ParameterizedTest
    @EnumSource
    void resumesAfterUnhandledEventsWithoutHandlingThemTwice(StreamTransport transport) throws Exception {
        try (var client = configureClient().build()) {
            var consumer = configureStream(client).transport(transport).start(blockAtOffset(1));
            first.takeRequest()
                    .startStream(0, 0)
                    .sendMessages(
                            formatEvent(1),
                            formatEvent(2),
                            "{'type':'heartbeat','scanned_offset':5}",
                            "{'type':'closing','code':'unavailable'}");
            Exchange resumed = second.takeRequest();
            handlerLatch.countDown();
            resumed.startStream(0, 5).sendMessages(formatEvent(6));
            waitUntil(() -> consumer.getProcessedOffset() == 6);

            assertThat(resumed.getParameter("after_offset")).containsExactly("5");
            assertThat(handledOffsets).containsExactly(1L, 2L, 6L);
        }
    }

    @ParameterizedTest
    @EnumSource
    void acknowledgesOnlyHandledEventsAndThenTheHeartbeat(StreamTransport transport) throws Exception {
        try (var client = createSingleGatewayClient()) {
            client.consumeSubscription("billing")
                    .transport(transport)
                    .ackInterval(Duration.ofMillis(20))
                    .start(blockAtOffset(2));
            Exchange stream = first.takeRequest().startStream(7, 0);
            stream.sendMessages(formatEvent(1), formatEvent(2), "{'type':'heartbeat','scanned_offset':9}");
            long offsetWhileBlocked = confirmAcksThrough(1);
            handlerLatch.countDown();

            assertThat(offsetWhileBlocked).isEqualTo(1);
            assertThat(confirmAcksThrough(9)).isEqualTo(9);
        }
    }

    @Test
    void stopsAtFailedEventAndAcknowledgesThoseBeforeIt() throws Exception {
        try (var client = createSingleGatewayClient()) {
            var consumer = client.consumeSubscription("billing")
                    .ackInterval(Duration.ofDays(1_000))
                    .start(event -> {
                        if (event.getOffset() == 2) {
                            throw new IOException("database is down");
                        }
                        recordEvent(event);
                    });
            first.takeRequest().startStream(7, 0).sendMessages(formatEvent(1), formatEvent(2), formatEvent(3));

            assertThat(confirmAcksThrough(1)).isEqualTo(1);
            assertThatThrownBy(consumer.getCompletion()::join).hasRootCauseMessage("database is down");
            assertThat(handledOffsets).containsExactly(1L);
        }
    }

    @ParameterizedTest
    @EnumSource
    void stopsWhenSuperseded(StreamTransport transport) throws Exception {
        try (var client = createSingleGatewayClient()) {
            var consumer = client.consumeSubscription("billing")
                    .transport(transport)
                    .ackInterval(Duration.ofDays(1_000))
                    .start(this::recordEvent);
            first.takeRequest().startStream(7, 0).sendMessages("{'type':'superseded'}");
            first.takeRequest().respondWithProblem(409, "consumer_superseded", "rejected");

            assertThat(getFailure(consumer.getCompletion()).getCode()).isEqualTo(EventConsumer.SUPERSEDED);
            assertThat(first.listWaitingRequests()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void reportsExpiredCursor(StreamTransport transport) throws Exception {
        try (var client = configureClient().build()) {
            var consumer =
                    configureStream(client).transport(transport).afterOffset(3).start(this::recordEvent);
            first.takeRequest().respondWithProblem(410, "cursor_expired", "expired");

            assertThat(getFailure(consumer.getReadiness()).getCode()).isEqualTo("cursor_expired");
        }
    }

    @Test
    void reportsRepeatedOffsetInsteadOfHidingIt() throws Exception {
        try (var client = configureClient().build()) {
            var consumer = configureStream(client).start(this::recordEvent);
            first.takeRequest().startStream(0, 0).sendMessages(formatEvent(1), formatEvent(1));

            assertThat(getFailure(consumer.getCompletion()).getCode()).isEqualTo("protocol_error");
        }
    }

    @Test
    void failsOverFromPausedGateway() throws Exception {
        try (var client =
                configureClient().failoverTimeout(Duration.ofSeconds(2)).build()) {
            var consumer = configureStream(client).listener(disconnectRecorder).start(this::recordEvent);
            first.takeRequest().startStream(0, 41);
            assertThat(consumer.getReadiness().join()).isEqualTo(41);
            first.pause();

            assertThat(second.takeRequest().getParameter("after_offset")).containsExactly("41");
            assertThat(disconnectReasons.get(0)).contains("liveness probe");
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void staysOnSilentGatewayWhileTheOthersAreSilentOrSaturated(boolean saturated) throws Exception {
        try (var client =
                configureClient().failoverTimeout(Duration.ofMillis(200)).build()) {
            var consumer = configureStream(client).listener(disconnectRecorder).start(this::recordEvent);
            if (saturated) {
                second.reportSaturation();
            } else {
                second.pause();
            }
            first.takeRequest().startStream(0, 41);
            assertThat(consumer.getReadiness().join()).isEqualTo(41);
            first.pause();

            Thread.sleep(1_000);

            assertThat(disconnectReasons).isEmpty();
        }
    }

    @Test
    void opensFewConnectionsToManySilentGateways() throws Exception {
        List<ScriptedNode> others = Stream.generate(ScriptedNode::new).limit(8).toList();
        others.forEach(ScriptedNode::pause);
        try (var client = configureClient()
                .gatewayUrls(Stream.concat(Stream.of(first), others.stream())
                        .map(ScriptedNode::getUrl)
                        .toList())
                .failoverTimeout(Duration.ofMillis(100))
                .build()) {
            var consumer = configureStream(client).start(this::recordEvent);
            first.takeRequest().startStream(0, 41);
            consumer.getReadiness().join();
            first.pause();

            waitUntil(() -> others.stream().anyMatch(other -> other.getConnectionCount() > 0));
            Thread.sleep(500);

            // A busy machine may extend the sleep past the timeout of the first probes.
            assertThat(others).allMatch(other -> other.getConnectionCount() <= 2);
            assertThat(others)
                    .filteredOn(other -> other.getConnectionCount() > 0)
                    .hasSizeLessThanOrEqualTo(4);
        } finally {
            others.forEach(ScriptedNode::close);
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void leavesSlowGatewayThatStillSends(boolean reportsDegradation) throws Exception {
        try (var client =
                configureClient().failoverTimeout(Duration.ofMillis(800)).build()) {
            var consumer = configureStream(client).start(this::recordEvent);
            var stream = first.takeRequest().startStream(0, 41);
            assertThat(consumer.getReadiness().join()).isEqualTo(41);
            if (reportsDegradation) {
                first.reportDegradation();
            } else {
                first.pause();
            }
            waitUntil(() -> {
                stream.sendMessages("{'type':'heartbeat','scanned_offset':41}");
                return !second.listWaitingRequests().isEmpty();
            });
            assertThat(second.takeRequest().getParameter("after_offset")).containsExactly("41");
        }
    }

    @Test
    void keepsConnectingToGatewayThatFailsLivenessProbes() {
        first.pause();
        try (var client =
                configureClient().failoverTimeout(Duration.ofMillis(100)).build()) {
            configureStream(client).listener(disconnectRecorder).start(this::recordEvent);
            waitUntil(() -> !disconnectReasons.isEmpty());

            assertThat(disconnectReasons.get(0)).doesNotContain("liveness probe");
        }
    }

    @Test
    void handlesCallsInParallelButJoinsAfterTheirSources() throws Exception {
        String join = "{'sources':[{'interaction_id':'b'},{'interaction_id':'a'}],'targets':[{'interaction_id':'b'}]}";
        try (var client = configureClient().build()) {
            var consumer = configureStream(client).parallelism(2).start(blockAtOffset(1));
            first.takeRequest()
                    .startStream(0, 0)
                    .sendMessages(
                            formatEvent(1),
                            formatEvent(2, "b", "leg.held", "{}"),
                            formatEvent(3, "b", "call.joined", join),
                            formatEvent(4, "b", "leg.held", "{}"),
                            formatEvent(5, "unrelated", "leg.held", "{}"));
            waitUntil(() -> handledOffsets.contains(5L));
            long offsetWhileBlocked = consumer.getProcessedOffset();
            handlerLatch.countDown();
            waitUntil(() -> consumer.getProcessedOffset() == 5);

            assertThat(offsetWhileBlocked).isZero();
            assertThat(handledOffsets).containsExactly(2L, 5L, 1L, 3L, 4L);
        }
    }

    @ParameterizedTest
    @EnumSource
    void stopsReadingWhileHandlerIsBlocked(StreamTransport transport) throws Exception {
        int eventCount = 2_000;
        String data = "{'text':'%s'}".formatted("x".repeat(32 << 10));
        try (var client = configureClient().build()) {
            var consumer = configureStream(client).transport(transport).start(blockAtOffset(1));
            Exchange stream = first.takeRequest().startStream(0, 0);
            for (int offset = 1; offset < eventCount; offset++) {
                stream.sendMessages(formatEvent(offset, "a", "speech.transcribed", data));
            }
            boolean allWritten = stream.channel()
                    .writeAndFlush(stream.frameMessage(formatEvent(eventCount)))
                    .await(2_000);
            handlerLatch.countDown();
            waitUntil(() -> consumer.getProcessedOffset() == eventCount);

            assertThat(allWritten).isFalse();
            assertThat(handledOffsets).hasSize(eventCount).isSorted();
        }
    }

    @Test
    void movesToSuggestedGatewayButNeverToUnconfiguredUrl() throws Exception {
        try (var client = configureClient().build()) {
            var consumer = configureStream(client).start(this::recordEvent);
            String move = "{'type':'closing','code':'unavailable','retry_ms':600000,'gateway_url':'%s'}";
            first.takeRequest().startStream(0, 0).sendMessages(move.formatted(first.getUrl() + "/other"));
            Exchange temporary = second.takeRequest().startStream(0, 0);
            temporary.sendMessages(formatEvent(1));
            waitUntil(() -> consumer.getProcessedOffset() == 1);
            temporary.sendMessages(move.formatted(first.getUrl()));

            Exchange resumed = first.takeRequest();
            assertThat(resumed.getParameter("movable")).containsExactly("true");
            resumed.startStream(0, 1).sendMessages(formatEvent(2));
            waitUntil(() -> consumer.getProcessedOffset() == 2);

            assertThat(resumed.getParameter("after_offset")).containsExactly("1");
            assertThat(handledOffsets).containsExactly(1L, 2L);
        }
    }

    private CallswitchClient createSingleGatewayClient() {
        return configureClient().gatewayUrls(List.of(first.getUrl())).build();
    }

    private ConsumerBuilder configureStream(CallswitchClient client) {
        return client.consumeEvents(Filter.ALL.withQueues("sales & more")).preferredGateway(first.getUrl());
    }

    private void recordEvent(Event event) {
        handledOffsets.add(event.getOffset());
    }

    private EventHandler blockAtOffset(long offset) {
        return event -> {
            if (event.getOffset() == offset) {
                handlerLatch.await();
            }
            recordEvent(event);
        };
    }

    /** Confirms acknowledgments until one reaches {@code minOffset}, and returns its offset. */
    private long confirmAcksThrough(long minOffset) throws InterruptedException {
        long offset = -1;
        while (offset < minOffset) {
            Exchange ack = first.takeRequest();
            assertThat(ack.json().path("consumer_epoch").asLong()).isEqualTo(7);
            offset = ack.json().path("offset").asLong();
            String confirmation = "{'type':'acked','acked_offset':%d}".formatted(offset);
            if (ack.getLine().equals("POST /v1/subscriptions/billing/acks")) {
                ack.respond(200, confirmation);
            } else {
                ack.sendMessages(confirmation);
            }
        }
        return offset;
    }
}
