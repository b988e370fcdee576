package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.testing.ExpectedFailure;
import java.util.List;
import java.util.stream.Collectors;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The masking of posted keys and speech that have no {@code occurred_at}. */
class UntimedSignalTest {
    private final TestCluster cluster = new TestCluster();
    private CommandResult call = cluster.createCallIn(0);

    @AfterEach
    void verifyConvergence() {
        cluster.verifyConvergence();
    }

    @Test
    void masksInputThatStopGatherOvertookAfterOutage() {
        startSensitiveGather();
        pauseSwitchNodes();
        startPlainGather();
        cluster.runFor(8 * SECOND);
        sendSpeech(1, "4111");
        sendKeys(2, "49");
        cluster.runFor(3 * SECOND);
        sendKeys(4, "12");

        assertThat(readSavedInput()).isEqualTo("XXX12");
        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    void masksInputAfterHandoffThatFollowsOutage() {
        startSensitiveGather();
        pauseSwitchNodes();
        startPlainGather();
        cluster.moveOwner(0);
        cluster.runFor(2 * SECOND);
        sendKeys(1, "49");

        assertThat(readSavedInput()).isEqualTo("XX");
    }

    @Test
    void masksBacklogThatOutlastsRetryPeriod() {
        startSensitiveGather();
        pauseSwitchNodes();
        startPlainGather();
        cluster.runFor(8 * SECOND);
        for (int sequence = 1; sequence <= 8; sequence++) {
            sendKeys(sequence, "4");
            cluster.runFor(SECOND / 2);
        }

        assertThat(readSavedInput()).isEqualTo("X".repeat(8));
    }

    @Test
    void masksKeysUpToOneThatWasRefusedDuringMasking() {
        startSensitiveGather();
        assertThat(cluster.sendSignal(createKey(2, '9').build()).awaitError()).isEqualTo(ErrorCode.UNAVAILABLE);
        startPlainGather();
        cluster.runFor(5 * SECOND);
        sendKeys(1, "49");
        cluster.runFor(2 * SECOND);
        sendKeys(3, "12");

        assertThat(readSavedInput()).isEqualTo("XX12");
        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    void masksRetriedSpeechButNoKeyAfterTerminator() {
        startSensitiveGather();
        pauseSwitchNodes();
        sendKeys(1, "4#");
        sendSpeech(3, "4111");
        sendKeys(4, "1");

        assertThat(readSavedInput()).isEqualTo("X#X1");
        assertThat(listGatheredDigits()).containsExactly("X");
    }

    @Test
    void collectsPromptKeysOfLegThatIsNewerThanOutage() {
        pauseSwitchNodes();
        call = cluster.createCallIn(0);
        runCommand(cluster.createCommand(Command.Type.GATHER).setMaxDigits(16).setSensitive(true));
        sendKeys(1, "4");
        startPlainGather();
        sendKeys(2, "12");

        assertThat(readSavedInput()).isEqualTo("X12");
    }

    @ParameterizedTest
    @ValueSource(strings = {"", "1"})
    void collectsKeysAfterHandoffThatCannotHaveDelayedThem(String earlierKeys) {
        startSensitiveGather();
        startPlainGather();
        sendKeys(1, earlierKeys);
        cluster.runFor(earlierKeys.isEmpty() ? 4 * SECOND : 0);
        cluster.moveOwner(0);
        cluster.runFor(SECOND);
        sendKeys(earlierKeys.length() + 1, "12".substring(earlierKeys.length()));

        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 6})
    void collectsKeysAfterMaskingThatFollowsHandoff(int speechCount) {
        cluster.moveOwner(0);
        cluster.runFor(SECOND);
        sendPeriodicSpeech(speechCount);
        runCommand(cluster.createCommand(Command.Type.GATHER).setMaxDigits(16).setSensitive(true));
        startPlainGather();
        sendKeys(speechCount + 1, "12");

        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    void masksKeysFromOutageAfterSecondSensitiveGather() {
        startSensitiveGather();
        pauseSwitchNodes();
        runCommand(cluster.createCommand(Command.Type.STOP_GATHER));
        cluster.runFor(2 * SECOND);
        runCommand(cluster.createCommand(Command.Type.GATHER).setMaxDigits(16).setSensitive(true));
        startPlainGather();
        sendKeys(1, "49");

        assertThat(readSavedInput()).isEqualTo("XX");
    }

    @Test
    void closesBacklogDespiteContinuousSpeech() {
        startSensitiveGather();
        cluster.moveOwner(0);
        sendPeriodicSpeech(44);
        startPlainGather();
        sendKeys(45, "12");

        assertThat(listGatheredDigits()).containsExactly("", "12");
    }

    @Test
    @ExpectedFailure(bug = "timers-3", message = "digits of the gathers")
    void collectsKeysAfterMaskingThatSpansHandoff() {
        startSensitiveGather();
        cluster.moveOwner(0);
        startPlainGather();
        cluster.runFor(3 * SECOND);
        sendKeys(1, "12");

        assertThat(listGatheredDigits()).as("digits of the gathers").containsExactly("", "12");
    }

    @Test
    void collectsKeyWithOccurredAtAfterOutage() {
        startSensitiveGather();
        pauseSwitchNodes();
        startPlainGather();
        sendKeys(1, "4");
        cluster.runFor(2 * SECOND);
        long nowMicros = cluster.getMachine(TestCluster.GATEWAY).getWallMicros();
        cluster.sendSignal(createKey(2, '1').setOccurredAtMicros(nowMicros).build())
                .awaitValue();

        assertThat(readSavedInput()).isEqualTo("X1");
    }

    @Test
    @ExpectedFailure(bug = "records-5", message = "delayed key")
    void masksKeyWhoseDelayTheOwnerCannotObserve() {
        startSensitiveGather();
        Signal key = createKey(1, '4').build();
        startPlainGather();
        cluster.runFor(2 * SECOND);
        cluster.sendSignal(key).awaitValue();

        assertThat(readSavedInput()).as("delayed key").isEqualTo("X");
    }

    private void startSensitiveGather() {
        runCommand(cluster.createCommand(Command.Type.GATHER)
                .setMaxDigits(16)
                .setTerminator("#")
                .setTimeoutMs(120_000)
                .setSensitive(true));
        cluster.runFor(11 * SECOND);
    }

    private void startPlainGather() {
        runCommand(cluster.createCommand(Command.Type.STOP_GATHER));
        runCommand(cluster.createCommand(Command.Type.GATHER).setMaxDigits(2));
    }

    private void pauseSwitchNodes() {
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).pause());
        cluster.runFor(7 * SECOND);
        TestCluster.SWITCH_IDS.forEach(id -> cluster.getMachine(id).resume());
        cluster.retryCommand(call.getCallId(), cluster.createUpdate()).awaitValue();
    }

    private void runCommand(Command.Builder command) {
        cluster.retryCommand(call.getCallId(), command.setLegId(call.getLegId()))
                .awaitValue();
    }

    private Signal.Builder createKey(long sequence, char key) {
        return TestCluster.createSignal(call, sequence, Signal.Type.DTMF).toBuilder()
                .setDigit(String.valueOf(key));
    }

    private void sendKeys(long firstSequence, String keys) {
        for (int index = 0; index < keys.length(); index++) {
            cluster.sendSignal(
                            createKey(firstSequence + index, keys.charAt(index)).build())
                    .awaitValue();
        }
    }

    private void sendSpeech(long sequence, String text) {
        cluster.sendSignal(TestCluster.createSignal(call, sequence, Signal.Type.SPEECH).toBuilder()
                        .setText(text)
                        .build())
                .awaitValue();
    }

    private void sendPeriodicSpeech(int signalCount) {
        for (int sequence = 1; sequence <= signalCount; sequence++) {
            cluster.runFor(SECOND / 2);
            sendSpeech(sequence, "word");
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
