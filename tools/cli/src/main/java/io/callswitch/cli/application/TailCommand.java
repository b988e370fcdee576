package io.callswitch.cli.application;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

/** Follows events. */
@Command(name = "tail", description = "Print events as they happen, until Ctrl-C.")
public final class TailCommand implements Runnable {
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(15);

    @Option(
            names = "--after-offset",
            paramLabel = "N",
            description = "Start after this offset. Default: now, or the subscription's cursor.")
    private @Nullable Long afterOffset;

    @Option(
            names = "--after-time",
            paramLabel = "TIME",
            description = "Start at the first event after this time, such as 2027-01-08T09:00:00Z.")
    private @Nullable Instant afterTime;

    @Option(
            names = "--start",
            paramLabel = "POSITION",
            description =
                    "latest or earliest: where to start with no offset, and where a new subscription starts. Default: latest.")
    private Subscription.Start start = Subscription.Start.LATEST;

    @Option(
            names = "--subscription",
            paramLabel = "NAME",
            description = "Create or take over this subscription, and acknowledge what is printed.")
    private @Nullable String subscriptionName;

    @Option(names = "--count", paramLabel = "N", description = "Exit after this many events.")
    private @Nullable Long maxEventCount;

    @Mixin
    private FilterOptions filterOptions;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    @Spec
    private CommandSpec spec;

    private long eventCount;

    @Override
    public void run() {
        if ((maxEventCount != null && maxEventCount < 1) || (afterOffset != null && afterOffset < 0)) {
            throw new CommandException("--count must be at least 1, and --after-offset at least 0.");
        }
        for (OptionSpec option : spec.commandLine().getParseResult().matchedOptions()) {
            if (option.getValue() instanceof List<?> values && values.isEmpty()) {
                throw new CommandException(option.longestName() + " needs at least one value.");
            }
        }
        try (CallswitchClient client = connection.createClient()) {
            var consumer = new CompletableFuture<EventConsumer>();
            Runtime.getRuntime().addShutdownHook(new Thread(() -> stopConsumer(consumer), "stop-consumer"));
            consumer.complete(prepareConsumer(client).start(event -> {
                output.printLine(output.isJson() ? event.toString() : EventFormat.formatEvent(event));
                // The consumer does not acknowledge an event whose handler throws.
                output.requireWritten();
                if (maxEventCount != null && ++eventCount >= maxEventCount) {
                    var _ = consumer.join().stop();
                }
            }));
            consumer.join().getCompletion().join();
        }
    }

    /** Acknowledges the printed events. A blocked write or an unreachable cluster delays the exit by at most {@link #STOP_TIMEOUT}. */
    private void stopConsumer(CompletableFuture<EventConsumer> consumer) {
        if (subscriptionName == null
                || !consumer.isDone()
                || consumer.join().getCompletion().isDone()) {
            return;
        }
        consumer.join()
                .stop()
                .orTimeout(STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .exceptionally(_ -> {
                    output.printProgress(
                            "The last acknowledgment is not confirmed, so the next run may repeat events.");
                    return EventConsumer.UNKNOWN_OFFSET;
                })
                .join();
    }

    private ConsumerBuilder prepareConsumer(CallswitchClient client) {
        Filter filter = filterOptions.createFilter();
        ConsumerBuilder builder;
        if (subscriptionName == null) {
            // A consumer retries forever, so this request is what reports an unreachable cluster.
            client.getAdministration().getCluster().join();
            builder = client.consumeEvents(filter);
            if (start == Subscription.Start.EARLIEST) {
                builder.startAtEarliest();
            }
        } else {
            client.getSubscriptions()
                    .createSubscription(subscriptionName, filter, start)
                    .join();
            builder = client.consumeSubscription(subscriptionName);
        }
        if (afterTime != null) {
            builder.afterTime(afterTime);
        }
        return afterOffset == null ? builder : builder.afterOffset(afterOffset);
    }
}
