package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.traffic.ClientPacing;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.checker.Checker;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.ClientSchedulers;
import io.callswitch.launcher.LaunchException;
import io.callswitch.transport.EventLoopScheduler;
import java.net.URI;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;

/** All consumers of a run, spread over a few threads. The one from which the feed is counted has the first to itself. */
public final class ConsumerFleet implements AutoCloseable {

    private static final int CONCURRENT_REQUEST_COUNT = 100;

    private final TargetCluster cluster;
    private final TrafficPlan plan;
    private final RunClock clock;
    private final Checker checker;
    private final @Nullable Instant startTime;
    private final RunSubscriptions subscriptions;
    private final OtherCallsStalls otherCallsStalls;
    private final FeedObserver observer;
    private final List<ConsumerThread> threads = new ArrayList<>();
    private final List<CheckedConsumer> consumers = new ArrayList<>();

    // An abandoned subscription would extend the cluster's retention.
    private final Thread cleanupHook = new Thread(this::deleteSubscriptions, "delete-subscriptions");

    private record ConsumerThread(
            EventLoopScheduler scheduler, CallswitchClient client, DeliveryStatistics statistics) {}

    public ConsumerFleet(
            TargetCluster cluster,
            TrafficPlan plan,
            RunClock clock,
            Checker checker,
            int threadCount,
            @Nullable Instant startTime) {
        this.startTime = startTime;
        this.cluster = cluster;
        this.plan = plan;
        this.clock = clock;
        this.checker = checker;
        subscriptions = new RunSubscriptions(cluster);
        otherCallsStalls = new OtherCallsStalls(cluster.getSwitchNodeIds());
        observer = new FeedObserver(clock, otherCallsStalls);
        // With a multiple of the gateways' number, each thread reads one gateway, which then wakes fewer threads.
        int gatewayCount = cluster.getGatewayUrls(null).size();
        int usedThreadCount = threadCount < gatewayCount ? threadCount : threadCount / gatewayCount * gatewayCount;
        for (int index = 0; index <= usedThreadCount; index++) {
            EventLoopScheduler scheduler = ClientSchedulers.startScheduler(
                    "consumers-" + index, ClientPacing.selectForPlan(plan).consumerCycleMicros());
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
        List<StreamSpecification> specifications = StreamSpecification.listStreams(plan, cluster.getRunId(), startTime);
        // The first consumer is live and unfiltered, and starts at the lowest offset, where the history begins.
        specifications.sort(Comparator.comparing(specification -> !specification.canSupplyHistory()));
        if (specifications.isEmpty() || !specifications.getFirst().canSupplyHistory()) {
            throw new LaunchException("Partition " + plan.partition().number()
                    + " has no unfiltered consumer. Use fewer partitions, or more unfiltered consumers.");
        }
        FeedStart.findOffset(cluster.getClient()).ifPresent(checker::recordFeedStart);
        long historyOffset =
                subscriptions.createCursor(specifications.getFirst()).join();
        runInBatches(
                specifications.stream()
                        .skip(1)
                        .filter(specification -> !specification.group().ephemeral())
                        .toList(),
                subscriptions::createCursor);
        // Otherwise the unfiltered consumers of every partition would start at the same gateway.
        int firstPlacementIndex = (plan.partition().number() - 1)
                * (int) specifications.stream()
                        .filter(StreamSpecification::canSupplyHistory)
                        .count();
        runInBatches(
                specifications,
                specification -> startConsumer(
                                specification,
                                firstPlacementIndex,
                                subscriptions.getStartOffset(specification, historyOffset))
                        .getReadiness());
    }

    public List<EventConsumer> listGroup(String groupName) {
        return consumers.stream()
                .filter(checked -> checked.specification.groupName().equals(groupName))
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
                .map(checked -> "Consumer " + checked.specification.name() + " stopped: "
                        + checked.consumer.getCompletion().exceptionNow())
                .toList();
    }

    /** Returns whether another process has a partition of one of the subscriptions. */
    public boolean sharesSubscriptions() {
        return consumers.stream().anyMatch(checked -> checked.specification.shared());
    }

    public void stopAllButHistoryConsumer() {
        runInBatches(consumers.subList(1, consumers.size()), CheckedConsumer::stopConsuming);
    }

    /** Stops the consumers, and gives the checker their stored cursors. */
    public void stopConsumers() {
        runInBatches(consumers, CheckedConsumer::stopConsuming);
        runInBatches(
                consumers.stream()
                        .filter(checked -> !checked.specification.group().ephemeral())
                        .toList(),
                checked -> subscriptions
                        .readCursor(checked.specification)
                        .thenAccept(checked.recorder::recordStoredCursor));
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
            runInBatches(subscriptions.listOwnedSubscriptions(), subscriptions::deleteWhenUnused);
        }
    }

    private EventConsumer startConsumer(StreamSpecification specification, int firstPlacementIndex, long afterOffset) {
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
                .movable(group.gateway() == null)
                .preferredGateway(gatewayUrls.get(placementIndex % gatewayUrls.size()))
                .transport(group.transports()
                        .get(placementIndex
                                / gatewayUrls.size()
                                % group.transports().size()));
        DeliveryStatistics.Group statistics =
                thread.scheduler().callAndWait(() -> thread.statistics().addConsumer(specification.groupName()));
        if (group.partitions() > 1) {
            builder.partition(specification.partitionIndex());
        }
        var recorder = specification.createRecorder(checker, afterOffset);
        consumers.add(new CheckedConsumer(specification, recorder, clock, builder, event -> {
            long actionTag = clock.getTagCodec().findTag(event.getBuffer());
            // One timestamp for all statistics, which excludes the time that they take to parse the event.
            long receivedMicros = clock.getMicros();
            thread.statistics().recordDelivery(statistics, specification.live(), actionTag, receivedMicros, clock);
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
