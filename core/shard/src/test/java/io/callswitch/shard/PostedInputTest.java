package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The masking of posted keys, by the {@code sequence} that they name. */
class PostedInputTest {
    private final TestCluster cluster = new TestCluster();
    private final CommandResult call;

    PostedInputTest() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getNode(id).formats.raiseActiveFormat(4));
        cluster.runFor(SECOND);
        call = cluster.createCallIn(0);
    }

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @ParameterizedTest
    @ValueSource(strings = {"none", "outage", "handoff"})
    void masksExactlyTheKeysBeforeTheEndOfMasking(String fault) {
        CommandResult sensitive = startSensitiveGather(call.getCallId());
        switch (fault) {
            case "outage" -> pauseSwitchNodes();
            case "handoff" -> cluster.moveOwner(0);
            default -> {}
        }
        CommandResult plain = startPlainGather(call.getCallId());
        sendKeys(1, "49", sensitive);
        cluster.sendSignal(createKey(3, '2').build()).awaitValue();
        sendKeys(4, "12", plain);

        assertThat(readSavedInput()).isEqualTo("XXX12");
        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    void keepsTheVersionOfKeysThatAreForwardedToAnotherShard() {
        String firstId = joinInto(1, call);
        CommandResult sensitive = startSensitiveGather(firstId);
        CommandResult plain = startPlainGather(firstId);
        joinInto(0, plain);
        sendKeys(1, "49", sensitive);
        sendKeys(3, "12", plain);

        assertThat(readSavedInput()).isEqualTo("XX12");
        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    void rejectsSequenceThatTheCallHasNotReached() {
        CommandResult gather = runCommand(
                call.getCallId(), cluster.createCommand(Command.Type.GATHER).setMaxDigits(1));
        Signal key = createKey(1, '4').setCallSequence(gather.getSequence() + 1).build();

        assertThat(cluster.sendSignal(key).awaitError()).isEqualTo(ErrorCode.INVALID_STATE);
        sendKeys(1, "5", gather);
        assertThat(listGatheredDigits()).containsExactly("5");
    }

    private String joinInto(int shard, CommandResult source) {
        return cluster.retryCommand(
                        cluster.createCallIn(shard).getCallId(), cluster.createJoin(Command.Type.BRIDGE, source))
                .awaitValue()
                .getCallId();
    }

    private CommandResult startSensitiveGather(String callId) {
        return runCommand(
                callId,
                cluster.createCommand(Command.Type.GATHER).setMaxDigits(16).setSensitive(true));
    }

    private CommandResult startPlainGather(String callId) {
        runCommand(callId, cluster.createCommand(Command.Type.STOP_GATHER));
        return runCommand(callId, cluster.createCommand(Command.Type.GATHER).setMaxDigits(2));
    }

    private void pauseSwitchNodes() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(7 * SECOND);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.retryCommand(call.getCallId(), cluster.createUpdate()).awaitValue();
    }

    private CommandResult runCommand(String callId, Command.Builder command) {
        return cluster.retryCommand(callId, command.setLegId(call.getLegId())).awaitValue();
    }

    private Signal.Builder createKey(long sequence, char key) {
        return TestCluster.createSignal(call, sequence, Signal.Type.DTMF).toBuilder()
                .setDigit(String.valueOf(key));
    }

    private void sendKeys(long firstSequence, String keys, CommandResult received) {
        for (int index = 0; index < keys.length(); index++) {
            cluster.sendSignal(createKey(firstSequence + index, keys.charAt(index))
                            .setCallId(received.getCallId())
                            .setCallSequence(received.getSequence())
                            .build())
                    .awaitValue();
        }
    }

    private String readSavedInput() {
        cluster.runFor(SECOND);
        return cluster.feed.events.stream()
                .filter(event -> event.getSignalSequence() != 0)
                .map(Event::getText)
                .collect(Collectors.joining());
    }

    private List<String> listGatheredDigits() {
        cluster.runFor(SECOND);
        return cluster.feed.getEvents(EventType.GATHER_FINISHED).stream()
                .map(event -> event.getGather().getDigits())
                .toList();
    }
}
