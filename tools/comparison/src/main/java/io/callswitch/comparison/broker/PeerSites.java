package io.callswitch.comparison.broker;

import io.callswitch.bench.workload.Site;
import io.callswitch.bench.workload.Workload;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.transport.HostPort;
import java.util.List;

/** The sites of a peer's run, and the delayed links between them. Site {@code i} has server {@code i}. */
public final class PeerSites implements AutoCloseable {
    /** Spreads consecutive keys evenly over [0, 1). */
    private static final double GOLDEN_RATIO = (1 + Math.sqrt(5)) / 2;

    private final List<Site> sites;
    private final SiteNetwork network;

    /** {@code workload} has no sites, or one for each server. */
    public PeerSites(Workload workload, double scale) {
        sites = workload.sites();
        network = new SiteNetwork(workload.createSiteLayout(scale));
    }

    public List<String> getNames() {
        return network.getLayout().names();
    }

    public boolean isEmpty() {
        return sites.isEmpty();
    }

    /** Returns 1 for a run without sites. */
    public int getCount() {
        return Math.max(1, sites.size());
    }

    /** Returns the index of the site that publishes the events of {@code key}, by the sites' shares of the traffic. */
    public int selectPublishingSite(int key) {
        double remainingShare = key * GOLDEN_RATIO % 1;
        int index = 0;
        while (index < sites.size() - 1 && remainingShare >= sites.get(index).trafficShare()) {
            remainingShare -= sites.get(index++).trafficShare();
        }
        return index;
    }

    /** Returns the address at which the site {@code dialerIndex} reaches {@code address} of server {@code serverIndex}. */
    public String connectToServer(int dialerIndex, int serverIndex, String address) {
        return network.connectServers(
                        getNames().get(dialerIndex), getNames().get(serverIndex), HostPort.valueOf(address))
                .toString();
    }

    @Override
    public void close() {
        network.close();
    }
}
