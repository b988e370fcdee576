package io.callswitch.bench;

import io.callswitch.bench.cluster.RunTenants;
import io.callswitch.bench.cluster.ServerMetrics;
import io.callswitch.bench.cluster.SiteLinkMonitor;
import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.consumers.ConsumerFleet;
import io.callswitch.bench.consumers.DeliveryStatistics;
import io.callswitch.bench.consumers.FeedCounts;
import io.callswitch.bench.measurement.CpuTimes;
import io.callswitch.bench.measurement.LatencyTimeline;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.FeedCoverage;
import io.callswitch.bench.report.Measurements;
import io.callswitch.bench.traffic.ActionStatistics;
import io.callswitch.bench.traffic.Traffic;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.bench.workload.Fault;
import io.callswitch.bench.workload.Workload;
import io.callswitch.checker.Checker;
import io.callswitch.checker.Verdict;
import io.callswitch.launcher.CoreReservation;
import io.callswitch.launcher.LaunchException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletionException;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** The stages of one run: fill, warm-up, measurement with faults, and the final check. */
final class BenchRun implements AutoCloseable {
    private static final double POLL_SECONDS = 0.1;
    private static final int PROGRESS_TIMEOUT_SECONDS = 30;
    // Other clients of the cluster could keep events arriving forever.
    private static final int MAX_WAIT_SECONDS = 600;
    private static final int SCRAPE_INTERVAL_SECONDS = 5;
    private static final int SECONDS_AFTER_LAST_FAULT = 3;
    private static final int MAX_PARTITION_SKEW_SECONDS = 2;
    private static final int MAX_OTHER_CALLS_WAIT_SECONDS = 120;
    private static final int COLD_START_SECONDS = 60;

    private final BenchOptions options;
    private final TargetCluster cluster;
    private final Checker checker;
    private final BenchListener listener;
    private final RunClock clock;
    private final TrafficPlan plan;
    private final ConsumerFleet consumers;
    private final Traffic traffic;
    private final ServerMetrics metrics;
    private final FaultInjector injector;
    private final Timeline timeline;
    private final ScheduledExecutorService samplers = Executors.newScheduledThreadPool(3);
    private final FileDescriptors descriptors = new FileDescriptors();
    private final List<String> errors = new ArrayList<>();

    BenchRun(BenchOptions options, Workload workload, TargetCluster cluster, Checker checker, BenchListener listener) {
        this.options = options;
        this.cluster = cluster;
        this.checker = checker;
        this.listener = listener;
        clock = new RunClock(Objects.requireNonNullElseGet(options.startTime(), Instant::now));
        plan = new TrafficPlan(
                workload,
                options.scale(),
                cluster.getSwitchNodeIds().size(),
                Objects.requireNonNullElse(options.durationSeconds(), TrafficPlan.sumPhaseSeconds(workload)),
                options.partition());
        RunTenants.putTenants(cluster.getClient(), workload, options.scale());
        consumers = new ConsumerFleet(cluster, plan, clock, checker, options.threadCount(), options.startTime());
        traffic = new Traffic(cluster, plan, clock, checker, options.threadCount(), options.seed());
        metrics = new ServerMetrics(cluster);
        injector = new FaultInjector(cluster, plan.scale(), traffic, consumers, checker, metrics, clock, listener);
        timeline = new Timeline(clock, consumers, listener);
    }

