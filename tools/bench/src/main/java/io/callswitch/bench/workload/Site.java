package io.callswitch.bench.workload;

import static io.callswitch.config.InvalidKeyException.checkKey;
import static io.callswitch.config.InvalidKeyException.checkPresent;

import io.callswitch.launcher.LaunchException;
import io.callswitch.launcher.SiteDistance;
import io.callswitch.launcher.SiteNetwork;
import io.callswitch.protocol.Sites;
import java.util.List;

/**
 * One site of a workload.
 *
 * @param trafficShare the fraction of the sessions that start here; a site with none has no consumers either
 * @param votingOnly whether its nodes never lead, in a cluster that the run starts
 */
public record Site(String name, double trafficShare, boolean votingOnly) {
    /** The name of the only site of a workload without sites. */
    public static final String UNNAMED = "";

    private static final double MAX_SHARE_ERROR = 0.011;

    public Site {
        checkPresent(name, "name");
        checkKey(
                name.matches(Sites.NAME_PATTERN) && !name.equals(Fault.EACH_SITE),
                "name",
                "must be %s, other than %s, but is \"%s\"".formatted(Sites.NAME_RULE, Fault.EACH_SITE, name));
        checkKey(
                0 <= trafficShare && trafficShare <= 1, "traffic_share", "must be from 0 to 1, but is " + trafficShare);
    }

    /** Checks the keys of a workload that name sites. */
    static void checkSites(List<Site> sites, List<SiteDistance> links, List<Fault> faults) {
        List<String> names = sites.stream().map(Site::name).toList();
        checkKey(
                names.size() != 1 && names.stream().distinct().count() == names.size(),
                "sites",
                "needs at least two sites, each with its own name, but has " + names);
        double totalShare = sites.stream().mapToDouble(Site::trafficShare).sum();
        checkKey(
                sites.isEmpty() || Math.abs(totalShare - 1) <= MAX_SHARE_ERROR,
                "sites",
                "the values of traffic_share must add up to 1, but add up to " + (float) totalShare);
        try {
            var _ = new SiteNetwork.Layout(names, links);
        } catch (LaunchException exception) {
            checkKey(false, "site_links", String.valueOf(exception.getMessage()));
        }
        for (Fault fault : faults) {
            for (String name : fault.listSiteNames()) {
                checkKey(
                        names.contains(name) || (name.equals(Fault.EACH_SITE) && !names.isEmpty()),
                        "faults",
                        "names the site " + name + ", but the sites are " + names);
            }
        }
    }
}
