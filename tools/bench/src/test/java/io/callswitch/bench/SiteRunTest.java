package io.callswitch.bench;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.bench.report.BenchResult;
import io.callswitch.bench.report.TextReport;
import io.callswitch.launcher.ClusterPlan;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Real processes in three sites. Every asserted time is a lower bound that the links' delays force. */
class SiteRunTest {
    private static final List<String> SITES = List.of("east", "central", "west");
    private static final String WORKLOAD = """
            extends: three-sites
            fill_seconds: 2
            warm_up_seconds: 1
            consumers: {unfiltered: {count: 3}, by_queue: {count: 6}, by_agent: {count: 0}, by_type: {count: 0}}
            faults:
              - {type: kill_site, target: east, seconds: 2}
              - {type: cut_site, target: central, direction: outbound, seconds: 2}
              - {type: flap_site, target: west, other_site: east, interval_seconds: 0.5, seconds: 2}
              - {type: slow_site, target: west, delay_ms: 400, seconds: 2}
              - {type: drain_site, target: central}
            """;

    @TempDir(cleanup = CleanupMode.ON_SUCCESS)
    Path directory;

    @Test
    void keepsPromisesThroughFaultsOfSitesAndReportsEachSite() throws IOException {
        BenchResult result = runWorkload();

        assertThat(result.passed()).as(TextReport.formatResult(result)).isTrue();
        assertThat(result.checked().unverified()).isZero();
        assertThat(result.crossNodeTransfersPerSecond()).isPositive();
        assertThat(result.consumerGroups())
                .hasSize(6)
                .allMatch(group -> group.name().endsWith("@" + group.site()));
        assertThat(result.getSites()).extracting(BenchResult.SiteResult::name).isEqualTo(SITES);
        // An event is committed in two sites, which are at least 15 ms apart.
        assertThat(result.getSites()).allMatch(site -> site.latencyMs().p50() >= 15);
        assertThat(result.siteLinks()).zipSatisfy(List.of(30, 70, 45), (link, roundTripMs) -> {
            assertThat(link.roundTripMs().p50()).isGreaterThanOrEqualTo(roundTripMs);
            assertThat(link.serverBytesPerEvent()).isPositive();
        });
        assertThat(result.faults()).hasSize(5).allMatch(fault -> fault.sites().size() == SITES.size());
        assertThat(result.faults().getFirst().electionCount()).isPositive();
        assertThat(result.faults().get(3).sites().getLast().onsetStallMs()).isGreaterThanOrEqualTo(400);
    }

    private BenchResult runWorkload() throws IOException {
        Path workload = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
        try (PortRange ports = PortRange.reservePorts()) {
            ClusterPlan plan =
                    ClusterPlan.createLocal(3, 3, ports.getBasePort(), SITES).withShardCount(12);
            var target = new BenchOptions.NewCluster(plan, directory, List.of("-XX:TieredStopAtLevel=1"));
            return Bench.runWorkload(
                    new BenchOptions(workload.toString(), target, 0.01, 1.0, 1, 1, true, null), new BenchListener() {});
        }
    }
}
