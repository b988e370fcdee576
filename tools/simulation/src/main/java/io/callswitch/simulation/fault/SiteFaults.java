package io.callswitch.simulation.fault;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import io.callswitch.testkit.SimulatedSites;
import io.callswitch.testkit.SiteLink;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;

/** Faults of one site and of its links. None of them affects a link between two other sites. */
final class SiteFaults {
    private static final long MIN_FLAP_MICROS = 20_000;
    private static final List<Long> MAX_FLAP_MICROS = List.of(SECOND_MICROS / 5, SECOND_MICROS, 3 * SECOND_MICROS);
    private static final long MIN_BYTES_PER_SECOND = 5_000;
    private static final long MAX_BYTES_PER_SECOND = 200_000;

    /** A fault that has begun. */
    private record Fault(String description, Runnable repair) {}

    private record NamedLinks(String name, List<SiteLink> links) {}

    private final SimulatedCluster cluster;
    private final ActiveFaults faults;
    private final SimulatedSites sites;
    private final RandomGenerator random;

    SiteFaults(SimulatedCluster cluster, ActiveFaults faults) {
        this.cluster = cluster;
        this.faults = faults;
        this.sites = cluster.getSites();
        this.random = cluster.getRandom();
    }

    /** Starts a fault of {@code site} that ends after a random time. */
    void injectFault(FaultType type, String site) {
        Fault fault = startFault(type, site);
        faults.addFault(fault.description(), fault.repair());
    }

    /** Starts a fault of {@code site} that lasts until all faults are repaired. */
    void injectLastingFault(String site) {
        Fault fault = startFault(cluster.pickRandom(FaultType.getSiteTypes()), site);
        faults.addLastingFault("lasting " + fault.description(), fault.repair());
    }

    private Fault startFault(FaultType type, String site) {
        return switch (type) {
            case SITE_KILL -> killSite(site);
            case SITE_PARTITION -> cutLinks(drawLinks(site, /* outbound= */ true, /* inbound= */ true));
            case SITE_ONE_WAY_CUT -> {
                boolean outbound = random.nextBoolean();
                yield cutLinks(drawLinks(site, outbound, !outbound));
            }
            case SITE_FLAPPING -> flapLinks(drawLinks(site));
            case SITE_LOW_BANDWIDTH -> limitBandwidth(drawLinks(site));
            default -> throw new IllegalArgumentException("type " + type + " is not a fault of a site");
        };
    }

    private Fault killSite(String site) {
        var restarts = new ArrayList<Runnable>();
        boolean losesPower = random.nextBoolean();
        for (SimulatedNode node : cluster.getNodes(site)) {
            restarts.add(faults.keepDown(node));
            if (losesPower) {
                node.getMachine().losePower();
            } else {
                node.getMachine().crash();
            }
        }
        return new Fault(
                (losesPower ? "power loss" : "crash") + " of site " + site, () -> restarts.forEach(Runnable::run));
    }

    private static Fault cutLinks(NamedLinks target) {
        target.links().forEach(SiteLink::cut);
        return new Fault("cut of " + target.name(), () -> target.links().forEach(SiteLink::restore));
    }

    private Fault flapLinks(NamedLinks target) {
        var flapping = new Flapping(target.links(), cluster.pickRandom(MAX_FLAP_MICROS));
        flapping.toggleLinks();
        return new Fault("flapping of %s within %d us".formatted(target.name(), flapping.maxMicros), flapping::stop);
    }

    private Fault limitBandwidth(NamedLinks target) {
        long bytesPerSecond = random.nextLong(MIN_BYTES_PER_SECOND, MAX_BYTES_PER_SECOND);
        target.links().forEach(link -> link.setBytesPerSecond(bytesPerSecond));
        return new Fault(
                "limit of %d bytes/s on %s".formatted(bytesPerSecond, target.name()),
                () -> target.links().forEach(link -> link.setBytesPerSecond(SiteLink.UNLIMITED_BYTES_PER_SECOND)));
    }

    private NamedLinks drawLinks(String site) {
        int directions = random.nextInt(4);
        return drawLinks(site, /* outbound= */ directions != 0, /* inbound= */ directions != 1);
    }

    /** Returns the links of {@code site} with all other sites, or with one of them. */
    private NamedLinks drawLinks(String site, boolean outbound, boolean inbound) {
        List<String> otherSites = cluster.getOtherSites(site);
        List<String> peerSites = random.nextInt(3) == 0 ? List.of(cluster.pickRandom(otherSites)) : otherSites;
        var links = new ArrayList<SiteLink>();
        for (String peerSite : peerSites) {
            if (outbound) {
                links.add(sites.getLink(site, peerSite));
            }
            if (inbound) {
                links.add(sites.getLink(peerSite, site));
            }
        }
        return new NamedLinks("%s %s-%s %s".formatted(site, inbound ? "<" : "", outbound ? ">" : "", peerSites), links);
    }

    /** Cuts and restores {@code links} in turn, each time for up to {@code maxMicros}. */
    private final class Flapping {
        private final List<SiteLink> links;
        private final long maxMicros;
        private boolean cut;
        private boolean stopped;

        Flapping(List<SiteLink> links, long maxMicros) {
            this.links = links;
            this.maxMicros = maxMicros;
        }

        void toggleLinks() {
            if (!stopped) {
                cut = !cut;
                links.forEach(cut ? SiteLink::cut : SiteLink::restore);
                cluster.getSimulation().schedule(random.nextLong(MIN_FLAP_MICROS, maxMicros), this::toggleLinks);
            }
        }

        void stop() {
            stopped = true;
            if (cut) {
                links.forEach(SiteLink::restore);
            }
        }
    }
}
