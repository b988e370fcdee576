package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.callswitch.backup.BackupSource;
import io.callswitch.backup.BackupWriter;
import io.callswitch.backup.RestoredCluster;
import io.callswitch.controller.Controller;
import io.callswitch.controller.TokenRegistry;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.ExpiredTime;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedReplica;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.Subscriptions;
import io.callswitch.feed.proto.FeedSnapshot;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Release;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.SimulatedMachine;
import it.unimi.dsi.fastutil.longs.LongList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Set;
import java.util.UUID;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** {@link DeliveredEvents} also fails each of these tests if one offset ever names two events. */
class BackupTest {
    private static final SubscriptionKey BILLING = new SubscriptionKey("finance", "billing");

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final SimulatedMachine backupMachine = cluster.simulation.addMachine("backup");
    private final SimulatedDisk backupDisk = backupMachine.getDisk();
    private final List<ClusterNode> nodes =
            cluster.getEntryNode().getController().getNodes();
    private int requestCount;

    @Test
    void startsARestoredClusterInTheNewestFormat() {
        runBackup();
        startRestoredNodes();
        Controller controller = cluster.getNode("gateway-1").getController();
        cluster.simulation.runUntil(() -> controller.getState().getVersion() > 0, 10 * SECOND);

        assertThat(controller.getState().getActiveFormat()).isEqualTo(Release.CURRENT.maxFormat());
    }

