package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Commands that follow a call or a leg. Unless a test says otherwise, their request ids are no UUIDv7. */
class FollowingCommandTest {
    /** Exceeds the lifetime of a closed call, and one round of probes. */
    private static final long EXPIRY_MICROS = 40 * SECOND;

    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);
    private CommandResult first;

    @BeforeEach
    void createCall() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
        cluster.getNode(TestCluster.GATEWAY).formats.raiseActiveFormat(4);
        first = cluster.createCallIn(0);
    }

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void returnsEveryOutcomeAfterTheLineageHasChangedShardsAndItsCallsHaveExpired(boolean followsLeg) {
        var commands = new ArrayList<Command.Builder>();
        var results = new ArrayList<CommandResult>();
        String currentId = first.getCallId();
        for (int shard : List.of(3, 3, 0, 1, 3)) {
            List<Command.Builder> updates = createUpdates(200, followsLeg);
            commands.addAll(updates);
            results.addAll(runCommands(updates));
            assertThat(results.getLast().getCallId()).isEqualTo(currentId);
            currentId = bridgeInto(shard, currentId);
        }
        assertThat(runCommands(commands))
                .as("retries while the calls are stored")
                .isEqualTo(results);
        cluster.runFor(2 * EXPIRY_MICROS);
        restartSwitchNodes();

        assertThat(cluster.sendCommand(first.getCallId(), cluster.createUpdate())
                        .awaitError())
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(runCommands(commands)).isEqualTo(results);
        CommandResult next = runCommands(createUpdates(1, followsLeg)).getFirst();
        assertThat(next.getCallId()).isEqualTo(currentId);
        assertThat(next.getSequence()).isEqualTo(2);
    }

    @Test
    void keepsTheScopesOfTwoJoinedCallIdsApart() {
        CommandResult second = cluster.createCallIn(3);
        Command.Builder earlier = cluster.createUpdate().setFollowSuccessors(true);
        CommandResult firstResult =
                cluster.sendCommand(first.getCallId(), earlier).awaitValue();
        CommandResult secondResult =
                cluster.sendCommand(second.getCallId(), earlier).awaitValue();
        cluster.sendCommand(first.getCallId(), cluster.createJoin(Command.Type.BRIDGE, second))
                .awaitValue();
        Command.Builder later = cluster.createUpdate().setFollowSuccessors(true);

        assertThat(cluster.sendCommand(first.getCallId(), earlier).awaitValue()).isEqualTo(firstResult);
        assertThat(cluster.sendCommand(second.getCallId(), earlier).awaitValue())
                .isEqualTo(secondResult);
        assertThat(cluster.sendCommand(first.getCallId(), later).awaitValue().getSequence())
                .isEqualTo(2);
        assertThat(cluster.sendCommand(second.getCallId(), later).awaitValue().getSequence())
                .isEqualTo(3);
        assertThat(cluster.sendCommand(first.getCallId(), earlier.setUserData("changed"))
                        .awaitError())
                .isEqualTo(ErrorCode.REQUEST_ID_CONFLICT);
    }

    @Test
    void followsOnlyALegThroughASplit() {
        Command.Builder earlier = createUpdates(1, /* followsLeg= */ false).getFirst();
        CommandResult earlierResult = sendCommand(earlier).awaitValue();
        bridgeInto(3, first.getCallId());
        Command.Builder park =
                followLeg(cluster.createCommand(Command.Type.PARK).setLegId(first.getLegId()));
        CommandResult split = sendCommand(park).awaitValue();

        assertThat(sendCommand(park).awaitValue()).isEqualTo(split);
        assertThat(sendCommand(earlier).awaitValue()).isEqualTo(earlierResult);
        assertThat(sendCommand(cluster.createUpdate().setFollowSuccessors(true)).awaitError())
                .isEqualTo(ErrorCode.CALL_SUPERSEDED);
        assertThat(sendCommand(followLeg(cluster.createUpdate())).awaitValue().getCallId())
                .isEqualTo(split.getSuccessors(0));
        cluster.runFor(EXPIRY_MICROS);
        assertThat(sendCommand(earlier).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(sendCommand(park).awaitValue()).isEqualTo(split);
    }

    @Test
    void keepsTheOutcomesOfALegThatHungUpWithItsLastCall() {
        String joinedId = joinConference(cluster.createCallIn(3).getCallId(), first.getCallId())
                .getCallId();
        Command.Builder hangup =
                followLeg(cluster.createCommand(Command.Type.HANGUP).setLegId(first.getLegId()));
        CommandResult result = sendCommand(hangup).awaitValue();
        assertThat(sendCommand(followLeg(cluster.createUpdate())).awaitError()).isEqualTo(ErrorCode.INVALID_STATE);
        bridgeInto(1, joinedId);

        assertThat(sendCommand(hangup).awaitValue()).isEqualTo(result);
        assertThat(sendCommand(followLeg(cluster.createUpdate())).awaitError()).isEqualTo(ErrorCode.INVALID_STATE);
        cluster.runFor(EXPIRY_MICROS);
        assertThat(sendCommand(hangup).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
    }

    /** The case that {@code AncestorIdTest} has as a known issue for a client that changes its address. */
    @Test
    void repeatsNoCommandAfterItsLegLeavesAnOverflowedConference() {
        String conferenceId = joinConference(cluster.createCallIn(0).getCallId(), first.getCallId())
                .getConferenceId();
        Command.Builder dial =
                followLeg(cluster.createCommand(Command.Type.DIAL).setTo("200"));
        CommandResult result = sendCommand(dial).awaitValue();
        for (int index = 0; index < 17_000; index++) {
            cluster.sendCommand(conferenceId, cluster.createUpdate()).awaitValue();
        }
        String partyId = sendCommand(followLeg(
                        cluster.createCommand(Command.Type.LEAVE_CONFERENCE).setLegId(first.getLegId())))
                .awaitValue()
                .getSuccessors(0);
        joinConference(cluster.createCallIn(3).getCallId(), partyId);

        assertThat(sendCommand(dial).awaitValue()).isEqualTo(result);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void repeatsNoCommandWhoseOutcomeHasExpired(boolean followsLeg) {
        List<Command.Builder> updates = createUpdates(5000, followsLeg);
        updates.get(1).setRequestId(cluster.createUuidV7(0));
        List<CommandResult> results = runCommands(updates);
        cluster.runFor(EXPIRY_MICROS);
        runCommands(createUpdates(1, followsLeg));
        String joinedId = bridgeInto(3, first.getCallId());
        restartSwitchNodes();

        assertThat(sendCommand(updates.get(0)).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(sendCommand(updates.get(1)).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(runCommands(updates.subList(4000, 5000))).isEqualTo(results.subList(4000, 5000));
        assertThat(cluster.getCall(joinedId).getSequence()).isEqualTo(1);
    }

    @Test
    void refusesCommandsOfAFullAddressUntilItsOutcomesExpire() {
        Command.Builder rejected =
                followLeg(cluster.createCommand(Command.Type.STOP_PLAYBACK).setPlaybackId("x".repeat(900)));
        int storedCount = 0;
        while (sendCommand(rejected.setRequestId("rejected-" + storedCount)).awaitError() == ErrorCode.INVALID_STATE) {
            assertThat(++storedCount).isLessThan(1100);
        }

        assertThat(storedCount).isGreaterThan(1000);
        assertThat(sendCommand(followLeg(cluster.createUpdate())).awaitError()).isEqualTo(ErrorCode.OVERLOADED);
        bridgeInto(3, first.getCallId());
        assertThat(sendCommand(rejected.setRequestId("rejected-0")).awaitError())
                .isEqualTo(ErrorCode.INVALID_STATE);
        cluster.runFor(EXPIRY_MICROS);
        sendCommand(followLeg(cluster.createUpdate())).awaitValue();
    }

    @Test
    void followsALineageThatIsLongerThanOneAttemptWalks() {
        String currentId = growLineage(600);

        assertThat(runCommands(createUpdates(1, /* followsLeg= */ false))
                        .getFirst()
                        .getCallId())
                .isEqualTo(currentId);
    }

    @Test
    void boundsTheRecordsOfOneLineage() {
        growLineage(1200);
        cluster.runFor(EXPIRY_MICROS);

        assertThat(cluster.getOwnerState(0).getSuccessors().getSize()).isEqualTo(1024);
        assertThat(sendCommand(cluster.createUpdate().setFollowSuccessors(true)).awaitError())
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
        sendCommand(followLeg(cluster.createUpdate())).awaitValue();
    }

    @Test
    void freesEveryRecordAfterTheLineageEnds() {
        runCommands(createUpdates(10, /* followsLeg= */ true));
        runCommands(createUpdates(10, /* followsLeg= */ false));
        bridgeInto(1, bridgeInto(3, first.getCallId()));
        cluster.runFor(EXPIRY_MICROS);
        sendCommand(cluster.createCommand(Command.Type.HANGUP).setFollowSuccessors(true))
                .awaitValue();
        cluster.runFor(3 * EXPIRY_MICROS);

        for (int shard : List.of(0, 1, 3)) {
            assertThat(cluster.getOwnerState(shard).getSuccessors().getSize()).isZero();
            assertThat(cluster.getOwnerState(shard).getCalls().getOutcomeBytes())
                    .isZero();
        }
    }

    @Test
    void runsAJoinInTheSuccessorOfACallThatClosedDuringIt() {
        CommandResult remote = cluster.createCallIn(3);
        CommandResult local = cluster.createCallIn(0);
        Response<CommandResult> following = sendCommand(followLeg(cluster.createJoin(Command.Type.BRIDGE, remote)));
        sendCommand(cluster.createJoin(Command.Type.BRIDGE, local)).awaitValue();

        assertThat(cluster.getCall(following.awaitValue().getCallId()).getLegsCount())
                .isEqualTo(3);
    }

    @Test
    void rejectsUnknownLegsAndConferenceIds() {
        for (String legId : List.of(first.getCallId() + "-2", first.getCallId(), "c0-zzzzzzzzz-1", "c99-1-1", "leg")) {
            assertThat(sendCommand(followLeg(cluster.createUpdate()).setFollowedLegId(legId))
                            .awaitError())
                    .as(legId)
                    .isEqualTo(ErrorCode.CALL_NOT_FOUND);
        }
        String conferenceId = joinConference(
                        first.getCallId(), cluster.createCallIn(0).getCallId())
                .getConferenceId();
        assertThat(cluster.sendCommand(conferenceId, cluster.createUpdate().setFollowSuccessors(true))
                        .awaitError())
                .isEqualTo(ErrorCode.INVALID_REQUEST);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void answersAnotherTenantTheSameForALiveLineageAsForAnEndedOne(boolean followsLeg) {
        Command.Builder update = createUpdates(1, followsLeg).getFirst();
        String joinedId = bridgeInto(3, bridgeInto(0, first.getCallId()));
        assertThat(cluster.sendCommandAs("other/crm", first.getCallId(), update).awaitError())
                .isEqualTo(ErrorCode.CALL_NOT_FOUND);
        cluster.runFor(EXPIRY_MICROS);
        var whileLive =
                cluster.sendCommandAs("other/crm", first.getCallId(), update).awaitResult();
        assertThat(cluster.sendCommand(joinedId, cluster.createCommand(Command.Type.HANGUP))
                        .awaitValue()
                        .getSequence())
                .as("sequence after the join and three hangups")
                .isEqualTo(5);
        cluster.runFor(3 * EXPIRY_MICROS);

        assertThat(cluster.sendCommandAs("other/crm", first.getCallId(), update).awaitResult())
                .isEqualTo(whileLive);
    }

    /** Lets parties join the first call and hang up, and returns the newest call's id. */
    private String growLineage(int joinCount) {
        String currentId = first.getCallId();
        for (int index = 0; index < joinCount; index++) {
            CommandResult party = cluster.createCallIn(0);
            currentId = joinConference(currentId, party.getCallId()).getCallId();
            cluster.sendCommand(
                            currentId,
                            cluster.createCommand(Command.Type.HANGUP).setLegId(party.getLegId()))
                    .awaitValue();
        }
        return currentId;
    }

    private Command.Builder followLeg(Command.Builder command) {
        return command.setFollowSuccessors(true).setFollowedLegId(first.getLegId());
    }

    private List<Command.Builder> createUpdates(int count, boolean followsLeg) {
        return Stream.generate(cluster::createUpdate)
                .limit(count)
                .map(update -> followsLeg ? followLeg(update) : update.setFollowSuccessors(true))
                .toList();
    }

    private Response<CommandResult> sendCommand(Command.Builder command) {
        return cluster.sendCommand(first.getCallId(), command);
    }

    private List<CommandResult> runCommands(List<Command.Builder> commands) {
        return commands.stream()
                .map(command -> sendCommand(command).awaitValue())
                .toList();
    }

    private String bridgeInto(int shard, String otherId) {
        return cluster.sendCommand(
                        cluster.createCallIn(shard).getCallId(),
                        cluster.createCommand(Command.Type.BRIDGE).setOtherCallId(otherId))
                .awaitValue()
                .getCallId();
    }

    private CommandResult joinConference(String targetId, String otherId) {
        return cluster.sendCommand(
                        targetId, cluster.createCommand(Command.Type.CONFERENCE).setOtherCallId(otherId))
                .awaitValue();
    }

    private void restartSwitchNodes() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).losePower());
        cluster.healFaults();
        cluster.awaitOwners();
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
    }
}
