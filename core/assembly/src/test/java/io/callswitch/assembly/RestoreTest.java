package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.delivery.StreamRequest;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.replication.proto.RecoveryCause;
import io.callswitch.storage.StorageSettings;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedDisk;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** {@link DeliveredEvents} also fails each of these tests if one offset ever names two events. */
class RestoreTest {
    private static final int GROUP_COUNT = TestCluster.SHARD_COUNT + 2;

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final List<String> nodeIds = Stream.concat(cluster.gatewayIds.stream(), cluster.switchIds.stream())
            .toList();

    @Test
    void reusesNoOffsetOrCallIdInClustersFromOneGenesis() {
        var genesis = new Genesis(
                cluster.getEntryNode().getController().getNodes(),
                TestCluster.SHARD_COUNT,
                List.of(),
                cluster.simulation.getRandom());
        stopNodes(nodeIds);
        for (String nodeId : nodeIds) {
            getDisk(nodeId).wipe();
            genesis.writeNode(nodeId, getDisk(nodeId), StorageSettings.createSmall());
        }
        Map<String, SimulatedDisk.Backup> unusedCopies = copyDisks(nodeIds);
        startFromCopies(unusedCopies);
        List<String> oldCallIds = createAndEndCalls(10);
        long oldOffset = getEndOffset();

        startFromCopies(unusedCopies);

        assertThat(createAndEndCalls(30)).doesNotContainAnyElementsOf(oldCallIds);
        assertThat(TestStream.openAfter(cluster, oldOffset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        assertThat(TestStream.openAfter(cluster, 0).events).isNotEmpty().isEqualTo(cluster.readFeed("gateway-1"));
        assertThat(getErrorCode(hangUpCall(oldCallIds.getFirst()))).isEqualTo(ErrorCode.CALL_NOT_FOUND);
    }

    @Test
    void waitsForRecoveryAndReusesNothingAfterEachRestoreOfOneCopy() {
        CommandResult liveCall = traffic.createCall();
        createAndEndCalls(5);
        long copiedOffset = getEndOffset();
        List<Event> copiedEvents = cluster.readFeed("gateway-1");
        Map<String, SimulatedDisk.Backup> copies = copyDisks(nodeIds);
        List<String> lostCallIds = createAndEndCalls(10);

        for (int restoreCount = 1; restoreCount <= 2; restoreCount++) {
            long lostOffset = getEndOffset();
            startFromCopies(copies);
            restartNodes();
            assertThat(cluster.readStatus().offlineShardCount()).isEqualTo(TestCluster.SHARD_COUNT);
            assertThat(cluster.readStatus().warnings()).anyMatch(warning -> warning.contains("is a copy"));
            assertThat(TestStream.openAfter(cluster, 0).errors).containsExactly(ErrorCode.UNAVAILABLE);
            assertThat(cluster.readPlan().copiedNodeIds()).isEqualTo(nodeIds);

            assertThat(cluster.recoverGroups()).hasSize(GROUP_COUNT);
            restartNodes();

            List<String> newCallIds = createAndEndCalls(20 * restoreCount);
            assertThat(newCallIds).doesNotContainAnyElementsOf(lostCallIds);
            assertThat(TestStream.openAfter(cluster, lostOffset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
            List<Event> laterEvents = TestStream.openAfter(cluster, copiedOffset).events;
            assertThat(TestStream.openAfter(cluster, 0).events)
                    .isEqualTo(Stream.concat(copiedEvents.stream(), laterEvents.stream())
                            .toList());
            assertThat(laterEvents)
                    .filteredOn(event ->
                            event.getType() == EventType.CALL_ENDED && event.getReason() == Event.Reason.DATA_LOSS)
                    .extracting(Event::getCallId)
                    .containsExactly(liveCall.getCallId());
            lostCallIds = newCallIds;
        }
    }

    @Test
    void recognizesBackupsThatARenewalLeftWithoutABinding() {
        createAndEndCalls(1);
        for (String nodeId : nodeIds) {
            SimulatedDisk disk = getDisk(nodeId);
            disk.listDirectory("").stream()
                    .filter(name -> name.startsWith("binding-"))
                    .forEach(disk::delete);
            disk.syncDirectory("");
        }

        startFromCopies(copyDisks(nodeIds));

        assertThat(cluster.readPlan().copiedNodeIds()).isEqualTo(nodeIds);
    }

    @Test
    void finishesEachPlanAlthoughAReachableNodeNeverReports() {
        startFromCopies(copyDisks(nodeIds));
        cluster.simulation
                .getNetwork()
                .addInterceptor(envelope -> !(envelope.senderId().equals("switch-2")
                        && envelope.message() instanceof ControllerMessage message
                        && message.hasReport()));

        for (int count = 0; count < 2; count++) {
            assertThat(cluster.readPlan().copiedNodeIds())
                    .hasSize(nodeIds.size() - 1)
                    .doesNotContain("switch-2");
        }
    }

    @Test
    void continuesMovedDirectoriesWithTheirCallsAndOffsets() {
        CommandResult liveCall = traffic.createCall();
        createAndEndCalls(5);
        stopNodes(nodeIds);
        long endOffset = getEndOffset();
        startFromCopies(copyDisks(nodeIds));

        assertThat(cluster.waitForValue(getRecovery()::confirmMove)).isEqualTo(nodeIds);
        cluster.waitUntilServing();
        restartNodes();

        assertThat(getEndOffset()).isEqualTo(endOffset);
        assertThat(cluster.readLiveCalls("gateway-1"))
                .extracting(CallState::getCallId)
                .containsExactly(liveCall.getCallId());
        traffic.verifyAndEndCalls();
    }

    @Test
    void needsNoConfirmationIfNodesMoveOneAtATime() {
        traffic.runActions(50);
        for (String nodeId : nodeIds) {
            stopNodes(List.of(nodeId));
            startFromCopies(copyDisks(List.of(nodeId)));
            cluster.waitUntilServing();
            assertThat(getDisk(nodeId).exists("quarantine")).isFalse();
        }
        traffic.verifyAndEndCalls();
    }

    @Test
    void recoversCopiesOfDifferentAgesAndRefusesToCallThemMoved() {
        Map<String, SimulatedDisk.Backup> copies = new LinkedHashMap<>();
        for (String nodeId : nodeIds) {
            createAndEndCalls(3);
            copies.putAll(copyDisks(List.of(nodeId)));
        }
        List<Event> copiedEvents = cluster.readFeed("gateway-1");
        startFromCopies(copies);

        Result<List<String>> confirmation = cluster.waitForCallback(getRecovery()::confirmMove);
        assertThat(getErrorCode(confirmation)).isEqualTo(ErrorCode.INVALID_STATE);
        cluster.recoverGroups();
        restartNodes();

        assertThat(nodeIds).noneMatch(nodeId -> getDisk(nodeId).exists("quarantine"));
        assertThat(cluster.readFeed("gateway-1")).containsExactlyInAnyOrderElementsOf(copiedEvents);
        traffic.runActions(50);
        traffic.verifyAndEndCalls();
    }

    @Test
    void forcesRecoveryAfterRollbackOfAllDisks() {
        createAndEndCalls(5);
        long snapshotOffset = getEndOffset();
        Map<String, SimulatedDisk.Backup> snapshots = copyDisks(nodeIds);
        List<String> lostCallIds = createAndEndCalls(10);
        long lostOffset = getEndOffset();
        stopNodes(nodeIds);
        snapshots.forEach(cluster::restoreDisk);
        cluster.waitUntilServing();
        assertThat(cluster.readPlan().groups()).isEmpty();

        RecoveryPlan plan = cluster.waitForCallback(callback -> getRecovery().readPlan(/* forced= */ true, callback));
        RecoveryPlan executed =
                cluster.waitForValue(callback -> getRecovery().executePlan(plan.getId(), /* forced= */ true, callback));
        cluster.simulation.runFor(5 * SECOND);
        cluster.waitUntilServing();

        assertThat(executed.groups()).hasSize(GROUP_COUNT);
        assertThat(createAndEndCalls(30)).doesNotContainAnyElementsOf(lostCallIds);
        for (long offset : List.of(snapshotOffset, lostOffset)) {
            assertThat(TestStream.openAfter(cluster, offset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        }
        assertThat(TestStream.openAfter(cluster, 0).events).isEqualTo(cluster.readFeed("gateway-1"));
        traffic.verifyAndEndCalls();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ignoresWitnessFromBeforeRecovery(boolean usesSnapshots) {
        String lateNodeId = "gateway-4";
        List<String> earlyNodeIds =
                nodeIds.stream().filter(nodeId -> !nodeId.equals(lateNodeId)).toList();
        Map<String, SimulatedDisk.Backup> earlyCopies = copyDisks(earlyNodeIds);
        createAndEndCalls(200);
        Map<String, SimulatedDisk.Backup> lateCopy = copyDisks(List.of(lateNodeId));
        stopNodes(nodeIds);
        Consumer<Map<String, SimulatedDisk.Backup>> restorer =
                usesSnapshots ? this::startFromSnapshots : this::startFromCopies;
        restorer.accept(earlyCopies);
        recoverGroups(/* forced= */ usesSnapshots);
        stopNodes(earlyNodeIds);
        earlyNodeIds.forEach(cluster::startNode);
        cluster.waitUntilServing();
        String callId = traffic.createCall().getCallId();

        restorer.accept(lateCopy);
        cluster.waitUntilServing();

        assertThat(earlyNodeIds).noneMatch(nodeId -> getDisk(nodeId).exists("quarantine"));
        assertThat(cluster.readLiveCalls(lateNodeId))
                .extracting(CallState::getCallId)
                .containsExactly(callId);
        traffic.verifyAndEndCalls();
    }

    @Test
    void recoversSnapshotsOfDifferentAges() {
        createAndEndCalls(3);
        List<Event> events = cluster.readFeed("gateway-1");
        Map<String, SimulatedDisk.Backup> snapshots = new LinkedHashMap<>();
        for (String nodeId : nodeIds) {
            snapshots.putAll(copyDisks(List.of(nodeId)));
            createAndEndCalls(3);
        }
        startFromSnapshots(snapshots);

        assertThat(recoverGroups(/* forced= */ true).groups())
                .hasSize(GROUP_COUNT)
                .allMatch(group -> group.commitIndex() > 0 && group.cause() == RecoveryCause.FORCED);

        restartNodes();
        assertThat(cluster.readFeed("gateway-1")).containsSubsequence(events);
        traffic.runActions(50);
        traffic.verifyAndEndCalls();
    }

    @Test
    void recoversFeedFromCopiesThatIntactNodesKnowToBeOld() {
        String callId = traffic.createCall().getCallId();
        createAndEndCalls(3);
        long copiedOffset = getEndOffset();
        Map<String, SimulatedDisk.Backup> copies = copyDisks(cluster.gatewayIds);
        createAndEndCalls(3);
        List<Event> events = cluster.readFeed("gateway-1");
        startFromCopies(copies);

        assertThat(cluster.recoverGroups()).singleElement().matches(group -> group.commitIndex() > 0);

        restartNodes();
        assertThat(cluster.readFeed("gateway-1")).containsExactlyInAnyOrderElementsOf(events);
        assertThat(TestStream.openAfter(cluster, copiedOffset).errors).isEmpty();
        assertThat(cluster.readLiveCalls("gateway-1"))
                .extracting(CallState::getCallId)
                .containsExactly(callId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void refusesMoveOfOutdatedCopiesAfterRestarts(boolean witnessRuns) {
        List<String> witnessIds = List.of("gateway-4");
        List<String> outdatedNodeIds =
                nodeIds.stream().filter(nodeId -> !witnessIds.contains(nodeId)).toList();
        Map<String, SimulatedDisk.Backup> copies = copyDisks(outdatedNodeIds);
        createAndEndCalls(1);
        Map<String, SimulatedDisk.Backup> witnessCopy = copyDisks(witnessIds);
        stopNodes(nodeIds);
        if (witnessRuns) {
            copies.putAll(witnessCopy);
        }
        startFromCopies(copies);

        for (int restartCount = 0; restartCount < 30; restartCount++) {
            stopNodes(nodeIds);
            copies.keySet().forEach(cluster::startNode);
            cluster.simulation.runFor(5 * SECOND);
        }

        Result<List<String>> confirmation = cluster.waitForCallback(getRecovery()::confirmMove);
        assertThat(getErrorCode(confirmation)).isEqualTo(ErrorCode.INVALID_STATE);
        startFromCopies(witnessCopy);
        confirmation = cluster.waitForCallback(getRecovery()::confirmMove);
        assertThat(confirmation.toString()).contains("has seen a later state");
    }

    @Test
    void refusesToRepeatForcedPlan() {
        String planId = recoverGroups(/* forced= */ true).getId();

        Result<RecoveryPlan> repetition =
                cluster.waitForCallback(callback -> getRecovery().executePlan(planId, /* forced= */ true, callback));

        assertThat(getErrorCode(repetition)).isEqualTo(ErrorCode.INVALID_STATE);
    }

    @Test
    void keepsTheEventsOfCopiesWhoseSegmentsAreOlderThanTheirLogs() {
        assertRecoveryKeepsEventsOfOldSegments(List.of());
    }

    @Test
    @ExpectedFailure(bug = "recovery-7", message = "events of the copies")
    void keepsTheEventsOfOldSegmentsIfOneCopyStartsAfterTheRecovery() {
        assertRecoveryKeepsEventsOfOldSegments(List.of("gateway-4"));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void expiresOnlyTheCursorsBeforeAGapInTheSegmentsOfAllCopies(boolean switchesCopied) {
        String changedCallId = traffic.createCall().getCallId();
        String endedCallId = traffic.createCall().getCallId();
        Subscription early = createSubscription("early");
        createAndEndCalls(20);
        List<Event> oldestEvents = cluster.readFeed("gateway-1").subList(0, 20);
        createAndEndCalls(100);
        getValue(cluster.sendCommand(
                changedCallId,
                traffic.createCommand(Command.Type.START_RECORDING).build()));
        getValue(hangUpCall(endedCallId));
        createAndEndCalls(1);
        compactGatewayLogs();
        Subscription late = createSubscription("late");
        getValue(cluster.sendCommand(
                changedCallId,
                traffic.createCommand(Command.Type.PAUSE_RECORDING).build()));
        String liveCallId = traffic.createCall().getCallId();
        createAndEndCalls(1);
        List<Event> newestEvents = List.copyOf(TestStream.openAfter(cluster, late.ackedOffset()).events);
        List<String> copiedNodeIds = switchesCopied ? nodeIds : cluster.gatewayIds;
        stopNodes(copiedNodeIds);
        SimulatedDisk.Backup originalDisk = getDisk("gateway-4").createBackup();
        cluster.gatewayIds.forEach(nodeId -> keepOldestSegments(nodeId, nodeId.equals("gateway-4") ? 2 : 1));

        startFromCopies(copyDisks(copiedNodeIds));
        cluster.recoverGroups();
        restartNodes();
        cluster.restoreDisk("gateway-4", originalDisk);
        cluster.waitUntilServing();

        List<Event> events = cluster.readFeed("gateway-1");
        assertThat(events)
                .containsSequence(oldestEvents)
                .containsSequence(newestEvents)
                .doesNotHaveDuplicates();
        assertThat(events)
                .filteredOn(event -> event.hasBill() && event.getReason() == Event.Reason.DATA_LOSS)
                .extracting(Event::getCallId)
                .isEqualTo(switchesCopied ? List.of(liveCallId) : List.of());
        for (String nodeId : cluster.gatewayIds) {
            assertThat(cluster.readFeed(nodeId)).as(nodeId).isEqualTo(events);
            assertThat(cluster.readLiveCalls(nodeId))
                    .noneMatch(call -> call.getCallId().equals(endedCallId));
        }
        for (long offset : List.of(0L, early.ackedOffset(), late.ackedOffset() - 1)) {
            assertThat(TestStream.openAfter(cluster, offset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        }
        assertThat(openSubscription(early).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        assertThat(openSubscription(late).events)
                .startsWith(newestEvents.toArray(Event[]::new))
                .isEqualTo(TestStream.openAfter(cluster, late.ackedOffset()).events);
    }

    @Test
    void refusesMoveOfASwitchCopyThatLacksTheLastEventsOfTheFeed() {
        var small = new TestCluster(1, 1, ReplicationSettings.createDefault());
        var simulation = small.simulation;
        Map<String, SimulatedDisk.Backup> copies = new LinkedHashMap<>();
        copies.put("switch-1", simulation.getMachine("switch-1").getDisk().createBackup());
        // The copy of gateway-4 then has the call's event, but not the position of switch-1 that followed it.
        MessageInterceptor heartbeatBlocker = envelope -> !(envelope.senderId().equals("switch-1")
                && envelope.receiverId().equals("gateway-4"));
        simulation.getNetwork().addInterceptor(heartbeatBlocker);
        getValue(small.sendCommand(
                "",
                new TestTraffic(small).createOriginate().setTrunk(Trunks.MANUAL).build()));
        simulation.runFor(SECOND / 5);
        assertThat(small.readFeed("gateway-4")).isNotEmpty();
        copies.put("gateway-4", simulation.getMachine("gateway-4").getDisk().createBackup());
        List<String> smallNodeIds = Stream.concat(small.switchIds.stream(), small.gatewayIds.stream())
                .toList();
        for (String nodeId : smallNodeIds) {
            simulation.getMachine(nodeId).crash();
            simulation.getMachine(nodeId).getDisk().wipe();
        }
        simulation.runFor(SECOND);
        simulation.getNetwork().removeInterceptor(heartbeatBlocker);
        copies.forEach((nodeId, copy) -> simulation.getMachine(nodeId).getDisk().restoreFiles(copy));
        smallNodeIds.forEach(small::startNode);
        simulation.runFor(15 * SECOND);

        Result<List<String>> result =
                small.waitForCallback(small.getEntryNode().getController().getRecovery()::confirmMove);

        assertThat(result).as("result of the move").isInstanceOf(Result.Failure.class);
        assertThat(result.toString()).contains("has seen a later state of switch-1");
        assertThat(small.readPlan().outdatedNodeIds()).containsExactly("switch-1");
    }

    private void assertRecoveryKeepsEventsOfOldSegments(List<String> lateNodeIds) {
        createAndEndCalls(20);
        List<String> oldestCallIds = cluster.readFeed("gateway-1").stream()
                .limit(5)
                .map(Event::getCallId)
                .toList();
        createAndEndCalls(200);
        compactGatewayLogs();
        stopNodes(nodeIds);
        cluster.gatewayIds.forEach(nodeId -> keepOldestSegments(nodeId, 1));

        startFromCopies(copyDisks(nodeIds));
        stopNodes(lateNodeIds);
        cluster.simulation.runFor(5 * SECOND);
        assertThat(getValue(cluster.executePlan(cluster.readPlan().getId())).groups())
                .hasSize(GROUP_COUNT);
        lateNodeIds.forEach(cluster::startNode);
        cluster.simulation.runFor(5 * SECOND);
        cluster.waitUntilServing();

        assertThat(cluster.readFeed("gateway-1"))
                .as("events of the copies")
                .extracting(Event::getCallId)
                .containsAll(oldestCallIds);
    }

    private void compactGatewayLogs() {
        cluster.gatewayIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        cluster.simulation.runFor(60 * SECOND);
    }

    private void keepOldestSegments(String nodeId, int segmentCount) {
        SimulatedDisk disk = getDisk(nodeId);
        disk.listFiles().stream()
                .filter(path -> path.endsWith(".segment"))
                .skip(segmentCount)
                .forEach(disk::delete);
    }

    private Subscription createSubscription(String name) {
        var key = new SubscriptionKey("finance", name);
        return cluster.waitForValue(callback -> cluster.getFeed("gateway-1")
                .getSubscriptions()
                .put(key, Filter.getDefaultInstance(), Partitioning.NONE, false, 2, callback));
    }

    private TestStream openSubscription(Subscription subscription) {
        return TestStream.openStream(
                cluster, new StreamRequest.Durable(subscription.key(), "", 0), OptionalLong.empty());
    }

    private RecoveryPlan recoverGroups(boolean forced) {
        RecoveryPlan plan = cluster.waitForCallback(callback -> getRecovery().readPlan(forced, callback));
        RecoveryPlan executed =
                cluster.waitForValue(callback -> getRecovery().executePlan(plan.getId(), forced, callback));
        cluster.simulation.runFor(5 * SECOND);
        cluster.waitUntilServing();
        return executed;
    }

    private void startFromSnapshots(Map<String, SimulatedDisk.Backup> snapshots) {
        stopNodes(List.copyOf(snapshots.keySet()));
        snapshots.forEach(cluster::restoreDisk);
        cluster.simulation.runFor(15 * SECOND);
    }

    private List<String> createAndEndCalls(int count) {
        List<String> callIds = Stream.generate(() -> traffic.createCall().getCallId())
                .limit(count)
                .toList();
        callIds.forEach(callId -> getValue(hangUpCall(callId)));
        cluster.simulation.runFor(10 * SECOND);
        return callIds;
    }

    private Result<CommandResult> hangUpCall(String callId) {
        return cluster.sendCommand(
                callId, traffic.createCommand(Command.Type.HANGUP).build());
    }

    private Map<String, SimulatedDisk.Backup> copyDisks(List<String> copiedNodeIds) {
        Map<String, SimulatedDisk.Backup> copies = new LinkedHashMap<>();
        copiedNodeIds.forEach(nodeId -> copies.put(nodeId, getDisk(nodeId).createBackup()));
        return copies;
    }

    private void startFromCopies(Map<String, SimulatedDisk.Backup> copies) {
        stopNodes(List.copyOf(copies.keySet()));
        copies.forEach((nodeId, copy) -> getDisk(nodeId).restoreFiles(copy));
        copies.keySet().forEach(cluster::startNode);
        cluster.simulation.runFor(15 * SECOND);
    }

    private void restartNodes() {
        stopNodes(nodeIds);
        nodeIds.forEach(cluster::startNode);
        cluster.simulation.runFor(15 * SECOND);
    }

    private void stopNodes(List<String> stoppedNodeIds) {
        stoppedNodeIds.forEach(nodeId -> cluster.simulation.getMachine(nodeId).crash());
    }

    private SimulatedDisk getDisk(String nodeId) {
        return cluster.simulation.getMachine(nodeId).getDisk();
    }

    private ClusterRecovery getRecovery() {
        return cluster.getEntryNode().getController().getRecovery();
    }

    private long getEndOffset() {
        return cluster.getFeed("gateway-1").getEndOffset();
    }
}
