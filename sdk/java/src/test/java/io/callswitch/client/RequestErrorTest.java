package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Filter;
import java.net.URLDecoder;
import java.nio.charset.StandardCharsets;
import java.util.List;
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
    void continuesTheJournalOfAConferenceInTheCallOfItsFirstPage() throws InterruptedException {
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            var unused = client.getJournal("f1-1", 0);
            first.takeRequest()
                    .respond(200, "{'has_more':true,'next_after_sequence':1,'events':[" + formatEvent(1) + "]}");

            assertThat(first.takeRequest().getLine()).isEqualTo("GET /v1/calls/c-a/events?after_sequence=1");
        }
    }

    @Test
    void sendsAFilterValueThatAGatewayWouldSplitAsJson() throws InterruptedException {
        try (var client = configureClient().gatewayUrls(List.of(first.getUrl())).build()) {
            var unused = client.getSnapshot(Filter.ALL.withQueues("sales,emea"));

            assertThat(URLDecoder.decode(first.takeRequest().getLine(), StandardCharsets.UTF_8))
                    .isEqualTo("GET /v1/snapshot?filter={\"queues\":[\"sales,emea\"]}");
        }
    }
}
