package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.EventHandler;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** Timeouts, retries and dead letters. The handler fails for offset 2, of the three events of one call. */
class HandlerFailureTest extends ScriptedCluster {
    private static final Duration TIMEOUT = Duration.ofSeconds(1);
    private static final Duration RETRY_DELAY = Duration.ofMillis(1);

    private final CallswitchClient client =
            configureClient().gatewayUrls(List.of(first.getUrl())).build();
    private final ConsumerBuilder builder = client.consumeEvents(Filter.ALL);
    private final List<Long> calledOffsets = new CopyOnWriteArrayList<>();
    private final List<String> deadLetters = new CopyOnWriteArrayList<>();
    private final Semaphore hungCalls = new Semaphore(0);

    enum Mode {
        SERIAL,
        PARALLEL,
        BATCH
    }

    @AfterEach
    void closeClient() {
        hungCalls.release(10);
        client.close();
    }

    @ParameterizedTest
    @EnumSource
    void retriesOnlyTheFailedEventBeforeTheNextOfItsCall(Mode mode) throws Exception {
        builder.retry(3, RETRY_DELAY)
                .deadLetterHandler((events, failure, context) -> recordDeadLetter(events, failure));
        var consumer = startConsumer(mode, event -> {
            if (calledOffsets.size() < 4) {
                throwFailure(event);
            }
        });
        waitUntil(() -> consumer.getProcessedOffset() == 3);

        assertThat(calledOffsets).containsExactly(1L, 2L, 2L, 2L, 3L);
        assertThat(deadLetters).isEmpty();
    }

    @ParameterizedTest
    @EnumSource
    void stopsAfterTheLastAttemptWithNoDeadLetterHandler(Mode mode) throws Exception {
        builder.retry(2, RETRY_DELAY);
        var consumer = startConsumer(mode, HandlerFailureTest::throwFailure);

        assertThatThrownBy(consumer.getCompletion()::join).hasRootCauseMessage("offset 2 is invalid");
        assertThat(calledOffsets).containsExactly(1L, 2L, 2L);
        assertThat(consumer.getProcessedOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void continuesOnceTheDeadLetterHandlerHasReturned(Mode mode) throws Exception {
        builder.retry(2, RETRY_DELAY)
                .deadLetterHandler((events, failure, context) -> recordDeadLetter(events, failure));
        var consumer = startConsumer(mode, HandlerFailureTest::throwFailure);
        waitUntil(() -> consumer.getProcessedOffset() == 3);

        assertThat(calledOffsets).containsExactly(1L, 2L, 2L, 3L);
        assertThat(deadLetters).containsExactly("[2] offset 2 is invalid");
    }

    @ParameterizedTest
    @EnumSource
    void stopsBeforeAnEventThatTheDeadLetterHandlerRefuses(Mode mode) throws Exception {
        builder.deadLetterHandler((events, failure, context) -> {
            throw new IOException("the queue is down");
        });
        var consumer = startConsumer(mode, HandlerFailureTest::throwFailure);

        assertThatThrownBy(consumer.getCompletion()::join).hasRootCauseMessage("the queue is down");
        assertThat(consumer.getProcessedOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void stopDuringTheRetryDelayLeavesTheEventUnhandled(Mode mode) throws Exception {
        builder.retry(2, Duration.ofDays(1));
        var consumer = startConsumer(mode, HandlerFailureTest::throwFailure);
        waitUntil(() -> calledOffsets.size() == 2);

        assertThat(consumer.stop().join()).isEqualTo(1);
        assertThat(calledOffsets).containsExactly(1L, 2L);
    }

    @ParameterizedTest
    @EnumSource
    void timeoutStopsTheConsumerAlthoughTheHandlerIgnoresItsInterrupt(Mode mode) throws Exception {
        builder.handlerTimeout(TIMEOUT);
        var consumer = startConsumer(mode, this::waitUninterruptibly);
        CallswitchException failure = getFailure(consumer.getCompletion());

        assertThat(failure.getCode()).isEqualTo(EventConsumer.HANDLER_TIMEOUT);
        assertThat(failure).hasMessageContaining("offset 2").hasStackTraceContaining("waitUninterruptibly");
        assertThat(consumer.getProcessedOffset()).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    void abandonedCallThatReturnsHandlesNoFurtherEvent(Mode mode) throws Exception {
        builder.handlerTimeout(TIMEOUT)
                .deadLetterHandler((events, failure, context) -> recordDeadLetter(events, failure));
        var consumer = startConsumer(mode, event -> {
            try {
                hungCalls.acquire(event.getOffset() == 2 ? 1 : 0);
            } catch (InterruptedException interrupt) {
                calledOffsets.add(-event.getOffset());
            }
        });
        waitUntil(() -> consumer.getProcessedOffset() == 3 && calledOffsets.contains(-2L));

        assertThat(calledOffsets).containsExactlyInAnyOrder(1L, 2L, -2L, 3L);
        assertThat(deadLetters).singleElement().asString().startsWith("[2] handler_timeout");
    }

    @Test
    void timeoutStopsTheConsumerAlthoughTheHungCallOccupiesTheExecutor() throws Exception {
        ExecutorService executor = Executors.newSingleThreadExecutor();
        var consumer = builder.handlerTimeout(TIMEOUT)
                .parallelism(2)
                .executor(executor)
                .start(this::waitUninterruptibly);
        first.takeRequest().startStream(0, 1).sendMessages(formatEvent(2), formatEvent(3, "b", "leg.held", "{}"));

        assertThat(getFailure(consumer.getCompletion())).hasMessageContaining("offset 2");
        executor.shutdown();
    }

    private EventConsumer startConsumer(Mode mode, EventHandler handler) throws InterruptedException {
        EventHandler recorder = event -> {
            calledOffsets.add(event.getOffset());
            handler.handleEvent(event);
        };
        EventConsumer consumer = mode == Mode.BATCH
                ? builder.batchLimits(1, Duration.ZERO)
                        .startBatches((events, context) -> recorder.handleEvent(events.get(0)))
                : builder.parallelism(mode == Mode.SERIAL ? 1 : 4).start(recorder);
        first.takeRequest().startStream(0, 0).sendMessages(formatEvent(1), formatEvent(2), formatEvent(3));
        return consumer;
    }

    private static void throwFailure(Event event) throws IOException {
        if (event.getOffset() == 2) {
            throw new IOException("offset 2 is invalid");
        }
    }

    private void waitUninterruptibly(Event event) {
        hungCalls.acquireUninterruptibly(event.getOffset() == 2 ? 1 : 0);
    }

    private void recordDeadLetter(List<Event> events, Throwable failure) {
        deadLetters.add(events.stream().map(Event::getOffset).toList() + " " + failure.getMessage());
    }
}
