package io.callswitch.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.client.ScriptedNode.Exchange;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Filter;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

class SiteTest extends ScriptedCluster {
    @Test
    void createsCallsOnTheShardsOfItsSiteOrBesideARelatedCall() throws Exception {
        try (var client = configureSingleUrl().site("us east").build()) {
            var result = client.createCall(Command.originate("100"));
            Exchange query = first.takeRequest();
            assertThat(query.getParameter("site")).containsExactly("us east");
            query.respond(200, formatShards(List.of(3, 999), List.of(5)));
            Exchange creation = takeCreation(List.of(3), List.of(5));
            creation.respond(200, "{'sequence':1}");

            assertThat(result.join().getSequence()).isEqualTo(1);
            assertThat(computeShard(getRequestId(creation))).isEqualTo(3);
            assertThat(computeShard(client.generateCreationId("c6-3f"))).isEqualTo(6);
            assertThat(computeShard(client.generateCreationId("c5-3f"))).isEqualTo(3);
            assertThat(computeShard(client.generateCreationId("c77-3f"))).isEqualTo(3);
        }
    }

    @Test
    void replacesAGeneratedIdOnceItsOfflineShardHasRefusedEveryAttempt() throws Exception {
        try (var client = configureSingleUrl().build()) {
            var result = client.createCall(Command.originate("100"));
            Exchange attempt = first.takeRequest();
            String firstId = getRequestId(attempt);
            int onlineShard = (computeShard(firstId) + 1) % 8;
            while (getRequestId(attempt).equals(firstId)) {
                attempt.respondWithProblem(503, "call_offline", "refused");
                attempt = takeCreation(List.of(onlineShard), List.of(computeShard(firstId)));
            }
            attempt.respond(200, "{'sequence':1}");

            assertThat(result.join().getSequence()).isEqualTo(1);
            assertThat(computeShard(getRequestId(attempt))).isEqualTo(onlineShard);
        }
    }

    @Test
    void keepsAnIdThatMayHaveTakenEffectOrIsTheApplications() throws Exception {
        try (var client = configureSingleUrl().build()) {
            var result = client.createCall(Command.originate("100"));
            Exchange lost = first.takeRequest();
            String requestId = getRequestId(lost);
            List<Integer> offline = List.of(computeShard(requestId));
            List<Integer> online = List.of((computeShard(requestId) + 1) % 8);
            lost.respondWithProblem(503, "call_offline", "refused");
            Exchange query = first.takeRequest();
            Exchange open = first.takeRequest();
            if (open.getLine().startsWith("GET")) {
                Exchange creation = query;
                query = open;
                open = creation;
            }
            query.respond(200, formatShards(online, offline));
            waitUntil(() -> computeShard(client.generateCreationId("c" + offline.get(0) + "-1")) == online.get(0));
            open.disconnect();
            refuseAndThenConfirm(requestId, online, offline);
            assertThat(result.join().getSequence()).isEqualTo(1);

            var repeated = client.createCall(Command.originate("100").withRequestId(requestId));
            refuseAndThenConfirm(requestId, online, offline);
            assertThat(repeated.join().getSequence()).isEqualTo(1);
        }
    }

    @Test
    void keepsAnIdWhileOneOfItsAttemptsIsOpen() throws Exception {
        try (var client = configureSingleUrl()
                .failoverTimeout(Duration.ofMillis(100))
                .requestTimeout(Duration.ofSeconds(4))
                .build()) {
            var result = client.createCall(Command.originate("100"));
            String requestId = getRequestId(first.takeRequest());
            int shard = computeShard(requestId);
            while (!result.isDone()) {
                for (int count = first.listWaitingRequests().size(); count > 0; count--) {
                    Exchange exchange = first.takeRequest();
                    if (exchange.getLine().startsWith("GET")) {
                        exchange.respond(200, formatShards(List.of((shard + 1) % 8), List.of(shard)));
                    } else {
                        assertThat(getRequestId(exchange)).isEqualTo(requestId);
                        exchange.respondWithProblem(503, "call_offline", "refused");
                    }
                }
                Thread.sleep(10);
            }
            assertThat(getFailure(result).getOutcome()).isEqualTo(CallswitchException.Outcome.UNKNOWN);
        }
    }

