package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.bench.workload.Fault;
import io.callswitch.checker.Checker;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.launcher.LaunchException;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.LongSummaryStatistics;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** All consumers of one process. */
public final class ConsumerFleet implements AutoCloseable {

    private static final int CONCURRENT_REQUEST_COUNT = 100;

    private final TargetCluster cluster;
    private final TrafficPlan plan;
    private final RunClock clock;
    private final Checker checker;
    private final List<StreamSpecification> specifications;
    private final RunSubscriptions subscriptions;
    private final OtherCallsStalls otherCallsStalls;
    private final FeedObserver observer;
    private final ConsumerThreads threads;
    private final Applications applications;
    private final DisconnectCounts disconnects = new DisconnectCounts();
    private final List<CheckedConsumer> consumers = new ArrayList<>();

    // An abandoned subscription would extend the cluster's retention.
    private final Thread cleanupHook = new Thread(this::deleteSubscriptions, "delete-subscriptions");

    public ConsumerFleet(
            TargetCluster cluster,
            TrafficPlan plan,
            RunClock clock,
            Checker checker,
            int threadCount,
            @Nullable Instant startTime) {
        this.cluster = cluster;
        this.plan = plan;
        this.clock = clock;
        this.checker = checker;
        specifications = StreamSpecification.listStreams(plan, cluster.getRunId(), startTime);
        // The first consumer is live and unfiltered, and starts at the lowest offset, where the history begins.
        specifications.sort(Comparator.comparing(specification -> !specification.canSupplyHistory()));
        subscriptions = new RunSubscriptions(cluster, plan.workload().hasTenants());
        otherCallsStalls = new OtherCallsStalls(cluster.getSwitchNodeIds());
        observer = new FeedObserver(clock, otherCallsStalls);
        threads = new ConsumerThreads(cluster, plan, specifications, threadCount);
        applications = new Applications(cluster.getClient().getAdministration());
    }

    /** Returns the most streams that are open at once, if {@code faults} run. */
    public int countPeakStreams(List<Fault> faults) {
        long openCount = specifications.stream()
                .filter(stream -> !stream.group().connectsLate())
                .count();
        long peakCount = openCount;
        for (Fault fault : faults) {
            long targetCount = specifications.stream()
                    .filter(stream -> stream.isTargetOf(fault))
                    .count();
            openCount += switch (fault.type()) {
                case CONNECT_CONSUMERS -> targetCount;
                case STOP_CONSUMERS -> -targetCount;
                default -> 0;
            };
            peakCount = Math.max(peakCount, openCount);
        }
        return (int) peakCount;
    }

    /** Returns the number of streams that have a client of their own. */
    public int countApplications() {
        return (int) specifications.stream()
                .filter(stream -> stream.group().ownApplications())
                .count();
    }

    /** Creates the subscriptions, and returns once every consumer is connected, except for the late groups. */
    public void connectConsumers() {
        Runtime.getRuntime().addShutdownHook(cleanupHook);
        if (specifications.isEmpty() || !specifications.getFirst().canSupplyHistory()) {
            throw new LaunchException("Partition " + plan.partition().number()
                    + " has no unfiltered consumer. Use fewer partitions, or more unfiltered consumers.");
        }
        FeedStart.findOffset(cluster.getClient()).ifPresent(checker::recordFeedStart);
        StreamSpecification first = specifications.getFirst();
        CallswitchClient client = obtainClient(first).join();
        addConsumer(first, subscriptions.createCursor(first, client).join())
                .start(client)
                .getReadiness()
                .join();
        // The checker follows each filter from before its subscription exists. Other processes may already send
        // traffic, and
        // matching a new filter against the events since then would take tens of milliseconds.
        Map<String, Long> offsetsBySubscription = new HashMap<>();
        specifications.stream()
                .skip(1)
                .filter(stream -> !stream.group().connectsLate())
                .forEach(stream -> addConsumer(stream, offsetsBySubscription));
        runConcurrently(consumers.subList(1, consumers.size()), this::subscribeAndConnect);
        runConcurrently(
                specifications.stream()
                        .filter(stream -> stream.group().connectsLate())
                        .toList(),
                stream -> obtainClient(stream)
                        .thenCompose(own -> stream.group().ephemeral()
                                ? CompletableFuture.completedFuture(0L)
                                : subscriptions.createCursor(stream, own)));
    }

    private CompletableFuture<Long> subscribeAndConnect(CheckedConsumer checked) {
        StreamSpecification stream = checked.specification;
        return obtainClient(stream)
                .thenCompose(client -> stream.group().ephemeral()
                        ? checked.start(client).getReadiness()
                        : subscriptions
                                .createCursor(stream, client)
                                .thenCompose(afterOffset ->
                                        checked.start(client, afterOffset).getReadiness()));
    }

