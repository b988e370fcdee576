package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Resends to a successor of the commands that are not among its inherited outcomes. */
class AncestorIdTest {
    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void returnsEveryOutcomeOfBothSourcesAfterFurtherJoinsAndRestart(int otherShard) {
        CommandResult first = cluster.createCallIn(0);
        CommandResult second = cluster.createCallIn(otherShard);
        var firstUpdates = createUpdates(500);
        var secondUpdates = createUpdates(120);
        var firstResults = runCommands(first.getCallId(), firstUpdates);
        var secondResults = runCommands(second.getCallId(), secondUpdates);
        CommandResult joined =
                joinCalls(cluster.createCallIn(otherShard).getCallId(), joinCalls(first.getCallId(), second));
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).losePower());
        cluster.healFaults();
        cluster.awaitOwners();

        assertThat(runCommands(joined.getCallId(), firstUpdates)).isEqualTo(firstResults);
        assertThat(runCommands(joined.getConferenceId(), secondUpdates)).isEqualTo(secondResults);
        assertThat(cluster.getCall(joined.getCallId()).getSequence()).isEqualTo(joined.getSequence());
    }

    @Test
    void returnsOutcomesFromEndedSuccessor() {
        CommandResult source = cluster.createCallIn(3);
        var updates = createUpdates(300);
        var results = runCommands(source.getCallId(), updates);
        String joinedId = joinCalls(cluster.createCallIn(0).getCallId(), source).getCallId();
        cluster.sendCommand(joinedId, cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();

        assertThat(runCommands(joinedId, updates)).isEqualTo(results);
    }

    @Test
    void returnsOutcomesThatLongLivedConferenceHasExpired() {
        String conferenceId = joinCalls(cluster.createCallIn(0).getCallId(), cluster.createCallIn(3))
                .getConferenceId();
        var updates = createUpdates(6000);
        var results = runCommands(conferenceId, updates);
        cluster.runFor(30 * SECOND);
        joinCalls(conferenceId, cluster.createCallIn(3));

        assertThat(runCommands(conferenceId, updates.subList(0, 10))).isEqualTo(results.subList(0, 10));
    }

    @Test
    void repeatsNoExpiredConferenceCommandWhileItsCallIsLive() {
        assertNoRepeatAfterExpiry(/* closesCall= */ false);
    }

    @Test
    void repeatsNoExpiredConferenceCommandAfterItsCallHasExpired() {
        assertNoRepeatAfterExpiry(/* closesCall= */ true);
    }

    private void assertNoRepeatAfterExpiry(boolean closesCall) {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
        String conferenceId = joinCalls(cluster.createCallIn(0).getCallId(), cluster.createCallIn(3))
                .getConferenceId();
        var updates = createUpdates(6000);
        runCommands(conferenceId, updates);
        if (closesCall) {
            joinCalls(conferenceId, cluster.createCallIn(3));
            cluster.runFor(30 * SECOND);
            joinCalls(conferenceId, cluster.createCallIn(3));
        }
        cluster.runFor(30 * SECOND);
        long sequence = cluster.sendCommand(conferenceId, cluster.createUpdate())
                .awaitValue()
                .getSequence();

        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).losePower());
        cluster.healFaults();
        cluster.awaitOwners();

        updates.forEach(update -> cluster.sendCommand(conferenceId, update).awaitResult());

        assertThat(cluster.getCall(conferenceId).getSequence())
                .as("sequence after the retry")
                .isEqualTo(sequence);
    }

    @Test
    void runsNoUncheckedIdUntilOmittedAncestorExpires() {
        CommandResult source = cluster.createCallIn(3);
        var updates = createUpdates(17_000);
        runCommands(source.getCallId(), updates);
        String joinedId = joinCalls(cluster.createCallIn(0).getCallId(), source).getCallId();

        assertThat(cluster.sendCommand(joinedId, updates.getFirst()).awaitError())
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
        String legId = cluster.sendCommand(
                        joinedId,
                        cluster.createCommand(Command.Type.DIAL).setTo("200").setRequestId(cluster.createUuidV7(0)))
                .awaitValue()
                .getLegId();
        cluster.sendCommand(joinedId, cluster.createCommand(Command.Type.HANGUP).setLegId(legId))
                .awaitValue();
        cluster.runFor(21 * SECOND);
        cluster.sendCommand(joinedId, cluster.createUpdate()).awaitValue();
    }

    @Test
    @ExpectedFailure(bug = "cluster-4", message = "effects of the dial")
    void repeatsNoCommandOfOverflowedConferenceAfterOnePartyMoves() {
        CommandResult party = cluster.createCallIn(0);
        String firstId = joinCalls(cluster.createCallIn(0).getCallId(), party).getConferenceId();
        var dial = cluster.createCommand(Command.Type.DIAL).setTo("200");
        cluster.sendCommand(firstId, dial).awaitValue();
        runCommands(firstId, createUpdates(17_000));
        var leave = cluster.createCommand(Command.Type.LEAVE_CONFERENCE).setLegId(party.getLegId());
        String partyId = cluster.sendCommand(firstId, leave).awaitValue().getSuccessors(0);
        CommandResult joined = joinCalls(
                cluster.createCallIn(3).getCallId(),
                party.toBuilder().setCallId(partyId).build());
        cluster.sendCommand(joined.getConferenceId(), dial);
        cluster.runFor(SECOND);

        assertThat(cluster.getCall(joined.getCallId()).getSequence())
                .as("effects of the dial")
                .isEqualTo(joined.getSequence());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 3})
    void repeatsNoCommandOfOverflowedConferenceInAnotherConference(int secondShard) {
        String firstId = joinCalls(cluster.createCallIn(0).getCallId(), cluster.createCallIn(0))
                .getConferenceId();
        var dial = cluster.createCommand(Command.Type.DIAL).setTo("200");
        String legId = cluster.sendCommand(firstId, dial).awaitValue().getLegId();
        var hangup = cluster.createCommand(Command.Type.HANGUP).setLegId(legId);
        cluster.sendCommand(firstId, hangup).awaitValue();
        runCommands(firstId, createUpdates(17_000));
        joinCalls(firstId, cluster.createCallIn(0));
        CommandResult first =
                cluster.sendCommand(firstId, cluster.createUpdate()).awaitValue();
        String secondId = joinCalls(cluster.createCallIn(secondShard).getCallId(), cluster.createCallIn(3))
                .getConferenceId();
        CommandResult merged = joinCalls(secondId, first);

        assertThat(cluster.sendCommand(secondId, dial).awaitError())
                .as("resent dial")
                .isEqualTo(ErrorCode.REQUEST_EXPIRED);
        assertThat(cluster.sendCommand(merged.getCallId(), hangup).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        cluster.sendCommand(secondId, cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
    }

    private List<Command.Builder> createUpdates(int count) {
        return Stream.generate(cluster::createUpdate).limit(count).toList();
    }

    private List<CommandResult> runCommands(String targetId, List<Command.Builder> commands) {
        return commands.stream()
                .map(command -> cluster.sendCommand(targetId, command).awaitValue())
                .toList();
    }

    private CommandResult joinCalls(String targetId, CommandResult other) {
        return cluster.sendCommand(targetId, cluster.createJoin(Command.Type.CONFERENCE, other))
                .awaitValue();
    }
}
