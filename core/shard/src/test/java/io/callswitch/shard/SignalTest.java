package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static io.callswitch.shard.TestCluster.createSignal;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.owner.join.JoinCodec;
import io.callswitch.shard.owner.join.JoinMessage.Commit;
import io.callswitch.shard.proto.JoinBatch;
import io.callswitch.testkit.MessageInterceptor;
import java.util.Collections;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SignalTest {
    private final TestCluster cluster = new TestCluster(1, TestCluster.SHORT_RETENTION);
    private final CommandResult call = cluster.createCallIn(0);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void appliesReorderedAndRepeatedSignalsOnceInOrder() {
        var signals = List.of(
                createSignal(call, 4, Signal.Type.HANGUP),
                createSignal(call, 3, Signal.Type.RINGING),
                createSignal(call, 2, Signal.Type.ANSWER),
                createSignal(call, 1, Signal.Type.RINGING));
        Collections.nCopies(2, signals).stream()
                .flatMap(List::stream)
                .map(cluster::sendSignal)
                .toList()
                .forEach(Response::awaitValue);
        cluster.runFor(SECOND);

        assertThat(cluster.feed.events)
                .filteredOn(event -> event.getCallId().equals(call.getCallId()))
                .extracting(Event::getType)
                .containsExactly(
                        EventType.CALL_CREATED,
                        EventType.LEG_RINGING,
                        EventType.LEG_ANSWERED,
                        EventType.LEG_HANGUP,
                        EventType.CALL_ENDED);
    }

    @Test
    void refusesSignalAfterGapAndRejectsUnknownLeg() {
        assertThat(cluster.sendSignal(createSignal(call, 2, Signal.Type.ANSWER)).awaitError())
                .isEqualTo(ErrorCode.UNAVAILABLE);
        assertThat(cluster.sendSignal(
                                createSignal(call.toBuilder().setLegId("c1-1-1").build(), 1, Signal.Type.ANSWER))
                        .awaitError())
                .isEqualTo(ErrorCode.INVALID_STATE);
        assertThat(cluster.getCall(call.getCallId()).getSequence()).isEqualTo(1);
    }

    @Test
    void followsLegBeyondExpiredCallsUntilRetentionAfterItsHangup() {
        CommandResult current = call;
        for (int shard : List.of(0, 1, 0, 2)) {
            current = cluster.sendCommand(
                            cluster.createCallIn(shard).getCallId(),
                            cluster.createJoin(Command.Type.CONFERENCE, current))
                    .awaitValue();
        }
        cluster.sendSignal(createSignal(call, 1, Signal.Type.ANSWER)).awaitValue();
        cluster.runFor(60 * SECOND);
        Signal hangup = createSignal(call, 2, Signal.Type.HANGUP);
        cluster.sendSignal(hangup).awaitValue();
        cluster.sendCommand(current.getCallId(), cluster.createCommand(Command.Type.HANGUP))
                .awaitValue();
        cluster.runFor(19 * SECOND);
        cluster.sendSignal(hangup).awaitValue();
        assertThat(cluster.feed.events)
                .filteredOn(event -> event.getSignalSequence() > 0)
                .extracting(Event::getCallId)
                .containsExactly(current.getCallId(), current.getCallId());

        cluster.runFor(40 * SECOND);
        assertThat(cluster.sendSignal(hangup).awaitError()).isEqualTo(ErrorCode.REQUEST_EXPIRED);
        for (int shard = 0; shard < TestCluster.SHARD_COUNT; shard++) {
            assertThat(cluster.getOwnerState(shard).getLegLocations().listRemoteLegs(-1))
                    .isEmpty();
        }
    }

    @Test
    void followsLegThatReturnsBeforeItsFirstJoinIsAnnounced() {
        MessageInterceptor dropCommits = envelope -> !(envelope.message() instanceof JoinBatch batch
                && JoinCodec.decodeBatch(batch).stream()
                        .anyMatch(message -> message instanceof Commit && message.shard() == 0));
        CommandResult remote = cluster.createCallIn(3);
        CommandResult local = cluster.createCallIn(0);
        cluster.network.addInterceptor(dropCommits);
        CommandResult away = cluster.sendCommand(remote.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, call))
                .awaitValue();
        CommandResult returned = cluster.sendCommand(
                        local.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, away))
                .awaitValue();
        cluster.network.removeInterceptor(dropCommits);
        cluster.runFor(SECOND);

        cluster.sendSignal(createSignal(call, 1, Signal.Type.ANSWER)).awaitValue();
        assertThat(cluster.getCall(returned.getCallId()).getSequence()).isEqualTo(2);
        assertThat(cluster.getCounter("shard_forwarded_signals")).isEqualTo(1);
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void findsFormerLegOfConferenceId(boolean dialedInConference, boolean leavesFirst) {
        String conferenceId = cluster.sendCommand(
                        call.getCallId(), cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(3)))
                .awaitValue()
                .getConferenceId();
        String dialedLegId = cluster.sendCommand(
                        conferenceId, cluster.createCommand(Command.Type.DIAL).setTo("200"))
                .awaitValue()
                .getLegId();
        String legId = dialedInConference ? dialedLegId : call.getLegId();
        if (leavesFirst) {
            cluster.sendCommand(
                            conferenceId,
                            cluster.createCommand(Command.Type.LEAVE_CONFERENCE).setLegId(legId))
                    .awaitValue();
        }
        Signal hangup = createSignal(call, 1, Signal.Type.HANGUP).toBuilder()
                .setCallId(conferenceId)
                .setLegId(legId)
                .build();

        cluster.sendSignal(hangup).awaitValue();
        cluster.sendCommand(conferenceId, cluster.createJoin(Command.Type.CONFERENCE, cluster.createCallIn(3)))
                .awaitValue();
        cluster.sendSignal(hangup).awaitValue();
        cluster.runFor(SECOND);

        assertThat(cluster.feed.getEvents(EventType.LEG_HANGUP))
                .extracting(Event::getLegId)
                .containsExactly(legId);
        assertThat(cluster.sendSignal(hangup.toBuilder()
                                .setLegId(cluster.createCallIn(0).getLegId())
                                .build())
                        .awaitError())
                .isEqualTo(ErrorCode.INVALID_STATE);
    }
}
