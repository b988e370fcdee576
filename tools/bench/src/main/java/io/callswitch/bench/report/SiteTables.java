package io.callswitch.bench.report;

import io.callswitch.bench.report.BenchResult.SiteLinkResult;
import io.callswitch.bench.report.BenchResult.SiteResult;
import java.util.Formatter;
import java.util.List;

/** Formats the figures of a run with sites for {@link TextReport}. */
final class SiteTables {
    private SiteTables() {}

    static void formatSites(Formatter text, BenchResult result) {
        if (result.getSites().isEmpty()) {
            return;
        }
        text.format(
                "%n%-26s%10s%10s%15s%15s%10s%n",
                "Worst group by site, ms", "p50", "p99", "transfer p50", "transfer p99", "stall");
        for (SiteResult site : result.getSites()) {
            text.format(
                    "  %-24s%10.1f%10.1f%15.1f%15.1f%10.1f%n",
                    site.name(),
                    site.latencyMs().p50(),
                    site.latencyMs().p99(),
                    site.transferLatencyMs().p50(),
                    site.transferLatencyMs().p99(),
                    site.stallMs());
        }
        formatLinks(text, result.siteLinks());
        formatFaults(text, result.faults());
    }

    private static void formatLinks(Formatter text, List<SiteLinkResult> links) {
        if (!links.isEmpty()) {
            text.format(
                    "%n%-26s%18s%10s%15s%15s%n",
                    "Links between sites", "round trip p50", "p99", "servers' MB/s", "bytes/event");
        }
        for (SiteLinkResult link : links) {
            text.format(
                    "  %-24s%18.2f%10.2f%15.1f%,15.0f%n",
                    String.join(" - ", link.sites()),
                    link.roundTripMs().p50(),
                    link.roundTripMs().p99(),
                    link.serverBytesPerSecond() / 1e6,
                    link.serverBytesPerEvent());
        }
    }

    private static void formatFaults(Formatter text, List<FaultResult> faults) {
        if (!faults.isEmpty()) {
            text.format(
                    "%nFaults by the consumers' site: stall at the onset / p99 (3 s+) / stall at the return, in ms%n");
        }
        for (FaultResult fault : faults) {
            text.format("  %-36s", fault.type() + " " + fault.target());
            fault.sites()
                    .forEach(site -> text.format(
                            "  %s %5.0f /%5s /%5.0f",
                            site.name(),
                            site.onsetStallMs(),
                            FaultTables.formatOptional("%.0f", site.sustainedP99Ms()),
                            site.returnStallMs()));
            text.format("%n");
        }
    }
}
