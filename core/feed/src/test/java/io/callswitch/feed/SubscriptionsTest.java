package io.callswitch.feed;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.feed.FeedListener.Cause;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.testkit.LinkConditions;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class SubscriptionsTest {
    private final FeedCluster cluster =
            new FeedCluster(1, new FeedSettings(4096, 256, 2048, 2048, 4, 5_000_000, 2_000_000, 2048, 16, 0));
    private final SubscriptionClient voter = new SubscriptionClient(cluster, "gateway-2");
    private final SubscriptionClient learner = new SubscriptionClient(cluster, "gateway-4");

    @BeforeEach
    void limitSubscriptions() {
        cluster.view.setValue(ClusterSetting.MAX_SUBSCRIPTIONS, 3);
    }

    @Test
    void seeksOnePartitionChangesAndReportsAStallOnlyInFormat4() {
        long epoch = learner.openConnection();
        var partition =
                new SubscriptionClient(cluster, learner.nodeId(), learner.key().withPartition(0));
        var stalled = ConnectionStatus.newBuilder().setStalled(true).build();
        Supplier<Subscription> reportStall = () -> cluster.awaitValue(
                callback -> learner.getSubscriptions().reportConnection(learner.key(), epoch, stalled, callback));
        assertThat(reportStall.get().holder().connection().getStatus().getStalled())
                .isFalse();
        assertThat(cluster.awaitResult(partition.seek(0)).toString()).contains("needs format 4");
        var change = Operation.Change.newBuilder().setPartitionCount(2).build();
        Consumer<Consumer<Result<Subscription>>> sendChange =
                callback -> learner.getSubscriptions().change(learner.key(), change, callback);
        assertThat(cluster.awaitResult(sendChange).toString()).contains("needs format 4");

        cluster.getMachine(learner.nodeId())
                .getProcess()
                .getEnvironment()
                .network()
                .getFormats()
                .raiseActiveFormat(4);

        assertThat(reportStall.get().holder().connection().getStatus()).isEqualTo(stalled);
        assertThat(cluster.awaitValue(partition.seek(0)).consumerEpoch()).isGreaterThan(epoch);
        assertThat(cluster.awaitValue(sendChange).partitions()).hasSize(2);
    }

    @Test
    void resendsACompactAcknowledgmentThatHadNoEffectAsAnOperation() {
        cluster.getMachine(learner.nodeId())
                .getProcess()
                .getEnvironment()
                .network()
                .getFormats()
                .raiseActiveFormat(4);
        long epoch = learner.openConnection();

        assertThat(cluster.awaitValue(learner.acknowledge(epoch, 0)).holder().lastAckMicros())
                .isPositive();
        assertThat(cluster.awaitValue(voter.get()).holder().lastAckMicros()).isPositive();
        assertThat(cluster.awaitResult(learner.acknowledge(epoch, 7)).toString())
                .contains("Offset 7 is not between");
    }

    @Test
    void showsAConnectionUntilItsGatewayHasFailedForTheSessionTimeout() {
        learner.openConnection();
        cluster.simulation.runFor(3 * Subscriptions.SESSION_TIMEOUT_MICROS);
        cluster.getMachine(learner.nodeId()).crash();
        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS - 500_000);
        assertThat(cluster.awaitValue(voter.get()).holder().connection().getGatewayId())
                .isEqualTo(learner.nodeId());

        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(cluster.awaitValue(voter.get()).holder().connection()).isNull();
    }

    @Test
    void keepsTheConnectionOfAFailedGatewayWhileItsBalancedConsumerAcknowledges() {
        cluster.awaitValue(learner.put());
        var consumer = new ConsumerIdentity("first", 1, "", /* standby= */ true, /* balanced= */ true);
        long epoch = cluster.awaitValue(learner.connect(consumer)).consumerEpoch();
        cluster.getMachine(learner.nodeId()).crash();
        for (int count = 0; count < 15; count++) {
            assertThat(cluster.awaitValue(voter.acknowledge(epoch, 0)).holder().connection())
                    .isNotNull();
            cluster.simulation.runFor(1_000_000);
        }

        cluster.simulation.runFor(2 * Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(cluster.awaitValue(voter.get()).holder().connection()).isNull();
    }

    @Test
    void keepsBalancedConnectionAfterPausedLeaderResumes() {
        assertConnectionSurvivesLeaderPause(/* balanced= */ true);
    }

    @Test
    void keepsUnbalancedConnectionAfterPausedLeaderResumes() {
        assertConnectionSurvivesLeaderPause(/* balanced= */ false);
    }

    /** The leader pauses while it times a silence of the consumer's gateway, which lasts half the session timeout. */
    private void assertConnectionSurvivesLeaderPause(boolean balanced) {
        cluster.awaitValue(learner.put());
        var consumer = new ConsumerIdentity("first", 1, "", /* standby= */ true, balanced);
        long epoch = cluster.awaitValue(learner.connect(consumer)).consumerEpoch();
        String leaderId = cluster.getLeaderId();
        cluster.getMachine(learner.nodeId()).pause();
        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS / 2);
        cluster.getMachine(leaderId).pause();
        cluster.simulation.getNetwork().isolate(leaderId);
        cluster.getMachine(learner.nodeId()).resume();
        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS);
        assertThat(cluster.awaitValue(learner.acknowledge(epoch, 0)).holder().connection())
                .isNotNull();

        cluster.simulation.getNetwork().heal();
        cluster.getMachine(leaderId).resume();
        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS / 2);

        assertThat(cluster.awaitValue(learner.get()).holder().connection())
                .as("connection after the pause")
                .isNotNull();
    }

    @Test
    void replicatesTheCountOfUnmatchedEvents() {
        long epoch = voter.openConnection();
        cluster.publishRandomActions(20);

        assertThat(acknowledgeUnmatchedEvents(epoch, 6, 2)).isEqualTo(2);
        assertThat(acknowledgeUnmatchedEvents(epoch, 9, 3)).isEqualTo(5);
        assertThat(acknowledgeUnmatchedEvents(epoch, 8, 8)).isEqualTo(5);
        assertThat(acknowledgeUnmatchedEvents(epoch, 12, 2)).isEqualTo(2);
    }

    private long acknowledgeUnmatchedEvents(long epoch, long offset, long eventCount) {
        cluster.<Subscription>awaitValue(callback ->
                voter.getSubscriptions().acknowledge(voter.key(), epoch, offset, eventCount, LongList.of(), callback));
        return cluster.awaitValue(learner.get()).unmatchedEventCount();
    }

    @Test
    void refusesToResumeAConnectionOfADeletedSubscription() {
        cluster.awaitValue(voter.put());
        long epoch = cluster.awaitValue(voter.connect("first", 1)).consumerEpoch();
        cluster.awaitValue(voter.delete());
        cluster.awaitValue(voter.put());

        var consumer = new ConsumerIdentity("first", 2, "", /* standby= */ false, /* balanced= */ false, epoch);
        assertThat(cluster.awaitResult(voter.connect(consumer)))
                .extracting("problem.code")
                .isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
    }

    @Test
    void sendsAcknowledgmentsOfOneIntervalInOneBatch() {
        var feeds = new FeedCluster(1, FeedCluster.SMALL_SETTINGS);
        var first = new SubscriptionClient(feeds, "gateway-4", new SubscriptionKey("billing", "first"));
        var second = new SubscriptionClient(feeds, "gateway-4", new SubscriptionKey("billing", "second"));
        long firstEpoch = first.openConnection();
        long secondEpoch = second.openConnection();
        new SubscriptionClient(feeds, "gateway-4", new SubscriptionKey("routing", "third")).openConnection();
        List<Integer> batchSizes = recordBatchSizes(feeds);

        first.acknowledge(firstEpoch, 0).accept(_ -> {});
        feeds.simulation.runFor(500);
        feeds.awaitValue(second.acknowledge(secondEpoch, 0));

        assertThat(batchSizes).containsExactly(2);
    }

    @Test
    void sendsTenBatchesASecondForManyInfrequentAcknowledgments() {
        var feeds = new FeedCluster(1, FeedCluster.SMALL_SETTINGS);
        List<Runnable> acknowledgments = new ArrayList<>();
        for (int number = 0; number < 100; number++) {
            var client = new SubscriptionClient(
                    feeds, "gateway-4", new SubscriptionKey("application-" + number, "desk-" + number));
            long epoch = client.openConnection();
            acknowledgments.add(() -> client.acknowledge(epoch, 0).accept(_ -> {}));
        }
        List<Integer> batchSizes = recordBatchSizes(feeds);

        for (Runnable acknowledgment : acknowledgments) {
            acknowledgment.run();
            feeds.simulation.runFor(10_000);
        }

        assertThat(batchSizes).hasSizeBetween(9, 11);
    }

    @Test
    void putIsIdempotentAndRefusesAnotherFilter() {
        cluster.publishRandomActions(10);
        long endOffset = cluster.appliedEvents.size();
        cluster.awaitValue(voter.put(
                Filter.newBuilder().addQueues("sales").addQueues("support").build(), false));
        cluster.publishRandomActions(10);

        assertThat(cluster.awaitValue(learner.put(
                                Filter.newBuilder()
                                        .addQueues("support")
                                        .addQueues("sales")
                                        .build(),
                                false))
                        .ackedOffset())
                .isEqualTo(endOffset);
        assertThat(cluster.awaitError(learner.put())).isEqualTo(ErrorCode.SUBSCRIPTION_CONFLICT);
    }

    @Test
    void namesAndQuotasBelongToOneApplication() {
        cluster.awaitValue(createClient("billing", "b").put());
        cluster.awaitValue(createClient("billing", "a").put());
        assertThat(cluster.awaitError(createClient("billing", "c").put())).isEqualTo(ErrorCode.OVERLOADED);
        assertThat(cluster.awaitError(createClient("crm", "a").delete())).isEqualTo(ErrorCode.SUBSCRIPTION_NOT_FOUND);
        assertThat(cluster.awaitError(createClient("crm", "").put())).isEqualTo(ErrorCode.INVALID_REQUEST);
        cluster.awaitValue(createClient("crm", "a").put());
        assertThat(cluster.awaitError(createClient("crm", "b").put())).isEqualTo(ErrorCode.OVERLOADED);

        List<Subscription> listed =
                learner.getSubscriptions().listLocal("billing", "", 10).subscriptions();
        assertThat(listed).map(subscription -> subscription.key().name()).containsExactly("a", "b");
        cluster.awaitValue(createClient("billing", "a").delete());
        cluster.awaitValue(createClient("billing", "c").put());
    }

    @Test
    void keepsAPartOfTheQuotaFromTheApplicationsOfOneTenant() {
        cluster.view.setValue(ClusterSetting.MAX_SUBSCRIPTIONS, 18);
        for (int index = 0; index < 16; index++) {
            cluster.awaitValue(createClient("acme/application-" + index, "a").put());
        }

        assertThat(cluster.awaitError(createClient("acme/crm", "a").put())).isEqualTo(ErrorCode.OVERLOADED);
        cluster.awaitValue(createClient("globex/crm", "a").put());
    }

    @Test
    void pagesAListByBytesAndAppliesAnotherApplicationsOperationBeforeABacklog() {
        var feeds = new FeedCluster(1, FeedSettings.createDefault());
        Filter filter = Filter.newBuilder().addQueues("q".repeat(60_000)).build();
        List<Result<Subscription>> results = new ArrayList<>();
        for (int index = 100; index < 400; index++) {
            feeds.getFeed("gateway-4")
                    .getSubscriptions()
                    .put(
                            new SubscriptionKey("archive", "s" + index),
                            filter,
                            Partitioning.NONE,
                            false,
                            1000,
                            results::add);
        }
        assertThat(results).isNotEmpty().extracting("problem.code").containsOnly(ErrorCode.OVERLOADED);
        results.clear();
        var other = new SubscriptionClient(feeds, "gateway-4");
        feeds.awaitValue(other.put());
        assertThat(results).hasSizeLessThan(10);

        feeds.runUntil(() -> results.size() >= 20);
        SubscriptionPage page = other.getSubscriptions().listLocal("archive", "archive/s100", 1000);
        assertThat(page.subscriptions()).hasSize(Math.ceilDiv(SubscriptionPage.MAX_BYTES, 60_000));
        assertThat(page.subscriptions().getFirst().key().name()).isEqualTo("s101");
        assertThat(page.hasMore()).isTrue();
    }

    @Test
    void connectSeekAndDeleteFenceTheOlderEpochAndNeverReuseOne() {
        cluster.publishRandomActions(20);
        long firstEpoch = voter.openConnection();
        List<FeedListener.Cause> causes = new ArrayList<>();
        cluster.getFeed(voter.nodeId()).addListener(new FeedListener() {
            @Override
            public void onSuperseded(SubscriptionKey key, long consumerEpoch, Cause cause) {
                causes.add(cause);
            }
        });
        long secondEpoch = learner.openConnection();
        assertThat(cluster.awaitError(voter.acknowledge(firstEpoch, 5))).isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
        cluster.awaitValue(voter.acknowledge(secondEpoch, 9));
        assertThat(cluster.awaitValue(voter.acknowledge(secondEpoch, 5)).ackedOffset())
                .isEqualTo(9);

        Subscription moved = cluster.awaitValue(learner.seek(2));
        assertThat(moved.ackedOffset()).isEqualTo(2);
        assertThat(cluster.awaitError(voter.acknowledge(secondEpoch, 5))).isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);

        cluster.awaitValue(voter.delete());
        assertThat(causes)
                .containsExactly(FeedListener.Cause.CONNECT, FeedListener.Cause.SEEK, FeedListener.Cause.DELETE);
        assertThat(voter.openConnection()).isGreaterThan(moved.consumerEpoch());
    }

    @Test
    void refusesOffsetsThatTheFeedHasNotReached() {
        long epoch = learner.openConnection();
        assertThat(cluster.awaitError(learner.acknowledge(epoch, 1))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(cluster.awaitError(learner.acknowledge(epoch, 0, 1))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(cluster.awaitError(learner.seek(1))).isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(cluster.awaitError(learner.seek(-1))).isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @Test
    void capsOffsetsAboveTheCursorButAcceptsTheOneThatFillsTheGap() {
        cluster.publishRandomActions(20);
        long epoch = learner.openConnection();
        assertThat(cluster.awaitValue(learner.acknowledge(epoch, 0, 7, 3, 2, 3, 5))
                        .ackedOffsetsAboveCursor()
                        .toLongArray())
                .containsExactly(2, 3, 5, 7);
        assertThat(cluster.awaitError(learner.acknowledge(epoch, 0, 9))).isEqualTo(ErrorCode.OVERLOADED);

        Subscription advanced = cluster.awaitValue(learner.acknowledge(epoch, 0, 1));
        assertThat(advanced.ackedOffset()).isEqualTo(3);
        assertThat(advanced.ackedOffsetsAboveCursor().toLongArray()).containsExactly(5, 7);
    }

    @Test
    void acknowledgesCallsThroughAnotherGateway() {
        String firstCallId = cluster.script.createCall(0);
        String secondCallId = cluster.script.createCall(0);
        cluster.script.updateCall(secondCallId);
        cluster.script.updateCall(secondCallId);
        cluster.waitUntilApplied();
        long epoch = learner.openConnection();

        assertThat(cluster.awaitValue(voter.acknowledgeCall(epoch, secondCallId, 2))
                        .ackedOffsetsAboveCursor()
                        .toLongArray())
                .containsExactly(2, 3);
        assertThat(cluster.awaitError(voter.acknowledgeCall(epoch, firstCallId, 2)))
                .isEqualTo(ErrorCode.INVALID_REQUEST);
        assertThat(cluster.awaitValue(voter.acknowledgeCall(epoch, firstCallId, 1))
                        .ackedOffset())
                .isEqualTo(3);
    }

    @Test
    void stalledConnectDoesNotDisplaceANewerOne() {
        learner.openConnection();
        List<Result<Subscription>> stalledResults = new ArrayList<>();
        learner.connect("", 0).accept(stalledResults::add);
        cluster.getMachine(learner.nodeId()).pause();
        long newerEpoch = voter.openConnection();
        cluster.getMachine(learner.nodeId()).resume();
        cluster.runUntil(() -> !stalledResults.isEmpty());

        assertThat(stalledResults.getFirst()).isInstanceOf(Result.Failure.class);
        assertThat(cluster.awaitValue(learner.get()).consumerEpoch()).isEqualTo(newerEpoch);
    }

    @Test
    void dropsConnectOfAnEarlierAttemptOrAClosedSocket() {
        cluster.awaitValue(voter.put());
        long epoch = cluster.awaitValue(voter.connect("instance-1", 2)).consumerEpoch();
        assertThat(cluster.awaitError(voter.connect("instance-1", 1))).isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.<Subscription>awaitError(callback -> voter.getSubscriptions()
                        .connect(
                                voter.key(), new ConsumerIdentity("", 0), ConnectCondition.NONE, () -> true, callback)))
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.awaitValue(learner.get()).consumerEpoch()).isEqualTo(epoch);
    }

    @Test
    void refusesAnInstanceThatWasSupersededWhileDisconnected() {
        cluster.awaitValue(voter.put());
        cluster.awaitValue(voter.connect("old", 1));
        cluster.awaitValue(voter.connect("old", 2));
        // A connect is conditional on the epoch that its node has applied.
        cluster.awaitValue(learner.get());
        long epoch = cluster.awaitValue(learner.connect("new", 1)).consumerEpoch();
        assertThat(cluster.awaitError(voter.connect("old", 3))).isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
        assertThat(cluster.awaitValue(voter.get()).consumerEpoch()).isEqualTo(epoch);

        cluster.awaitValue(voter.seek(0));
        assertThat(cluster.awaitError(voter.connect("new", 2))).isEqualTo(ErrorCode.CONSUMER_SUPERSEDED);
        assertThat(cluster.awaitValue(voter.connect("newest", 1)).consumerEpoch())
                .isGreaterThan(epoch);
    }

    @Test
    void duplicatedAndDelayedSeekAppliesOnce() {
        cluster.publishRandomActions(20);
        cluster.simulation
                .getNetwork()
                .setConditions(
                        LinkConditions.createDefault().withDuplication(0.9).withReordering(0.5, 200_000));
        cluster.awaitValue(learner.put());
        for (int iteration = 0; iteration < 20; iteration++) {
            long epoch = cluster.awaitValue(learner.seek(1)).consumerEpoch();
            cluster.awaitValue(learner.acknowledge(epoch, 10));
        }
        cluster.simulation.runFor(1_000_000);

        Subscription subscription = cluster.awaitValue(voter.get());
        assertThat(subscription.ackedOffset()).isEqualTo(10);
        assertThat(subscription.consumerEpoch()).isEqualTo(20);
    }

    @Test
    void acknowledgmentCompletesAcrossALeaderCrashAndSurvivesPowerLoss() {
        cluster.publishRandomActions(20);
        long epoch = learner.openConnection();
        cluster.getMachine(cluster.getLeaderId()).crash();
        cluster.awaitValue(learner.acknowledge(epoch, 7, 9));
        cluster.nodes
                .getActiveNodes()
                .forEach(node -> cluster.getMachine(node.getId()).losePower());
        cluster.startNodes();

        Subscription subscription = cluster.awaitValue(voter.acknowledge(epoch, 8));
        assertThat(subscription.ackedOffset()).isEqualTo(9);
    }

    @Test
    void isolatedGatewayReportsAnUnknownOutcomeAndThenRefuses() {
        long epoch = learner.openConnection();
        cluster.simulation.getNetwork().isolate(learner.nodeId());
        assertThat(cluster.awaitError(learner.acknowledge(epoch, 0))).isEqualTo(ErrorCode.OUTCOME_UNKNOWN);
        assertThat(cluster.getFeed(learner.nodeId()).isAvailable()).isFalse();
        assertThat(cluster.awaitError(learner.acknowledge(epoch, 0))).isEqualTo(ErrorCode.UNAVAILABLE);
    }

    @Test
    void reportsLagInEventsAndSeconds() {
        long epoch = learner.openConnection();
        cluster.publishRandomActions(10);
        cluster.simulation.runFor(90_000_000);

        Subscription subscription = cluster.awaitValue(learner.acknowledge(epoch, 3));
        assertThat(subscription.lagEvents()).isEqualTo(cluster.appliedEvents.size() - 3);
        assertThat(subscription.lagMicros()).isBetween(90_000_000L, 91_000_000L);
        assertThat(cluster.getMetric(learner.nodeId(), "subscription_lag_seconds", "billing", "invoices"))
                .isBetween(90.0, 91.0);
        assertThat(cluster.awaitValue(learner.acknowledge(epoch, cluster.appliedEvents.size()))
                        .lagMicros())
                .isZero();
    }

    @Test
    void acceptsTheReconnectOfAnInstanceThatTookTheSubscriptionAgainAfterASeek() {
        cluster.awaitValue(voter.put());
        cluster.awaitValue(voter.connect("a", 1));
        cluster.awaitValue(voter.seek(0));
        cluster.awaitValue(voter.connect(new ConsumerIdentity("a", 2, "", /* standby= */ true, /* balanced= */ false)));

        assertThat(cluster.awaitValue(learner.connect("a", 3)).holder().attempt())
                .isEqualTo(3);
    }

    @Test
    void endsTheConnectionsOfAReachableGatewayWithAFullDisk() {
        learner.openConnection();
        var disk = cluster.getMachine(learner.nodeId()).getDisk();
        disk.setTotalBytes(800_000);
        disk.setCapacityBytes(disk.getUsedBytes() + 30_000);
        cluster.runUntil(() -> !cluster.getFeed(learner.nodeId()).isAvailable());

        cluster.simulation.runFor(Subscriptions.SESSION_TIMEOUT_MICROS - 1_000_000);
        assertThat(cluster.awaitValue(voter.get()).holder().connection()).isNotNull();
        cluster.simulation.runFor(3_000_000);
        assertThat(cluster.awaitValue(voter.get()).holder().connection()).isNull();
    }

    @Test
    void refusesAConnectAboveItsMaxCursorWithNoEffect() {
        cluster.publishRandomActions(10);
        long epoch = voter.openConnection();
        cluster.awaitValue(voter.acknowledge(epoch, 2));

        assertThat(cluster.<Subscription>awaitError(callback -> voter.getSubscriptions()
                        .connect(
                                voter.key(),
                                new ConsumerIdentity("", 0),
                                new ConnectCondition(1, OptionalLong.empty()),
                                () -> false,
                                callback)))
                .isEqualTo(ErrorCode.CURSOR_CONFLICT);
        assertThat(cluster.awaitValue(voter.get()).consumerEpoch()).isEqualTo(epoch);
    }

    private SubscriptionClient createClient(String application, String name) {
        return new SubscriptionClient(cluster, "gateway-4", new SubscriptionKey(application, name));
    }

    private static List<Integer> recordBatchSizes(FeedCluster feeds) {
        List<Integer> batchSizes = new ArrayList<>();
        feeds.simulation.getNetwork().addInterceptor(envelope -> {
            if (envelope.message() instanceof FeedMessage message && message.hasOperationBatch()) {
                batchSizes.add(message.getOperationBatch().getOperationsCount());
            }
            return true;
        });
        return batchSizes;
    }
}
