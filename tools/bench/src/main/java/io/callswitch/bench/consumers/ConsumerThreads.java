package io.callswitch.bench.consumers;

import io.callswitch.bench.cluster.TargetCluster;
import io.callswitch.bench.cluster.TenantClients;
import io.callswitch.bench.traffic.ClientPacing;
import io.callswitch.bench.traffic.TrafficPlan;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.launcher.ClientSchedulers;
import io.callswitch.transport.EventLoopScheduler;
import java.net.URI;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.stream.Stream;

/**
 * The threads of a process's consumers, and the thread and gateway of each stream. The stream from which the feed is counted has the
 * first thread to itself. Groups that are not live have separate threads, so that their backlogs delay the live ones only inside the cluster.
 */
final class ConsumerThreads implements AutoCloseable {
    private final TargetCluster cluster;
    private final TrafficPlan plan;
    private final List<ConsumerThread> threads = new ArrayList<>();
    private final Map<Pool, List<ConsumerThread>> threadsByPool = new HashMap<>();
    private final IdentityHashMap<StreamSpecification, Placement> placements = new IdentityHashMap<>();

    record ConsumerThread(EventLoopScheduler scheduler, TenantClients clients, DeliveryStatistics statistics) {}

    record Placement(ConsumerThread thread, URI gatewayUrl, StreamTransport transport) {}

    /** The threads of a site's live groups, or of its other groups. */
    private record Pool(String site, boolean live) {}

    /** The first of {@code streams} supply the history. */
    ConsumerThreads(TargetCluster cluster, TrafficPlan plan, List<StreamSpecification> streams, int threadCount) {
        this.cluster = cluster;
        this.plan = plan;
        addThread(
                streams.isEmpty()
                        ? plan.listOwnSites().getFirst()
                        : streams.getFirst().site());
        int siteThreadCount = Math.max(1, threadCount / plan.listOwnSites().size());
        // Otherwise the unfiltered consumers of every partition would start at the same gateway.
        int firstPlacementIndex = (plan.partition().number() - 1)
                * (int) streams.stream()
                        .takeWhile(StreamSpecification::canSupplyHistory)
                        .count();
        Map<String, Integer> countsBySite = new HashMap<>();
        for (StreamSpecification stream : streams) {
            List<ConsumerThread> pool = threadsByPool.computeIfAbsent(
                    new Pool(stream.site(), stream.live()), _ -> addThreads(stream.site(), siteThreadCount));
            int indexInSite = countsBySite.merge(stream.site(), 1, Integer::sum) - 1;
            int placementIndex = firstPlacementIndex + indexInSite;
            List<URI> gatewayUrls =
                    cluster.getGatewayUrls(stream.site(), stream.group().gateway());
            List<StreamTransport> transports = stream.group().transports();
            placements.put(
                    stream,
                    new Placement(
                            placements.isEmpty() ? threads.getFirst() : pool.get(indexInSite % pool.size()),
                            gatewayUrls.get(placementIndex % gatewayUrls.size()),
                            transports.get(placementIndex / gatewayUrls.size() % transports.size())));
        }
    }

    Placement getPlacement(StreamSpecification stream) {
        return Objects.requireNonNull(placements.get(stream));
    }

    EventLoopScheduler getHistoryScheduler() {
        return threads.getFirst().scheduler();
    }

    /** Runs {@code task} on each thread in turn. */
    void visitStatistics(Consumer<DeliveryStatistics> task) {
        threads.forEach(thread -> thread.scheduler().runAndWait(() -> task.accept(thread.statistics())));
    }

    @Override
    public void close() {
        for (ConsumerThread thread : threads) {
            thread.clients().close();
            thread.scheduler().close();
        }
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
                new TenantClients(
                        plan.workload(),
                        () -> cluster.configureClient(scheduler, plan.workload().retries(), site)),
                new DeliveryStatistics()));
        return threads.getLast();
    }
}
