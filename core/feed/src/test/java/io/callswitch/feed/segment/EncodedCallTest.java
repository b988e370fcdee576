package io.callswitch.feed.segment;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.calls.WireEvent;
import io.callswitch.feed.proto.StoredCalls;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Playback;
import io.callswitch.protocol.wire.WireMessage;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.parallel.Isolated;

@Isolated
class EncodedCallTest {
    @Test
    void freesMemoryOfFinishedPlayback() {
        var playback = Playback.newBuilder().setPlaybackId("p1").setText("x".repeat(60_000));
        var state = CallState.newBuilder()
                .setCallId("c0-1")
                .setSequence(2)
                .setStatus(CallState.Status.ACTIVE)
                .addPlaybacks(playback);
        var stored = StoredCalls.Call.newBuilder()
                .setKey(1)
                .setState(state.build().toByteString())
                .build();
        var finished = Event.newBuilder()
                .setCallId("c0-1")
                .setSequence(3)
                .setType(EventType.PLAYBACK_FINISHED)
                .setPlayback(playback.clearText())
                .build();
        var calls = new ArrayList<EncodedCall>();
        long startBytes = measureHeapBytes();
        for (int index = 0; index < 1000; index++) {
            calls.add(new EncodedCall(index, stored));
            calls.getLast().applyEvent(WireMessage.wrapContent(finished.toByteString(), WireEvent.LAST_FIELD));
        }

        assertThat((measureHeapBytes() - startBytes) / calls.size()).isLessThan(10_000);
    }

    private static long measureHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
