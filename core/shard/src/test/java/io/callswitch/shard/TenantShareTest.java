package io.callswitch.shard;

import static io.callswitch.shard.RequestFlow.runFlows;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.testkit.LinkConditions;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The tenants' shares of an overloaded cluster. */
class TenantShareTest extends TenantFixture {
    @Test
    void sharesOverloadBetweenTenantsHoweverManyApplicationsTheyHave() {
        setLimits(TenantRecord.newBuilder());
        TestCluster.SWITCH_IDS.forEach(
                id -> cluster.getNode(id).setSetting(ClusterSetting.MAX_NEW_CALLS_PER_SECOND, 1000));
        RequestFlow other = createCalls(OTHER, 300);
        List<RequestFlow> floods = IntStream.range(0, 10)
                .mapToObj(index -> createCalls(ACME + index, 400))
                .toList();

        runFlows(4, Stream.concat(Stream.of(other), floods.stream()).toArray(RequestFlow[]::new));

        assertThat(other.refusals).isEmpty();
        assertThat(floods).allSatisfy(flood -> assertThat(flood.results).hasSizeBetween(200, 400));
    }

    @Test
    void keepsTheBaselineOfLargeTenantWhileCommitsAreLate() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 600));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(30_000, 30_000));
        RequestFlow other = createCalls(OTHER, 600);
        RequestFlow flood = createCalls(ACME, 4000);

        runFlows(3, other, flood);

        assertThat(flood.refusals).hasSizeGreaterThan(9000);
        assertThat(other.refusals).isEmpty();
        assertThat(other.latencyMicros.getMax()).isLessThan(200_000);
    }

    @Test
    void admitsBurstOfSmallTenantDuringSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        RequestFlow flood = createCalls(ACME, 1000);
        runFlows(2, createCalls(ACME, 100), createCalls(OTHER, 10));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(30_000, 30_000));
        runFlows(0.6, flood);

        RequestFlow burst = createCalls(OTHER, 2000);
        burst.sendRequests();
        runFlows(1, flood);

        assertThat(flood.refusals).isNotEmpty();
        assertThat(burst.results).hasSize(20);
    }

    @Test
    void keepsTheFloorOfTenantWhoseQueueFillsDuringSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(6000, 6000));
        RequestFlow flood = createCalls(ACME, 4000);
        runFlows(1, flood, createCalls(OTHER, 500));
        runFlows(0.02, flood, createCalls(OTHER, 25_000));
        runFlows(1, flood, createCalls(OTHER, 500));

        RequestFlow other = createCalls(OTHER, 500);
        runFlows(2, flood, other);

        assertThat(flood.refusals).hasSizeGreaterThan(10_000);
        assertThat(other.refusals).isEmpty();
        assertThat(other.results).hasSizeGreaterThan(950);
    }

    @Test
    void refusesSurgeWithinQuarterOfSecondOnMachinesWithNoIdleCpu() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> {
            cluster.getMachine(id).setSaturated(true);
            cluster.getMachine(id).setLacksCpus(true);
        });
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(12_000, 12_000));
        RequestFlow other = createCalls(OTHER, 500);
        runFlows(0.3, other);
        RequestFlow flood = createCalls(ACME, 20_000);

        runFlows(0.25, flood, other);
        assertThat(flood.refusals).hasSizeGreaterThan(2500);

        runFlows(1, flood, other);
        assertThat(other.refusals).isEmpty();
    }

    @Test
    void keepsTheFloorOfTenantWhoseQueueFillsJustBeforeSurgeOfAnother() {
        setLimits(TenantRecord.newBuilder());
        runFlows(20, createCalls(OTHER, 500));
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).setSaturated(true));
        cluster.network.setConditions(LinkConditions.createDefault().withDelay(12_000, 12_000));
        runFlows(0.3, createCalls(OTHER, 500));
        RequestFlow burst = createCalls(OTHER, 25_000);
        runFlows(0.02, burst);
        RequestFlow flood = createCalls(ACME, 20_000);
        RequestFlow other = createCalls(OTHER, 500);

        runFlows(2, flood, other);

        assertThat(flood.refusals).hasSizeGreaterThan(30_000);
        assertThat(other.refusals).isEmpty();
    }
}
