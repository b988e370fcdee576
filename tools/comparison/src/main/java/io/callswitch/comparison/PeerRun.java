package io.callswitch.comparison;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.bench.measurement.RunClock;
import io.callswitch.bench.workload.Workload;
import io.callswitch.bench.workload.Workloads;
import io.callswitch.comparison.broker.Broker;
import io.callswitch.comparison.broker.Servers;
import io.callswitch.comparison.load.Arrivals;
import io.callswitch.comparison.load.CheckedReceiver;
import io.callswitch.comparison.load.EventFactory;
import io.callswitch.comparison.load.Publisher;
import io.callswitch.comparison.load.ResourceUsage;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.LaunchException;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.ToLongFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.HdrHistogram.Histogram;

/** The stages of one run against a peer: warm-up, measurement with an optional fault, and the last deliveries. */
final class PeerRun {
    private static final double POLL_SECONDS = 0.25;
    private static final int DRAIN_TIMEOUT_SECONDS = 10;
    private static final int FAULT_DRAIN_TIMEOUT_SECONDS = 60;

    private final RunPlan plan;
    private final Servers servers;
    private final Broker broker;
    private final int siteCount;
    private final RunClock clock = new RunClock();
    private final double eventsPerSecond;
    private final Publisher publisher;
    private final List<CheckedReceiver> receivers;

    PeerRun(RunPlan plan, TrafficShape shape, Servers servers, Broker broker, int siteCount) {
        this.plan = plan;
        this.servers = servers;
        this.broker = broker;
        this.siteCount = siteCount;
        Workload workload = Workloads.loadWorkload(plan.workload());
        eventsPerSecond = workload.phases().getFirst().eventsPerSecond() * plan.scale();
        int keyCount = (int) Math.round(workload.liveCalls() * plan.scale());
        publisher = new Publisher(
                broker, new EventFactory(workload, keyCount, shape.meanEventBytes(), plan.repetition()), clock);
        receivers = Stream.generate(() -> new CheckedReceiver(keyCount, clock))
                .limit(shape.deliveriesPerEvent())
                .toList();
    }

    Measurement measureLoad() {
        for (int index = 0; index < receivers.size(); index++) {
            broker.startConsumer(index, receivers.get(index)::receiveEvent);
        }
        long startMicros = clock.getMicros();
        long measurementStartMicros = startMicros + RunClock.toMicros(plan.warmUpSeconds());
        long endMicros = measurementStartMicros + RunClock.toMicros(plan.durationSeconds());
        var arrivals = new Arrivals(eventsPerSecond, startMicros, endMicros, plan.repetition());
        List<FutureTask<Boolean>> publications = IntStream.range(0, broker.getProducerCount())
                .mapToObj(index -> new FutureTask<>(() -> publisher.publishEvents(arrivals, index), true))
                .toList();
        publications.forEach(Thread.ofPlatform().name("publisher-", 1).daemon()::start);
        try {
            clock.sleepUntil(measurementStartMicros);
            clock.startMeasurement();
            var serverUsage = new ResourceUsage(servers.listHandles());
            var clientUsage = new ResourceUsage(List.of(ProcessHandle.current()));
            if (plan.fault() != LeaderFault.NONE) {
                sampleUntil(serverUsage, measurementStartMicros + RunClock.toMicros(LeaderFault.DELAY_SECONDS));
                injectFault();
            }
            sampleUntil(serverUsage, endMicros);
            clientUsage.takeSample();
            clock.endMeasurement();
            long undeliveredCount = waitForDeliveries(arrivals.streamMicros().count() * receivers.size());
            for (Future<Boolean> publication : publications) {
                if (publication.state() == Future.State.FAILED) {
                    throw new LaunchException(
                            "The publisher failed: " + publication.exceptionNow(), publication.exceptionNow());
                }
            }
            return createMeasurement(arrivals, serverUsage, clientUsage, undeliveredCount);
        } finally {
            publications.forEach(publication -> publication.cancel(true));
        }
    }

    private void sampleUntil(ResourceUsage usage, long endMicros) {
        do {
            clock.sleepUntil(Math.min(endMicros, clock.getMicros() + RunClock.MICROS_PER_SECOND));
            usage.takeSample();
        } while (clock.getMicros() < endMicros);
    }

    private void injectFault() {
        ChildProcess leader = servers.getProcess(broker.findLeaderIndex());
        if (plan.fault() == LeaderFault.KILL) {
            leader.kill();
        } else {
            leader.setPaused(true);
        }
    }

    /** Returns the number of deliveries that did not arrive before the timeout. */
    private long waitForDeliveries(long expectedCount) {
        int timeoutSeconds = plan.fault() == LeaderFault.NONE ? DRAIN_TIMEOUT_SECONDS : FAULT_DRAIN_TIMEOUT_SECONDS;
        long deadlineMicros = clock.getMicros() + RunClock.toMicros(timeoutSeconds);
        while (sumOverReceivers(CheckedReceiver::getDistinctCount) < expectedCount
                && clock.getMicros() < deadlineMicros) {
            clock.sleepFor(POLL_SECONDS);
        }
        return expectedCount - sumOverReceivers(CheckedReceiver::getDistinctCount);
    }

    private Measurement createMeasurement(
            Arrivals arrivals, ResourceUsage serverUsage, ResourceUsage clientUsage, long undeliveredCount) {
        long eventCount = arrivals.streamMicros().filter(clock::isMeasured).count();
        double seconds = clock.getMeasuredSeconds();
        double deliveriesPerSecond = (double) sumOverReceivers(CheckedReceiver::getMeasuredCount) / seconds;
        return new Measurement(
                deliveriesPerSecond / receivers.size(),
                deliveriesPerSecond,
                publisher.getMeanEventBytes(),
                IntStream.range(0, siteCount)
                        .mapToObj(siteIndex -> getSiteLatency(siteIndex, eventCount))
                        .max(Comparator.comparingDouble(Latency::p99))
                        .orElseThrow(),
                publisher.getSchedulingDelay(),
                serverUsage.getCpuSeconds() / seconds,
                serverUsage.getPeakRssMib(),
                clientUsage.getCpuSeconds() / seconds,
                undeliveredCount,
                sumOverReceivers(CheckedReceiver::getViolationCount),
                /* serverProfile= */ null);
    }

    /** The consumers take the sites in turn. */
    private Latency getSiteLatency(int siteIndex, long eventCount) {
        Histogram latencies = Latency.createHistogram();
        long expectedCount = 0;
        for (int index = siteIndex; index < receivers.size(); index += siteCount) {
            receivers.get(index).addLatenciesTo(latencies);
            expectedCount += eventCount;
        }
        return Latency.fromHistogram(Latency.addInfinite(latencies, expectedCount - latencies.getTotalCount()));
    }

    private long sumOverReceivers(ToLongFunction<CheckedReceiver> count) {
        return receivers.stream().mapToLong(count).sum();
    }
}
