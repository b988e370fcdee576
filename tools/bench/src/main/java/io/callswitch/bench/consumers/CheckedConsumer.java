package io.callswitch.bench.consumers;

import io.callswitch.bench.measurement.RunClock;
import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Event;
import java.net.URI;
import java.nio.ByteBuffer;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** One consumer whose connections, events and acknowledgments are recorded in the checker. */
final class CheckedConsumer {
    final StreamSpecification specification;
    final ConsumerRecorder recorder;
    final EventConsumer consumer;
    private volatile long lastConnectionMicros;

    CheckedConsumer(
            StreamSpecification specification,
            ConsumerRecorder recorder,
            RunClock clock,
            ConsumerBuilder builder,
            Consumer<Event> measurement) {
        this.specification = specification;
        this.recorder = recorder;
        var listener = new ConsumerListener() {
            @Override
            public void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {
                lastConnectionMicros = clock.getMicros();
                recorder.recordConnection(consumerEpoch, afterOffset);
            }

            @Override
            public void onCaughtUp(long scannedOffset) {
                recorder.recordProgress(scannedOffset);
            }

            @Override
            public void onAcknowledged(long ackedOffset) {
                recorder.recordConfirmedAck(ackedOffset);
            }
        };
        consumer = builder.handleInPlace().listener(listener).start(event -> {
            measurement.accept(event);
            ByteBuffer json = event.getBuffer();
            int end = json.arrayOffset() + json.limit();
            recorder.recordEvent(json.array(), end - json.remaining(), end);
        });
    }

    /** A failure is reported from the consumer's completion instead. */
    CompletableFuture<?> stopConsuming() {
        return consumer.stop().exceptionally(_ -> 0L);
    }

    long getLastConnectionMicros() {
        return lastConnectionMicros;
    }
}