    BenchResult runStages(List<Fault> faults) {
        if (plan.dividesQueues() && (options.startTime() == null || plan.hasSurge())) {
            throw new LaunchException(
                    "The partitions of a workload with companies need --start-at, and cannot have a surge.");
        }
        listener.onStatus("Connecting the consumers");
        FileDescriptors.checkCapacity(consumers.countPeakStreams(faults), consumers.countApplications(), cluster);
        consumers.connectConsumers();
        clock.sleepUntil(0);
        int firstSecond = RunClock.toSecondIndex(clock.getMicros());
        warmUp();
        Measurements.Interval interval;
        try (CoreReservation _ = reserveCores();
                var siteLinks = new SiteLinkMonitor(cluster)) {
            interval = measureInterval(faults, siteLinks);
        }
        long endMicros = clock.getMicros();
        Verdict verdict = finishHistory();
        errors.addAll(consumers.listFailures());
        errors.addAll(descriptors.listErrors());
        ActionStatistics actions = traffic.collectStatistics();
        DeliveryStatistics deliveries = consumers.collectStatistics();
        LatencyTimeline latencies = deliveries.getLiveTimeline();
        var measurements = new Measurements(
                interval,
                actions,
                deliveries,
                consumers.getFeedCounts(),
                latencies.collectLatencies(firstSecond, firstSecond + COLD_START_SECONDS - 1),
                injector.collectResults(endMicros, deliveries, actions.getCommandTimeline()),
                timeline.collectSeconds(latencies));
        return measurements.createResult(options.workload(), plan, options.seed(), verdict, collectCoverage(), errors);
    }

    private @Nullable FeedCoverage collectCoverage() {
        return plan.dividesQueues()
                ? new FeedCoverage(
                        consumers.readsWholeFeed(),
                        checker.getStartOffset(),
                        checker.getHeadOffset(),
                        checker.getDigests())
                : null;
    }

    @Override
    public void close() {
        samplers.shutdownNow();
        samplers.close();
        traffic.close();
        consumers.close();
    }

    private void warmUp() {
        listener.onStatus("Setting up " + plan.getLiveCallCount() + " calls");
        var _ = samplers.scheduleWithFixedDelay(timeline::sampleSecond, 0, 1, TimeUnit.MILLISECONDS);
        var _ = samplers.scheduleWithFixedDelay(descriptors::sampleUsage, 1, 5, TimeUnit.SECONDS);
        traffic.startFill();
        // A first scrape loads classes in every process, which must not delay a measured action.
        samplers.execute(new ServerMetrics(cluster)::scrapeNodes);
        clock.sleepFor(plan.workload().fillSeconds());
        waitUntil("the initial calls", () -> traffic.getUnfilledCount() == 0);
        listener.onStatus("Warming up");
        long startMicros = clock.getMicros();
        traffic.startArrivals(startMicros);
        clock.sleepUntil(startMicros + RunClock.toMicros(plan.workload().warmUpSeconds()));
    }

    private @Nullable CoreReservation reserveCores() {
        int coreCount = plan.workload().serverCores();
        return coreCount == 0 ? null : cluster.getLocalCluster().reserveCores(coreCount);
    }

    private Measurements.Interval measureInterval(List<Fault> faults, SiteLinkMonitor siteLinks) {
        listener.onStatus("Measuring");
        metrics.scrapeNodes();
        // A merged result has the first partition's figures, so further scrapes would only load the nodes.
        if (options.partition().number() == 1) {
            var _ = samplers.scheduleWithFixedDelay(
                    metrics::scrapeNodes, SCRAPE_INTERVAL_SECONDS, SCRAPE_INTERVAL_SECONDS, TimeUnit.SECONDS);
        }
        var startTimes = CpuTimes.readTimes();
        FeedCounts startCounts = consumers.getFeedCounts();
        siteLinks.startCounting();
        clock.startMeasurement();
        long endMicros = clock.getMicros() + RunClock.toMicros(plan.durationSeconds());
        try {
            if (plan.workload().repeatFaults()) {
                injector.repeatFaults(faults, options.seed(), endMicros);
            } else {
                faults.forEach(injector::runFault);
            }
            clock.sleepFor(faults.isEmpty() ? 0 : SECONDS_AFTER_LAST_FAULT);
            clock.sleepUntil(endMicros);
        } catch (LaunchException | CompletionException failure) {
            errors.add("A fault or its repair failed: " + failure.getMessage());
        }
        FeedCounts endCounts = consumers.getFeedCounts();
        clock.endMeasurement();
        List<SiteLinkMonitor.Usage> siteLinkUsage = siteLinks.collectUsage();
        var endTimes = CpuTimes.readTimes();
        samplers.shutdownNow();
        metrics.scrapeNodes();
        traffic.stopActions();
        return new Measurements.Interval(
                clock.getMeasuredSeconds(),
                startCounts,
                endCounts,
                metrics.getTotalsByNodeId(),
                metrics.getTotalsByRole(),
                siteLinkUsage,
                startTimes,
                endTimes);
    }

