package io.callswitch.cli.cluster;

import io.callswitch.cli.support.CommandException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/** Parses the values of {@code --site NAME=HOST,...}. */
final class SiteOptions {
    private SiteOptions() {}

    /** Returns the site of each host, in the order of {@code values}. A site may be repeated, to add more hosts. */
    static Map<String, String> parseSites(List<String> values) {
        Map<String, String> sitesByHost = new LinkedHashMap<>();
        for (String value : values) {
            int separatorIndex = value.indexOf('=');
            String site = value.substring(0, Math.max(0, separatorIndex)).strip();
            List<String> hosts =
                    new ArrayList<>(List.of(value.substring(separatorIndex + 1).split(",", -1)));
            hosts.replaceAll(String::strip);
            if (site.isEmpty() || hosts.stream().anyMatch(host -> host.isEmpty() || host.contains("="))) {
                throw new CommandException(
                        "--site must be NAME=HOST,..., once for each site, but is \"" + value + "\".");
            }
            for (String host : hosts) {
                String previousSite = sitesByHost.put(host, site);
                if (previousSite != null && !previousSite.equals(site)) {
                    throw new CommandException("--site puts %s in both %s and %s.".formatted(host, previousSite, site));
                }
            }
        }
        return sitesByHost;
    }
}
