package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertAll;

import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.delivery.query.Lease;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.JournalPage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.history.CallHistory;
import io.callswitch.history.CallPage;
import io.callswitch.history.CallQuery;
import io.callswitch.history.CallSummary;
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
import java.util.Objects;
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
    @ExpectedFailure(bug = "recovery-7", message = "events of the copies")
    void keepsTheEventsOfCopiesWhoseSegmentsAreOlderThanTheirLogs() {
        createAndEndCalls(20);
        List<String> oldestCallIds = cluster.readFeed("gateway-1").stream()
                .limit(5)
                .map(Event::getCallId)
                .toList();
        createAndEndCalls(200);
        compactGatewayLogs();

        recoverFromCopiesWithOldestSegment();

        assertThat(cluster.readFeed("gateway-1"))
                .as("events of the copies")
                .extracting(Event::getCallId)
                .containsAll(oldestCallIds);
    }

    @Test
    void reportsEventsLostBetweenSegmentsAndLogsInTimeSearchHistoryAndJournal() {
        String endedInGapCallId = traffic.createCall().getCallId();
        String changedInGapCallId = traffic.createCall().getCallId();
        createAndEndCalls(120);
        getValue(hangUpCall(endedInGapCallId));
        getValue(cluster.sendCommand(
                changedInGapCallId,
                traffic.createCommand(Command.Type.START_RECORDING).build()));
        createAndEndCalls(1);
        long lastLostMicros = cluster.readFeed("gateway-1").getLast().getTimeMicros();
        compactGatewayLogs();
        getValue(hangUpCall(changedInGapCallId));
        createAndEndCalls(1);

        recoverFromCopiesWithOldestSegment();

        List<Result<Long>> timeResults = Stream.of(0L, lastLostMicros - 1)
                .map(timeMicros -> cluster.<Result<Long>>waitForCallback(
                        callback -> getHistory().findOffsetAtTime("test", timeMicros, callback)))
                .toList();
        Result<JournalPage> journal = cluster.waitForCallback(
                callback -> cluster.getFeed("gateway-1").readJournal(endedInGapCallId, 0, 100, callback));
        assertAll(
                () -> assertThat(timeResults)
                        .as("offsets of a time before the lost events, and of one among them")
                        .allSatisfy(result -> assertThat(getErrorCode(result)).isEqualTo(ErrorCode.CURSOR_EXPIRED)),
                () -> assertThat(findSummaries(changedInGapCallId))
                        .extracting(CallSummary::isTruncated)
                        .as("truncated in the history")
                        .containsExactly(true),
                () -> assertThat(journal.map(JournalPage::truncated))
                        .as("truncated in the journal of a call whose hangup is lost")
                        .isNotEqualTo(Result.of(false)));
    }

    @Test
    void reportsNoCallAsActiveThatARecoveryFromOldSegmentsHasLost() {
        String callId = traffic.createCall().getCallId();
        createAndEndCalls(120);
        getValue(cluster.sendCommand(
                callId, traffic.createCommand(Command.Type.START_RECORDING).build()));
        Map<String, SimulatedDisk.Backup> switchCopies = copyDisks(cluster.switchIds);
        createAndEndCalls(1);
        compactGatewayLogs();
        getValue(cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.DIAL)
                        .setTo("2041")
                        .setTrunk(Trunks.MANUAL)
                        .build()));
        createAndEndCalls(1);
        stopNodes(nodeIds);
        switchCopies.forEach((nodeId, copy) -> getDisk(nodeId).restoreFiles(copy));

        recoverFromCopiesWithOldestSegment();

        assertThat(hangUpCall(callId)).isInstanceOf(Result.Failure.class);
        assertThat(findSummaries(callId))
                .extracting(call -> call.getEnd().status())
                .as("status in the history")
                .containsExactly(CallState.Status.ENDED);
    }

    @Test
    void resynchronizesTheLiveCallsWhoseStatesEveryReplicaOfTheFeedHasLost() {
        String idleCallId = traffic.createCall().getCallId();
        String changedCallId = traffic.createCall().getCallId();
        createAndEndCalls(120);
        compactGatewayLogs();
        getValue(cluster.sendCommand(
                changedCallId,
                traffic.createCommand(Command.Type.START_RECORDING).build()));
        String laterCallId = traffic.createCall().getCallId();
        cluster.simulation.runFor(SECOND);

        deleteAllButOldestSegment(cluster.gatewayIds);
        cluster.gatewayIds.forEach(cluster::startNode);
        cluster.simulation.runFor(15 * SECOND);

        assertThat(cluster.readLiveCalls("gateway-1"))
                .extracting(CallState::getCallId)
                .containsExactlyInAnyOrder(idleCallId, changedCallId, laterCallId);
        assertThat(cluster.readFeed("gateway-1"))
                .filteredOn(event -> event.getType() == EventType.CALL_RESYNCHRONIZED)
                .extracting(Event::getCallId)
                .containsExactlyInAnyOrder(idleCallId, changedCallId);
        traffic.verifyAndEndCalls();
    }

    @Test
    void followsOrRefusesACallFilterWhoseJoinWasLostBetweenSegmentsAndLogs() {
        String callId = traffic.createCall().getCallId();
        String otherCallId = traffic.createCall().getCallId();
        createAndEndCalls(120);
        CommandResult successor = getValue(cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.BRIDGE)
                        .setOtherCallId(otherCallId)
                        .build()));
        createAndEndCalls(1);
        compactGatewayLogs();
        var afterOffset = OptionalLong.of(getEndOffset());
        getValue(hangUpCall(successor.getCallId()));
        createAndEndCalls(1);
        var source = new StreamRequest.Ephemeral(
                Filter.newBuilder().addCallIds(callId).build());
        List<Event> hangups = TestStream.openStream(cluster, source, afterOffset).events.stream()
                .filter(Event::hasBill)
                .toList();
        assertThat(hangups).hasSize(2);

        recoverFromCopiesWithOldestSegment();

        assertThat(cluster.readFeed("gateway-1")).containsAll(hangups);
        TestStream stream = TestStream.openStream(cluster, source, afterOffset);
        if (stream.errors.isEmpty()) {
            assertThat(stream.events).as("hangups of the successor").containsAll(hangups);
        } else {
            assertThat(stream.errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        }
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

    private CallHistory getHistory() {
        return Objects.requireNonNull(cluster.getNode("gateway-1").getHistory());
    }

    private List<CallSummary> findSummaries(String callId) {
        var query = new CallQuery(Map.of(), CallQuery.NO_FROM_TIME, CallQuery.NO_TO_TIME, CallQuery.FIRST_PAGE, 1000);
        Lease<CallPage> page = cluster.waitForValue(callback -> getHistory().findCalls("test", query, callback));
        page.release().run();
        return page.value().calls().stream()
                .filter(call -> call.getCallId().equals(callId))
                .toList();
    }

    private void compactGatewayLogs() {
        cluster.gatewayIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        cluster.simulation.runFor(60 * SECOND);
    }

    /** Loses the events between the oldest segment and the last {@link #compactGatewayLogs}. */
    private void recoverFromCopiesWithOldestSegment() {
        deleteAllButOldestSegment(nodeIds);
        startFromCopies(copyDisks(nodeIds));
        cluster.recoverGroups();
    }

    private void deleteAllButOldestSegment(List<String> stoppedNodeIds) {
        stopNodes(stoppedNodeIds);
        for (String nodeId : cluster.gatewayIds) {
            SimulatedDisk disk = getDisk(nodeId);
            disk.listFiles().stream()
                    .filter(path -> path.endsWith(".segment"))
                    .skip(1)
                    .forEach(disk::delete);
        }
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
