package io.callswitch.history;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import org.junit.jupiter.api.Test;

class CallSummaryTest {
    @Test
    void takesAddressesFromCallContextOfDial() {
        var summary = new CallSummary();
        summary.applyEvent(
                Event.newBuilder()
                        .setType(EventType.CALL_CREATED)
                        .setCall(CallState.newBuilder().setFrom("+15550100").setTo("800"))
                        .build(),
                /* superseding= */ false);
        summary.applyEvent(
                Event.newBuilder()
                        .setType(EventType.LEG_CREATED)
                        .setCallContext(CallState.newBuilder().setFrom("800").setTo("+15550178"))
                        .build(),
                /* superseding= */ false);

        assertThat(summary.getStart().from()).isEqualTo("800");
        assertThat(summary.getStart().to()).isEqualTo("+15550178");
    }
}
