package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.model.Command;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class OwnerRoutingTest extends ScriptedCluster {
    private static final int REQUESTS_PER_REFRESH = 20;

    @ParameterizedTest
    @EnumSource
    void sendsToTheOwnerAndRetriesElsewhere(CommandTransport transport) throws Exception {
        second.pause();
        try (var client =
                configureClient().commandTransport(transport).ownerRouting(true).build()) {
            startRefresh(client).respond(200, "{'owned_shards':[7,12]}");
            waitUntilOwnerIsKnown(client, true);

            confirmCommand(client, "c12-3f", second);
            confirmCommand(client, "f7-1", second);
            confirmCommand(client, "c1-2", first);
            confirmCommand(client, "-", first);

            var result = client.sendCommand("c12-3f", Command.hangup());
            Exchange lost = second.takeRequest();
            lost.disconnect();
            Exchange retry = first.takeRequest();
            retry.respond(200, "{'sequence':4}");
            assertThat(result.join().getSequence()).isEqualTo(4);
            assertThat(retry.getCommand()).isEqualTo(lost.getCommand());
            confirmCommand(client, "c12-3f", first);
        }
    }

    @Test
    void sendsACreationToTheOwnerOfItsRequestId() throws Exception {
        try (var client = configureClient().ownerRouting(true).build()) {
            startRefresh(client).respond(200, "{'application':'dialer','shard_count':192,'owned_shards':[12]}");
            waitUntilOwnerIsKnown(client, true);

            var result = client.createCall(Command.originate("100").withRequestId("r397"));
            second.takeRequest().respond(200, "{'sequence':1}");

            assertThat(result.join().getSequence()).isEqualTo(1);
            assertThat(client.knowsOwnerOfNewCall("r397")).isTrue();
            assertThat(client.knowsOwnerOfNewCall("other")).isFalse();
        }
    }

    @Test
    void forgetsAShardThatHasMoved() throws Exception {
        try (var client = configureClient().ownerRouting(true).build()) {
            startRefresh(client).respond(200, "{'owned_shards':[7,12]}");
            waitUntilOwnerIsKnown(client, true);
            Thread.sleep(1000);
            startRefresh(client).respond(200, "{'owned_shards':[7]}");
            waitUntilOwnerIsKnown(client, false);

            confirmCommand(client, "c12-3f", first);
            confirmCommand(client, "c7-1", second);
        }
    }

    @Test
    void avoidsNodeThatReportsThatItIsDegraded() throws Exception {
        try (var client = configureClient().ownerRouting(true).build()) {
            startRefresh(client).respond(200, "{'owned_shards':[12],'degraded':true}");
            waitUntilOwnerIsKnown(client, true);
            confirmCommand(client, "c12-3f", first);
        }
    }

    @Test
    void asksNothingOfASingleUrl() throws Exception {
        try (var client = configureClient()
                .nodeUrls(first.getUrl().toString())
                .ownerRouting(true)
                .build()) {
            for (int count = 0; count < REQUESTS_PER_REFRESH; count++) {
                confirmCommand(client, "c12-3f", first);
            }
        }
    }

    /** Returns the second node's request for its shards. The first node answers like one that lacks the route. */
    private Exchange startRefresh(CallswitchClient client) throws InterruptedException {
        for (int count = 1; count < REQUESTS_PER_REFRESH; count++) {
            confirmCommand(client, "c1-2", first);
        }
        var result = client.sendCommand("c1-2", Command.hangup());
        for (int count = 0; count < 2; count++) {
            Exchange exchange = first.takeRequest();
            exchange.respond(exchange.getLine().equals("GET /v1/shards") ? 404 : 200, "{}");
        }
        result.join();
        Exchange refresh = second.takeRequest();
        assertThat(refresh.getLine()).isEqualTo("GET /v1/shards");
        return refresh;
    }

    private static void waitUntilOwnerIsKnown(CallswitchClient client, boolean expected) throws InterruptedException {
        while (client.knowsOwner("c12-3f") != expected) {
            Thread.sleep(1);
        }
    }

    private static void confirmCommand(CallswitchClient client, String callId, ScriptedNode expectedNode)
            throws InterruptedException {
        var result = client.sendCommand(callId, Command.hangup());
        Exchange exchange = expectedNode.takeRequest();
        assertThat(exchange.getCommand().path("type").asString("")).isEqualTo("hangup");
        exchange.respond(200, "{}");
        result.join();
    }
}
