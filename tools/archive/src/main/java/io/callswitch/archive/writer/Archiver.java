package io.callswitch.archive.writer;

import io.callswitch.archive.ArchiveConfig;
import io.callswitch.archive.format.ArchiveIdentity;
import io.callswitch.archive.index.ArchiveIndex;
import io.callswitch.archive.store.ObjectStore;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.Subscriptions;
import io.callswitch.client.consumer.ConsumerListener;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.client.transport.Paths;
import io.callswitch.config.ConfigException;
import io.callswitch.consumers.BoundSubscription;
import java.time.Duration;
import java.time.Instant;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One instance of {@code archive run}. It has one way to recover from a fenced writer and from every error of the stream: it stops its consumer
 * and starts another, whose writers continue from their logs.
 */
public final class Archiver {
    private static final Logger LOGGER = LoggerFactory.getLogger(Archiver.class);
    private static final Duration RESTART_DELAY = Duration.ofSeconds(1);
    private static final Duration MERGE_INTERVAL = Duration.ofSeconds(5);
    private static final Duration STOP_TIMEOUT = Duration.ofSeconds(20);

    /** No running write is this old. */
    private static final Duration UNFINISHED_WRITE_AGE = Duration.ofHours(1);

    private final ArchiveConfig config;
    private final CallswitchClient client;
    private final ObjectStore store;
    private final BoundSubscription subscription;
    private final IndexMerger merger;
    private final CompletableFuture<Void> stopRequest = new CompletableFuture<>();
    private final CompletableFuture<Void> completion = new CompletableFuture<>();

    /** Creates the archive and its subscription unless they exist, and starts to consume. */
    public Archiver(ArchiveConfig config, CallswitchClient client) {
        this.config = config;
        this.client = client;
        store = config.openStore();
        subscription = new BoundSubscription(config.name(), ArchiveIdentity.createArchive(store), "archive");
        merger = new IndexMerger(new ArchiveIndex(store));
        store.deleteUnfinishedWrites(Instant.now().minus(UNFINISHED_WRITE_AGE));
        defineSubscription();
        Thread.ofPlatform().name("archiver").daemon().start(this::runConsumers);
        Thread.ofPlatform().name("index-merger").daemon().start(() -> {
            while (!waitForStop(MERGE_INTERVAL)) {
                merger.mergeRuns();
            }
        });
        LOGGER.info("Archiving the subscription {} in {}", subscription.getName(), store);
    }

    /** Commits the received events, unless the store is unavailable. A successor then receives them again. */
    public void stop() {
        stopRequest.complete(null);
        completion
                .completeOnTimeout(null, STOP_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
    }

    private void defineSubscription() {
        subscription.defineSubscription(
                client.getSubscriptions(),
                Filter.ALL,
                Subscription.Start.EARLIEST,
                config.partitions(),
                Subscription.Order.CALL);
        requireAllTenants();
    }

    /** With any other token, the archive would silently lack the events of a tenant that is added later. */
    private void requireAllTenants() {
        Subscriptions subscriptions = client.getSubscriptions();
        Subscription defined =
                subscriptions.getSubscription(subscription.getName()).join();
        if (!defined.json().path("tenant").asString("").equals("*")) {
            subscriptions.deleteSubscription(subscription.getName()).join();
            throw new ConfigException(
                    "The archive needs a token for all tenants. Create one with: callswitch token create archive --scopes events --tenant '*'");
        }
    }

    /** An error that a restart cannot fix reaches the thread's handler of uncaught exceptions. */
    private void runConsumers() {
        do {
            try {
                runConsumer();
            } catch (CompletionException exception) {
                if (!stopRequest.isDone()) {
                    prepareRestart(exception);
                }
            }
        } while (!waitForStop(RESTART_DELAY));
        completion.complete(null);
    }

    private void runConsumer() {
        var failure = new CompletableFuture<Void>();
        Map<Integer, PartitionSession> sessions = new ConcurrentHashMap<>();
        try (ExecutorService executor = Executors.newCachedThreadPool();
                EventConsumer consumer = client.consumeSubscription(subscription.getName())
                        .standby()
                        .manualAck()
                        .executor(executor)
                        .listener(new ConsumerListener() {
                            @Override
                            public ConsumerListener forPartition(int partition) {
                                return createSession(partition, sessions, executor, failure);
                            }
                        })
                        .offsetLoader((partition, _) -> {
                            long offset = Objects.requireNonNull(sessions.get(partition))
                                    .loadOffset();
                            LOGGER.info("Took partition {} after offset {}", partition, offset);
                            return offset;
                        })
                        .startBatches((events, context) -> Objects.requireNonNull(sessions.get(context.getPartition()))
                                .handleBatch(events, context))) {
            CompletableFuture.anyOf(stopRequest, failure, consumer.getCompletion())
                    .join();
        }
    }

    private PartitionSession createSession(
            int partition,
            Map<Integer, PartitionSession> sessions,
            ExecutorService executor,
            CompletableFuture<Void> failure) {
        return new PartitionSession(
                acknowledger -> new PartitionWriter(
                        store,
                        partition,
                        new ClusterFeed(client, subscription.getName()),
                        new Retrier(stopRequest::isDone),
                        acknowledger.andThen(merger::recordCommit)),
                config.flushInterval(),
                session -> {
                    sessions.put(partition, session);
                    executor.execute(() -> {
                        try {
                            session.runFlushes();
                        } catch (Throwable cause) {
                            if (!(session.isReleased() && cause instanceof PartitionWriter.FencedException)) {
                                failure.completeExceptionally(cause);
                            }
                        }
                    });
                });
    }

    private void prepareRestart(CompletionException exception) {
        Throwable cause = Objects.requireNonNullElse(exception.getCause(), exception);
        String code = cause instanceof CallswitchException refusal ? refusal.getCode() : "";
        if (!code.matches("cursor_expired|cursor_conflict|subscription_not_found") && !isTemporary(cause)) {
            throw exception;
        }
        LOGGER.warn("Restarting from the archive's log: {}", cause.getMessage());
        try {
            if (code.equals("subscription_not_found")) {
                defineSubscription();
            } else if (code.equals("cursor_conflict") || (code.equals("cursor_expired") && isSubscriptionExpired())) {
                // This repeats nothing, because each partition starts after its log's offset if the cluster has that.
                String path = Paths.formatResource("subscriptions", subscription.getName()) + "/seek";
                client.sendGatewayRequest("POST", path, Map.of("start", "earliest"))
                        .join();
            }
        } catch (CompletionException failure) {
            prepareRestart(failure);
        }
    }

    private boolean isSubscriptionExpired() {
        return client.getSubscriptions()
                .getSubscription(subscription.getName())
                .join()
                .json()
                .path("expired")
                .asBoolean(false);
    }

    private static boolean isTemporary(Throwable cause) {
        return switch (cause) {
            case CallswitchException refusal ->
                refusal.isRetryable() || refusal.getCode().equals(EventConsumer.SUPERSEDED);
            case PartitionWriter.FencedException _, TimeoutException _ -> true;
            default -> false;
        };
    }

    private boolean waitForStop(Duration timeout) {
        try {
            stopRequest.get(timeout.toMillis(), TimeUnit.MILLISECONDS);
            return true;
        } catch (TimeoutException _) {
            return false;
        } catch (InterruptedException | ExecutionException exception) {
            throw new IllegalStateException(exception);
        }
    }
}