    private Verdict finishHistory() {
        listener.onStatus("Ending the calls and checking the history");
        if (waitUntil("the outcome of every action", () -> traffic.getPendingActionCount() == 0)) {
            // The burst of hangups must not reach into another partition's measurement.
            clock.sleepFor(options.partition().count() == 1 ? 0 : MAX_PARTITION_SKEW_SECONDS);
            traffic.hangUpCalls();
            waitUntil("the release of every phone", () -> traffic.getPendingActionCount() + traffic.getLegCount() == 0);
        }
        waitUntil("the events of all confirmed actions", checker::hasAllConfirmedEvents);
        long headOffset = checker.getHeadOffset();
        waitUntil("every consumer to reach offset " + headOffset, () -> checker.hasDeliveredThrough(headOffset));
        try {
            // Other clients may still cause events, and the checker needs each one that a filtered consumer got.
            if (plan.dividesQueues() && consumers.readsWholeFeed()) {
                waitForOtherCalls();
            }
            if (consumers.sharesSubscriptions()) {
                waitForOtherProcesses();
            }
            consumers.stopAllButHistoryConsumer();
            long deliveredOffset = checker.getHighestDeliveredOffset();
            waitUntil(
                    "the history to reach offset " + deliveredOffset, () -> checker.getHeadOffset() >= deliveredOffset);
            consumers.stopConsumers();
        } catch (CompletionException failure) {
            errors.add("Cannot read the subscriptions' cursors: " + failure.getMessage());
        }
        return checker.finish(headOffset);
    }

    /** The other processes' digests are compared with this one's. Other clients' calls may never end, so a timeout is no error. */
    private void waitForOtherCalls() {
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(MAX_OTHER_CALLS_WAIT_SECONDS);
        while (consumers.getFeedCounts().liveCallCount() > 0 && clock.getMicros() < deadlineMicros) {
            clock.sleepFor(POLL_SECONDS);
        }
        waitForOtherProcesses();
    }

    /** Their partitions may wait for this process's acknowledgments for as long as their traffic runs. */
    private void waitForOtherProcesses() {
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(PROGRESS_TIMEOUT_SECONDS);
        long headOffset;
        do {
            headOffset = checker.getHeadOffset();
            clock.sleepFor(MAX_PARTITION_SKEW_SECONDS);
        } while ((checker.getHeadOffset() > headOffset || !checker.hasDeliveredThrough(headOffset))
                && clock.getMicros() < deadlineMicros);
    }

    /** Waits for as long as events keep arriving. Returns false, and records an error, if {@code condition} stays false. */
    private boolean waitUntil(String description, BooleanSupplier condition) {
        long startMicros = clock.getMicros();
        long lastOffsetSum = -1;
        long deadlineMicros = 0;
        while (!condition.getAsBoolean()) {
            long offsetSum = consumers.sumProcessedOffsets();
            if (offsetSum != lastOffsetSum && clock.getMicros() - startMicros < RunClock.toMicros(MAX_WAIT_SECONDS)) {
                lastOffsetSum = offsetSum;
                deadlineMicros = clock.getMicros() + RunClock.toMicros(PROGRESS_TIMEOUT_SECONDS);
            } else if (clock.getMicros() > deadlineMicros) {
                errors.add("Timeout after " + RunClock.toSecondIndex(clock.getMicros() - startMicros)
                        + " s while waiting for " + description);
                return false;
            }
            clock.sleepFor(POLL_SECONDS);
        }
        return true;
    }
}
