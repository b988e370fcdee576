package io.callswitch.client;

import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.EventHandler;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Times consumers that read a real gateway's backlog. {@code sdk/typescript/scripts/benchmark.ts} runs it. */
final class GatewayBenchmark {
    private GatewayBenchmark() {}

    /** The arguments are the gateway's URL, its number of events and the number of runs. */
    public static void main(String[] arguments) {
        long eventCount = Long.parseLong(arguments[1]);
        try (CallswitchClient client = CallswitchClient.builder()
                .gatewayUrls(arguments[0])
                .token(System.getenv().getOrDefault("CALLSWITCH_TOKEN", ""))
                .build()) {
            for (int run = 1; run <= Integer.parseInt(arguments[2]); run++) {
                for (StreamTransport transport : StreamTransport.values()) {
                    for (boolean compression : new boolean[] {false, true}) {
                        long startNanos = System.nanoTime();
                        consumeAllEvents(
                                client,
                                "java-" + transport + "-" + compression + "-" + run,
                                transport,
                                compression,
                                eventCount);
                        System.out.printf(
                                "Java consumer with %s and compression %s: %.0f events/s%n",
                                transport, compression, eventCount * 1e9 / (System.nanoTime() - startNanos));
                    }
                }
            }
        }
    }

    /** Fully parses and acknowledges every event, and checks each call's sequence. */
    private static void consumeAllEvents(
            CallswitchClient client, String name, StreamTransport transport, boolean compression, long eventCount) {
        client.getSubscriptions()
                .createSubscription(name, Filter.ALL, Subscription.Start.EARLIEST)
                .join();
        Map<String, Long> sequences = new HashMap<>();
        var finished = new CompletableFuture<Boolean>();
        EventHandler handler = event -> {
            long expectedSequence = sequences.merge(event.getCallId(), 1L, Long::sum);
            if (event.getSequence() != expectedSequence || !event.getData().isObject()) {
                throw new IllegalStateException("Expected sequence " + expectedSequence + " and data in " + event);
            }
            if (event.getOffset() == eventCount) {
                finished.complete(true);
            }
        };
        try (EventConsumer consumer = client.consumeSubscription(name)
                .transport(transport)
                .compression(compression)
                .start(handler)) {
            CompletableFuture.anyOf(finished, consumer.getCompletion()).join();
        }
    }
}
