package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Event;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;

class PartitionOwnershipTest extends ScriptedCluster {
    private static final Duration NO_PERIODIC_ACKS = Duration.ofDays(1_000);

    private final CallswitchClient client =
            configureClient().gatewayUrls(List.of(first.getUrl())).build();
    private final ConsumerBuilder builder = client.consumeSubscription("billing");
    private final List<Long> startedOffsets = new CopyOnWriteArrayList<>();

    @AfterEach
    void closeClient() throws InterruptedException {
        var closer = new Thread(client::close);
        closer.start();
        confirmAcksUntil(() -> !closer.isAlive());
        closer.join();
    }

    @Test
    void resumesAtACursorThatHasPassedItsReceivedEvents() throws Exception {
        var consumer = builder.ackInterval(NO_PERIODIC_ACKS).start(this::recordEvent);
        handleFirstEvent(consumer).disconnect();

        takeStreamRequest().respondWithProblem(409, "cursor_conflict", "rejected");

        Exchange reconnect = takeStreamRequest();
        assertThat(reconnect.request().uri()).doesNotContain("after_offset");
        reconnect.startStream(8, 3).sendMessages(formatEvent(4));
        waitUntil(() -> consumer.getProcessedOffset() == 4);
    }

    @Test
    void resumesAtTheCursorAgainAfterALostReadyMessage() throws Exception {
        var consumer = builder.ackInterval(NO_PERIODIC_ACKS).start(this::recordEvent);
        handleFirstEvent(consumer).disconnect();
        takeStreamRequest().respondWithProblem(409, "cursor_conflict", "rejected");

        takeStreamRequest().disconnect();

        waitUntil(() -> {
            while (!first.listWaitingRequests().isEmpty()) {
                Exchange request = first.takeRequest();
                if (request.getLine().endsWith("/acks")) {
                    refuseAck(request);
                } else if (request.request().uri().contains("after_offset")) {
                    request.respondWithProblem(409, "cursor_conflict", "rejected");
                } else {
                    request.startStream(9, 3).sendMessages(formatEvent(4));
                    return true;
                }
            }
            return false;
        });
        confirmAcksUntil(() -> consumer.getProcessedOffset() == 4);
    }

