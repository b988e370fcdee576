package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Filter;
import org.junit.jupiter.api.Test;

class RequestErrorTest extends ScriptedCluster {
    @Test
    void reportsUnknownWithTheRequestIdIfAProxyRefusesTheRetryOfALostAttempt() throws Exception {
        try (var client =
                configureClient().commandTransport(CommandTransport.HTTP).build()) {
            var result = client.sendCommand("c1-1", Command.hangup());
            Exchange lost = first.takeRequest();
            lost.disconnect();
            second.takeRequest().respond(404, "{}");

            CallswitchException failure = getFailure(result);
            assertThat(failure.getOutcome()).isEqualTo(CallswitchException.Outcome.UNKNOWN);
            assertThat(failure.getRequestId())
                    .contains(lost.getCommand().path("request_id").asString());
        }
    }

    @Test
    void refusesAFilterValueThatAGatewayWouldSplit() {
        Filter filter = Filter.ALL.withQueues("sales,emea");
        try (var client = configureClient().build()) {
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.consumeEvents(filter))
                    .withMessageContaining("sales,emea");
            assertThatIllegalArgumentException()
                    .isThrownBy(() -> client.getSnapshot(filter).join());
        }
    }
}
