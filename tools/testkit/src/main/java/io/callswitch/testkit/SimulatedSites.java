package io.callswitch.testkit;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * The site of each machine, and the links between sites. A message between two sites passes their {@link SiteLink} in
 * addition to the link between its machines. A machine without a site is local to every site.
 */
public final class SimulatedSites {
    private record Direction(String senderSite, String receiverSite) {}

    private final Simulation simulation;
    private final Set<String> names = new LinkedHashSet<>();
    private final Map<String, String> sitesByMachineId = new HashMap<>();
    private final Map<Direction, SiteLink> links = new HashMap<>();

    SimulatedSites(Simulation simulation) {
        this.simulation = simulation;
    }

    /** Returns the sites in the order of their first use. */
    public List<String> getNames() {
        return List.copyOf(names);
    }

    /** Assigns machines, which need not exist yet, to {@code site}. */
    public void assignMachines(String site, String... machineIds) {
        names.add(site);
        for (String machineId : machineIds) {
            sitesByMachineId.put(machineId, site);
        }
        simulation.getNetwork().updateSiteLinks();
    }

    /** Returns the empty string for a machine without a site. */
    public String getSite(String machineId) {
        return sitesByMachineId.getOrDefault(machineId, "");
    }

    /** Delays each direction by half of {@code roundTripMicros}. */
    public void setRoundTrip(String firstSite, String secondSite, long roundTripMicros) {
        names.addAll(List.of(firstSite, secondSite));
        getLink(firstSite, secondSite).setDelayMicros(roundTripMicros / 2);
        getLink(secondSite, firstSite).setDelayMicros(roundTripMicros / 2);
    }

    public SiteLink getLink(String senderSite, String receiverSite) {
        if (senderSite.equals(receiverSite) || !names.contains(senderSite) || !names.contains(receiverSite)) {
            throw new IllegalArgumentException(
                    "expected two different sites of %s, got %s and %s".formatted(names, senderSite, receiverSite));
        }
        return links.computeIfAbsent(new Direction(senderSite, receiverSite), _ -> new SiteLink(simulation));
    }

    /** Returns both directions between {@code site} and each other site. */
    public List<SiteLink> getLinks(String site) {
        var siteLinks = new ArrayList<SiteLink>();
        for (String otherSite : names) {
            if (!otherSite.equals(site)) {
                siteLinks.add(getLink(site, otherSite));
                siteLinks.add(getLink(otherSite, site));
            }
        }
        return siteLinks;
    }

    /** Returns null if the sites are equal, or if one of them is the empty string. */
    public @Nullable SiteLink findLink(String senderSite, String receiverSite) {
        return senderSite.isEmpty() || receiverSite.isEmpty() || senderSite.equals(receiverSite)
                ? null
                : getLink(senderSite, receiverSite);
    }
}
