package io.callswitch.bench.cluster;

import io.callswitch.bench.measurement.Latency;
import io.callswitch.launcher.SiteNetwork;
import java.util.ArrayList;
import java.util.List;

/** Observes the link between each two sites of a cluster that this process has started. */
public final class SiteLinkMonitor implements AutoCloseable {
    /** {@code serverBytes} is the sum of both directions. */
    public record Usage(List<String> sites, Latency roundTripMs, long serverBytes) {}

    private record Link(SiteNetwork network, String firstSite, String secondSite) {
        long getServerBytes() {
            return network.getServerBytes(firstSite, secondSite) + network.getServerBytes(secondSite, firstSite);
        }
    }

    private record MonitoredLink(Link link, long startBytes, RoundTripProbe probe) {}

    private final TargetCluster cluster;
    private final List<MonitoredLink> links = new ArrayList<>();

    public SiteLinkMonitor(TargetCluster cluster) {
        this.cluster = cluster;
    }

    public void startCounting() {
        List<String> names = cluster.isLocal() ? cluster.getSites().getNames() : List.of();
        for (int first = 0; first < names.size(); first++) {
            for (String secondSite : names.subList(first + 1, names.size())) {
                var link = new Link(cluster.getLocalCluster().getSiteNetwork(), names.get(first), secondSite);
                links.add(new MonitoredLink(
                        link, link.getServerBytes(), new RoundTripProbe(link.network(), link.firstSite(), secondSite)));
            }
        }
    }

    public List<Usage> collectUsage() {
        return links.stream()
                .map(monitored -> new Usage(
                        List.of(monitored.link().firstSite(), monitored.link().secondSite()),
                        monitored.probe().getRoundTrips(),
                        monitored.link().getServerBytes() - monitored.startBytes()))
                .toList();
    }

    @Override
    public void close() {
        links.forEach(monitored -> monitored.probe().close());
    }
}
