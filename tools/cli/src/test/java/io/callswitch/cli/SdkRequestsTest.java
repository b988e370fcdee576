package io.callswitch.cli;

import static io.callswitch.protocol.proto.Command.Type.TYPE_UNSPECIFIED;
import static io.callswitch.protocol.proto.Command.Type.UNRECOGNIZED;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.TextFormat;
import io.callswitch.calls.json.CommandJson;
import io.callswitch.calls.json.RequestObject;
import io.callswitch.calls.json.SignalJson;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Signal;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.time.Instant;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The Java SDK shares no code with the server, so this test gives each of its requests to the server's parsers. */
class SdkRequestsTest {
    private static final String CALL_ID = "c1-1";
    private static final String LEG_ID = "c1-1-1";

    @Test
    void buildsEveryCommandThatTheServerAccepts() {
        var creations = Stream.of(Command.originate("1"), Command.incoming("1"))
                .map(command -> CommandJson.parseCreation(toJson(command), "r"));
        var commands = Stream.of(
                        Command.dial("1").withKeepAlone(),
                        Command.answer(LEG_ID),
                        Command.hold(LEG_ID),
                        Command.unhold(LEG_ID),
                        Command.mute(LEG_ID),
                        Command.unmute(LEG_ID),
                        Command.hangup().withCause(17),
                        Command.playMedia("music"),
                        Command.playText("Hello"),
                        Command.stopPlayback("p1"),
                        Command.gather(LEG_ID, 4)
                                .withTerminator('#')
                                .withGatherTimeout(Duration.ofSeconds(5))
                                .withInterDigitTimeout(Duration.ofSeconds(2))
                                .withSensitiveDigits(),
                        Command.stopGather(LEG_ID),
                        Command.sendDtmf(LEG_ID, "12"),
                        Command.startRecording(),
                        Command.pauseRecording(),
                        Command.resumeRecording(),
                        Command.stopRecording(),
                        Command.setAttributes(Map.of("tier", "gold")),
                        Command.enqueue("sales"),
                        Command.dequeue(),
                        Command.bridge(CALL_ID).withKeepOnFailure(),
                        Command.attendedTransfer(CALL_ID, List.of(LEG_ID)),
                        Command.blindTransfer(LEG_ID, "2"),
                        Command.blindTransferToQueue(LEG_ID, "sales"),
                        Command.conference(CALL_ID),
                        Command.leaveConference(LEG_ID),
                        Command.park(LEG_ID).withFollowSuccessors(),
                        Command.updateLeg(LEG_ID, /* keepAlone= */ false),
                        Command.setFallback()
                                .withFallback(
                                        Duration.ofSeconds(5),
                                        Command.ofType("answer"),
                                        Command.playText("Hi").withLoop()),
                        Command.setRole(LEG_ID, Command.Role.WHISPER))
                .map(command -> CommandJson.parseCommand(toJson(command), "r"));

        assertThat(Stream.concat(creations, commands).map(command -> command.getType()))
                .hasSameElementsAs(EnumSet.complementOf(EnumSet.of(TYPE_UNSPECIFIED, UNRECOGNIZED)));
    }

    @Test
    void passesEachOptionOfACreation() {
        var command = Command.originate("1")
                .withFrom("2")
                .withInteractionId("ticket-7")
                .withRingTimeout(Duration.ofSeconds(3))
                .withMaxDuration(Duration.ofMinutes(1));

        assertThat(TextFormat.printer().printToString(CommandJson.parseCreation(toJson(command), "r")))
                .contains(
                        "from: \"2\"",
                        "interaction_id: \"ticket-7\"",
                        "ring_timeout_ms: 3000\n",
                        "max_duration_ms: 60000\n");
    }

    @Test
    void buildsEverySignalThatTheServerAccepts() {
        var signals = Stream.of(
                Signal.ringing(LEG_ID, 1),
                Signal.answer(LEG_ID, 2).withOccurredAt(Instant.parse("2027-01-08T09:00:03.123456789Z")),
                Signal.hold(LEG_ID, 3),
                Signal.unhold(LEG_ID, 4),
                Signal.dtmf(LEG_ID, 5, '#'),
                Signal.speech(LEG_ID, 6, "Hello"),
                Signal.playbackFinished(LEG_ID, 7, "p1"),
                Signal.hangup(LEG_ID, 8).withCause(16));

        assertThat(signals.map(signal -> SignalJson.parseSignal(CALL_ID, toJson(signal))
                        .getType()
                        .name()))
                .containsExactly(
                        "RINGING", "ANSWER", "HOLD", "UNHOLD", "DTMF", "SPEECH", "PLAYBACK_FINISHED", "HANGUP");
    }

    private static RequestObject toJson(Object request) {
        return RequestObject.parseBody(request.toString().getBytes(StandardCharsets.UTF_8));
    }
}
