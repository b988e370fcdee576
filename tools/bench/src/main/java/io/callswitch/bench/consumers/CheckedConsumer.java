package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.checker.Checker;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.checker.EventBatch;
import io.callswitch.checker.ParallelRecorder;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Event;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** One consumer whose connections, events and acknowledgments are recorded in the checker. It connects at {@link #start}. */
final class CheckedConsumer implements ConsumerListener {
    private static final ThreadLocal<Buffers> BUFFERS = ThreadLocal.withInitial(Buffers::new);
    private static final Executor HANDLER_THREADS = Thread::startVirtualThread;

    final StreamSpecification specification;
    final ConsumerRecorder recorder;

    private final @Nullable ParallelRecorder parallelRecorder;
    private final RunClock clock;
    private final Function<CallswitchClient, ConsumerBuilder> configuration;
    private final long registeredOffset;
    private final Measurement measurement;
    private final Consumer<CallswitchException> disconnectListener;
    private volatile @Nullable EventConsumer consumer;
    private volatile long firstConnectionMicros = Long.MAX_VALUE;
    private volatile long lastReconnectMicros;

    /** Gets each event and the time at which it reached its handler. It runs on the I/O thread, unless the group has a {@code handler}. */
    interface Measurement {
        void recordDelivery(Event event, long actionTag, long receivedMicros);
    }

    /** What one thread collects about the events of a read. */
    private static final class Buffers {
        final EventBatch batch = new EventBatch();
        final LongArrayList actionTags = new LongArrayList();
    }

    CheckedConsumer(
            StreamSpecification specification,
            Checker checker,
            long afterOffset,
            RunClock clock,
            Function<CallswitchClient, ConsumerBuilder> configuration,
            Measurement measurement,
            Consumer<CallswitchException> disconnectListener) {
        this.disconnectListener = disconnectListener;
        this.specification = specification;
        recorder = specification.createRecorder(checker, afterOffset);
        registeredOffset = afterOffset;
        this.clock = clock;
        this.configuration = configuration;
        this.measurement = measurement;
        parallelRecorder = specification.group().handler() == null ? null : recorder.createParallelRecorder();
    }

    /** Connects after the offset from which the checker follows this consumer's filter. */
    EventConsumer start(CallswitchClient client) {
        return start(client, registeredOffset);
    }

    EventConsumer start(CallswitchClient client, long afterOffset) {
        if (afterOffset != registeredOffset && parallelRecorder != null) {
            parallelRecorder.recordSeek(afterOffset);
        } else if (afterOffset != registeredOffset) {
            recorder.recordSeek(afterOffset);
        }
        ConsumerGroup.Handler handler = specification.group().handler();
        ConsumerBuilder builder =
                configuration.apply(client).afterOffset(afterOffset).listener(this);
        consumer = handler == null
                ? builder.handleInPlace().startBatches((events, _) -> handleInPlace(events))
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
            recorder.recordResumption(consumerEpoch, afterOffset);
        } else {
            parallelRecorder.recordConnection(consumerEpoch);
        }
    }

    @Override
    public void onDisconnected(CallswitchException cause) {
        disconnectListener.accept(cause);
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

    /** Takes the events of one read. Their time is that after all are hashed, which understates no latency. */
    private void handleInPlace(List<Event> events) {
        Buffers buffers = BUFFERS.get();
        for (int index = 0; index < events.size(); index++) {
            ByteBuffer json = events.get(index).getBuffer();
            int start = json.arrayOffset() + json.position();
            int end = json.arrayOffset() + json.limit();
            buffers.batch.addEvent(json.array(), start, end);
            buffers.actionTags.add(clock.getTagCodec().findTag(json.array(), start, end));
        }
        long receivedMicros = clock.getMicros();
        for (int index = 0; index < events.size(); index++) {
            measurement.recordDelivery(events.get(index), buffers.actionTags.getLong(index), receivedMicros);
        }
        recorder.recordEvents(buffers.batch);
        buffers.batch.clear();
        buffers.actionTags.clear();
    }

    private void handleWithDelay(Event event, ConsumerGroup.Handler handler) throws InterruptedException {
        long startOrdinal = Objects.requireNonNull(parallelRecorder).recordHandlerStart();
        measurement.recordDelivery(event, clock.getTagCodec().findTag(event.getBytes()), clock.getMicros());
        Thread.sleep(handler.drawDuration(ThreadLocalRandom.current()));
        parallelRecorder.recordHandlerEnd(event.getBytes(), startOrdinal);
    }
}
