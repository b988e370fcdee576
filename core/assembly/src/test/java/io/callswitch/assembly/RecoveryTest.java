package io.callswitch.assembly;

import static io.callswitch.assembly.TestCluster.SECOND;
import static io.callswitch.assembly.TestCluster.getErrorCode;
import static io.callswitch.assembly.TestCluster.getValue;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.callswitch.controller.TokenRegistry;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.recovery.RecoveryPlan;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.PublicationMessage;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.protocol.proto.TokenRecord;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.ReplicationSettings;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.testkit.MessageInterceptor;
import io.callswitch.testkit.SimulatedDisk;
import io.callswitch.testkit.Simulation;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.UUID;
import java.util.function.BinaryOperator;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecoveryTest {
    private static final List<String> SWITCH_MAJORITY = List.of("switch-1", "switch-2");
    private static final List<String> FEED_MAJORITY = List.of("gateway-1", "gateway-2");
    private static final SubscriptionKey SUBSCRIPTION = new SubscriptionKey("test", "billing");

    private final TestCluster cluster = new TestCluster(1, 3, ReplicationSettings.createDefault());
    private final TestTraffic traffic = new TestTraffic(cluster);
    private final Simulation simulation = cluster.simulation;

    @Test
    void staysOfflineUntilCurrentPlanIsConfirmedAndThenKeepsIntactCalls() {
        Command originate = traffic.createOriginate().build();
        CommandResult call = getValue(cluster.sendCommand("", originate));
        simulation.runFor(SECOND);
        assertThat(cluster.readPlan()).isEqualTo(new RecoveryPlan(List.of(), List.of(), List.of(), List.of()));
        cluster.loseDisks(SWITCH_MAJORITY);
        simulation.runFor(10 * SECOND);

        assertThat(cluster.readPlan().groups())
                .hasSize(TestCluster.SHARD_COUNT + 1)
                .allMatch(group -> group.lostNodeIds().equals(SWITCH_MAJORITY) && group.commitIndex() > 0);
        assertThat(getErrorCode(cluster.executePlan("0".repeat(16)))).isEqualTo(ErrorCode.INVALID_STATE);
        simulation.runFor(10 * SECOND);
        assertThat(cluster.readStatus().offlineShardCount()).isEqualTo(TestCluster.SHARD_COUNT);
        cluster.recoverGroups();

        assertThat(cluster.readLiveCalls("gateway-1"))
                .extracting(CallState::getCallId)
                .containsExactly(call.getCallId());
        traffic.runActions(100);
        assertThat(getValue(cluster.sendCommand("", originate))).isEqualTo(call);
        traffic.verifyAndEndCalls();
    }

    /** A follower saves a commit only at its next tick. Until then, the feed proves it. */
    @ParameterizedTest
    @CsvSource({"0, false", "0, true", "110000, true", "300000, true"})
    void keepsCallOnlyIfSeedHadSavedItsEntry(long crashDelayMicros, boolean expectedLive) {
        CommandResult call = traffic.createCall();
        simulation.runFor(SECOND);
        String ownerId = cluster.getOwnerId(CallIds.parseShard(call.getCallId()));
        String seedId = ownerId.equals("switch-3") ? "switch-2" : "switch-3";
        Command enqueue =
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build();
        // The entry commits with the one follower that is not isolated.
        String otherId = cluster.switchIds.stream()
                .filter(id -> !id.equals(ownerId) && !id.equals(seedId))
                .findFirst()
                .orElseThrow();
        isolateNodes(expectedLive ? otherId : seedId);
        Result<CommandResult> outcome = cluster.sendCommand(call.getCallId(), enqueue);
        simulation.runFor(crashDelayMicros);
        simulation.getMachine(seedId).crash();
        simulation.runFor(SECOND);
        cluster.loseDisks(cluster.switchIds.stream()
                .filter(nodeId -> !nodeId.equals(seedId))
                .toList());
        simulation.getNetwork().heal();
        cluster.startNode(seedId);
        cluster.recoverGroups();

        Result<CommandResult> retry = cluster.sendCommand(call.getCallId(), enqueue);
        if (expectedLive) {
            assertThat(retry).isEqualTo(outcome);
        } else {
            assertThat(getErrorCode(retry)).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        }
        assertThat(cluster.readLiveCalls("gateway-1")).hasSize(expectedLive ? 1 : 0);
    }

    /** The seed is a deposed owner, whose successor has replaced its last entry. */
    @Test
    void dropsEntryOfSeedThatWasNeverCommitted() {
        CommandResult call = traffic.createCall();
        simulation.runFor(SECOND);
        int shard = CallIds.parseShard(call.getCallId());
        String seedId = cluster.getOwnerId(shard);
        simulation.getNetwork().isolate(seedId);
        Command enqueue =
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build();
        cluster.getNode(seedId).getCallRequests().sendCommand("router", call.getCallId(), enqueue, _ -> {});
        simulation.runFor(3 * SECOND);
        simulation.getMachine(seedId).crash();
        cluster.startNode(seedId);
        assertThat(cluster.getNode(seedId)
                        .getReplication()
                        .getRecovery()
                        .inspectStorage()
                        .getReplicasList())
                .anyMatch(
                        replica -> replica.getGroupId() == shard && replica.getLastIndex() > replica.getCommitIndex());
        cluster.loseDisks(cluster.switchIds.stream()
                .filter(nodeId -> !nodeId.equals(seedId))
                .toList());
        simulation.getNetwork().heal();

        cluster.recoverGroups();
        simulation.runFor(SECOND);

        assertThat(cluster.readFeed("gateway-1"))
                .extracting(Event::getType)
                .contains(EventType.CALL_CREATED)
                .doesNotContain(EventType.CALL_ENQUEUED);
    }

    @Test
    void plansNothingForNodesThatAreOnlyDown() {
        SWITCH_MAJORITY.forEach(nodeId -> simulation.getMachine(nodeId).crash());
        simulation.runFor(5 * SECOND);

        assertThat(cluster.readPlan().groups()).isEmpty();
        assertThat(cluster.readPlan().warnings())
                .singleElement()
                .asString()
                .contains("switch-1, switch-2 did not answer");
    }

    @Test
    void endsCallsThatSeedLacksAndNeverRepeatsHangup() {
        CommandResult ended = traffic.createCall();
        simulation.runFor(SECOND);
        isolateNodes("switch-3");
        getValue(cluster.sendCommand(
                ended.getCallId(), traffic.createCommand(Command.Type.HANGUP).build()));
        CommandResult unknown = traffic.createCall();
        simulation.runFor(5 * SECOND);
        getValue(cluster.sendCommand(
                unknown.getCallId(),
                traffic.createCommand(Command.Type.START_RECORDING).build()));
        simulation.runFor(SECOND);
        loseDisksAndRecover(SWITCH_MAJORITY);

        assertThat(cluster.readFeed("gateway-1"))
                .filteredOn(event -> event.getType() == EventType.LEG_HANGUP)
                .extracting(event -> Map.entry(event.getLegId(), event.getReason()))
                .containsExactly(
                        Map.entry(ended.getLegId(), Event.Reason.HANGUP),
                        Map.entry(unknown.getLegId(), Event.Reason.DATA_LOSS));
        List<Event> events = cluster.readFeed("gateway-1").stream()
                .dropWhile(event -> event.getType() != EventType.RECORDING_STARTED)
                .toList();
        assertThat(events.get(1).getBill().getEndedAtMicros())
                .isEqualTo(events.getFirst().getTimeMicros());
        assertThat(events.get(1).getBill().getEstimated()).isTrue();
        assertThat(cluster.trunk.getLegs()).isEmpty();
        assertThat(getErrorCode(cluster.sendCommand(
                        ended.getCallId(),
                        traffic.createCommand(Command.Type.HANGUP).build())))
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    @Test
    void neitherRepeatsNorRejectsCommandsWhoseOutcomesAreLost() {
        isolateNodes("switch-3");
        long nowMillis = simulation.getMachine("switch-1").getWallMicros() / 1_000;
        Command originate = traffic.createOriginate()
                .setRequestId(new UUID((nowMillis << 16) | 0x7000, Long.MIN_VALUE).toString())
                .build();
        CommandResult call = getValue(cluster.sendCommand("", originate));
        Command enqueue =
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build();
        getValue(cluster.sendCommand(call.getCallId(), enqueue));
        simulation.runFor(SECOND);
        loseDisksAndRecover(SWITCH_MAJORITY);

        assertThat(getErrorCode(cluster.sendCommand("", originate))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(getErrorCode(cluster.sendCommand(call.getCallId(), enqueue))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    /** The seed lacks the conference, has its first call, or has a later call that the last join supersedes. */
    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void expiresConferenceIdWhoseNewestCallSeedLacks(int seedJoinCount) {
        String targetId = traffic.createCall().getCallId();
        for (int index = 0; index < seedJoinCount; index++) {
            targetId = addParticipant(targetId);
        }
        simulation.runFor(SECOND);
        isolateNodes("switch-3");
        String conferenceId = addParticipant(targetId);
        Command enqueue =
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build();
        getValue(cluster.sendCommand(conferenceId, enqueue));
        simulation.runFor(SECOND);
        loseDisksAndRecover(SWITCH_MAJORITY);

        assertThat(getErrorCode(cluster.sendCommand(conferenceId, enqueue))).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        String unusedId = CallIds.formatConferenceId(traffic.createCall().getCallId());
        assertThat(getErrorCode(cluster.sendCommand(unusedId, enqueue))).isEqualTo(ErrorCode.CALL_NOT_FOUND);
    }

    @Test
    void billsTheLegThatLeftALostCallBetweenTwoSurvivingOnes() {
        assertBillsAfterLostHangup(/* losesJoin= */ true);
    }

    @Test
    @ExpectedFailure(bug = "J10", message = "billed legs")
    void billsTheLegThatLeftTheSourceOfASurvivingJoin() {
        assertBillsAfterLostHangup(/* losesJoin= */ false);
    }

    @Test
    @ExpectedFailure(bug = "J11", message = "live calls")
    void keepsAConfirmedCallThatOnlyTheSeedHolds() {
        // With one voter down, the seed must sync the call's entry before the response.
        simulation.getMachine("switch-1").crash();
        simulation.runFor(3 * SECOND);
        MessageInterceptor publicationBlocker = envelope -> !(envelope.message() instanceof PublicationMessage);
        simulation.getNetwork().addInterceptor(publicationBlocker);
        CommandResult call =
                getValue(cluster.sendCommand("", traffic.createOriginate().build()));
        String seedId =
                cluster.getOwnerId(CallIds.parseShard(call.getCallId())).equals("switch-3") ? "switch-2" : "switch-3";
        cluster.switchIds.forEach(nodeId -> simulation.getMachine(nodeId).crash());
        simulation.runFor(SECOND);
        simulation.getNetwork().removeInterceptor(publicationBlocker);
        cluster.startNode(seedId);
        assertThat(cluster.getNode(seedId)
                        .getReplication()
                        .getRecovery()
                        .inspectStorage()
                        .getReplicasList())
                .anyMatch(replica -> replica.getGroupId() == CallIds.parseShard(call.getCallId())
                        && replica.getLastIndex() > replica.getCommitIndex());

        loseDisksAndRecover(cluster.switchIds.stream()
                .filter(nodeId -> !nodeId.equals(seedId))
                .toList());

        assertThat(cluster.readLiveCalls("gateway-1")).as("live calls").hasSize(1);
    }

    private static void assertBillsAfterLostHangup(boolean losesJoin) {
        var large = new TestCluster(1, 5, ReplicationSettings.createDefault());
        var commands = new TestTraffic(large);
        Function<CommandResult, List<String>> listVoters = call -> {
            int shard = CallIds.parseShard(call.getCallId());
            return Objects.requireNonNull(large.getNode(large.getOwnerId(shard))
                            .getReplication()
                            .getLog(shard))
                    .getDesiredVoterIds();
        };
        CommandResult lostCall = commands.createCall();
        List<String> lostNodeIds = listVoters.apply(lostCall);
        List<CommandResult> calls = Stream.generate(commands::createCall)
                .filter(call -> !lostNodeIds.containsAll(listVoters.apply(call)))
                .limit(3)
                .toList();
        BinaryOperator<CommandResult> joinCalls = (target, other) -> getValue(large.sendCommand(
                target.getCallId(),
                commands.createCommand(Command.Type.CONFERENCE)
                        .setOtherCallId(other.getCallId())
                        .build()));
        large.simulation.runFor(5 * SECOND);
        CommandResult ancestor = getValue(large.sendCommand(
                calls.get(0).getCallId(),
                commands.createCommand(Command.Type.BRIDGE)
                        .setOtherCallId(calls.get(1).getCallId())
                        .build()));
        large.simulation.runFor(SECOND);
        MessageInterceptor publicationBlocker = envelope -> !(envelope.message() instanceof PublicationMessage);
        if (losesJoin) {
            large.simulation.getNetwork().addInterceptor(publicationBlocker);
        }
        CommandResult lostJoin = joinCalls.apply(lostCall, ancestor);
        if (!losesJoin) {
            large.simulation.runFor(SECOND);
            large.simulation.getNetwork().addInterceptor(publicationBlocker);
        }
        getValue(large.sendCommand(
                lostJoin.getCallId(),
                commands.createCommand(Command.Type.HANGUP)
                        .setLegId(calls.get(0).getLegId())
                        .build()));
        CommandResult descendant = getValue(large.sendCommand(
                calls.get(2).getCallId(),
                commands.createCommand(Command.Type.CONFERENCE)
                        .setOtherCallId(lostJoin.getCallId())
                        .build()));
        assertThat(listVoters.apply(lostJoin)).isEqualTo(lostNodeIds);
        assertThat(listVoters.apply(descendant)).isNotEqualTo(lostNodeIds);
        large.simulation.runFor(SECOND);
        large.loseDisks(lostNodeIds);
        large.simulation.getNetwork().removeInterceptor(publicationBlocker);

        large.recoverGroups();
        commands.verifyAndEndCalls();

        assertThat(large.readFeed("gateway-1"))
                .as("billed legs")
                .filteredOn(Event::hasBill)
                .extracting(Event::getLegId)
                .containsOnlyOnceElementsOf(
                        calls.stream().map(CommandResult::getLegId).toList());
    }

    @Test
    void neverServesFromOldMajorityThatReturns() {
        traffic.runActions(100);
        loseDisksAndRecover(SWITCH_MAJORITY).forEach(cluster::restoreDisk);
        simulation.runFor(20 * SECOND);

        assertThat(cluster.readStatus().offlineShardCount()).isEqualTo(TestCluster.SHARD_COUNT);
        cluster.recoverGroups();
        traffic.runActions(100);
        traffic.verifyAndEndCalls();
    }

    @Test
    void startsOneGenerationForConcurrentRecoveries() {
        cluster.loseDisks(SWITCH_MAJORITY);
        simulation.runFor(5 * SECOND);
        String planId = cluster.readPlan().getId();
        List<Result<RecoveryPlan>> results = new ArrayList<>();
        FEED_MAJORITY.forEach(nodeId -> cluster.getNode(nodeId)
                .getController()
                .getRecovery()
                .executePlan(planId, /* forced= */ false, results::add));
        cluster.waitUntilServing();

        assertThat(results)
                .hasSize(2)
                .filteredOn(Result.Success.class::isInstance)
                .hasSize(1);
    }

    @Test
    void replacesControllerStateOfNodeThatWasAheadOfSeed() {
        isolateNodes("switch-3", "gateway-1", "gateway-2", "gateway-3");
        addToken("lost");
        simulation.getMachine("gateway-4").crash();
        loseDisksAndRecover(SWITCH_MAJORITY);
        addToken("new");
        cluster.startNode("gateway-4");
        cluster.waitUntilServing();

        assertThat(cluster.getNode("gateway-4").getController().getTokens().listTokens())
                .extracting(TokenRecord::getApplication)
                .containsExactly("new");
    }

    @Test
    void resumesConsumersBehindSeedAndRefusesThoseAheadOfIt() {
        Subscription _ = cluster.waitForValue(callback -> cluster.getFeed("gateway-1")
                .getSubscriptions()
                .put(SUBSCRIPTION, Filter.getDefaultInstance(), Partitioning.NONE, true, 1, callback));
        traffic.runActions(100);
        simulation.runFor(SECOND);
        long seedOffset = cluster.getFeed("gateway-3").getEndOffset();
        int seedEventCount = cluster.readFeed("gateway-3").size();
        isolateNodes("gateway-3");
        long lostEpoch = openSubscription().consumerEpoch;
        traffic.runActions(300);
        simulation.runFor(SECOND);
        simulation.getMachine("gateway-4").crash();
        List<Event> deliveredEvents = cluster.delivered.listDistinctEvents();
        loseDisksAndRecover(FEED_MAJORITY);
        cluster.startNode("gateway-4");
        cluster.waitUntilServing();

        List<Event> events = cluster.readFeed("gateway-4");
        assertThat(events).containsExactlyInAnyOrderElementsOf(deliveredEvents).isNotEqualTo(deliveredEvents);
        assertThat(TestStream.openAfter(cluster, seedOffset).events)
                .isEqualTo(events.subList(seedEventCount, events.size()));
        assertThat(TestStream.openAfter(cluster, seedOffset + 1).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        TestStream subscription = openSubscription();
        assertThat(subscription.events).isEqualTo(events);
        assertThat(subscription.consumerEpoch).isGreaterThan(lostEpoch);
        traffic.verifyAndEndCalls();
    }

    @Test
    void seedsFeedFromLearnerThatIsAheadOfVoter() {
        isolateNodes("gateway-3");
        traffic.runActions(100);
        cluster.loseDisks(FEED_MAJORITY);
        simulation.getNetwork().heal();

        assertThat(cluster.recoverGroups())
                .extracting(RecoveryPlan.LostGroup::seedNodeId)
                .containsExactly("gateway-4");
        assertThat(cluster.readStatus().feedLeaderId()).isEqualTo("gateway-1");
    }

    @Test
    void expiresEveryCursorAndResynchronizesCallsIfShardsHaveCompactedLostEvents() {
        CommandResult ended = traffic.createCall();
        simulation.runFor(SECOND);
        long seedOffset = cluster.getFeed("gateway-3").getEndOffset();
        int seedEventCount = cluster.readFeed("gateway-3").size();
        isolateNodes("gateway-3");
        getValue(cluster.sendCommand(
                ended.getCallId(), traffic.createCommand(Command.Type.HANGUP).build()));
        CommandResult live = traffic.createCall();
        simulation.runFor(SECOND);
        cluster.switchIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        simulation.runFor(10 * SECOND);
        loseDisksAndRecover(List.of("gateway-1", "gateway-2", "gateway-4"));

        assertThat(TestStream.openAfter(cluster, seedOffset).errors).containsExactly(ErrorCode.CURSOR_EXPIRED);
        assertThat(cluster.readFeed("gateway-1").stream().skip(seedEventCount))
                .allMatch(event -> event.getType() == EventType.CALL_RESYNCHRONIZED)
                .extracting(event -> Map.entry(event.getCallId(), event.hasCall()))
                .containsExactly(Map.entry(live.getCallId(), true), Map.entry(ended.getCallId(), false));
        traffic.verifyAndEndCalls();
    }

    @Test
    void resynchronizesACallThatLeftTheFilterInLostEvents() {
        String callId = traffic.createCall().getCallId();
        simulation.runFor(SECOND);
        getValue(cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("sales").build()));
        String agentLegId = getValue(cluster.sendCommand(
                        callId,
                        traffic.createCommand(Command.Type.DIAL)
                                .setTo("2041")
                                .setAgentId("anna")
                                .setTrunk(Trunks.MANUAL)
                                .build()))
                .getLegId();
        simulation.runFor(SECOND);
        isolateNodes("gateway-3");
        getValue(cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.ENQUEUE).setQueue("support").build()));
        getValue(cluster.sendCommand(
                callId,
                traffic.createCommand(Command.Type.HANGUP).setLegId(agentLegId).build()));
        simulation.runFor(SECOND);
        cluster.switchIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        simulation.runFor(10 * SECOND);

        loseDisksAndRecover(List.of("gateway-1", "gateway-2", "gateway-4"));

        for (Filter.Builder filter : List.of(
                Filter.newBuilder().addQueues("support"),
                Filter.newBuilder().addQueues("sales"),
                Filter.newBuilder().addAgentIds("anna"))) {
            assertThat(readResynchronizations(filter))
                    .as(filter.toString())
                    .extracting(
                            event -> event.getCall().getQueue(),
                            event -> event.getCall().getLegsCount())
                    .containsExactly(tuple("support", 1));
        }
        assertThat(readResynchronizations(Filter.newBuilder().addAgentIds("ben")))
                .isEmpty();
    }

    private List<Event> readResynchronizations(Filter.Builder filter) {
        var source = new StreamRequest.Ephemeral(filter.build());
        var floorOffset = OptionalLong.of(cluster.getFeed("gateway-1").getFloorOffset());
        return TestStream.openStream(cluster, source, floorOffset).events.stream()
                .filter(event -> event.getType() == EventType.CALL_RESYNCHRONIZED)
                .toList();
    }

    @Test
    void delaysNoCommandWhileARecoveredFeedTakesTheBacklog() {
        List<String> callIds = Stream.generate(() -> traffic.createCall().getCallId())
                .limit(12)
                .toList();
        cluster.loseDisks(List.of("gateway-2", "gateway-3"));
        List<Long> latenciesMicros = new ArrayList<>();
        int commandCount = 3000;
        for (int index = 0; index < commandCount; index++) {
            if (index == 2000) {
                var recovery = cluster.getEntryNode().getController().getRecovery();
                recovery.readPlan(
                        /* forced= */ false,
                        plan -> recovery.executePlan(plan.getId(), /* forced= */ false, TestCluster::getValue));
            }
            long startMicros = simulation.getNowMicros();
            Command.Type type =
                    index / callIds.size() % 2 == 0 ? Command.Type.START_RECORDING : Command.Type.STOP_RECORDING;
            cluster.submitCommand(
                    callIds.get(index % callIds.size()),
                    traffic.createCommand(type).build(),
                    result -> {
                        TestCluster.getValue(result);
                        latenciesMicros.add(simulation.getNowMicros() - startMicros);
                    });
            simulation.runFor(5000);
        }
        simulation.runFor(SECOND);

        assertThat(cluster.readFeed("gateway-2")).hasSizeGreaterThan(commandCount);
        assertThat(latenciesMicros).hasSize(commandCount).allMatch(micros -> micros < SECOND / 10);
    }

    @Test
    void plansFromNewestTopologyThroughNodeThatMissedAdditions() {
        isolateNodes("gateway-4");
        for (String nodeId : List.of("switch-4", "switch-5", "switch-6")) {
            simulation.addMachine(nodeId);
            simulation.getNetwork().isolate("gateway-4");
            var node = ClusterNode.newBuilder()
                    .setId(nodeId)
                    .addRoles(Role.SWITCH)
                    .setPeerAddress(nodeId + ":1")
                    .build();
            cluster.startNode(nodeId, node.getRolesList());
            Long _ = cluster.waitForValue(callback ->
                    cluster.getNode("gateway-1").getController().getAdmin().putNode(node, callback));
            simulation.runFor(20 * SECOND);
        }
        simulation.getMachine("gateway-4").crash();
        cluster.loseDisks(List.of("switch-1", "switch-2", "switch-3"));
        simulation.runFor(5 * SECOND);
        simulation.getNetwork().heal();
        // Otherwise gateway-4 would take the newest state from a peer.
        simulation
                .getNetwork()
                .addInterceptor(
                        envelope -> !(envelope.message() instanceof ControllerMessage message && message.hasState()));
        cluster.startNode("gateway-4");
        simulation.runFor(5 * SECOND);
        assertThat(cluster.getNode("gateway-4").getController().getNodes()).hasSize(7);

        RecoveryPlan expectedPlan = cluster.waitForCallback(callback ->
                cluster.getNode("gateway-1").getController().getRecovery().readPlan(/* forced= */ false, callback));

        assertThat(cluster.readPlan()).isEqualTo(expectedPlan);
    }

    @Test
    void refusesPlanThatIsEmptyOnlyBecauseANodeDoesNotAnswer() {
        cluster.loseDisks(FEED_MAJORITY);
        simulation.runFor(5 * SECOND);
        String planId = cluster.readPlan().getId();

        simulation.getMachine("gateway-1").pause();

        assertThat(getErrorCode(cluster.executePlan(planId))).isEqualTo(ErrorCode.INVALID_STATE);
        assertThat(getErrorCode(cluster.executePlan(cluster.readPlan().getId())))
                .isEqualTo(ErrorCode.INVALID_STATE);
    }

    @Test
    void servesNewEventsFromAGatewayThatRanThroughARecoveryOfAnEmptyFeed() {
        setRetention(SECOND);
        traffic.runActions(200);
        simulation.runFor(10 * SECOND);
        setRetention(3600 * SECOND);
        assertThat(cluster.readFeed("gateway-4")).isEmpty();
        cluster.switchIds.forEach(
                nodeId -> cluster.getNode(nodeId).getReplication().getLogs().forEach(ReplicatedLog::requestSnapshot));
        simulation.runFor(10 * SECOND);
        simulation.getMachine("gateway-4").pause();
        cluster.loseDisks(List.of("gateway-1", "gateway-2", "gateway-3"));
        simulation.runFor(10 * SECOND);
        var recovery = cluster.getNode("switch-1").getController().getRecovery();
        RecoveryPlan plan = cluster.waitForCallback(callback -> recovery.readPlan(/* forced= */ false, callback));
        assertThat(plan.groups())
                .extracting(RecoveryPlan.LostGroup::commitIndex)
                .containsExactly(0L);
        cluster.<RecoveryPlan>waitForValue(
                callback -> recovery.executePlan(plan.getId(), /* forced= */ false, callback));
        simulation.runFor(10 * SECOND);

        simulation.getMachine("gateway-4").resume();
        cluster.waitUntilServing();
        traffic.createCall();
        simulation.runFor(5 * SECOND);

        assertThat(cluster.readFeed("gateway-4")).isNotEmpty().isEqualTo(cluster.readFeed("gateway-1"));
    }

    private void setRetention(long micros) {
        var settings = ClusterSettings.DEFAULTS.withValue(ClusterSetting.EVENT_RETENTION, micros);
        cluster.<Long>waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().changeSettings(settings, callback));
    }

    /** Returns the conference id. */
    private String addParticipant(String targetId) {
        Command join = traffic.createCommand(Command.Type.CONFERENCE)
                .setOtherCallId(traffic.createCall().getCallId())
                .build();
        return getValue(cluster.sendCommand(targetId, join)).getConferenceId();
    }

    private void isolateNodes(String... nodeIds) {
        simulation.getNetwork().isolate(nodeIds);
        simulation.runFor(5 * SECOND);
    }

    private Map<String, SimulatedDisk.Backup> loseDisksAndRecover(List<String> nodeIds) {
        Map<String, SimulatedDisk.Backup> oldDisks = cluster.loseDisks(nodeIds);
        simulation.getNetwork().heal();
        cluster.recoverGroups();
        return oldDisks;
    }

    private void addToken(String application) {
        TokenRecord token = TokenRegistry.createRecord("secret-" + application, application, List.of(Scope.EVENTS), 0);
        Long _ = cluster.waitForValue(
                callback -> cluster.getEntryNode().getController().getAdmin().addToken(token, callback));
    }

    private TestStream openSubscription() {
        return TestStream.openStream(cluster, new StreamRequest.Durable(SUBSCRIPTION, "", 0), OptionalLong.empty());
    }
}
