package io.callswitch.calls;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.wire.WireMessage;
import io.callswitch.protocol.wire.WireWriter;
import org.junit.jupiter.api.Test;

class CallReducerTest {
    private final WireWriter patch = new WireWriter(0);

    @Test
    void keepsPatchSmallInLargeConference() {
        var expected = CallState.newBuilder().setCallId("c0-1").setSequence(1).setCreatedLegCount(250);
        for (int ordinal = 1; ordinal <= 250; ordinal++) {
            expected.addLegs(Leg.newBuilder().setLegId("c0-1-" + ordinal).setTrunk("phones"));
        }
        WireCall call = WireCall.encodeState(expected.build());

        call = applyEvent(call, Event.newBuilder().setType(EventType.LEG_HANGUP).setLegId("c0-1-4"));
        call = applyEvent(
                call,
                Event.newBuilder()
                        .setType(EventType.SPEECH_TRANSCRIBED)
                        .setLegId("c0-1-202")
                        .setSignalSequence(7));

        expected.setSequence(3).removeLegs(3).getLegsBuilder(200).setLastSignalSequence(7);
        assertThat(call.decodeState()).isEqualTo(expected.build());
        assertThat(patch.getSizeBytes()).isBetween(1, 39);
    }

    private WireCall applyEvent(WireCall call, Event.Builder event) {
        var encoded = event.setSequence(call.getSequence() + 1).build().toByteString();
        return CallReducer.applyEvent(
                call, new WireEvent(WireMessage.wrapContent(encoded, WireEvent.LAST_FIELD)), patch);
    }
}
