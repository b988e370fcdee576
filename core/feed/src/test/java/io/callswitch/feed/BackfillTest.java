package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Tenants;
import io.callswitch.testkit.MessageInterceptor;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A replica with an empty disk, or far behind, serves the latest events and votes before it has copied the oldest ones. */
class BackfillTest {
    private static final String NODE_ID = "gateway-2";

    private final FeedCluster cluster = new FeedCluster(3, FeedCluster.SMALL_SETTINGS).activateFormat4();
    private final MessageInterceptor backfillBlocker =
            envelope -> !(envelope.senderId().equals(NODE_ID)
                    && envelope.message() instanceof FeedMessage message
                    && message.hasCopyRequest()
                    && message.getCopyRequest().getAfterOffset() < getFeed().getBackfillEndOffset());
    private String oldCallId = "";

    @BeforeEach
    void rebuildVoter() {
        oldCallId = cluster.script.createCall(0);
        cluster.publishRandomActions(6000);
        cluster.simulation.runFor(3_000_000);
        cluster.getMachine(NODE_ID).crash();
        cluster.getMachine(NODE_ID).getDisk().wipe();
        cluster.simulation.getNetwork().addInterceptor(backfillBlocker);
        cluster.startNodes();
        assertThat(getFeed().getBackfillEndOffset()).isPositive();
    }

    @Test
    void followsTheFeedAndRefusesOnlyReadsOfTheOldestEvents() {
        cluster.publishRandomActions(500);
        String newCallId = cluster.script.createCall(0);
        cluster.waitUntilApplied();
        FeedReplica feed = getFeed();
        long endOffset = feed.getBackfillEndOffset();

        List<EventBatch> batches = cluster.awaitValue(callback -> feed.readBatches(endOffset, 100_000, callback));
        assertThat(batches.stream().flatMap(batch -> batch.getEvents().stream()).toList())
                .isEqualTo(cluster.appliedEvents.subList(
                        (int) endOffset, (int) batches.getLast().getLastOffset()));
        assertThat(cluster.<LiveCallsSnapshot>awaitValue(
                                callback -> feed.readLiveCalls(Filter.getDefaultInstance(), callback))
                        .calls())
                .map(call -> call.decodeState().getCallId())
                .containsExactlyInAnyOrderElementsOf(cluster.script.getLiveCallIds());
        assertThat(cluster.<JournalPage>awaitValue(callback -> feed.readJournal(newCallId, 0, 10, callback))
                        .entries())
                .hasSize(1);
        assertThat(List.of(
                        cluster.<EventBatch>awaitError(callback -> feed.readEvents(endOffset - 1, 1000, callback)),
                        cluster.<List<EventBatch>>awaitError(callback -> feed.readBatches(0, 1000, callback)),
                        cluster.<Long>awaitError(callback -> feed.findUnrelatedOffset(Set.of(oldCallId), 0, callback)),
                        cluster.<JournalPage>awaitError(callback -> feed.readJournal(oldCallId, 0, 10, callback)),
                        cluster.<LongList>awaitError(callback -> feed.getSubscriptions()
                                .findOffsets(Tenants.DEFAULT, Map.of(oldCallId, 1L), 0, _ -> true, callback)),
                        cluster.<ExpiredTime>awaitError(feed::readExpiredTime)))
                .containsOnly(ErrorCode.UNAVAILABLE);
    }

    @ParameterizedTest
    @CsvSource({"false, false", "true, false", "false, true", "true, true"})
    void votesAndServesBeforeItHasEveryEvent(boolean losesPower, boolean leaderLosesDisk) {
        cluster.publishRandomActions(500);
        cluster.runUntil(() -> cluster.isVoter(NODE_ID));
        if (losesPower) {
            cluster.getMachine(NODE_ID).losePower();
            cluster.startNodes();
        }
        String leaderId = cluster.getLeaderId();
        cluster.getMachine(leaderId).crash();
        if (leaderLosesDisk) {
            cluster.getMachine(leaderId).getDisk().wipe();
            cluster.nodes.startNode(leaderId);
        }

        cluster.publishRandomActions(500);
        cluster.runUntil(() -> getFeed().isAvailable()
                && getFeed().getEndOffset() == cluster.script.getEvents().size());
        assertThat(getFeed().hasAllEvents()).isFalse();

        cluster.simulation.getNetwork().removeInterceptor(backfillBlocker);
        cluster.runUntil(getFeed()::hasAllEvents);
        assertThat(cluster.getMetric(NODE_ID, "feed_missing_events")).isZero();
        cluster.assertRetainedEvents(NODE_ID);
        cluster.getMachine(NODE_ID).losePower();
        cluster.startNodes();
        cluster.assertRetainedEvents(NODE_ID);
        assertThat(cluster.getMetric(NODE_ID, "feed_copied_events")).isZero();
        cluster.assertRetainedEvents(leaderId);
        assertThat(getFeed().getFloorOffset()).isZero();
    }

