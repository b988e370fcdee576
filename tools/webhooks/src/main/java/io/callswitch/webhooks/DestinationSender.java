package io.callswitch.webhooks;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.consumers.BoundSubscription;
import io.callswitch.webhooks.SetAsideEvents.Entry;
import java.sql.SQLException;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Delivers one destination's subscription. An event from the stream gets one attempt, so that a failing call never holds the subscription's
 * cursor. Its further attempts, and the events that follow it, come from {@link SetAsideEvents}.
 */
public final class DestinationSender {
    private static final Logger LOGGER = LoggerFactory.getLogger(DestinationSender.class);

    /** A successor is set aside through these events, so the subscription has them even if the receiver does not want them. */
    private static final List<String> LINEAGE_TYPES = List.of("call.joined", "call.split");

    private static final long POLL_INTERVAL_MILLIS = 100;
    private static final long CLEAN_UP_INTERVAL_MILLIS = 1_000;
    private static final long CALL_RELOAD_INTERVAL_MILLIS = 60_000;
    private static final long LEASE_MARGIN_MILLIS = 5_000;
    private static final int MAX_DELAY_DOUBLINGS = 6;

    private final String name;
    private final WebhooksConfig.Destination destination;
    private final CallswitchClient client;
    private final Endpoint endpoint;
    private final Database database;
    private final HandledOffsets handledOffsets;
    private final SetAsideEvents setAsideEvents;
    private final String subscriptionName;
    private final EventConsumer consumer;
    private final CircuitBreaker breaker = new CircuitBreaker();
    private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();
    private final Thread retryThread =
            Thread.ofPlatform().name("retries").daemon().unstarted(this::runRetries);
    private final AtomicInteger runningRetryCount = new AtomicInteger();
    private final AtomicLong setAsideCount = new AtomicLong();
    private volatile boolean stopping;
    private volatile String lastFailure = "";
    private boolean paused;

    /** Creates or updates the subscription, and starts to deliver it. */
    public DestinationSender(
            WebhooksConfig config, String name, WebhooksConfig.Destination destination, CallswitchClient client) {
        this.name = name;
        this.destination = destination;
        this.client = client;
        endpoint = new Endpoint(destination);
        database = new Database(config.database(), name);
        handledOffsets = new HandledOffsets(database);
        setAsideEvents = new SetAsideEvents(database);
        // An instance with another database would overtake the events that are set aside.
        var subscription = new BoundSubscription(name, database.getDatabaseId(), "database");
        subscriptionName = subscription.getName();
        defineSubscription(subscription);
        synchronized (this) {
            consumer = client.consumeSubscription(subscriptionName)
                    .standby()
                    .parallelism(destination.concurrency() / destination.partitions())
                    .executor(executor)
                    .offsetLoader(this::preparePartition)
                    .start(this::handleEvent);
        }
        retryThread.start();
        LOGGER.info("Delivering the subscription {} to {}", subscriptionName, destination);
    }

    /** Fails if delivery cannot continue, as after {@code cursor_expired}. */
    public CompletableFuture<Long> getCompletion() {
        return consumer.getCompletion();
    }

    /** Finishes the running requests and acknowledges them, so that none is repeated. */
    public void stop() {
        stopping = true;
        consumer.close();
        try {
            retryThread.join();
        } catch (InterruptedException _) {
            Thread.currentThread().interrupt();
        }
        executor.close();
        database.close();
    }

    private void defineSubscription(BoundSubscription subscription) {
        WebhooksConfig.EventFilter selection = destination.filter();
        List<String> types = selection.types().isEmpty()
                ? List.of()
                : Stream.concat(selection.types().stream(), LINEAGE_TYPES.stream())
                        .distinct()
                        .toList();
        var filter = new Filter(types, selection.agentIds(), selection.queues(), List.of(), List.of());
        subscription.defineSubscription(
                client.getSubscriptions(),
                filter,
                destination.start(),
                destination.partitions(),
                Subscription.Order.CAUSAL);
    }

    private long preparePartition(int partition, long cursor) throws InterruptedException {
        Long lowestCursor;
        while ((lowestCursor = readLowestCursor().join()) == null && !stopping) {
            Thread.sleep(POLL_INTERVAL_MILLIS);
        }
        long loadedCursor = lowestCursor == null ? cursor : lowestCursor;
        database.runOperation(() -> {
            handledOffsets.loadOffsets(loadedCursor);
            setAsideEvents.loadCallIds();
            return true;
        });
        LOGGER.info("Took partition {} of {}", partition, subscriptionName);
        return cursor;
    }

    /** Completes with null if no gateway answers. */
    private CompletableFuture<@Nullable Long> readLowestCursor() {
        return client.getSubscriptions()
                .getSubscription(subscriptionName)
                .<@Nullable Long>handle(
                        (subscription, failure) -> failure == null ? subscription.getAckedOffset() : null);
    }