    @Test
    void failsOverFromItsSiteAndReturnsItsStreams() throws Exception {
        first.reportSite("west");
        second.reportSite("east");
        try (var client = configureClient()
                .site("east")
                .failoverTimeout(Duration.ofSeconds(2))
                .build()) {
            waitUntil(() -> {
                var result = client.sendCommand("c1-2", Command.hangup());
                waitUntil(() -> first.listWaitingRequests().size()
                                + second.listWaitingRequests().size()
                        > 0);
                boolean local = first.listWaitingRequests().isEmpty();
                (local ? second : first).takeRequest().respond(200, "{}");
                return result.thenApply(ignored -> local).join();
            });
            client.consumeEvents(Filter.ALL).start(event -> {});
            Exchange local = second.takeRequest();
            assertThat(local.getParameter("movable")).containsExactly("false");
            local.startStream(0, 7).disconnect();

            first.takeRequest().startStream(0, 7).sendMessages(formatEvent(8));

            assertThat(second.takeRequest().getParameter("after_offset")).containsExactly("8");
        }
    }

    @Test
    void leavesASiteWhoseGatewaysAllRefuseStreams() throws Exception {
        try (var remote = new ScriptedNode()) {
            first.reportSite("east");
            second.reportSite("east");
            remote.reportSite("west");
            try (var client = configureClient()
                    .gatewayUrls(List.of(first.getUrl(), second.getUrl(), remote.getUrl()))
                    .site("east")
                    .build()) {
                client.consumeEvents(Filter.ALL).start(event -> {});

                // The first attempts may precede the answers that name the sites.
                for (int round = 0; round < 3; round++) {
                    waitUntil(() -> {
                        for (ScriptedNode local : List.of(first, second)) {
                            if (!local.listWaitingRequests().isEmpty()) {
                                local.takeRequest().respondWithProblem(503, "unavailable", "refused");
                            }
                        }
                        return !remote.listWaitingRequests().isEmpty();
                    });
                    remote.takeRequest().startStream(0, 7).disconnect();
                }
            }
        }
    }

    private ClientBuilder configureSingleUrl() {
        return configureClient().gatewayUrls(List.of(first.getUrl()));
    }

    private void refuseAndThenConfirm(String requestId, List<Integer> online, List<Integer> offline)
            throws InterruptedException {
        for (int count = 0; count < 3; count++) {
            Exchange attempt = takeCreation(online, offline);
            assertThat(getRequestId(attempt)).isEqualTo(requestId);
            attempt.respondWithProblem(503, "call_offline", "refused");
        }
        takeCreation(online, offline).respond(200, "{'sequence':1}");
    }

    /** Answers the queries for shards that precede the next creation. */
    private Exchange takeCreation(List<Integer> online, List<Integer> offline) throws InterruptedException {
        Exchange exchange = first.takeRequest();
        while (exchange.getLine().startsWith("GET")) {
            exchange.respond(200, formatShards(online, offline));
            exchange = first.takeRequest();
        }
        return exchange;
    }

    private static String formatShards(List<Integer> online, List<Integer> offline) {
        return "{'application':'dialer','shard_count':8,'creation_shards':%s,'offline_shards':%s}"
                .formatted(online, offline);
    }

    private static String getRequestId(Exchange exchange) {
        return exchange.getCommand().path("request_id").asString();
    }

    private static int computeShard(String requestId) throws Exception {
        byte[] input = ("dialer\u00ff" + requestId).getBytes(StandardCharsets.ISO_8859_1);
        return Math.floorMod(
                ByteBuffer.wrap(MessageDigest.getInstance("SHA-256").digest(input))
                        .getLong(8),
                8);
    }
}