    @Test
    void copiesEveryEventFirstUntilFormat4IsActive() {
        var earlierCluster = new FeedCluster(3, FeedCluster.SMALL_SETTINGS);
        earlierCluster.publishRandomActions(6000);
        earlierCluster.simulation.runFor(3_000_000);
        earlierCluster.getMachine(NODE_ID).crash();
        earlierCluster.getMachine(NODE_ID).getDisk().wipe();

        earlierCluster.startNodes();

        earlierCluster.assertRetainedEvents(NODE_ID);
        assertThat(earlierCluster.getMetric(NODE_ID, "feed_backfills")).isZero();
    }

    @Test
    void neverTellsAnotherEmptyReplicaThatItsAbsentEventsHaveExpired() {
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine("gateway-4").getDisk().wipe();
        cluster.startNodes();

        cluster.assertRetainedEvents("gateway-4");
        assertThat(cluster.getFeed("gateway-4").getFloorOffset()).isZero();
    }

    @Test
    void endsOnceTheAbsentEventsHaveExpired() {
        cluster.setRetention(1_000_000, Long.MAX_VALUE);

        cluster.runUntil(getFeed()::hasAllEvents);

        cluster.assertRetainedEvents(NODE_ID);
    }

    @Test
    void noChangeOfVotersLeavesTheOldestEventsOnAMinority() {
        cluster.runUntil(() -> cluster.isVoter(NODE_ID));
        cluster.getMachine("gateway-3").crash();
        cluster.getMachine("gateway-3").getDisk().wipe();
        cluster.nodes.startNodes();
        cluster.simulation.runFor(10_000_000);
        assertThat(cluster.getFeed("gateway-3").hasAllEvents()).isTrue();
        assertThat(cluster.isVoter("gateway-3")).isFalse();

        cluster.simulation.getNetwork().removeInterceptor(backfillBlocker);

        cluster.runUntil(() -> cluster.isVoter("gateway-3"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replicaThatReturnsFarBehindServesAtOnceAndKeepsItsOldEvents(boolean losesPower) {
        long oldEventCount = returnFarBehind();
        if (losesPower) {
            cluster.getMachine(NODE_ID).losePower();
            cluster.startNodes();
        }
        assertThat(getFeed().isAvailable()).isTrue();
        assertThat(getFeed().getBackfillEndOffset()).isGreaterThan(oldEventCount);

        cluster.simulation.getNetwork().removeInterceptor(backfillBlocker);
        cluster.runUntil(getFeed()::hasAllEvents);

        cluster.assertRetainedEvents(NODE_ID);
        assertThat(cluster.getMetric(NODE_ID, "feed_copied_events"))
                .isLessThan(getFeed().getEndOffset() - 0.9 * oldEventCount);
    }

    @Test
    void replicaThatReturnsFarBehindIsASourceOfItsOldEvents() {
        returnFarBehind();
        cluster.simulation
                .getNetwork()
                .addInterceptor(envelope -> !(envelope.message() instanceof FeedMessage message
                        && message.hasCopyReply()
                        && !envelope.senderId().equals(NODE_ID)));
        cluster.getMachine("gateway-4").crash();
        cluster.getMachine("gateway-4").getDisk().wipe();
        cluster.nodes.startNodes();

        cluster.runUntil(() -> cluster.getMetric("gateway-4", "feed_copied_events") > 0);
    }

    /** Returns the number of events that the replica had when it stopped. */
    private long returnFarBehind() {
        cluster.simulation.getNetwork().removeInterceptor(backfillBlocker);
        cluster.runUntil(getFeed()::hasAllEvents);
        long oldEventCount = getFeed().getEndOffset();
        cluster.getMachine(NODE_ID).crash();
        cluster.publishRandomActions(6000);
        cluster.simulation.runFor(5_000_000);
        cluster.simulation.getNetwork().addInterceptor(backfillBlocker);
        cluster.startNodes();
        return oldEventCount;
    }

    private FeedReplica getFeed() {
        return cluster.getFeed(NODE_ID);
    }
}