    private void handleEvent(Event event) {
        if (handledOffsets.wasHandled(event.getOffset())) {
            return;
        }
        Entry entry = Entry.createUnattempted(event);
        boolean blocked =
                setAsideEvents.mayBeBlocked(event) && database.runOperation(() -> setAsideEvents.isBlocked(event));
        Entry remainder = blocked ? entry : attemptDelivery(entry, /* isRetry= */ false);
        database.runOperation(() -> {
            if (remainder != null) {
                setAsideEvents.addEntry(remainder);
            }
            handledOffsets.addOffset(event.getOffset());
            return true;
        });
        if (remainder != null) {
            setAsideCount.incrementAndGet();
            updatePause();
        }
    }

    /** Returns null after a success, and otherwise the entry with the time of its next attempt. */
    private @Nullable Entry attemptDelivery(Entry entry, boolean isRetry) {
        Event event = entry.event();
        List<String> types = destination.filter().types();
        if (!types.isEmpty() && !types.contains(event.getTypeName())) {
            return null;
        }
        Endpoint.Failure failure = endpoint.postEvent(event);
        long nowMillis = System.currentTimeMillis();
        if (failure == null) {
            breaker.recordSuccess(nowMillis);
            return null;
        }
        breaker.recordFailure(failure, isRetry, nowMillis);
        boolean blamesEvent = !(failure.pausesAll() && failure.retryAfterMillis() > 0)
                && breaker.hasSucceededSince(entry.attemptedMillis());
        int failureCount = entry.failureCount() + (blamesEvent ? 1 : 0);
        long backoffMillis = destination.retryDelay().toMillis() << Math.min(entry.attemptCount(), MAX_DELAY_DOUBLINGS);
        long dueMillis = nowMillis
                + Math.max(
                        failure.retryAfterMillis(),
                        ThreadLocalRandom.current().nextLong(backoffMillis * 3 / 4, backoffMillis * 5 / 4));
        if (failureCount >= destination.maxAttempts()) {
            dueMillis = SetAsideEvents.FAILED;
            LOGGER.error(
                    "The call {} waits for a redrive to {}, because its {} at offset {} keeps failing: {}",
                    event.getCallId(),
                    name,
                    event.getTypeName(),
                    event.getOffset(),
                    failure.reason());
        }
        lastFailure = failure.reason();
        return new Entry(event, entry.attemptCount() + 1, failureCount, nowMillis, failure.reason(), dueMillis);
    }

    private synchronized void updatePause() {
        boolean full = setAsideCount.get() >= destination.maxSetAsideEvents();
        boolean pauses = full || breaker.isOpen(System.currentTimeMillis());
        if (pauses && !paused) {
            LOGGER.warn("Pausing {}: {}", name, full ? "it has reached max_set_aside_events" : lastFailure);
            consumer.pause();
        } else if (paused && !pauses) {
            consumer.resume();
        }
        paused = pauses;
    }

    private void runRetries() {
        long nextCleanUpMillis = 0;
        long nextReloadMillis = 0;
        CompletableFuture<@Nullable Long> lowestCursor = readLowestCursor();
        while (!stopping) {
            long nowMillis = System.currentTimeMillis();
            if (nowMillis >= nextCleanUpMillis) {
                nextCleanUpMillis = nowMillis + CLEAN_UP_INTERVAL_MILLIS;
                boolean reloadsCalls = nowMillis >= nextReloadMillis;
                nextReloadMillis = reloadsCalls ? nowMillis + CALL_RELOAD_INTERVAL_MILLIS : nextReloadMillis;
                cleanUp(lowestCursor.getNow(null), reloadsCalls);
                lowestCursor = lowestCursor.isDone() ? readLowestCursor() : lowestCursor;
            }
            updatePause();
            int freeCount = Math.ceilDiv(destination.concurrency(), 4) - runningRetryCount.get();
            if (freeCount > 0 && !breaker.isOpen(nowMillis)) {
                database.runOperation(() -> claimEntries(freeCount)).forEach(this::startRetry);
            }
            LockSupport.parkNanos(TimeUnit.MILLISECONDS.toNanos(POLL_INTERVAL_MILLIS));
        }
    }

    private List<Entry> claimEntries(int maxCount) throws SQLException {
        long nowMillis = System.currentTimeMillis();
        return setAsideEvents.claimEntries(
                nowMillis, nowMillis + destination.timeout().toMillis() + LEASE_MARGIN_MILLIS, maxCount);
    }

    private void cleanUp(@Nullable Long lowestCursor, boolean reloadsCalls) {
        setAsideCount.set(database.runOperation(() -> {
            if (lowestCursor != null) {
                handledOffsets.deleteThrough(lowestCursor);
            }
            if (reloadsCalls) {
                setAsideEvents.loadCallIds();
            }
            return setAsideEvents.countEvents();
        }));
    }

    private void startRetry(Entry entry) {
        runningRetryCount.incrementAndGet();
        var _ = executor.submit(() -> {
            try {
                Entry remainder = attemptDelivery(entry, /* isRetry= */ true);
                return database.runOperation(() -> {
                    if (remainder == null) {
                        setAsideEvents.removeEvent(entry.event());
                    } else {
                        setAsideEvents.updateEntry(remainder);
                    }
                    return true;
                });
            } finally {
                runningRetryCount.decrementAndGet();
                LockSupport.unpark(retryThread);
            }
        });
    }
}
