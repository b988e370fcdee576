package io.callswitch.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.callswitch.testkit.PortRange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;

/** Runs real processes with TLS, and uses only the public API. */
class LocalClusterTest {
    private static final LocalCluster.Options OPTIONS =
            new LocalCluster.Options(true, Set.of("switch-3"), List.of("-XX:TieredStopAtLevel=1"));

    @TempDir
    static Path root;

    private static PortRange ports;
    private static ClusterPlan plan;
    private static LocalCluster cluster;
    private static ApiClient api;
    private static String firstStartLog;

    @BeforeAll
    static void startCluster() {
        ports = PortRange.reservePorts();
        plan = ClusterPlan.createLocal(3, 1, ports.getBasePort())
                .withShardCount(6)
                .withTls(new TlsPlan.Generated());
        cluster = LocalCluster.start(plan, root, OPTIONS);
        api = new ApiClient(ClusterFile.read(root.resolve("cluster.json")));
        firstStartLog = PrivateFiles.readFile(cluster.getLogFile("switch-1"));
    }

    @AfterAll
    static void stopCluster() throws IOException {
        api.close();
        cluster.close();
        ports.close();
    }

    @Test
    void skipsTheWarmUpAtItsFirstStart() {
        assertThat(firstStartLog).contains("Listening on").doesNotContain("Finished the warm-up");
    }

    @Test
    void streamsTheEventsOfASimulatedPhone() {
        List<JsonNode> messages = new CopyOnWriteArrayList<>();
        var socket = api.openWebSocket("gateway-1", "/v1/events?after_offset=0&queues=streamed", messages::add);
        String callId = createCall("streamed");
        await().atMost(ApiClient.TIMEOUT)
                .untilAsserted(() -> assertThat(messages)
                        .filteredOn(
                                message -> message.path("call_id").asString("").equals(callId))
                        .extracting(message -> message.path("type").asString())
                        .containsSubsequence("call.created", "leg.ringing", "leg.answered"));
        socket.abort();
    }

    @Test
    void repliesToEachPipelinedMessageUnderItsId() {
        Map<String, JsonNode> replies = new ConcurrentHashMap<>();
        var socket = api.openWebSocket(
                "gateway-1",
                "/v1/commands",
                reply -> replies.put(reply.path("id").toString(), reply));
        int commandCount = 50;
        for (int id = 0; id < commandCount; id++) {
            String message = "{'id':%d,'command':{'request_id':'w%d','type':'originate','to':'1','trunk':'manual'}}"
                    .formatted(id, id);
            socket.sendText(message.replace('\'', '"'), true).join();
        }
        socket.sendText("{\"command\":{\"to\":\"" + "x".repeat(70_000) + "\"},\"id\":\"large\"}", true)
                .join();
        socket.sendText("{\"id\":\"truncated\",\"command\":", true).join();
        socket.sendText("text", true).join();
        await().atMost(ApiClient.TIMEOUT).until(() -> replies.size() == commandCount + 3);
        for (int id = 0; id < commandCount; id++) {
            assertThat(replies.get(Integer.toString(id)).toString())
                    .contains("\"status\":200", "\"request_id\":\"w" + id + "\"");
        }
        assertThat(replies.get("\"large\"").path("status").asInt()).isEqualTo(413);
        assertThat(replies.get("\"truncated\"").path("status").asInt()).isEqualTo(400);
        assertThat(replies.get("null").path("status").asInt()).isEqualTo(400);
        socket.abort();
    }

    @Test
    void limitsANewTokenToItsScopesUntilItIsRevoked() throws Exception {
        JsonNode created =
                api.sendUntilFinal("switch-1", "POST", "/v1/tokens", "{'application':'ivr','scopes':['commands']}");
        String token = created.path("token").asString();
        String incoming = "{'request_id':'r','type':'incoming','from':'1','to':'2'}";
        assertThat(api.sendOnce("switch-1", token, "POST", "/v1/calls", incoming)
                        .path("status")
                        .asInt())
                .isEqualTo(403);
        assertThat(api.sendUntilFinal("switch-1", "GET", "/v1/tokens", "").toString())
                .contains("ivr")
                .doesNotContain(token);
        api.sendUntilFinal(
                "switch-1", "DELETE", "/v1/tokens/" + created.path("token_id").asString(), "");
        assertThat(api.sendOnce("switch-1", token, "GET", "/v1/cluster", "")
                        .path("status")
                        .asInt())
                .isEqualTo(401);
    }

    @Test
    void reportsCallsOfflineOnAnIsolatedNodeUntilItIsHealed() {
        String callId = createCall("isolated");
        cluster.isolateNode("switch-3");
        waitForCallStatus("switch-3", callId, "offline");
        waitForCallStatus("switch-1", callId, "active");
        cluster.healNode("switch-3");
        waitForCallStatus("switch-3", callId, "active");
    }

    @Test
    void keepsACallThroughAWipedDiskAPauseAndARestartOfEveryProcess() {
        String callId = createCall("durable");
        cluster.wipeNode("switch-2");
        cluster.restartNode("switch-2");
        cluster.waitUntilReady("switch-2");
        cluster.pauseNode("switch-1");
        waitForCallStatus("switch-2", callId, "active");
        cluster.resumeNode("switch-1");

        ProcessHandle process = cluster.getProcess("switch-1");
        cluster.close();
        assertThat(process.isAlive()).isFalse();
        cluster = LocalCluster.start(plan, root, OPTIONS);
        assertThat(createCall("durable")).isEqualTo(callId);
    }

    @Test
    void refusesToStartTwiceAndLeavesTheRunningClustersFiles() {
        String overrides = PrivateFiles.readFile(root.resolve("switch-1/overrides.yaml"));
        assertThatThrownBy(() -> LocalCluster.start(plan, root, OPTIONS))
                .hasMessageContaining("switch-1 cannot listen on");
        assertThat(root.resolve("cluster.json")).exists();
        assertThat(root.resolve("switch-1/overrides.yaml")).hasContent(overrides);
    }

    private static String createCall(String name) {
        String body = "{'request_id':'%s','type':'originate','to':'100','queue':'%s'}".formatted(name, name);
        return api.sendUntilFinal("switch-1", "POST", "/v1/calls", body)
                .required("call_id")
                .asString();
    }

    private static void waitForCallStatus(String nodeId, String callId, String expectedStatus) {
        await().atMost(ApiClient.TIMEOUT)
                .untilAsserted(() -> assertThat(api.sendUntilFinal(nodeId, "GET", "/v1/calls/" + callId, "")
                                .path("status")
                                .asString())
                        .isEqualTo(expectedStatus));
    }
}