    private CompletableFuture<CallswitchClient> obtainClient(StreamSpecification stream) {
        ConsumerThreads.ConsumerThread thread = threads.getPlacement(stream).thread();
        return stream.group().ownApplications()
                ? applications.obtainClient(
                        stream.name(),
                        plan.workload().hasTenants() ? stream.tenant() : null,
                        () -> cluster.configureClient(
                                thread.scheduler(), plan.workload().retries(), stream.site()))
                : CompletableFuture.completedFuture(thread.clients().obtainClient(stream.tenant()));
    }

    /**
     * Waits for the longest lag of the groups that {@code fault} targets, and takes each one's start offset on the way. The checker
     * follows their filters from then on.
     *
     * @return the task that connects them all at once, the longest lags first
     */
    public Runnable prepareLateGroups(Fault fault) {
        ToLongFunction<StreamSpecification> lagMicros = stream ->
                RunClock.toMicros(Objects.requireNonNull(stream.group().lagSeconds()));
        List<StreamSpecification> streams = specifications.stream()
                .filter(stream -> stream.isTargetOf(fault))
                .sorted(Comparator.comparingLong(lagMicros).reversed())
                .toList();
        long connectionMicros =
                clock.getMicros() + streams.stream().mapToLong(lagMicros).max().orElse(0);
        Map<String, Long> offsetsBySubscription = new HashMap<>();
        List<CheckedConsumer> prepared = new ArrayList<>();
        for (StreamSpecification stream : streams) {
            clock.sleepUntil(connectionMicros - lagMicros.applyAsLong(stream));
            prepared.add(addConsumer(stream, offsetsBySubscription));
        }
        clock.sleepUntil(connectionMicros);
        return () -> prepared.forEach(
                checked -> checked.start(obtainClient(checked.specification).join()));
    }

    public List<EventConsumer> listConsumers(Fault fault) {
        return streamTargets(fault).map(CheckedConsumer::getConsumer).toList();
    }

    /** Returns, for each group that {@code fault} targets, when the last of its streams first opened. */
    public Map<String, Long> findReadyMicrosByGroup(Fault fault) {
        return streamTargets(fault)
                .collect(Collectors.toMap(
                        checked -> checked.specification.groupName(),
                        CheckedConsumer::getFirstConnectionMicros,
                        Math::max,
                        LinkedHashMap::new));
    }

    /** Stops the groups that {@code fault} targets, which need no later event. */
    public void stopGroups(Fault fault) {
        runConcurrently(
                streamTargets(fault).toList(),
                checked -> checked.stopConsuming().thenRun(checked.recorder::recordDeparture));
    }

    private Stream<CheckedConsumer> streamTargets(Fault fault) {
        return consumers.stream().filter(checked -> checked.specification.isTargetOf(fault));
    }

    /** Summarizes the times of the latest connections that were made after {@code startMicros}. */
    public LongSummaryStatistics summarizeReconnects(long startMicros) {
        return consumers.stream()
                .mapToLong(CheckedConsumer::getLastReconnectMicros)
                .filter(micros -> micros > startMicros)
                .summaryStatistics();
    }

    /** Returns how many connections and attempts have failed since the previous call, by cause. */
    public Map<String, Long> takeDisconnectCounts() {
        return disconnects.takeCounts();
    }

    /** Returns a number that rises whenever any consumer advances. */
    public long sumProcessedOffsets() {
        return consumers.stream()
                .mapToLong(checked -> checked.getConsumer().getProcessedOffset())
                .sum();
    }

    public FeedCounts getFeedCounts() {
        return threads.getHistoryScheduler().callAndWait(observer::getCounts);
    }

    /** Returns, by switch node id, the highest latency in milliseconds of those seconds' actions that do not involve it. */
    public Map<String, Double> getOtherCallsStalls(int firstSecond, int lastSecond) {
        return threads.getHistoryScheduler().callAndWait(() -> otherCallsStalls.getStalls(firstSecond, lastSecond));
    }

    /** Returns the live groups' latency for the deliveries since the previous call. */
    public Latency takeRecentLatency() {
        var total = Latency.createHistogram();
        threads.visitStatistics(statistics -> statistics.moveRecentLatencies(total));
        return Latency.fromHistogram(total);
    }

    public DeliveryStatistics collectStatistics() {
        var total = new DeliveryStatistics();
        threads.visitStatistics(total::addAll);
        return total;
    }

