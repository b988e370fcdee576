package io.callswitch.bench.consumers;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import java.net.URI;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;

/** Finds where a cluster's offsets begin. */
public final class FeedStart {
    private FeedStart() {}

    /** Returns the offset before the feed's first event, or nothing if that event has expired. */
    public static OptionalLong findOffset(CallswitchClient client) {
        var startOffset = new CompletableFuture<Long>();
        var listener = new ConsumerListener() {
            @Override
            public void onConnected(URI gatewayUrl, long consumerEpoch, long afterOffset) {
                startOffset.complete(afterOffset);
            }
        };
        try (EventConsumer consumer = client.consumeEvents(Filter.ALL)
                .afterOffset(0)
                .listener(listener)
                .start(_ -> {})) {
            consumer.getReadiness().join();
            return OptionalLong.of(startOffset.join());
        } catch (CompletionException exception) {
            if (exception.getCause() instanceof CallswitchException cause
                    && cause.getCode().equals("cursor_expired")) {
                return OptionalLong.empty();
            }
            throw exception;
        }
    }
}
