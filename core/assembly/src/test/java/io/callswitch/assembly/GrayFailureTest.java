package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.testkit.DelayRange;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedNetwork;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Each fault stays in place. Durations are simulated time, and gateway-1 leads the feed. */
class GrayFailureTest {
    private final StallMeter meter = new StallMeter(1, 6, 1_000);
    private final TestCluster cluster = meter.cluster;
    private final SimulatedNetwork network = cluster.simulation.getNetwork();

    @ParameterizedTest
    @CsvSource({"switch-1,switch-2", "gateway-1,switch-3", "gateway-1,gateway-4", "gateway-4,switch-1"})
    void cutLinkMovesNoLeadership(String firstId, String secondId) {
        long leaderChangeCount = cluster.countLeaderChanges();
        assertBriefStall(() -> network.partition(List.of(firstId), List.of(secondId)), SECOND);
        assertThat(meter.measureStallMicros(network::heal, 2 * SECOND)).isLessThan(50_000);
        assertThat(cluster.countLeaderChanges()).isEqualTo(leaderChangeCount);
    }

    @Test
    void feedMovesToSequencerThatReachesTheOwners() {
        assertBriefStall(() -> network.partition(List.of("gateway-1"), cluster.switchIds), SECOND);
        assertThat(cluster.getOwnerId(Groups.FEED)).isNotEqualTo("gateway-1");
    }

    @ParameterizedTest
    @CsvSource({"switch-2,80000", "switch-2,300000", "gateway-1,80000", "gateway-1,300000", "gateway-2,300000"})
    void workLeavesNodeWithSlowLink(String nodeId, long delayMicros) {
        assertBriefStall(() -> cluster.setSendDelay(nodeId, delayMicros), 3 * SECOND / 2);
        assertThat(cluster.readStatus().warnings()).singleElement().asString().startsWith(nodeId + " is much slower");
    }

    @ParameterizedTest
    @ValueSource(strings = {"switch-2", "gateway-1"})
    void peersReplaceLeaderWhoseQueueGrowsTooFastForHandoff(String nodeId) {
        assertBriefStall(
                () -> {
                    for (long elapsedMicros = 0; elapsedMicros < 2 * SECOND; elapsedMicros += 10_000) {
                        long delayMicros = 3 * elapsedMicros;
                        cluster.simulation.schedule(elapsedMicros, () -> cluster.setSendDelay(nodeId, delayMicros));
                    }
                },
                3 * SECOND / 2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"switch-2", "gateway-1"})
    void workLeavesNodeWithSlowDisk(String nodeId) {
        var delay = new DelayRange(80_000, 90_000);
        assertBriefStall(() -> cluster.simulation.getMachine(nodeId).setWorkerDelay(delay), SECOND);
        assertThat(cluster.getNode(nodeId).getReplication().getLogs()).noneMatch(log -> log.isLeader());
    }

    @Test
    void suddenDelayOfOneLinkIsBypassedWithNoDegradedNode() {
        LinkConditions slow = LinkConditions.createDefault().withDelay(450_000, 450_000);
        assertBriefStall(() -> network.setConditions("gateway-1", "gateway-2", slow), SECOND);

        new TestTraffic(cluster).createCall();
        cluster.simulation.runFor(50_000);

        assertThat(cluster.getNode("gateway-2").getFeed().getEndOffset())
                .isEqualTo(cluster.getNode("gateway-1").getFeed().getEndOffset());
        assertThat(cluster.readStatus().warnings()).noneMatch(warning -> warning.contains("is much slower"));
    }

    @Test
    void gatewayIsDegradedIfOnlyItsCopyOfTheFeedIsLate() {
        // In one step, the delay would count as a cut.
        for (long delayMicros = 0; delayMicros < SECOND; delayMicros += 40_000) {
            LinkConditions slow = LinkConditions.createDefault().withDelay(delayMicros, delayMicros);
            cluster.simulation.schedule(2 * delayMicros, () -> network.setConditions("gateway-1", "gateway-2", slow));
        }
        meter.measureStallMicros(() -> {}, 3 * SECOND);
        assertThat(cluster.readStatus().warnings()).singleElement().asString().startsWith("gateway-2 ");
    }

    @Test
    void starvedNodeIsSlowBesideBusyNodesUntilItsHostRecovers() {
        cluster.switchIds.forEach(
                nodeId -> cluster.simulation.getMachine(nodeId).setSaturated(true));
        var machine = cluster.simulation.getMachine("switch-2");
        meter.measureStallMicros(() -> machine.setWorkerDelay(new DelayRange(80_000, 100_000)), 5 * SECOND);
        assertThat(cluster.readStatus().warnings()).isEmpty();

        meter.measureStallMicros(() -> machine.setStealFraction(0.6), 5 * SECOND);
        assertThat(cluster.readStatus().warnings()).singleElement().asString().contains("its host withheld");

        cluster.switchIds.forEach(
                nodeId -> cluster.simulation.getMachine(nodeId).setSaturated(false));
        meter.measureStallMicros(() -> machine.setWorkerDelay(new DelayRange(100, 200)), 25 * SECOND);
        assertThat(cluster.readStatus().warnings()).singleElement().asString().startsWith("switch-2 recently was");

        meter.measureStallMicros(() -> machine.setStealFraction(0), 10 * SECOND);
        assertThat(cluster.readStatus().warnings()).isEmpty();
    }

    @Test
    void streamsLeaveGatewayIfOnlyItsLinkToTheConsumersIsSlow() {
        List<TestStream> slowStreams = new ArrayList<>();
        for (String gatewayId : cluster.gatewayIds) {
            for (int index = 0; index < 5; index++) {
                var source = new StreamRequest.Ephemeral("application-" + index, Filter.getDefaultInstance(), false);
                TestStream stream = TestStream.openStream(cluster, gatewayId, source, OptionalLong.empty());
                if (gatewayId.equals("gateway-2")) {
                    slowStreams.add(stream);
                }
            }
        }
        meter.measureStallMicros(() -> {}, 2 * SECOND);
        meter.measureStallMicros(() -> slowStreams.forEach(stream -> stream.writable = false), 3 * SECOND);
        assertThat(slowStreams).allMatch(stream -> !stream.events.isEmpty());
        assertThat(slowStreams)
                .filteredOn(stream -> stream.errors.contains(ErrorCode.UNAVAILABLE))
                .hasSizeGreaterThan(2);
    }

    private void assertBriefStall(Runnable fault, long maxStallMicros) {
        assertThat(meter.measureStallMicros(fault, 3 * SECOND)).isLessThan(maxStallMicros);
        assertThat(meter.measureStallMicros(() -> {}, 2 * SECOND)).isLessThan(50_000);
    }
}