    @Test
    void stopsAtARefusedAcknowledgmentBeforeItReadsTheSupersededMessage() throws Exception {
        var consumer = builder.transport(StreamTransport.SSE).start(this::recordEvent);
        Exchange stream = first.takeRequest().startStream(7, 0);

        waitUntil(() -> {
            stream.sendMessages("{'type':'heartbeat','scanned_offset':1}");
            while (!first.listWaitingRequests().isEmpty()) {
                refuseAck(first.takeRequest());
            }
            return consumer.getCompletion().isDone();
        });

        assertThat(getFailure(consumer.getCompletion()).getCode()).isEqualTo(EventConsumer.SUPERSEDED);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void startsNoHandlerAfterTheSessionTimeoutUntilAKeepaliveIsConfirmed(int parallelism) throws Exception {
        var consumer = builder.standby().parallelism(parallelism).start(event -> {
            recordEvent(event);
            Thread.sleep(event.getOffset() == 1 ? 5_000 : 0);
        });
        Exchange stream = first.takeRequest().startStream(7, 0);
        stream.sendMessages(formatEvent(1), formatEvent(2));
        confirmAcksUntil(() -> !startedOffsets.isEmpty());

        await().atMost(Duration.ofSeconds(30)).during(Duration.ofMillis(200)).until(() -> {
            stream.sendMessages("{'type':'heartbeat','scanned_offset':2}");
            return consumer.getProcessedOffset() >= 1;
        });

        assertThat(startedOffsets).containsExactly(1L);
        confirmAcksUntil(() -> consumer.getProcessedOffset() == 2);
    }

    @ParameterizedTest
    @EnumSource
    void acknowledgesUnderTheNewEpochIfItStopsDuringAReconnect(StreamTransport transport) throws Exception {
        var consumer =
                builder.transport(transport).ackInterval(NO_PERIODIC_ACKS).start(this::recordEvent);
        handleFirstEvent(consumer).disconnect();
        Exchange reconnect = first.takeRequest();

        var completion = consumer.stop();
        refuseAck(first.takeRequest());
        reconnect.startStream(8, 1);
        Exchange ack = first.takeRequest();
        ack.respond(200, "{}");

        assertThat(reconnect.request().headers().get("Callswitch-Resume-Epoch")).isEqualTo("7");
        assertThat(ack.json().path("consumer_epoch").asLong()).isEqualTo(8);
        assertThat(completion.join()).isEqualTo(1);
    }

    @Test
    void failsTheStopIfItsAcknowledgmentFails() throws Exception {
        var consumer = builder.ackInterval(NO_PERIODIC_ACKS).start(this::recordEvent);
        handleFirstEvent(consumer);

        var completion = consumer.stop();
        refuseAck(first.takeRequest());

        assertThat(getFailure(completion).getCode()).isEqualTo(EventConsumer.SUPERSEDED);
    }

    @Test
    void acknowledgesBufferedEventsAfterARecoveryHasRenumberedTheCursor() throws Exception {
        var permits = new Semaphore(1);
        var consumer = builder.transport(StreamTransport.SSE).start(event -> {
            recordEvent(event);
            assertThat(permits.tryAcquire(30, TimeUnit.SECONDS)).isTrue();
        });
        first.takeRequest().startStream(7, 0).sendMessages(formatEvent(1), formatEvent(2));

        for (long offset = 0; offset < 2; ) {
            Exchange ack = first.takeRequest();
            offset = ack.json().path("offset").asLong();
            ack.respond(200, "{'acked_offset':%d}".formatted(1000 + offset));
            permits.release((int) offset);
        }

        assertThat(consumer.getProcessedOffset()).isEqualTo(2);
    }

    @Test
    void retriesAProxyErrorWhileItWaitsForAPartitionThatItHasHeld() throws Exception {
        builder.standby().start(this::recordEvent);
        takeStreamRequest().startStream(7, 0).sendMessages("{'type':'superseded'}");

        takeStreamRequest().respond(404, "{}");

        assertThat(takeStreamRequest().getParameter("standby")).containsExactly("true");
    }

    @Test
    void holdsItsPartitionWhileTheGatewayValidatesALoadedOffset() throws Exception {
        builder.standby().offsetLoader((partition, cursor) -> 3).start(this::recordEvent);
        Exchange holder = takeStreamRequest().startStream(7, 9);
        Exchange validated = takeStreamRequest();

        assertThat(holder.channel().closeFuture().await(300)).isFalse();
        validated.startStream(8, 9);
        waitUntil(() -> !holder.channel().isOpen());
    }

    @Test
    void acknowledgesWhileOtherRequestsOccupyEveryConnection() throws Exception {
        for (int count = 0; count < 128; count++) {
            var unused = client.sendGatewayRequest("POST", "/v1/pending", null);
            first.takeRequest();
        }
        var consumer = builder.ackInterval(NO_PERIODIC_ACKS).start(this::recordEvent);
        handleFirstEvent(consumer);

        var completion = consumer.stop();
        first.takeRequest().respond(200, "{}");

        assertThat(completion.join()).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void detectsItsSuccessorWithAFullBufferAndNoAcknowledgmentDue(int parallelism) throws Exception {
        var handlerPermit = new CompletableFuture<Void>();
        var consumer =
                builder.parallelism(parallelism).ackInterval(NO_PERIODIC_ACKS).start(event -> handlerPermit.join());
        Exchange stream = first.takeRequest().startStream(7, 0);
        try {
            String data = "{'padding':'%s'}".formatted("x".repeat(10_000));
            for (long offset = 1; offset <= 1000; offset++) {
                stream.sendMessages(formatEvent(offset, "a", "leg.held", data));
            }

            Exchange keepalive = first.takeRequest();
            assertThat(keepalive.json().path("offset").asLong(-1)).isZero();
            refuseAck(keepalive);
        } finally {
            handlerPermit.complete(null);
        }

        confirmAcksUntil(consumer.getCompletion()::isDone);
        assertThat(getFailure(consumer.getCompletion()).getCode()).isEqualTo(EventConsumer.SUPERSEDED);
    }

    @Test
    void consumesTheAddedPartitionsOfASubscriptionThatWasCreatedAgain() throws Exception {
        builder.transport(StreamTransport.SSE).start(this::recordEvent);
        first.takeRequest().respondWithProblem(400, "invalid_request", "rejected");
        first.takeRequest().respond(200, "{'name':'billing','partitions':2}");
        Set<String> partitions = new TreeSet<>();

        waitUntil(() -> {
            while (!first.listWaitingRequests().isEmpty()) {
                Exchange request = first.takeRequest();
                if (request.getLine().endsWith("/acks")) {
                    request.respond(200, "{'partitions':4}");
                } else {
                    partitions.addAll(request.getParameter("partition"));
                    request.startStream(7, 0);
                }
            }
            return partitions.size() >= 4;
        });

        assertThat(partitions).containsExactly("0", "1", "2", "3");
    }

    @Test
    void leavesARemovedPartitionAndTakesItAgainOnceItIsAdded() throws Exception {
        var consumer = builder.transport(StreamTransport.SSE).start(this::recordEvent);
        first.takeRequest().respondWithProblem(400, "invalid_request", "rejected");
        first.takeRequest().respond(200, "{'name':'billing','partitions':2}");
        List<String> partitions = new ArrayList<>();

        waitUntil(() -> {
            while (!first.listWaitingRequests().isEmpty()) {
                Exchange request = first.takeRequest();
                if (request.getLine().endsWith("/acks")) {
                    request.respond(
                            200,
                            "{'partitions':%d}"
                                    .formatted(consumer.getReadiness().isDone() ? 2 : 1));
                } else if (request.getParameter("partition").contains("1") && !partitions.contains("1")) {
                    request.respondWithProblem(404, "partition_not_found", "rejected");
                } else {
                    request.startStream(7, 0);
                }
                partitions.addAll(request.getParameter("partition"));
            }
            return Collections.frequency(partitions, "1") == 2;
        });

        assertThat(consumer.getCompletion()).isNotDone();
    }

    private void recordEvent(Event event) {
        startedOffsets.add(event.getOffset());
    }

    private Exchange handleFirstEvent(EventConsumer consumer) throws InterruptedException {
        Exchange stream = first.takeRequest().startStream(7, 0);
        stream.sendMessages(formatEvent(1));
        waitUntil(() -> consumer.getProcessedOffset() == 1);
        return stream;
    }

    private Exchange takeStreamRequest() throws InterruptedException {
        Exchange request = first.takeRequest();
        for (; request.json().has("consumer_epoch"); request = first.takeRequest()) {
            confirmPostedAck(request);
        }
        return request;
    }

    private void confirmAcksUntil(Callable<Boolean> condition) {
        waitUntil(() -> {
            while (!first.listWaitingRequests().isEmpty()) {
                confirmPostedAck(first.takeRequest());
            }
            return condition.call();
        });
    }

    private static void confirmPostedAck(Exchange request) {
        if (request.getLine().endsWith("/acks")) {
            request.respond(200, "{}");
        }
    }

    private static void refuseAck(Exchange ack) {
        ack.respondWithProblem(409, EventConsumer.SUPERSEDED, "rejected");
    }
}
