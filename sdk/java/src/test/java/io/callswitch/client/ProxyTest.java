package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import java.math.BigDecimal;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The first scripted node acts as a load balancer, and is the client's only URL. */
class ProxyTest extends ScriptedCluster {
    private final CompletableFuture<Event> firstEvent = new CompletableFuture<>();

    @Test
    void usesServerSentEventsIfTheUpgradeHeaderIsRemoved() throws Exception {
        try (var client = configureProxyClient().build()) {
            client.consumeEvents(Filter.ALL).start(firstEvent::complete);
            Exchange upgrade = first.takeRequest();
            upgrade.request().headers().remove("upgrade");
            upgrade.startStream(0, 0);
            Exchange stream = first.takeRequest().startStream(0, 0);
            stream.sendMessages(formatEvent(1));

            assertThat(firstEvent.join().getOffset()).isEqualTo(1);
            assertThat(upgrade.getLine()).startsWith("GET /telephony/v1/events?");
            assertThat(stream.getLine()).startsWith("GET /telephony/v1/events?");
            assertThat(stream.request().headers().get("accept")).isEqualTo("text/event-stream");
        }
    }

    @Test
    void postsCommandsIfTheUpgradeHeaderIsRemoved() throws Exception {
        var number = new BigDecimal("0.12345678901234567890123");
        try (var client = configureProxyClient()
                .commandTransport(CommandTransport.WEBSOCKET)
                .build()) {
            var result = client.sendCommand("c1-1", Command.setAttributes(Map.of("é", number)));
            first.takeRequest().respondWithProblem(400, "invalid_request", "rejected");
            Exchange command = first.takeRequest();
            command.respond(200, "{'sequence':4}");

            assertThat(result.join().getSequence()).isEqualTo(4);
            assertThat(command.getLine()).isEqualTo("POST /telephony/v1/calls/c1-1/commands");
            assertThat(command.json().at("/attributes/é").decimalValue()).isEqualTo(number);
        }
    }

    @Test
    void retriesTheAddressedCallUntilItAnswersCallSuperseded() throws Exception {
        try (var client = configureProxyClient().build()) {
            var result = client.sendCommand("c1-1", Command.hangup());
            Exchange initial = first.takeRequest();
            initial.respondWithProblem(504, "outcome_unknown", "unknown");
            first.takeRequest().respond(503, "{'message':'no upstream'}");
            Exchange last = first.takeRequest();
            last.respondWithProblem(409, "call_superseded", "rejected");

            assertThat(getFailure(result).getCode()).isEqualTo("call_superseded");
            assertThat(last.getLine()).isEqualTo(initial.getLine());
            assertThat(last.json()).isEqualTo(initial.json());
        }
    }

    @ParameterizedTest
    @EnumSource
    void resumesAfterTimeoutsAndErrorsOfTheProxy(StreamTransport transport) throws Exception {
        try (var client =
                configureProxyClient().failoverTimeout(Duration.ofSeconds(2)).build()) {
            client.consumeEvents(Filter.ALL).transport(transport).start(firstEvent::complete);
            first.takeRequest().startStream(0, 41);
            first.takeRequest().respond(503, "{}");
            first.takeRequest().respond(404, "{}");
            Exchange resumed = first.takeRequest().startStream(0, 41);
            resumed.sendMessages(formatEvent(42));

            assertThat(firstEvent.join().getOffset()).isEqualTo(42);
            assertThat(resumed.getParameter("after_offset")).containsExactly("41");
        }
    }

    private ClientBuilder configureProxyClient() {
        return configureClient().gatewayUrls(first.getUrl() + "/telephony/");
    }
}
