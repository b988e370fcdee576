package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.model.CallswitchException.Outcome;
import io.callswitch.client.model.Command;
import java.time.Duration;
import java.util.List;
import java.util.UUID;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class RequestRetryTest extends ScriptedCluster {
    @ParameterizedTest
    @EnumSource
    void retriesRefusedAndUnknownOutcomesOnOtherNodesWithOneRequestId(CommandTransport transport) throws Exception {
        try (var client = configureClient().commandTransport(transport).build()) {
            var result = client.sendCommand("c1-1", Command.hold("c1-1-1"));
            Exchange refused = first.takeRequest();
            refused.respondWithProblem(503, "call_offline", "refused");
            second.takeRequest().respondWithProblem(504, "outcome_unknown", "unknown");
            first.takeRequest().disconnect();
            Exchange confirmed = second.takeRequest();
            confirmed.respond(200, "{'call_id':'c1-1','sequence':4}");

            assertThat(result.join().getSequence()).isEqualTo(4);
            assertThat(confirmed.getCommand()).isEqualTo(refused.getCommand());
            assertThat(UUID.fromString(confirmed.getCommand().path("request_id").asString())
                            .version())
                    .isEqualTo(7);
            assertThat(confirmed.request().headers().get("authorization")).isEqualTo("Bearer secret");
        }
    }

    @ParameterizedTest
    @CsvSource({"409,call_superseded,rejected", "410,request_expired,expired", "401,unauthorized,refused"})
    void doesNotRetryFinalErrors(int status, String code, String outcome) throws Exception {
        try (var client = configureClient().build()) {
            var result = client.sendCommand("c1-1", Command.hangup());
            first.takeRequest().respondWithProblem(status, code, outcome);

            assertThat(getFailure(result).getCode()).isEqualTo(code);
            assertThat(getFailure(result).getSuccessors()).containsExactly("c1-2");
            assertThat(second.listWaitingRequests()).isEmpty();
        }
    }

    @ParameterizedTest
    @EnumSource
    void failsOverFromPausedNodeAndThenAvoidsIt(CommandTransport transport) throws Exception {
        first.pause();
        try (var client = configureClient()
                .commandTransport(transport)
                .failoverTimeout(Duration.ofSeconds(2))
                .build()) {
            var hedged = client.createCall(Command.originate("100"));
            first.takeRequest();
            second.takeRequest().respond(200, "{'call_id':'c1-1'}");
            assertThat(hedged.join().getCallId()).isEqualTo("c1-1");

            var direct = client.createCall(Command.originate("101"));
            second.takeRequest().respond(200, "{'call_id':'c1-2'}");
            assertThat(direct.join().getCallId()).isEqualTo("c1-2");
            assertThat(first.listWaitingRequests()).isEmpty();
        }
    }

    @Test
    void reportsUnknownOutcomeIfAnEarlierAttemptMayHaveApplied() throws Exception {
        try (var client = configureClient().build()) {
            var result = client.createCall(Command.originate("100"));
            first.takeRequest().disconnect();
            second.takeRequest().respondWithProblem(401, "unauthorized", "refused");

            assertThat(getFailure(result).getOutcome()).isEqualTo(Outcome.UNKNOWN);
        }
    }

    @Test
    void waitsForDelayOfOverloadedCluster() throws Exception {
        try (var client = configureClient().build()) {
            var result = client.createCall(Command.originate("100"));
            long startNanos = System.nanoTime();
            first.takeRequest().respond(429, "{'code':'overloaded','outcome':'refused','retry_after_ms':300}");
            second.takeRequest().respond(200, "{'sequence':1}");

            assertThat(Duration.ofNanos(System.nanoTime() - startNanos)).isGreaterThan(Duration.ofMillis(300));
            assertThat(result.join().getSequence()).isEqualTo(1);
        }
    }

    @Test
    void givesUpRefusedCallOnlyIfNoAttemptMayHaveApplied() throws Exception {
        try (var client = configureClient()
                .nodeUrls(List.of(first.getUrl()))
                .retryRefusedCalls(false)
                .build()) {
            var refused = client.createCall(Command.originate("100"));
            first.takeRequest().respondWithProblem(429, "overloaded", "refused");
            assertThat(getFailure(refused).getOutcome()).isEqualTo(Outcome.REFUSED);

            var interrupted = client.createCall(Command.originate("100"));
            first.takeRequest().disconnect();
            first.takeRequest().respondWithProblem(429, "overloaded", "refused");
            first.takeRequest().respond(200, "{'sequence':1}");
            assertThat(interrupted.join().getSequence()).isEqualTo(1);
        }
    }

    @Test
    void reportsUnknownOutcomeAfterTimeout() {
        try (var client =
                configureClient().requestTimeout(Duration.ofMillis(200)).build()) {
            var failure = getFailure(client.createCall(Command.originate("100")));

            assertThat(failure.getOutcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(failure).hasMessageContaining("200 ms");
        }
    }

    @Test
    void doesNotRepeatNonIdempotentRequest() throws Exception {
        try (var client = configureClient().build()) {
            var result = client.getAdministration().createToken("billing", List.of("events"));
            first.takeRequest().disconnect();

            assertThat(getFailure(result).getOutcome()).isEqualTo(Outcome.UNKNOWN);
            assertThat(second.listWaitingRequests()).isEmpty();
        }
    }

    @Test
    void matchesPipelinedRepliesInAnyOrder() throws Exception {
        try (var client =
                configureClient().commandTransport(CommandTransport.WEBSOCKET).build()) {
            var earlier = client.sendCommand("c1-1", Command.hangup());
            var later = client.sendCommand("c1-2", Command.hangup());
            Exchange earlierRequest = first.takeRequest();
            first.takeRequest().respond(200, "{'sequence':2}");
            earlierRequest.respond(200, "{'sequence':1}");

            assertThat(earlier.join().getSequence()).isEqualTo(1);
            assertThat(later.join().getSequence()).isEqualTo(2);
        }
    }

    @Test
    void failsPendingAndLaterRequestsOnClose() throws Exception {
        var client = configureClient().build();
        var pending = client.sendCommand("a/b c", Command.hangup());
        assertThat(first.takeRequest().getLine()).isEqualTo("POST /v1/calls/a%2Fb%20c/commands");
        client.close();

        assertThat(getFailure(pending).getOutcome()).isEqualTo(Outcome.UNKNOWN);
        assertThat(getFailure(client.getCall("c1-1")).getCode()).isEqualTo("client_closed");
    }

    @Test
    void closesWithIdlePooledConnections() throws Exception {
        for (int iteration = 0; iteration < 200; iteration++) {
            var client = configureClient().build();
            var call = client.getCall("c1-1");
            Exchange exchange = first.takeRequest();
            exchange.respond(200, "{}");
            call.join();
            client.close();

            assertThat(exchange.channel().closeFuture().await(30_000)).isTrue();
        }
    }

    @Test
    void refusesInvalidConfiguration() {
        assertThatThrownBy(() -> configureClient().token("a\nb").build()).hasMessageContaining("token");
        assertThatThrownBy(() -> configureClient().nodeUrls("localhost:7401").build())
                .hasMessageContaining("http://HOST:PORT");
    }
}
