package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.checker.Checker;
import io.callswitch.checker.EventFilter;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.Subscriptions;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import io.callswitch.launcher.ClientSchedulers;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.EventLoopScheduler;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** All consumers of a run, spread over a few threads. The one from which the feed is counted has the first to itself. */
public final class ConsumerFleet implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(ConsumerFleet.class);
    private static final int CONCURRENT_REQUEST_COUNT = 100;

    private final TargetCluster cluster;
    private final TrafficPlan plan;
    private final RunClock clock;
    private final Checker checker;
    private final Subscriptions subscriptions;
    private final OtherCallsStalls otherCallsStalls;
    private final FeedObserver observer;
    private final List<ConsumerThread> threads = new ArrayList<>();
    private final List<CheckedConsumer> consumers = new ArrayList<>();
    private final Map<String, Long> startOffsetsBySubscription = new ConcurrentHashMap<>();
    // An abandoned subscription would extend the cluster's retention.
    private final Thread cleanupHook = new Thread(this::deleteSubscriptions, "delete-subscriptions");

    private record ConsumerThread(
            EventLoopScheduler scheduler, CallswitchClient client, DeliveryStatistics statistics) {}

    private record Specification(String name, String groupName, ConsumerGroup group, Filter filter, boolean live) {
        boolean canSupplyHistory() {
            return live && group.receivesAllEvents();
        }
    }

    public ConsumerFleet(TargetCluster cluster, TrafficPlan plan, RunClock clock, Checker checker, int threadCount) {
        this.cluster = cluster;
        this.plan = plan;
        this.clock = clock;
        this.checker = checker;
        subscriptions = cluster.getClient().getSubscriptions();
        otherCallsStalls = new OtherCallsStalls(cluster.getSwitchNodeIds());
        observer = new FeedObserver(clock, otherCallsStalls);
        for (int index = 0; index <= threadCount; index++) {
            EventLoopScheduler scheduler = ClientSchedulers.startScheduler("consumers-" + index);
            threads.add(new ConsumerThread(
                    scheduler,
                    cluster.configureClient(scheduler, plan.workload().retries())
                            .build(),
                    new DeliveryStatistics()));
        }
    }

    /** Creates the subscriptions, and returns once every consumer is connected. */
    public void connectConsumers() {
        Runtime.getRuntime().addShutdownHook(cleanupHook);
        List<Specification> specifications = new ArrayList<>();
        plan.workload()
                .consumers()
                .forEach((groupName, group) -> GroupFilters.createFilters(group, plan)
                        .forEach(filter -> specifications.add(new Specification(
                                cluster.getRunId() + "-" + specifications.size(),
                                groupName,
                                group,
                                filter,
                                plan.workload().isLiveGroup(groupName)))));
        // The first consumer is live and unfiltered, and starts at the lowest offset, where the history begins.
        specifications.sort(Comparator.comparing(specification -> !specification.canSupplyHistory()));
        if (specifications.isEmpty() || !specifications.getFirst().canSupplyHistory()) {
            throw new LaunchException("Partition " + plan.partition().number()
                    + " has no unfiltered consumer. Use fewer partitions, or more unfiltered consumers.");
        }
        FeedStart.findOffset(cluster.getClient()).ifPresent(checker::recordFeedStart);
        long historyOffset = createCursor(specifications.getFirst()).join();
        runInBatches(
                specifications.stream()
                        .skip(1)
                        .filter(specification -> !specification.group().ephemeral())
                        .toList(),
                this::createCursor);
        // Otherwise the unfiltered consumers of every partition would start at the same gateway.
        int firstPlacementIndex = (plan.partition().number() - 1)
                * (int) specifications.stream()
                        .filter(Specification::canSupplyHistory)
                        .count();
        runInBatches(
                specifications,
                specification -> startConsumer(
                                specification,
                                firstPlacementIndex,
                                startOffsetsBySubscription.getOrDefault(specification.name(), historyOffset))
                        .getReadiness());
    }

    public List<EventConsumer> listGroup(String groupName) {
        return consumers.stream()
                .filter(checked -> checked.groupName.equals(groupName))
                .map(checked -> checked.consumer)
                .toList();
    }

    /** Summarizes the times of the latest connections that were made after {@code startMicros}. */
    public LongSummaryStatistics summarizeReconnects(long startMicros) {
        return consumers.stream()
                .mapToLong(CheckedConsumer::getLastConnectionMicros)
                .filter(micros -> micros > startMicros)
                .summaryStatistics();
    }

    /** Returns a number that rises whenever any consumer advances. */
    public long sumProcessedOffsets() {
        return consumers.stream()
                .mapToLong(checked -> checked.consumer.getProcessedOffset())
                .sum();
    }

    public FeedCounts getFeedCounts() {
        return threads.getFirst().scheduler().callAndWait(observer::getCounts);
    }

    /** Returns, by switch node id, the highest latency in milliseconds of those seconds' actions that do not involve it. */
    public Map<String, Double> getOtherCallsStalls(int firstSecond, int lastSecond) {
        return threads.getFirst().scheduler().callAndWait(() -> otherCallsStalls.getStalls(firstSecond, lastSecond));
    }

    /** Returns the live groups' latency for the deliveries since the previous call. */
    public Latency takeRecentLatency() {
        var total = Latency.createHistogram();
        threads.forEach(thread ->
                thread.scheduler().runAndWait(() -> thread.statistics().moveRecentLatencies(total)));
        return Latency.fromHistogram(total);
    }

    public DeliveryStatistics collectStatistics() {
        var total = new DeliveryStatistics();
        threads.forEach(thread -> thread.scheduler().runAndWait(() -> total.addAll(thread.statistics())));
        return total;
    }

    /** Describes each consumer that stopped with an error. */
    public List<String> listFailures() {
        return consumers.stream()
                .filter(checked -> checked.consumer.getCompletion().isCompletedExceptionally())
                .map(checked -> "Consumer " + checked.name + " stopped: "
                        + checked.consumer.getCompletion().exceptionNow())
                .toList();
    }

    public void stopAllButHistoryConsumer() {
        runInBatches(consumers.subList(1, consumers.size()), CheckedConsumer::stopConsuming);
    }

    /** Stops the consumers, and gives the checker their stored cursors. */
    public void stopConsumers() {
        runInBatches(consumers, CheckedConsumer::stopConsuming);
        runInBatches(
                consumers.stream()
                        .filter(checked -> startOffsetsBySubscription.containsKey(checked.name))
                        .toList(),
                checked -> subscriptions
                        .getSubscription(checked.name)
                        .thenAccept(stored -> checked.recorder.recordStoredCursor(stored.getAckedOffset())));
    }

    /** Stops the threads, and deletes the subscriptions from a cluster that outlives the run. */
    @Override
    public void close() {
        for (ConsumerThread thread : threads) {
            thread.client().close();
            thread.scheduler().close();
        }
        Runtime.getRuntime().removeShutdownHook(cleanupHook);
        deleteSubscriptions();
    }

    private void deleteSubscriptions() {
        if (!cluster.isLocal()) {
            runInBatches(List.copyOf(startOffsetsBySubscription.keySet()), this::deleteSubscription);
        }
    }

    /** The client does not retry a deletion that a stale connection lost, and a failure must not discard the run's result. */
    private CompletableFuture<?> deleteSubscription(String name) {
        return subscriptions
                .deleteSubscription(name)
                .exceptionallyCompose(_ -> subscriptions.deleteSubscription(name))
                .exceptionally(failure -> {
                    LOGGER.warn("Cannot delete the subscription {}: {}", name, failure.getMessage());
                    return null;
                });
    }

    /** Returns the feed's present offset, at which it creates the consumer's subscription if it has one. */
    private CompletableFuture<Long> createCursor(Specification specification) {
        if (specification.group().ephemeral()) {
            return cluster.getClient()
                    .getSnapshot(Filter.ALL.withQueues(cluster.getRunId()))
                    .thenApply(snapshot -> snapshot.offset());
        }
        return subscriptions
                .createSubscription(specification.name(), specification.filter(), Subscription.Start.LATEST)
                .thenApply(created -> {
                    startOffsetsBySubscription.put(specification.name(), created.getAckedOffset());
                    return created.getAckedOffset();
                });
    }

    private EventConsumer startConsumer(Specification specification, int firstPlacementIndex, long afterOffset) {
        int index = consumers.size();
        int placementIndex = firstPlacementIndex + index;
        ConsumerThread thread = threads.get(index == 0 ? 0 : 1 + index % (threads.size() - 1));
        ConsumerGroup group = specification.group();
        Filter filter = specification.filter();
        List<URI> gatewayUrls = cluster.getGatewayUrls(group.gateway());
        ConsumerBuilder builder = (group.ephemeral()
                        ? thread.client().consumeEvents(filter)
                        : thread.client().consumeSubscription(specification.name()))
                .afterOffset(afterOffset)
                .ackInterval(Duration.ofMillis(group.ackIntervalMs()))
                .compression(group.compression())
                .preferredGateway(gatewayUrls.get(placementIndex % gatewayUrls.size()))
                .transport(group.transports()
                        .get(placementIndex
                                / gatewayUrls.size()
                                % group.transports().size()));
        DeliveryStatistics.Group statistics =
                thread.scheduler().callAndWait(() -> thread.statistics().addConsumer(specification.groupName()));
        var eventFilter = new EventFilter(
                filter.types(), filter.agentIds(), filter.queues(), filter.callIds(), filter.interactionIds());
        var recorder = checker.addConsumer(specification.name(), eventFilter, afterOffset);
        consumers.add(new CheckedConsumer(
                specification.name(), specification.groupName(), recorder, clock, builder, event -> {
                    long actionTag = clock.getTagCodec().findTag(event.getBytes());
                    // One timestamp for all statistics, which excludes the time that they take to parse the event.
                    long receivedMicros = clock.getMicros();
                    thread.statistics()
                            .recordDelivery(statistics, specification.live(), actionTag, receivedMicros, clock);
                    if (index == 0) {
                        observer.recordEvent(event, actionTag, receivedMicros);
                    }
                }));
        return consumers.getLast().consumer;
    }

    private <T> void runInBatches(List<T> items, Function<T, CompletableFuture<?>> operation) {
        items.stream()
                .gather(Gatherers.windowFixed(CONCURRENT_REQUEST_COUNT))
                .forEach(batch -> CompletableFuture.allOf(
                                batch.stream().map(operation).toArray(CompletableFuture<?>[]::new))
                        .orTimeout(plan.workload().retries().timeoutMs(), TimeUnit.MILLISECONDS)
                        .join());
    }
}
