package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.checker.ParallelRecorder;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Event;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One consumer whose connections, events and acknowledgments are recorded in the checker. It connects at {@link #start}. */
final class CheckedConsumer implements ConsumerListener {
    private static final Executor HANDLER_THREADS = Thread::startVirtualThread;

    final StreamSpecification specification;
    final ConsumerRecorder recorder;

    private final @Nullable ParallelRecorder parallelRecorder;
    private final RunClock clock;
    private final ConsumerBuilder builder;
    private final Consumer<Event> measurement;
    private @Nullable EventConsumer consumer;
    private volatile long firstConnectionMicros = Long.MAX_VALUE;
    private volatile long lastReconnectMicros;

    /** {@code measurement} runs at the start of each handler call: on the I/O thread, unless the group has a {@code handler}. */
    CheckedConsumer(
            StreamSpecification specification,
            ConsumerRecorder recorder,
            RunClock clock,
            ConsumerBuilder builder,
            Consumer<Event> measurement) {
        this.specification = specification;
        this.recorder = recorder;
        this.clock = clock;
        this.builder = builder;
        this.measurement = measurement;
        parallelRecorder = specification.group().handler() == null ? null : recorder.createParallelRecorder();
    }

    EventConsumer start() {
        ConsumerGroup.Handler handler = specification.group().handler();
        builder.listener(this);
        consumer = handler == null
                ? builder.handleInPlace().start(this::handleInPlace)
                : builder.executor(HANDLER_THREADS)
                        .parallelism(handler.parallelism())
                        .start(event -> handleWithDelay(event, handler));
        return consumer;
    }

    EventConsumer getConsumer() {
        return Objects.requireNonNull(consumer);
    }

    /** A failure is reported from the consumer's completion instead. */
    CompletableFuture<?> stopConsuming() {
        return getConsumer().stop().exceptionally(_ -> 0L);
    }

    /** Returns when the stream first opened, or the present time if it has not. */
    long getFirstConnectionMicros() {
        return Math.min(firstConnectionMicros, clock.getMicros());
    }

    long getLastReconnectMicros() {
        return lastReconnectMicros;
    }

    @Override
    public void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {
        if (firstConnectionMicros == Long.MAX_VALUE) {
            firstConnectionMicros = clock.getMicros();
        } else {
            lastReconnectMicros = clock.getMicros();
        }
        if (parallelRecorder == null) {
            recorder.recordConnection(consumerEpoch, afterOffset);
        } else {
            parallelRecorder.recordConnection(consumerEpoch);
        }
    }

    @Override
    public void onCaughtUp(long scannedOffset) {
        if (parallelRecorder == null) {
            recorder.recordProgress(scannedOffset);
        } else {
            parallelRecorder.recordProgress(scannedOffset);
        }
    }

    @Override
    public void onAcknowledged(long ackedOffset) {
        if (parallelRecorder == null) {
            recorder.recordConfirmedAck(ackedOffset);
        } else {
            parallelRecorder.recordConfirmedAck(ackedOffset);
        }
    }

    private void handleInPlace(Event event) {
        measurement.accept(event);
        ByteBuffer json = event.getBuffer();
        int end = json.arrayOffset() + json.limit();
        recorder.recordEvent(json.array(), end - json.remaining(), end);
    }

    private void handleWithDelay(Event event, ConsumerGroup.Handler handler) throws InterruptedException {
        long startOrdinal = Objects.requireNonNull(parallelRecorder).recordHandlerStart();
        measurement.accept(event);
        Thread.sleep(handler.drawDuration(ThreadLocalRandom.current()));
        parallelRecorder.recordHandlerEnd(event.getBytes(), startOrdinal);
    }
}