    /** Describes each consumer that stopped with an error. */
    public List<String> listFailures() {
        return consumers.stream()
                .filter(checked -> checked.getConsumer().getCompletion().isCompletedExceptionally())
                .map(checked -> "Consumer " + checked.specification.name() + " stopped: "
                        + checked.getConsumer().getCompletion().exceptionNow())
                .toList();
    }

    /** Returns whether another process has a partition of one of the subscriptions. */
    public boolean sharesSubscriptions() {
        return consumers.stream().anyMatch(checked -> checked.specification.shared());
    }

    public boolean readsWholeFeed() {
        return !specifications.getFirst().isReference();
    }

    public void stopAllButHistoryConsumer() {
        runConcurrently(consumers.subList(1, consumers.size()), CheckedConsumer::stopConsuming);
    }

    /** Stops the consumers, and gives the checker their stored cursors. */
    public void stopConsumers() {
        runConcurrently(consumers, CheckedConsumer::stopConsuming);
        runConcurrently(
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
        applications.closeClients();
        threads.close();
        Runtime.getRuntime().removeShutdownHook(cleanupHook);
        deleteSubscriptions();
    }

    private void deleteSubscriptions() {
        if (!cluster.isLocal()) {
            runConcurrently(subscriptions.listOwnedSubscriptions(), subscriptions::deleteWhenUnused);
            applications.revokeTokens();
        }
    }

    /** Starts at the checker's head, or where another partition of the subscription does. */
    private CheckedConsumer addConsumer(StreamSpecification stream, Map<String, Long> offsetsBySubscription) {
        return addConsumer(stream, offsetsBySubscription.computeIfAbsent(stream.name(), _ -> checker.getHeadOffset()));
    }

    private CheckedConsumer addConsumer(StreamSpecification stream, long afterOffset) {
        ConsumerThreads.Placement placement = threads.getPlacement(stream);
        consumers.add(new CheckedConsumer(
                stream,
                checker,
                afterOffset,
                clock,
                client -> configureConsumer(client, stream, placement),
                createMeasurement(stream, placement.thread(), /* countsFeed= */ consumers.isEmpty()),
                disconnects::addFailure));
        return consumers.getLast();
    }

    private static ConsumerBuilder configureConsumer(
            CallswitchClient client, StreamSpecification stream, ConsumerThreads.Placement placement) {
        ConsumerGroup group = stream.group();
        ConsumerBuilder builder = (group.ephemeral()
                        ? client.consumeEvents(stream.filter())
                        : client.consumeSubscription(stream.name()))
                .ackInterval(Duration.ofMillis(group.ackIntervalMs()))
                .compression(group.compression())
                .movable(group.gateway() == null)
                .preferredGateway(placement.gatewayUrl())
                .transport(placement.transport());
        return group.partitions() > 1 ? builder.partition(stream.partitionIndex()) : builder;
    }

    private CheckedConsumer.Measurement createMeasurement(
            StreamSpecification stream, ConsumerThreads.ConsumerThread thread, boolean countsFeed) {
        DeliveryStatistics statistics = thread.statistics();
        DeliveryStatistics.Group group = statistics.addConsumer(stream.groupName(), stream.site(), stream.live());
        boolean onIoThread = stream.group().handler() == null;
        return (event, actionTag, receivedMicros) -> {
            if (onIoThread) {
                statistics.recordDelivery(group, actionTag, receivedMicros, clock);
            } else {
                thread.scheduler().execute(() -> statistics.recordDelivery(group, actionTag, receivedMicros, clock));
            }
            if (countsFeed) {
                observer.recordEvent(event, actionTag, receivedMicros);
            }
        };
    }

    /** Keeps {@link #CONCURRENT_REQUEST_COUNT} operations in progress, so that a slow one delays no other. */
    private <T> void runConcurrently(List<T> items, Function<T, CompletableFuture<?>> operation) {
        var permits = new Semaphore(CONCURRENT_REQUEST_COUNT);
        var failure = new CompletableFuture<Void>();
        for (T item : items) {
            permits.acquireUninterruptibly();
            failure.getNow(null);
            var _ = operation
                    .apply(item)
                    .orTimeout(plan.workload().retries().timeoutMs(), TimeUnit.MILLISECONDS)
                    .whenComplete((_, cause) -> {
                        if (cause != null) {
                            failure.completeExceptionally(cause);
                        }
                        permits.release();
                    });
        }
        permits.acquireUninterruptibly(CONCURRENT_REQUEST_COUNT);
        failure.getNow(null);
    }
}
