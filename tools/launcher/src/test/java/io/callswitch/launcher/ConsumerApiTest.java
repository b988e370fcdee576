package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.RawEventStream.Message;
import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.math.BigInteger;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Random;
import java.util.Set;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import tools.jackson.databind.JsonNode;

/** Uses a real gateway's routes as a consumer does. Each test has its own queue, so tests do not see each other. */
@Timeout(value = 180, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ConsumerApiTest {
    private static final String GATEWAY = "gateway-1";
    private static final int LARGE_ATTRIBUTE_LENGTH = 30_000;
    private static final AtomicInteger REQUEST_COUNT = new AtomicInteger();

    @TempDir
    static Path root;

    private static PortRange ports;
    private static LocalCluster cluster;
    private static ApiClient api;

    private final List<RawEventStream> streams = new ArrayList<>();

    @BeforeAll
    static void startCluster() {
        ports = PortRange.reservePorts();
        var options = new LocalCluster.Options(false, Set.of(), List.of("-XX:TieredStopAtLevel=1"));
        cluster = LocalCluster.start(
                ClusterPlan.createLocal(1, 1, ports.getBasePort()).withShardCount(2), root, options);
        api = new ApiClient(cluster.getClusterFile());
    }

    @AfterEach
    void closeStreams() throws IOException {
        for (RawEventStream stream : streams) {
            stream.close();
        }
        await().atMost(ApiClient.TIMEOUT).until(() -> readMetric("delivery_streams") == 0);
    }

    @AfterAll
    static void stopCluster() throws IOException {
        api.close();
        cluster.close();
        ports.close();
    }

    @Test
    void streamsAcknowledgesFencesAndReplaysASubscription() throws IOException {
        String path = "/v1/subscriptions/billing";
        sendRequest("PUT", path, "{'filter':{'queues':['billing']}}");
        String firstCallId = createCall("billing");
        String secondCallId = createCall("billing");
        RawEventStream older = openStream(path + "/events");
        long epoch = older.readMessage().data().required("consumer_epoch").asLong();
        Message first = older.skipHeartbeats();
        assertThat(first.name()).isNull();
        assertThat(first.id()).isEqualTo(first.data().required("offset").asString());
        String acknowledgment = "{'consumer_epoch':%d,'offset':%s}".formatted(epoch, first.id());
        sendRequest("POST", path + "/acks", acknowledgment);
        assertThat(sendRequest("GET", path, "").required("acked_offset").asString())
                .isEqualTo(first.id());
        assertThat(openStream(path + "/events?after_offset=0").getStatus()).isEqualTo(409);

        assertThat(readFirstCallId(openStream(path + "/events"))).isEqualTo(secondCallId);
        older.skipHeartbeats();
        assertThat(older.skipHeartbeats().name()).isEqualTo("superseded");
        assertThat(sendRequest("POST", path + "/acks", acknowledgment)
                        .path("status")
                        .asInt())
                .isEqualTo(409);

        sendRequest("POST", path + "/seek", "{'start':'earliest'}");
        assertThat(readFirstCallId(openStream(path + "/events"))).isEqualTo(firstCallId);
        sendRequest("DELETE", path, "");
        assertThat(openStream(path + "/events").getStatus()).isEqualTo(404);
    }

    @Test
    void acknowledgesACallOverTheWebSocketAfterAnInvalidMessage() {
        sendRequest("PUT", "/v1/subscriptions/parallel", "{'filter':{'queues':['parallel']}}");
        String callId = createCall("parallel");
        List<JsonNode> messages = new CopyOnWriteArrayList<>();
        var socket = api.openWebSocket(GATEWAY, "/v1/subscriptions/parallel/events", messages::add);
        JsonNode event = waitForMessage(messages, "call.created");
        socket.sendText("{\"offset\":1}", true).join();
        socket.sendText(
                        "{\"consumer_epoch\":%s,\"calls\":{\"%s\":1}}"
                                .formatted(messages.getFirst().required("consumer_epoch"), callId),
                        true)
                .join();

        assertThat(waitForMessage(messages, "error").required("detail").asString())
                .contains("consumer_epoch");
        assertThat(waitForMessage(messages, "acked").required("acked_offset")).isEqualTo(event.required("offset"));
        socket.abort();
    }

    @Test
    void resumesWithATicketAndLastEventIdAcrossDisconnectsAndARestart() throws IOException {
        List<String> callIds =
                IntStream.range(0, 6).mapToObj(_ -> createCall("resumed")).toList();
        String path = sendRequest("POST", "/v1/tickets", "{'path':'/v1/events?queues=resumed&after_offset=0'}")
                .required("path")
                .asString();
        String lastEventId = "";
        for (String callId : callIds) {
            if (callId.equals(callIds.get(3))) {
                cluster.killNode(GATEWAY);
                cluster.restartNode(GATEWAY);
                cluster.waitUntilReady(GATEWAY);
            }
            try (var stream = new RawEventStream(formatUrl(path), "Last-Event-ID: " + lastEventId)) {
                assertThat(stream.readMessage().name()).isEqualTo("ready");
                Message event = stream.skipHeartbeats();
                assertThat(event.data().required("call_id").asString()).isEqualTo(callId);
                lastEventId = event.id();
                stream.skipLine();
            }
        }
    }

    @Test
    void tellsAStreamToRetryWhenTheGatewayStops() throws IOException {
        RawEventStream stream = openStream("/v1/events?queues=stopped");
        assertThat(stream.readMessage().name()).isEqualTo("ready");
        cluster.terminateNode(GATEWAY);
        cluster.restartNode(GATEWAY);
        cluster.waitUntilReady(GATEWAY);

        Message closing = stream.skipHeartbeats();
        assertThat(closing.name()).isEqualTo("closing");
        assertThat(closing.retry())
                .isEqualTo(closing.data().required("retry_ms").asString());
    }

    @Test
    void continuesASnapshotWithAStreamThatFollowsAJoin() throws IOException {
        String firstCallId = createCall("joined");
        String joinedCallId =
                sendCommand(firstCallId, "'type':'bridge','other_call_id':'" + createCall("joined") + "'");
        JsonNode snapshot = waitForResponse(
                "/v1/snapshot?call_ids=" + firstCallId,
                response -> response.at("/calls/0/call_id").asString("").equals(joinedCallId));
        sendCommand(joinedCallId, "'type':'hangup'");
        RawEventStream stream = openStream("/v1/events?format=cloudevents&call_ids=%s&after_offset=%s"
                .formatted(firstCallId, snapshot.required("offset")));
        stream.readMessage();

        JsonNode cloudEvent = stream.skipHeartbeats().data();
        assertThat(cloudEvent.required("subject").asString()).isEqualTo(joinedCallId);
        assertThat(cloudEvent.at("/data/sequence").asLong())
                .isEqualTo(snapshot.at("/calls/0/sequence").asLong() + 1);
        assertThat(sendRequest("GET", "/v1/calls/" + firstCallId + "/events?after_sequence=9", "")
                        .at("/successors/0")
                        .asString())
                .isEqualTo(joinedCallId);
    }

    @ParameterizedTest
    @EnumSource
    void sendsTheSameEventsWithCompression(StreamTransport transport) {
        String queue = "compressed-" + transport;
        List<String> plainEvents = new CopyOnWriteArrayList<>();
        List<String> compressedEvents = new CopyOnWriteArrayList<>();
        try (CallswitchClient client = CallswitchClient.builder()
                .gatewayUrls(cluster.getClusterFile().getNode(GATEWAY).url())
                .token(cluster.getClusterFile().token())
                .build()) {
            ConsumerBuilder builder = client.consumeEvents(Filter.ALL.withQueues(queue))
                    .transport(transport)
                    .afterOffset(0);
            builder.compression(true)
                    .start(event -> compressedEvents.add(event.toString()))
                    .getReadiness()
                    .join();
            createCall(queue);
            await().atMost(ApiClient.TIMEOUT).until(() -> compressedEvents.size() == 1);
            for (int index = 0; index < 20; index++) {
                createCall(
                        queue,
                        ",'attributes':{'note':'" + new BigInteger(100_000, new Random(index)).toString(32) + "'}");
            }
            builder.compression(false).start(event -> plainEvents.add(event.toString()));
            List<String> replayedEvents = new CopyOnWriteArrayList<>();
            builder.compression(true).start(event -> replayedEvents.add(event.toString()));

            await().atMost(ApiClient.TIMEOUT)
                    .untilAsserted(() -> assertThat(plainEvents)
                            .hasSize(21)
                            .isEqualTo(compressedEvents)
                            .isEqualTo(replayedEvents));
        }
    }

    @Test
    void pagesAJournal() {
        String callId = createCall("paged");
        sendCommand(callId, "'type':'hangup'");
        String path = "/v1/calls/" + callId + "/events?limit=2";

        JsonNode first = waitForResponse(path, response -> response.has("next_after_sequence"));
        JsonNode second = sendRequest("GET", path + "&after_sequence=" + first.required("next_after_sequence"), "");

        assertThat(first.required("events").findValuesAsString("type")).containsExactly("call.created", "leg.hangup");
        assertThat(second.required("events").findValuesAsString("type")).containsExactly("call.ended");
        assertThat(second.required("has_more").asBoolean()).isFalse();
    }

    @Test
    void hidesASubscriptionFromOtherApplications() throws Exception {
        sendRequest("PUT", "/v1/subscriptions/private", "");
        String token = sendRequest("POST", "/v1/tokens", "{'application':'other','scopes':['events']}")
                .required("token")
                .asString();
        api.sendOnce(GATEWAY, token, "PUT", "/v1/subscriptions/own", "");

        assertThat(api.sendOnce(GATEWAY, token, "DELETE", "/v1/subscriptions/private", "")
                        .path("status")
                        .asInt())
                .isEqualTo(404);
        assertThat(api.sendOnce(GATEWAY, token, "GET", "/v1/subscriptions?application=*", "")
                        .path("status")
                        .asInt())
                .isEqualTo(403);
        assertThat(api.sendOnce(GATEWAY, token, "GET", "/v1/subscriptions", "").findValuesAsString("name"))
                .containsExactly("own");
        assertThat(sendRequest("GET", "/v1/subscriptions?application=*", "").findValuesAsString("name"))
                .contains("own", "private");
    }

    @Test
    void boundsDirectMemoryWhileConsumersNeverRead() throws IOException {
        int consumerCount = 20;
        int callCount = 700;
        for (int index = 0; index < consumerCount; index++) {
            openStream("/v1/events?queues=large");
        }
        String attributes = ",'attributes':{'note':'" + "x".repeat(LARGE_ATTRIBUTE_LENGTH) + "'}";
        List<String> callIds = IntStream.range(0, callCount)
                .mapToObj(_ -> createCall("large", attributes))
                .toList();
        waitForResponse(
                "/v1/snapshot?queues=large&limit=0",
                response -> response.required("call_count").asInt() == callCount);
        double initialBytes = readMetric("netty_direct_memory_bytes");
        for (int index = 0; index < consumerCount; index++) {
            openStream("/v1/events?queues=large&after_offset=0");
            openStream("/v1/snapshot?queues=large");
        }
        await().atMost(ApiClient.TIMEOUT).until(() -> readMetric("delivery_blocked_streams") == 2 * consumerCount);

        // Each of these consumers is 21 MB behind.
        assertThat(readMetric("netty_direct_memory_bytes") - initialBytes).isLessThan(2.0 * consumerCount * (1 << 20));
        assertThat(sendRequest("GET", "/v1/snapshot?queues=large", "").required("calls"))
                .hasSize(callCount);
        RawEventStream resumed = streams.getFirst();
        resumed.readMessage();
        for (String callId : callIds) {
            assertThat(resumed.skipHeartbeats().data().required("call_id").asString())
                    .isEqualTo(callId);
        }
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', quoteCharacter = '"', textBlock = """
            GET  | /v1/events?after_offset=-1        | ""                               | after_offset
            GET  | /v1/events?after_offset=9007199254740991 | ""                        | past the end
            GET  | /v1/events?types=leg.hungup       | ""                               | not an event type
            GET  | /v1/events?agent_id=a1            | ""                               | agent_ids
            GET  | /v1/events?queues=                | ""                               | queues
            GET  | /v1/events?agentIds=a17           | ""                               | agentIds
            GET  | /v1/events?search=a17             | ""                               | search
            GET  | /v1/snapshot?agent=a17            | ""                               | is unknown
            GET  | /v1/subscriptions/s/events?application=finance | ""                 | another application
            GET  | /v1/events?format=xml             | ""                               | format
            GET  | /v1/events?compression=lzma       | ""                               | compression
            GET  | /v1/events?heartbeat_ms=1         | ""                               | heartbeat_ms
            PUT  | /v1/subscriptions/a%20b           | ""                               | subscription name
            PUT  | /v1/subscriptions/s               | {'filter':{'queue':['q']}}       | unknown field
            PUT  | /v1/subscriptions/s               | {'filter':{'queues':'q'}}        | array of strings
            PUT  | /v1/subscriptions/s               | {'start':{}}                     | earliest
            POST | /v1/subscriptions/s/acks          | {'consumer_epoch':1}             | either
            POST | /v1/subscriptions/s/acks          | {'consumer_epoch':1,'calls':[1]} | calls
            POST | /v1/subscriptions/s/seek          | {'offset':1.5}                   | integer
            """)
    void rejectsInvalidInputAndNamesTheCause(String method, String path, String body, String expectedDetail) {
        JsonNode problem = sendRequest(method, path, body);

        assertThat(problem.required("code").asString()).isEqualTo("invalid_request");
        assertThat(problem.required("detail").asString()).contains(expectedDetail);
    }

    @Test
    void boundsTheSizeOfAnErrorReplyThatQuotesItsInput() {
        List<JsonNode> messages = new CopyOnWriteArrayList<>();
        sendRequest("PUT", "/v1/subscriptions/quoting", "{'filter':{'queues':['quoting']}}");
        var socket = api.openWebSocket(GATEWAY, "/v1/subscriptions/quoting/events", messages::add);

        socket.sendText("{\"" + "x".repeat(40_000) + "\":1}", true).join();

        assertThat(waitForMessage(messages, "error").required("detail").asString())
                .hasSizeLessThan(400);
        socket.abort();
    }

    private RawEventStream openStream(String path) throws IOException {
        streams.add(new RawEventStream(
                formatUrl(path),
                "Authorization: Bearer " + cluster.getClusterFile().token()));
        return streams.getLast();
    }

    private static String readFirstCallId(RawEventStream stream) throws IOException {
        assertThat(stream.readMessage().name()).isEqualTo("ready");
        return stream.skipHeartbeats().data().required("call_id").asString();
    }

    private static String createCall(String queue) {
        return createCall(queue, "");
    }

    /** Returns once the gateway has the call's event, so that calls of different shards get offsets in this order. */
    private static String createCall(String queue, String otherFields) {
        String body = "{'request_id':'r%d','type':'originate','to':'1','trunk':'manual','queue':'%s'%s}"
                .formatted(REQUEST_COUNT.incrementAndGet(), queue, otherFields);
        String callId =
                sendRequest("POST", "/v1/calls", body).required("call_id").asString();
        waitForResponse("/v1/calls/" + callId + "/events?after_sequence=1", response -> response.has("events"));
        return callId;
    }

    private static String sendCommand(String callId, String fields) {
        String body = "{'request_id':'r%d',%s}".formatted(REQUEST_COUNT.incrementAndGet(), fields);
        return sendRequest("POST", "/v1/calls/" + callId + "/commands", body)
                .required("call_id")
                .asString();
    }

    private static JsonNode sendRequest(String method, String path, String body) {
        return api.sendUntilFinal(GATEWAY, method, path, body);
    }

    private static JsonNode waitForResponse(String path, Predicate<JsonNode> condition) {
        return await().atMost(ApiClient.TIMEOUT)
                .pollDelay(Duration.ZERO)
                .pollInterval(Duration.ofMillis(2))
                .until(() -> sendRequest("GET", path, ""), condition);
    }

    private static JsonNode waitForMessage(List<JsonNode> messages, String type) {
        return await().atMost(ApiClient.TIMEOUT)
                .until(
                        () -> messages.stream()
                                .filter(message ->
                                        message.required("type").asString().equals(type))
                                .findFirst(),
                        Optional::isPresent)
                .orElseThrow();
    }

    private static double readMetric(String name) throws IOException {
        try (var input = URI.create(formatUrl("/metrics")).toURL().openStream()) {
            return new String(input.readAllBytes(), StandardCharsets.UTF_8)
                    .lines()
                    .filter(line -> line.matches("(callswitch_)?" + name + " .*"))
                    .mapToDouble(line -> Double.parseDouble(line.substring(line.indexOf(' ') + 1)))
                    .findFirst()
                    .orElseThrow();
        }
    }

    private static String formatUrl(String path) {
        return cluster.getClusterFile().getNode(GATEWAY).url() + path;
    }
}
