package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.segment.SegmentLog;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Tenants;
import io.callswitch.replication.ReplicationCluster;
import io.callswitch.replication.StateMachine;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedDisk;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

@ParameterizedClass
@ValueSource(ints = {3, 4})
class ReplicaRecoveryTest {
    @Parameter
    int format;

    @Test
    void journalOfAHeldCallIsEmptyAndNotTruncated() {
        var cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.publisher.setStopped(0, true);
        String callId = cluster.script.joinCalls(cluster.script.createCall(1), cluster.script.createCall(0));
        cluster.runUntil(() -> cluster.publisher.isCommitted(1));

        JournalPage page = cluster.awaitValue(
                callback -> cluster.getFeed(cluster.getLeaderId()).readJournal(callId, 0, 10, callback));

        assertThat(page)
                .isEqualTo(new JournalPage(
                        List.of(), /* hasMore= */ false, /* truncated= */ false, List.of(), Tenants.DEFAULT));
    }

    @Test
    void fullHoldbackQueuePausesOnlyTheShardsThatWait() {
        var cluster = new FeedCluster(1, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.publisher.setStopped(0, true);
        for (int count = 0; count < 100; count++) {
            cluster.script.joinCalls(cluster.script.createCall(1), cluster.script.createCall(0));
        }
        cluster.simulation.runFor(1_000_000);
        assertThat(cluster.getMetric(cluster.getLeaderId(), "feed_paused_shards"))
                .isEqualTo(1);

        cluster.getMachine(cluster.getLeaderId()).crash();
        String unrelatedCallId = cluster.script.createCall(2);
        cluster.runUntil(() -> cluster.publisher.isCommitted(2));
        assertThat(CallScript.parseEvent(cluster.appliedEvents.getLast()).getCallId())
                .isEqualTo(unrelatedCallId);

        cluster.publisher.setStopped(0, false);
        cluster.waitUntilApplied();
        cluster.script.assertDelivered(cluster.appliedEvents);
    }

    @Test
    void deposedLeaderNeitherExposesItsSuffixNorAnswersReads() {
        var cluster = new FeedCluster(2, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        String leaderId = cluster.getLeaderId();
        cluster.simulation
                .getNetwork()
                .partition(
                        List.of(leaderId),
                        cluster.nodes.getNodeIds().stream()
                                .filter(nodeId -> !nodeId.equals(leaderId))
                                .toList());
        cluster.script.runRandomActions(cluster.simulation.getRandom(), 50);

        assertThat(cluster.<Long>awaitError(cluster.getFeed(leaderId)::readEndOffset))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.getFeed(leaderId).getEndOffset()).isZero();
        cluster.simulation.getNetwork().heal();
        cluster.waitUntilApplied();
        cluster.assertRetainedEvents(leaderId);
        assertThat(cluster.<Long>awaitValue(cluster.getFeed(leaderId)::readEndOffset))
                .isEqualTo(cluster.script.getEvents().size());
    }

    @Test
    void powerLossAfterCompactionLosesNoEventThatTheStoreHadNotSynced() {
        var cluster = new FeedCluster(8, FeedSettings.createDefault()).activateFormat(format);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.nodes.getNodeIds().forEach(nodeId -> cluster.getMachine(nodeId).losePower());
        cluster.startNodes();

        cluster.nodes.getNodeIds().forEach(cluster::assertRetainedEvents);
        assertThat(cluster.simulation.getCounterTotals()).containsEntry("feed_abandoned_gaps", 0.0);
    }

    @Test
    void refusesCompactionUntilTheEventsOfTheSnapshotAreSynced() {
        var cluster = new FeedCluster(8, FeedSettings.createDefault(), 1, 0).activateFormat(format);
        cluster.publishRandomActions(20);
        StateMachine machine = cluster.getStateMachine("gateway-1");
        SimulatedDisk disk = cluster.getMachine("gateway-1").getDisk();

        disk.setStalled(true);
        var _ = machine.captureSnapshot();
        cluster.simulation.runFor(1_000_000);
        assertThat(machine.canCompactThrough(Long.MAX_VALUE)).isFalse();

        disk.setStalled(false);
        cluster.runUntil(() -> machine.canCompactThrough(Long.MAX_VALUE));
        cluster.getMachine("gateway-1").losePower();

        var segments = new SegmentLog(disk, FeedSettings.createDefault(), /* servesSnapshots= */ false);
        assertThat(segments.getLastOffset()).isEqualTo(cluster.appliedEvents.size());
    }

    @Test
    void voterThatMissesEventsDoesNotCountTowardAMajority() {
        var cluster = new FeedCluster(9, FeedCluster.SMALL_SETTINGS, 3, 0).activateFormat(format);
        cluster.getMachine("gateway-3").crash();
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.nodes.startNodes();
        cluster.runUntil(() -> cluster.getMetric("gateway-3", "feed_missing_events") > 0);
        MessageInterceptor copyBlocker = envelope -> !(envelope.message() instanceof FeedMessage);
        cluster.simulation.getNetwork().addInterceptor(copyBlocker);
        cluster.getMachine("gateway-2").crash();
        int committedCount = cluster.appliedEvents.size();

        cluster.script.createCall(0);
        cluster.simulation.runFor(3_000_000);
        assertThat(cluster.appliedEvents.size()).isEqualTo(committedCount);

        cluster.simulation.getNetwork().removeInterceptor(copyBlocker);
        cluster.waitUntilApplied();
        cluster.assertRetainedEvents("gateway-3");
    }

    @Test
    void voterCopiesEventsFromALeaderThatItsSnapshotDoesNotList() {
        var cluster = new FeedCluster(9, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        var firstLeaderLog = cluster.nodes.getNode("gateway-1").replication().getLog(Groups.FEED);
        cluster.getMachine("gateway-3").crash();
        cluster.getMachine("gateway-4").crash();
        firstLeaderLog.setDesiredMembers(List.of("gateway-1", "gateway-2", "gateway-3"), List.of());
        cluster.publishRandomActions(3000);
        firstLeaderLog.requestSnapshot();
        cluster.simulation.runFor(1_000_000);
        cluster.nodes.startNode("gateway-4");
        firstLeaderLog.setDesiredMembers(List.of("gateway-4", "gateway-2", "gateway-3"), List.of());
        cluster.runUntil(() -> cluster.nodes.getNode("gateway-1").replication().getLog(Groups.FEED) == null);

        cluster.getMachine("gateway-1").crash();
        cluster.getMachine("gateway-2").crash();
        cluster.nodes.startNode("gateway-3");
        cluster.publishRandomActions(10);

        assertThat(cluster.getMetric("gateway-3", "feed_copied_events")).isGreaterThan(2000);
        cluster.assertRetainedEvents("gateway-3");
    }

    @Test
    void emptyVoterCopiesEveryEventBeforeItsPromotion() {
        var cluster = new FeedCluster(3, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine("gateway-2").crash();
        cluster.getMachine("gateway-2").getDisk().wipe();
        cluster.nodes.startNodes();
        ReplicationCluster.Node node = cluster.nodes.getNode("gateway-2");
        var leaderLog =
                cluster.nodes.getNode(cluster.getLeaderId()).replication().getLog(Groups.FEED);

        cluster.runUntil(() -> leaderLog.getMembers().stream()
                .anyMatch(member ->
                        member.voter() && member.storageId() == node.storage().getStorageId()));
        assertThat(cluster.getMetric("gateway-2", "feed_copied_events")).isGreaterThan(2000);
        assertThat(cluster.getMetric("gateway-2", "feed_missing_events")).isZero();
        cluster.assertRetainedEvents("gateway-2");
    }

    @Test
    void emptyReplicaCopiesWholeSegmentsExceptADamagedOne() {
        var cluster = new FeedCluster(5, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine("gateway-4").getDisk().wipe();
        List<String> segmentSourceIds = new ArrayList<>();
        cluster.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof FeedMessage message
                    && message.getCopyReply().getSegmentChunk().getLast()) {
                segmentSourceIds.add(envelope.senderId());
            }
            return true;
        });
        cluster.nodes.startNodes();
        cluster.runUntil(() -> !segmentSourceIds.isEmpty());
        corruptSegment(cluster, segmentSourceIds.getFirst(), 3);

        cluster.simulation.runFor(10_000_000);
        cluster.assertRetainedEvents("gateway-4");
        assertThat(segmentSourceIds).hasSizeGreaterThan(5);
        assertThat(cluster.getMetric("gateway-4", "feed_damaged_segments")).isZero();
        assertThat(cluster.getMetric(segmentSourceIds.getFirst(), "feed_damaged_segments"))
                .isEqualTo(1);
    }

    @Test
    void copyFinishesAlthoughEverySegmentLosesAReply() {
        var cluster = new FeedCluster(5, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.publishRandomActions(3000);
        cluster.simulation.runFor(1_000_000);
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine("gateway-4").getDisk().wipe();
        var chunkCount = new AtomicInteger();
        cluster.simulation
                .getNetwork()
                .addInterceptor(envelope -> !(envelope.message() instanceof FeedMessage message
                        && message.getCopyReply().hasSegmentChunk()
                        && chunkCount.incrementAndGet() % 2 == 0));
        cluster.nodes.startNodes();

        cluster.simulation.runFor(120_000_000);
        assertThat(chunkCount).hasValueGreaterThan(10);
        assertThat(cluster.getMetric("gateway-4", "feed_missing_events")).isZero();
        cluster.assertRetainedEvents("gateway-4");
    }

    @Test
    void rebuiltReplicaKnowsLiveCallsAndLineageWhoseEventsHaveExpired() {
        var cluster = new FeedCluster(4, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.setRetention(1_000_000, 1 << 30);
        String ancestorId = cluster.script.createCall(0);
        String descendantId = cluster.script.joinCalls(cluster.script.createCall(1), ancestorId);
        for (int count = 0; count < 500; count++) {
            cluster.script.createCall(2);
        }
        cluster.runUntil(() -> cluster.getFeed("gateway-4").getFloorOffset()
                == cluster.script.getEvents().size());
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine("gateway-4").getDisk().wipe();
        cluster.startNodes();
        cluster.waitUntilApplied();

        var filter = Filter.newBuilder().addCallIds(ancestorId).build();
        LiveCallsSnapshot snapshot =
                cluster.awaitValue(callback -> cluster.getFeed("gateway-4").readLiveCalls(filter, callback));
        assertThat(snapshot.offset()).isEqualTo(cluster.script.getEvents().size());
        LiveCallsSnapshot unfiltered = cluster.awaitValue(
                callback -> cluster.getFeed("gateway-4").readLiveCalls(Filter.getDefaultInstance(), callback));
        assertThat(snapshot.calls()).map(call -> call.decodeState().getCallId()).contains(descendantId);
        assertThat(unfiltered.calls())
                .map(call -> call.decodeState().getCallId())
                .containsExactlyInAnyOrderElementsOf(cluster.script.getLiveCallIds());
        assertThat(snapshot.descendants().ofCallIds()).contains(descendantId);
        assertThat(cluster.getMetric("gateway-4", "feed_copied_checkpoints")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 4})
    void replicasRepairDifferentCorruptSegmentsFromEachOther(int damagedNodeCount) {
        var cluster = new FeedCluster(5, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        publishShortCalls(cluster);
        List<String> damagedNodeIds = cluster.nodes.getNodeIds().subList(0, damagedNodeCount);
        damagedNodeIds.forEach(nodeId -> corruptSegment(cluster, nodeId, 2 * damagedNodeIds.indexOf(nodeId)));

        for (String nodeId : damagedNodeIds) {
            cluster.assertRetainedEvents(nodeId);
            assertThat(cluster.getMetric(nodeId, "feed_damaged_segments")).isEqualTo(1);
        }
        cluster.publishRandomActions(100);
        assertThat(cluster.getFeed("gateway-1").getFloorOffset()).isZero();
    }

    @Test
    void eventsLostOnEveryReplicaExpireCursorsInsteadOfBeingSkipped() {
        var cluster = new FeedCluster(6, FeedCluster.SMALL_SETTINGS, 1, 0).activateFormat(format);
        var client = new SubscriptionClient(cluster, "gateway-1");
        client.openConnection();
        publishShortCalls(cluster);
        corruptSegment(cluster, "gateway-1", 1);
        String nextSegmentName = cluster.getMachine("gateway-1")
                .getDisk()
                .listDirectory("events")
                .get(2);

        cluster.assertRetainedEvents("gateway-1");
        assertThat(cluster.getMetric("gateway-1", "feed_abandoned_gaps")).isEqualTo(1);
        assertThat(cluster.getFeed("gateway-1").getFloorOffset())
                .isEqualTo(Long.parseLong(nextSegmentName.replace(".segment", "")) - 1);
        assertThat(cluster.awaitValue(client.get()).expired()).isTrue();
    }

    @Test
    void replicaWithoutALeaderStaysAvailableForLongerWhileAllGatewaysAreOverloaded() {
        var cluster = new FeedCluster(7, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        FeedReplica feed = cluster.getFeed("gateway-4");
        feed.setGatewaysOverloaded(true);
        cluster.simulation.getNetwork().isolate("gateway-4");

        cluster.simulation.runFor(14_000_000);
        assertThat(feed.isAvailable()).isTrue();
        cluster.simulation.runFor(3_000_000);
        assertThat(feed.isAvailable()).isFalse();
    }

    @Test
    void gatewayWithAStalledDiskBecomesUnavailableAndCostsOnlyItself() {
        var cluster = new FeedCluster(7, FeedCluster.SMALL_SETTINGS).activateFormat(format);
        cluster.getMachine("gateway-4").getDisk().setStalled(true);
        cluster.script.runRandomActions(cluster.simulation.getRandom(), 2000);
        cluster.runUntil(
                () -> cluster.appliedEvents.size() == cluster.script.getEvents().size()
                        && !cluster.getFeed("gateway-4").isAvailable());
        assertThat(cluster.getFeed("gateway-4").getEndOffset()).isLessThan(1000);

        cluster.getMachine("gateway-4").getDisk().setStalled(false);
        cluster.assertRetainedEvents("gateway-4");
    }

    private static void publishShortCalls(FeedCluster cluster) {
        for (int count = 0; count < 2000; count++) {
            cluster.script.endCall(cluster.script.createCall(count % 4));
        }
        cluster.waitUntilApplied();
        cluster.simulation.runFor(1_000_000);
    }

    private static void corruptSegment(FeedCluster cluster, String nodeId, int segmentIndex) {
        SimulatedDisk disk = cluster.getMachine(nodeId).getDisk();
        String path = "events/" + disk.listDirectory("events").get(segmentIndex);
        disk.flipBit(path, disk.findDataEnd(path) / 2, 3);
    }
}