    @Test
    void restoresABackupTakenUnderLoadTwiceAndReusesNothing() {
        traffic.runActions(300);
        long floorOffset = getFeed().getFloorOffset();
        BackupWriter.Summary backup = runBackup("one", () -> traffic.runActions(20));
        traffic.runActions(100);
        cluster.simulation.runFor(10 * SECOND);
        List<Event> savedEvents = cluster.readFeed("gateway-1").subList(0, (int) backup.eventCount());
        assertThat(backup.endOffset()).isEqualTo(floorOffset + backup.eventCount());

        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            String lostCallId = traffic.createCall().getCallId();
            long lostOffset = getFeed().getEndOffset();
            Set<String> usedCallIds = cluster.delivered.listDistinctEvents().stream()
                    .map(Event::getCallId)
                    .collect(Collectors.toSet());
            restoreCluster();

            List<Event> events = cluster.readFeed("gateway-4");
            List<Event> closingEvents = TestStream.openAfter(cluster, backup.endOffset()).events;
            assertThat(events)
                    .isEqualTo(Stream.concat(savedEvents.stream(), closingEvents.stream())
                            .toList());
            DeliveredEvents.verifyJournals(events);
            assertThat(closingEvents)
                    .filteredOn(Event::hasBill)
                    .isNotEmpty()
                    .allMatch(event -> event.getBill().getEstimated() && event.getReason() == Event.Reason.DATA_LOSS);
            assertThat(cluster.readLiveCalls("gateway-1")).isEmpty();
            for (long offset : List.of(backup.endOffset() + 1, lostOffset)) {
                assertThat(TestStream.openAfter(cluster, offset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
            }
            assertThat(getErrorCode(cluster.sendCommand(
                            lostCallId,
                            traffic.createCommand(Command.Type.HANGUP).build())))
                    .isEqualTo(ErrorCode.REQUEST_EXPIRED);
            assertThat(Stream.generate(() -> traffic.createCall().getCallId()).limit(30))
                    .doesNotContainAnyElementsOf(usedCallIds);
        }
    }

    @Test
    void restoresSubscriptionsTokensAndSettings() {
        TokenRecord token = TokenRegistry.createRecord("secret", "finance", List.of(Scope.EVENTS), 1);
        cluster.<Long>waitForValue(callback -> getController().getAdmin().addToken(token, callback));
        setRetention(3600 * SECOND);
        traffic.runActions(50);
        Subscriptions subscriptions = getFeed().getSubscriptions();
        cluster.<Subscription>waitForValue(callback ->
                subscriptions.put(BILLING, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        cluster.<Subscription>waitForValue(
                callback -> subscriptions.seek(BILLING, getFeed().getFloorOffset() + 10, callback));
        openSubscription(BILLING);
        runBackup();
        long lostEpoch = openSubscription(BILLING).consumerEpoch;

        restoreCluster();

        List<Event> events = cluster.readFeed("gateway-1");
        assertThat(readRestoredSubscription().hasConnection()).isFalse();
        TestStream stream = openSubscription(BILLING);
        assertThat(stream.events).isEqualTo(events.subList(10, events.size()));
        assertThat(stream.consumerEpoch).isGreaterThan(lostEpoch);
        assertThat(getController().getTokens().authenticate("secret")).isEqualTo(token);
        assertThat(getController().getSettings().getValue(ClusterSetting.EVENT_RETENTION))
                .isEqualTo(3600 * SECOND);
    }

    @Test
    void restoresTenantsAndEndsTheirCallsUnderTheirIds() {
        var acme = new TestTenant(cluster, traffic);
        acme.createCall();
        cluster.simulation.runFor(SECOND);
        runBackup();

        restoreCluster();

        acme.verifyConfiguration();
        assertThat(cluster.readFeed("gateway-1"))
                .anyMatch(event -> event.getReason() == Event.Reason.DATA_LOSS)
                .allMatch(event -> event.getTenant().equals(TestTenant.ID));
    }

    @Test
    void restoresTheCursorOfEachPartition() {
        Stream.generate(traffic::createCall).limit(30).forEach(_ -> cluster.simulation.runFor(SECOND / 10));
        Subscriptions subscriptions = getFeed().getSubscriptions();
        var partitioning = new Partitioning(2, /* causal= */ true);
        cluster.<Subscription>waitForValue(
                callback -> subscriptions.put(BILLING, Filter.getDefaultInstance(), partitioning, true, 1, callback));
        List<Integer> ackedCounts = List.of(10, 50);
        for (int partition = 0; partition < partitioning.count(); partition++) {
            SubscriptionKey key = BILLING.withPartition(partition);
            long epoch = openSubscription(key).consumerEpoch;
            long offset = getFeed().getFloorOffset() + ackedCounts.get(partition);
            cluster.<Subscription>waitForValue(
                    callback -> subscriptions.acknowledge(key, epoch, offset, 0, LongList.of(), callback));
        }
        runBackup();

        restoreCluster();

        List<Event> events = cluster.readFeed("gateway-1");
        assertThat(readRestoredSubscription().getPartitionsList())
                .hasSize(2)
                .noneMatch(SubscriptionState::hasConnection);
        for (int partition : List.of(0, 1)) {
            assertThat(openSubscription(BILLING.withPartition(partition)).events)
                    .anyMatch(Event::hasBill)
                    .isEqualTo(events.stream()
                            .skip(ackedCounts.get(partition))
                            .filter(event ->
                                    partitioning.selectPartition(CallIds.parseShard(event.getCallId())) == partition)
                            .toList());
        }
    }

    @Test
    void sequencersReleaseTheLiveCallsAfterARestore() {
        traffic.runActions(50);
        runBackup();
        startRestoredNodes();
        List<String> sequencerIds = cluster.gatewayIds.subList(0, 3);
        for (String nodeId : sequencerIds) {
            cluster.simulation.getMachine(nodeId).crash();
            cluster.startNode(nodeId, List.of(Role.SEQUENCER));
        }

        cluster.simulation.runFor(30 * SECOND);

        assertThat(cluster.readStatus().offlineShardCount()).isZero();
        assertThat(sequencerIds)
                .extracting(nodeId -> cluster.simulation
                        .getMachine(nodeId)
                        .getProcess()
                        .getMetrics()
                        .getValue("feed_live_calls_loaded"))
                .containsOnly(0.0);
    }

    @Test
    void copiesOnlyNewEventsAndEndsACallWhoseEventsHaveExpired() {
        setRetention(60 * SECOND);
        for (int restoreCount = 0; restoreCount < 2; restoreCount++) {
            backupDisk.wipe();
            String oldLegId = traffic.createCall().getLegId();
            cluster.simulation.runFor(5 * SECOND);
            long firstEndOffset = runBackup().endOffset();
            assertThat(runBackup().copiedEventCount()).isZero();
            traffic.createCall();
            cluster.simulation.runFor(5 * SECOND);
            assertThat(runBackup().copiedEventCount())
                    .isPositive()
                    .isEqualTo(getFeed().getEndOffset() - firstEndOffset);
            cluster.simulation.runFor(70 * SECOND);
            traffic.createCall();
            cluster.simulation.runFor(5 * SECOND);
            runBackup();
            assertThat(listEventFiles()).hasSize(1);

            restoreCluster();
            cluster.loseDisks(List.of("gateway-2"));
            cluster.waitUntilServing();

            assertThat(TestStream.openAfter(cluster, 0).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
            assertThat(cluster.readFeed("gateway-2"))
                    .isEqualTo(cluster.readFeed("gateway-1"))
                    .filteredOn(event -> event.getLegId().equals(oldLegId))
                    .extracting(Event::getType)
                    .containsExactly(EventType.LEG_HANGUP);
        }
    }

    @Test
    void keepsThePreviousBackupThroughAPowerLossAtEveryStep() {
        traffic.runActions(50);
        long previousEndOffset = runBackup().endOffset();
        SimulatedDisk.Backup previousFiles = backupDisk.createBackup();
        traffic.runActions(50);
        cluster.simulation.runFor(10 * SECOND);
        long startCount = backupDisk.getOperationCount();
        long endOffset = runBackup().endOffset();
        long operationCount = backupDisk.getOperationCount() - startCount;

        for (long count = 0; count < operationCount; count++) {
            backupDisk.restoreBackup(previousFiles);
            backupDisk.losePowerAfterOperations(count);
            assertThatThrownBy(this::runBackup)
                    .matches(error -> error.getClass().getSimpleName().equals("PowerLossError"));
            backupMachine.losePower();

            assertThat(readWholeBackup()).isIn(previousEndOffset, endOffset);
            runBackup();
            assertThat(readWholeBackup()).isEqualTo(endOffset);
        }
        assertThat(operationCount).isGreaterThan(8);
    }

    @Test
    void namesADamagedOrMissingFileAndCopiesItAgain() {
        assertThatThrownBy(this::readWholeBackup).hasMessageContaining("no finished backup");
        traffic.runActions(50);
        runBackup();
        traffic.runActions(50);
        runBackup();
        String fileName = listEventFiles().getFirst();

        backupDisk.flipBit(fileName, 200, 0);
        assertThatThrownBy(this::readWholeBackup).hasMessageContaining(fileName + " is damaged");
        backupDisk.delete(fileName);
        assertThatThrownBy(this::readWholeBackup).hasMessageContaining("lacks the file");
        assertThat(runBackup().endOffset()).isEqualTo(readWholeBackup());
    }

    @Test
    void repairsADamagedFileOfAnEarlierRun() {
        for (int runCount = 0; runCount < 3; runCount++) {
            traffic.runActions(50);
            runBackup();
        }
        backupDisk.flipBit(listEventFiles().getFirst(), 200, 0);

        assertThat(runBackup().endOffset()).isEqualTo(readWholeBackup());
    }

    @Test
    void repairsAnUnreadableFileOfAnEarlierRun() {
        for (int runCount = 0; runCount < 3; runCount++) {
            traffic.runActions(50);
            runBackup();
        }
        backupDisk.setUnreadable(listEventFiles().getFirst(), 200);

        assertThat(runBackup().endOffset()).isEqualTo(readWholeBackup());
    }

    @Test
    void refusesTheStateUntilARecoveryHasFinished() {
        runBackup();
        cluster.simulation
                .getNetwork()
                .addInterceptor(envelope ->
                        !(envelope.message() instanceof PublicationMessage message && message.hasReconciliation()));
        startRestoredNodes();
        cluster.simulation.runFor(15 * SECOND);

        Result<byte[]> state =
                cluster.waitForCallback(cluster.getNode("gateway-1").createBackupSource("two")::readState);

        assertThat(state).isEqualTo(Result.ofError(ErrorCode.UNAVAILABLE, "A recovery has yet to finish."));
    }

    @Test
    void refusesToMixTheEventsOfTwoHistories() {
        backupDisk.openFile("notes.txt").close();
        assertThatThrownBy(this::runBackup).hasMessageContaining("not empty");
        backupDisk.wipe();
        Map<String, SimulatedDisk.Backup> snapshots = new LinkedHashMap<>();
        nodes.forEach(
                node -> snapshots.put(node.getId(), getMachine(node).getDisk().createBackup()));
        traffic.runActions(20);
        cluster.simulation.runFor(5 * SECOND);
        long endOffset = runBackup().endOffset();
        assertThatThrownBy(() -> runBackup("other", () -> {})).hasMessageContaining("this is cluster other");

        nodes.forEach(node -> getMachine(node).crash());
        // A heartbeat that is still in flight would reveal the rollback to the nodes.
        cluster.simulation.runFor(SECOND);
        snapshots.forEach(cluster::restoreDisk);
        cluster.waitUntilServing();
        assertThatThrownBy(this::runBackup).hasMessageContaining("rolled back");

        cluster.loseDisks(List.of("gateway-2", "gateway-3"));
        cluster.recoverGroups();
        assertThatThrownBy(this::runBackup).hasMessageContaining("before a recovery");
        assertThat(readWholeBackup()).isEqualTo(endOffset);
    }

    @Test
    void keepsTheTimeOfTheExpiredEventsThroughARestore() {
        setRetention(60 * SECOND);
        traffic.createCall();
        cluster.simulation.runFor(5 * SECOND);
        long expiredMicros = cluster.readFeed("gateway-1").getLast().getTimeMicros();
        cluster.simulation.runFor(70 * SECOND);
        runBackup();

        restoreCluster();

        ExpiredTime restored = cluster.waitForValue(((FeedReplica) getFeed())::readExpiredTime);
        assertThat(restored).isEqualTo(new ExpiredTime(expiredMicros, /* complete= */ true));
    }

    @Test
    void followsLineageWhoseJoinHadExpiredAtTheBackup() {
        setRetention(60 * SECOND);
        String firstCallId = traffic.createCall().getCallId();
        String conferenceId = addParticipant(firstCallId);
        cluster.simulation.runFor(40 * SECOND);
        TestCluster.getValue(cluster.sendCommand(
                conferenceId,
                traffic.createCommand(Command.Type.START_RECORDING).build()));
        addParticipant(conferenceId);
        cluster.simulation.runFor(35 * SECOND);
        var source = new StreamRequest.Ephemeral(
                Filter.newBuilder().addCallIds(firstCallId).build());
        var floorOffset = OptionalLong.of(getFeed().getFloorOffset());
        List<Event> expectedEvents = List.copyOf(TestStream.openStream(cluster, source, floorOffset).events);
        assertThat(expectedEvents)
                .isNotEmpty()
                .noneMatch(event -> event.getCallId().equals(firstCallId));
        runBackup();

        restoreCluster();

        List<Event> events = TestStream.openStream(cluster, source, floorOffset).events;
        assertThat(events).startsWith(expectedEvents.toArray(Event[]::new));
        assertThat(events).filteredOn(Event::hasBill).hasSize(3);
    }

    @Test
    void resumesAConsumerWhoseFirstConnectionIsInTheBackup() {
        assertThat(resumeAfterRestore(/* backsUpConnection= */ true).errors).isEmpty();
    }

    @Test
    @ExpectedFailure(bug = "leads-33", message = "CONSUMER_SUPERSEDED")
    void resumesAConsumerWhoseFirstConnectionFollowedTheBackup() {
        assertThat(resumeAfterRestore(/* backsUpConnection= */ false).errors).isEmpty();
    }

    private TestStream resumeAfterRestore(boolean backsUpConnection) {
        cluster.<Subscription>waitForValue(callback -> getFeed()
                .getSubscriptions()
                .put(BILLING, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        var offset = OptionalLong.of(runBackup().endOffset());
        long epoch =
                TestStream.openStream(cluster, new StreamRequest.Durable(BILLING, "first", 1), offset).consumerEpoch;
        assertThat(epoch).isPositive();
        if (backsUpConnection) {
            runBackup();
        }
        restoreCluster();
        var consumer = new ConsumerIdentity("first", 2, "", /* standby= */ false, /* balanced= */ false, epoch);
        TestStream stream = TestStream.openStream(cluster, new StreamRequest.Durable(BILLING, consumer), offset);
        cluster.simulation.runUntil(() -> stream.consumerEpoch > epoch || !stream.errors.isEmpty(), SECOND);
        return stream;
    }

    @Test
    void usesOtherConsumerEpochsInEachRestoreOfOneBackup() {
        cluster.<Subscription>waitForValue(callback -> getFeed()
                .getSubscriptions()
                .put(BILLING, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        runBackup();
        restoreCluster();
        long firstEpoch = openSubscription(BILLING).consumerEpoch;

        restoreCluster();

        assertThat(openSubscription(BILLING).consumerEpoch).isGreaterThan(firstEpoch);
    }

    @Test
    void takesABackupOfAClusterWhoseSettingsWaitForANodeThatNeverStarted() {
        var genesis = new Genesis(nodes, TestCluster.SHARD_COUNT, List.of(), cluster.simulation.getRandom());
        for (ClusterNode node : nodes) {
            getMachine(node).crash();
            getMachine(node).getDisk().wipe();
            genesis.writeNode(node.getId(), getMachine(node).getDisk(), StorageSettings.createSmall());
            cluster.seedsByNodeId.put(
                    node.getId(), ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, 3600 * SECOND));
        }
        cluster.simulation.runFor(SECOND);
        nodes.stream()
                .map(ClusterNode::getId)
                .filter(id -> !id.equals("switch-3"))
                .forEach(cluster::startNode);
        cluster.waitUntilServing();
        traffic.createCall();

        assertThat(runBackup().eventCount()).isPositive();

        cluster.seedsByNodeId.clear();
        restoreCluster();
        assertThat(getController().getSettings().getValue(ClusterSetting.EVENT_RETENTION))
                .isEqualTo(3600 * SECOND);
    }

    @Test
    void refusesADirectoryFromBeforeARecoveryOfShards() {
        long endOffset = runBackup().endOffset();
        cluster.loseDisks(List.of("switch-1", "switch-2"));
        cluster.recoverGroups();
        traffic.createCall();

        assertThatThrownBy(this::runBackup).hasMessageContaining("before a recovery");
        assertThat(readWholeBackup()).isEqualTo(endOffset);
        assertThat(listEventFiles()).isEmpty();
    }

    @Test
    void isReadyAfterARestoreOnlyOnceItsShardsHaveRecovered() {
        runBackup();
        MessageInterceptor reconciliationBlocker =
                envelope -> !(envelope.message() instanceof PublicationMessage message && message.hasReconciliation());
        cluster.simulation.getNetwork().addInterceptor(reconciliationBlocker);
        startRestoredNodes();
        cluster.simulation.runFor(15 * SECOND);
        assertThat(cluster.switchIds)
                .noneMatch(nodeId -> cluster.getNode(nodeId).isReady());

        cluster.simulation.getNetwork().removeInterceptor(reconciliationBlocker);
        cluster.simulation.runUntil(
                () -> cluster.switchIds.stream()
                        .allMatch(nodeId -> cluster.getNode(nodeId).isReady()),
                30 * SECOND);
        cluster.simulation.runFor(1000);
        long nowMillis = backupMachine.getWallMicros() / 1000;
        for (int index = 0; index < 20; index++) {
            String requestId = new UUID((nowMillis << 16) | 0x7000, Long.MIN_VALUE + index).toString();
            TestCluster.getValue(cluster.sendCommand(
                    "", traffic.createOriginate().setRequestId(requestId).build()));
        }
    }

    @Test
    @ExpectedFailure(bug = "J18", message = "revoked token")
    void refusesATokenThatWasRevokedAfterTheBackup() {
        TokenRecord token = TokenRegistry.createRecord("secret", "finance", List.of(Scope.EVENTS), 1);
        for (TokenRecord added : List.of(token, TokenRegistry.createRecord("admin", "ops", List.of(Scope.ADMIN), 1))) {
            cluster.<Long>waitForValue(callback -> getController().getAdmin().addToken(added, callback));
        }
        runBackup();
        cluster.<Long>waitForValue(callback -> getController().getAdmin().revokeToken(token.getTokenId(), callback));

        restoreCluster();

        assertThat(getController().getTokens().authenticate("secret"))
                .as("revoked token")
                .isNull();
    }

    @Test
    void refusesADirectoryFromBeforeARollbackWhoseOffsetsHaveExpired() {
        setRetention(60 * SECOND);
        Map<String, SimulatedDisk.Backup> snapshots = new LinkedHashMap<>();
        nodes.forEach(
                node -> snapshots.put(node.getId(), getMachine(node).getDisk().createBackup()));
        traffic.createCall();
        long endOffset = runBackup().endOffset();
        nodes.forEach(node -> getMachine(node).crash());
        cluster.simulation.runFor(SECOND);
        snapshots.forEach(cluster::restoreDisk);
        cluster.waitUntilServing();
        cluster.delivered.clearEvents();
        Stream.generate(traffic::createCall).limit(5).forEach(_ -> cluster.simulation.runFor(SECOND));
        cluster.simulation.runUntil(() -> getFeed().getFloorOffset() >= endOffset, 120 * SECOND);
        cluster.simulation.runFor(SECOND);

        assertThatThrownBy(this::runBackup).hasMessageContaining("rolled back");
    }

    @Test
    @ExpectedFailure(bug = "J9", message = "errors after the rollback")
    void refusesAnOffsetFromBeforeARollbackOfAllDisks() {
        Map<String, SimulatedDisk.Backup> snapshots = new LinkedHashMap<>();
        nodes.forEach(
                node -> snapshots.put(node.getId(), getMachine(node).getDisk().createBackup()));
        traffic.createCall();
        cluster.simulation.runFor(SECOND);
        long lostOffset = getFeed().getEndOffset();
        nodes.forEach(node -> getMachine(node).crash());
        cluster.simulation.runFor(SECOND);
        snapshots.forEach(cluster::restoreDisk);
        cluster.waitUntilServing();
        cluster.delivered.clearEvents();
        Stream.generate(traffic::createCall).limit(5).forEach(_ -> cluster.simulation.runFor(SECOND));

        assertThat(TestStream.openAfter(cluster, lostOffset).errors)
                .as("errors after the rollback")
                .containsExactly(ErrorCode.CURSOR_EXPIRED);
    }

    @Test
    @ExpectedFailure(bug = "J15", message = "second bills")
    void billsNoLegAgainThatEndedAfterTheBackup() {
        traffic.createCall();
        cluster.simulation.runFor(SECOND);
        long endOffset = runBackup().endOffset();
        traffic.verifyAndEndCalls();

        restoreCluster();

        assertThat(TestStream.openAfter(cluster, endOffset).events)
                .as("second bills")
                .noneMatch(Event::hasBill);
    }

    @Test
    void updatesADirectoryWhoseOffsetsHaveExpiredAfterRestarts() {
        setRetention(SECOND);
        for (int restartCount = 0; restartCount < 3; restartCount++) {
            traffic.createCall();
            cluster.simulation.runFor(5 * SECOND);
            assertThat(runBackup().endOffset()).isEqualTo(getFeed().getFloorOffset());
            nodes.forEach(node -> getMachine(node).crash());
            nodes.forEach(node -> cluster.startNode(node.getId()));
            cluster.waitUntilServing();
        }
    }

    /** The next restore starts its offsets at the wall clock. */
    @Test
    void givesNoRestoredEventAnOffsetThatIsAheadOfTheClock() {
        for (int count = 0; count < 4000; count++) {
            cluster.submitCommand("", traffic.createOriginate().build(), _ -> {});
            cluster.simulation.runFor(1000);
        }
        long endOffset = runBackup().endOffset();
        startRestoredNodes();

        cluster.simulation.runUntil(() -> getFeed().getFloorOffset() > endOffset, 30 * SECOND);

        assertThat(getFeed().getEndOffset())
                .isLessThan(cluster.getNode("gateway-1").getReplication().getClusterTimeMicros());
    }

    @Test
    @ExpectedFailure(bug = "J32", message = "first offset")
    void startsAboveEarlierOffsetsAfterTheClockIsSetBack() {
        runBackup();
        cluster.simulation.runFor(60 * SECOND);
        restoreCluster();
        long usedOffset = getFeed().getEndOffset();
        nodes.forEach(node -> getMachine(node).jumpWallClock(-50 * SECOND));

        restoreCluster();

        assertThat(getFeed().getFloorOffset()).as("first offset").isGreaterThan(usedOffset);
    }

    /** Returns the conference id. */
    private String addParticipant(String targetId) {
        Command join = traffic.createCommand(Command.Type.CONFERENCE)
                .setOtherCallId(traffic.createCall().getCallId())
                .build();
        return TestCluster.getValue(cluster.sendCommand(targetId, join)).getConferenceId();
    }

    private BackupWriter.Summary runBackup() {
        return runBackup("one", () -> {});
    }

    /** Sends each request to the next gateway. */
    private BackupWriter.Summary runBackup(String clusterId, Runnable beforeRequest) {
        var gateways = new BackupWriter.Cluster() {
            @Override
            public byte[] readEvents(long afterOffset) {
                return cluster.waitForValue(callback -> selectSource().readEvents(afterOffset, callback));
            }

            @Override
            public byte[] readState() {
                return cluster.waitForValue(selectSource()::readState);
            }

            private BackupSource selectSource() {
                beforeRequest.run();
                return cluster.getNode(cluster.gatewayIds.get(++requestCount % cluster.gatewayIds.size()))
                        .createBackupSource(clusterId);
            }
        };
        return new BackupWriter(backupDisk, gateways).writeBackup(_ -> {});
    }

    /** Returns the backup's end offset. */
    private long readWholeBackup() {
        var restored = new RestoredCluster(backupDisk, backupMachine.getWallMicros());
        restored.writeEventStore(
                cluster.simulation.addMachine("restore-" + ++requestCount).getDisk());
        return restored.getState().getFeed().getEndOffset();
    }

    private void restoreCluster() {
        startRestoredNodes();
        cluster.waitUntilServing();
    }

    private void startRestoredNodes() {
        var genesis = new Genesis(
                nodes,
                new RestoredCluster(backupDisk, backupMachine.getWallMicros()),
                List.of(),
                ClusterSettings.DEFAULTS,
                cluster.simulation.getRandom());
        for (ClusterNode node : nodes) {
            SimulatedMachine machine = getMachine(node);
            machine.crash();
            machine.getDisk().wipe();
            genesis.writeNode(node.getId(), machine.getDisk(), StorageSettings.createSmall());
            machine.losePower();
        }
        nodes.forEach(node -> cluster.startNode(node.getId()));
    }

    private void setRetention(long micros) {
        var settings = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, micros);
        cluster.<Long>waitForValue(callback -> getController().getAdmin().changeSettings(settings, callback));
    }

    private SubscriptionState readRestoredSubscription() {
        ByteString snapshot = new RestoredCluster(backupDisk, 0).encodeFeedSnapshot();
        return Messages.parseMessage(FeedSnapshot.parser(), snapshot).getSubscriptions(0);
    }

    private TestStream openSubscription(SubscriptionKey key) {
        return TestStream.openStream(cluster, new StreamRequest.Durable(key, "", 0), OptionalLong.empty());
    }

    private List<String> listEventFiles() {
        return backupDisk.listDirectory("").stream()
                .filter(name -> name.endsWith(".events"))
                .toList();
    }

    private SimulatedMachine getMachine(ClusterNode node) {
        return cluster.simulation.getMachine(node.getId());
    }

    private Controller getController() {
        return cluster.getEntryNode().getController();
    }

    private Feed getFeed() {
        return cluster.getFeed("gateway-1");
    }
}
