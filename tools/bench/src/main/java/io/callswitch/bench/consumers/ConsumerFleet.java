package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.traffic.ClientPacing;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.ConsumerGroup;
import io.callswitch.bench.workload.Fault;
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

/**
 * All consumers of a run, spread over a few threads. The one from which the feed is counted has the first to itself. Groups
 * that are not live have separate threads, so that their backlogs delay the live ones only inside the cluster.
 */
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
    private final List<ConsumerThread> threads = new ArrayList<>();
    private final Map<Pool, List<ConsumerThread>> threadsByPool = new HashMap<>();
    private final Map<String, Integer> consumerCountsBySite = new HashMap<>();
    private final List<CheckedConsumer> consumers = new ArrayList<>();

    // An abandoned subscription would extend the cluster's retention.
    private final Thread cleanupHook = new Thread(this::deleteSubscriptions, "delete-subscriptions");

    /** The threads of a site's live groups, or of its other groups. */
    private record Pool(String site, boolean live) {}

    private record ConsumerThread(
            EventLoopScheduler scheduler, CallswitchClient client, DeliveryStatistics statistics) {}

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
        subscriptions = new RunSubscriptions(cluster);
        otherCallsStalls = new OtherCallsStalls(cluster.getSwitchNodeIds());
        observer = new FeedObserver(clock, otherCallsStalls);
        addThread(plan.listOwnSites().getFirst());
        int siteThreadCount = Math.max(1, threadCount / plan.listOwnSites().size());
        for (StreamSpecification stream : specifications) {
            threadsByPool.computeIfAbsent(
                    new Pool(stream.site(), stream.live()), pool -> addThreads(pool.site(), siteThreadCount));
        }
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

    /** Creates the subscriptions, and returns once every consumer is connected, except for the late groups. */
    public void connectConsumers() {
        Runtime.getRuntime().addShutdownHook(cleanupHook);
        if (specifications.isEmpty() || !specifications.getFirst().canSupplyHistory()) {
            throw new LaunchException("Partition " + plan.partition().number()
                    + " has no unfiltered consumer. Use fewer partitions, or more unfiltered consumers.");
        }
        FeedStart.findOffset(cluster.getClient()).ifPresent(checker::recordFeedStart);
        long historyOffset =
                subscriptions.createCursor(specifications.getFirst()).join();
        runConcurrently(
                specifications.stream()
                        .skip(1)
                        .filter(specification -> !specification.group().ephemeral())
                        .toList(),
                subscriptions::createCursor);
        runConcurrently(
                specifications.stream()
                        .filter(stream -> !stream.group().connectsLate())
                        .toList(),
                stream -> addConsumer(stream, subscriptions.getStartOffset(stream, historyOffset))
                        .start()
                        .getReadiness());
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
            prepared.add(addConsumer(
                    stream, offsetsBySubscription.computeIfAbsent(stream.name(), _ -> checker.getHeadOffset())));
        }
        clock.sleepUntil(connectionMicros);
        return () -> prepared.forEach(CheckedConsumer::start);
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

    /** Returns a number that rises whenever any consumer advances. */
    public long sumProcessedOffsets() {
        return consumers.stream()
                .mapToLong(checked -> checked.getConsumer().getProcessedOffset())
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
                .filter(checked -> checked.getConsumer().getCompletion().isCompletedExceptionally())
                .map(checked -> "Consumer " + checked.specification.name() + " stopped: "
                        + checked.getConsumer().getCompletion().exceptionNow())
                .toList();
    }

    /** Returns whether another process has a partition of one of the subscriptions. */
    public boolean sharesSubscriptions() {
        return consumers.stream().anyMatch(checked -> checked.specification.shared());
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
        for (ConsumerThread thread : threads) {
            thread.client().close();
            thread.scheduler().close();
        }
        Runtime.getRuntime().removeShutdownHook(cleanupHook);
        deleteSubscriptions();
    }

    private List<ConsumerThread> addThreads(String site, int maxCount) {
        // With a multiple of the gateways' number, each thread reads one gateway, which then wakes fewer threads.
        int gatewayCount = cluster.getGatewayUrls(site, null).size();
        return Stream.generate(() -> addThread(site))
                .limit(maxCount < gatewayCount ? maxCount : maxCount - maxCount % gatewayCount)
                .toList();
    }

    private ConsumerThread addThread(String site) {
        EventLoopScheduler scheduler = ClientSchedulers.startScheduler(
                "consumers-" + threads.size(), ClientPacing.selectForPlan(plan).consumerCycleMicros());
        threads.add(new ConsumerThread(
                scheduler,
                cluster.configureClient(scheduler, plan.workload().retries(), site)
                        .build(),
                new DeliveryStatistics()));
        return threads.getLast();
    }

    private void deleteSubscriptions() {
        if (!cluster.isLocal()) {
            runConcurrently(subscriptions.listOwnedSubscriptions(), subscriptions::deleteWhenUnused);
        }
    }

    private CheckedConsumer addConsumer(StreamSpecification specification, long afterOffset) {
        int index = consumers.size();
        String site = specification.site();
        int indexInSite = consumerCountsBySite.merge(site, 1, Integer::sum) - 1;
        // Otherwise the unfiltered consumers of every partition would start at the same gateway.
        int placementIndex = indexInSite
                + (plan.partition().number() - 1)
                        * (int) specifications.stream()
                                .takeWhile(StreamSpecification::canSupplyHistory)
                                .count();
        List<ConsumerThread> pool = Objects.requireNonNull(threadsByPool.get(new Pool(site, specification.live())));
        ConsumerThread thread = index == 0 ? threads.getFirst() : pool.get(indexInSite % pool.size());
        ConsumerGroup group = specification.group();
        Filter filter = specification.filter();
        List<URI> gatewayUrls = cluster.getGatewayUrls(site, group.gateway());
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
                thread.statistics().addConsumer(specification.groupName(), site, specification.live());
        if (group.partitions() > 1) {
            builder.partition(specification.partitionIndex());
        }
        var recorder = specification.createRecorder(checker, afterOffset);
        consumers.add(new CheckedConsumer(specification, recorder, clock, builder, (event, receivedMicros) -> {
            long actionTag = clock.getTagCodec().findTag(event.getBuffer());
            if (group.handler() == null) {
                thread.statistics().recordDelivery(statistics, actionTag, receivedMicros, clock);
            } else {
                thread.scheduler()
                        .execute(
                                () -> thread.statistics().recordDelivery(statistics, actionTag, receivedMicros, clock));
            }
            if (index == 0) {
                observer.recordEvent(event, actionTag, receivedMicros);
            }
        }));
        return consumers.getLast();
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
