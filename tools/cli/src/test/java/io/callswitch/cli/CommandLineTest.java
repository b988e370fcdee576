package io.callswitch.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.sun.net.httpserver.HttpServer;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Ticket;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.SettingValue;
import io.callswitch.launcher.ClusterFile;
import io.callswitch.runtime.Messages;
import io.callswitch.server.config.NodeRole;
import io.callswitch.storage.StorageSettings;
import io.callswitch.storage.WalStorage;
import io.callswitch.testkit.PortRange;
import io.callswitch.transport.disk.FileDisk;
import java.io.File;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.Writer;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.json.JsonMapper;

/** Uses the commands on a cluster that {@code up} runs. */
class CommandLineTest {
    private static final Duration TIMEOUT = Duration.ofMinutes(3);
    private static final List<Process> PROCESSES = new ArrayList<>();

    @TempDir
    static Path workingDirectory;

    private static PortRange ports;
    private static Path clusterFile;

    @BeforeAll
    static void startCluster() throws IOException {
        ports = PortRange.reservePorts();
        clusterFile = workingDirectory.resolve("data/cluster.json");
        startCommand("up", "--base-port", String.valueOf(ports.getBasePort()), "--shards", "12");
        await().atMost(TIMEOUT)
                .until(() -> Files.exists(clusterFile) || !PROCESSES.getFirst().isAlive());
        assertThat(clusterFile)
                .as(Files.readString(workingDirectory.resolve("up.log")))
                .exists();
    }

    @AfterAll
    static void stopCluster() throws IOException {
        var nodes = ClusterFile.read(clusterFile).nodes();
        PROCESSES.forEach(Process::destroy);
        await().atMost(TIMEOUT).until(() -> PROCESSES.stream().noneMatch(Process::isAlive));
        assertThat(nodes)
                .noneMatch(
                        node -> node.pid() > 0 && ProcessHandle.of(node.pid()).isPresent());
        ports.close();
    }

    @Test
    void refusesAFilterOptionWithNoValue() {
        runJsonCommand("call", "originate", "to=busy");

        assertThat(runCommand("tail", "--agent-ids", ",", "--start=earliest", "--count=1")
                        .errors())
                .contains("--agent-ids needs at least one value");
    }

    @Test
    void runsTheReadmeTutorial() throws IOException {
        var readme = Files.readString(Path.of("../../README.md"));
        var block = readme.substring(readme.indexOf("```bash") + "```bash".length());
        var script = block.substring(0, block.indexOf("```")).replace("7407", String.valueOf(ports.getBasePort() + 7));
        var outputFile = workingDirectory.resolve("tutorial.out");
        PROCESSES.add(new ProcessBuilder("bash", "-c", script + "wait")
                .directory(workingDirectory.toFile())
                .redirectOutput(outputFile.toFile())
                .start());

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(outputFile)
                        .content()
                        .containsSubsequence(
                                "event: ready", "call.created", "call.split", "call.created", "leg.answered"));
    }

    @Test
    void printsLineageInBothDirections() {
        var first = runJsonCommand("call", "originate", "to=1", "trunk=manual", "attributes:={\"note\":\"\\u009b2J\"}");
        var firstId = first.get("call_id").asString();
        var secondId = runJsonCommand("call", "originate", "to=2", "trunk=manual")
                .get("call_id")
                .asString();
        var joinedId = runJsonCommand("call", "bridge", firstId, "other_call_id=" + secondId)
                .get("call_id")
                .asString();
        var lastId = runJsonCommand(
                        "call",
                        "blind_transfer",
                        joinedId,
                        "to=3",
                        "leg_id=" + first.get("leg_id").asString())
                .at("/successors/0")
                .asString();
        assertThat(runCommand(
                                "tail",
                                "--start",
                                "earliest",
                                "--call-ids",
                                lastId,
                                "--types",
                                "call.created",
                                "--count",
                                "1")
                        .output())
                .hasLineCount(1);

        for (var callId : List.of(firstId, lastId)) {
            assertThat(runCommand("journal", callId).output())
                    .containsSubsequence(firstId + " + " + secondId + " -> " + joinedId, joinedId + " -> " + lastId)
                    .doesNotContain("\u009b");
        }
        var rejection = runCommand("call", "hangup", firstId);
        assertThat(rejection.status()).isEqualTo(1);
        assertThat(rejection.errors()).contains("Successors: " + joinedId);
    }

    @Test
    void findsCallsAndReplaysFromTheTimeOfOne() {
        var callIds = Stream.generate(() -> runJsonCommand("call", "originate", "to=+1555010099", "trunk=manual")
                        .get("call_id")
                        .asString())
                .limit(2)
                .toList();
        runJsonCommand("call", "hangup", callIds.getFirst(), "cause:=17");

        await().atMost(TIMEOUT)
                .untilAsserted(() -> assertThat(runCommand("calls", "--number", "1 (555) 010-099")
                                .output())
                        .hasLineCount(3)
                        .containsSubsequence(callIds.getLast(), "active", callIds.getFirst(), "ended", "hangup", "17"));
        assertThat(runCommand("calls", "--from-time=2027-01-08").errors()).contains("not an RFC 3339 time");
        var newest = runCommand("calls", "--number=1555010099", "--limit=1", "--json");
        assertThat(newest.errors()).contains("More calls");
        var time = newest.parseJson().get("started_at").asString();
        assertThat(runJsonCommand("calls", "--number=1555010099", "--to-time", time)
                        .get("call_id")
                        .asString())
                .isEqualTo(callIds.getFirst());
        assertThat(runCommand("tail", "--after-time", time, "--call-ids", callIds.getFirst(), "--count=1")
                        .output())
                .contains("leg.hangup");
    }

    @Test
    void drainsAndUndrainsNode() {
        runJsonCommand("drain", "switch-2");
        assertThat(getNodeStatus("switch-2").get("owned_shard_count").asInt()).isZero();
        assertThat(runCommand("status").output()).containsPattern("switch-2 +switch +drained");
        assertThat(runCommand("drain", "switch-3").errors()).contains("without a majority");

        runJsonCommand("undrain", "switch-2");
        await().atMost(TIMEOUT)
                .until(() -> getNodeStatus("switch-2").get("owned_shard_count").asInt() > 0);
    }

    @Test
    void initSaysWhatItAssumesAndWhichSiteIsRequired(@TempDir Path directory) {
        String[] arguments = {"init", "--allow-plaintext", "--shards=6", "--switch-hosts=s1,s2,s3", "--gateway-hosts=g1"
        };
        Function<List<String>, CommandResult> runInit = options -> CommandResult.runWithoutCluster(Stream.of(
                        List.of(arguments), options, List.of("--data-dir=" + directory.resolve("c" + options.size())))
                .flatMap(List::stream)
                .toArray(String[]::new));

        assertThat(runInit.apply(List.of()).output()).contains("each host is assumed to fail alone");
        assertThat(runInit.apply(List.of("--site=a=s1,g1", "--site=b = s2", "--site=c=s3", "--voting-only=c"))
                        .output())
                .contains("Site c: switch-3, sequencer-2", "The loss of site a would stop all event streams.")
                .doesNotContain("site b would", "site c would");
        assertThat(runInit.apply(List.of("--site=a=s1,b=s2")).errors()).contains("once for each site");
        assertThat(runInit.apply(List.of("--site=a=s1,s2,s3", "--site=b=s1")).errors())
                .contains("s1 in both a and b");
    }

    @Test
    void assignsAndDrainsSite() {
        runJsonCommand("set-sites", "--site", "east=switch-3");
        runJsonCommand("drain", "--site", "east");
        assertThat(runCommand("status").output()).containsPattern("east +drained +1 +0 +0 +0");
        assertThat(runCommand("set-sites", "--voting-only", "north").errors()).contains("no site north");

        runJsonCommand("undrain", "--site", "east");
        runJsonCommand("set-sites", "--site", "switch-3=switch-3");
        await().atMost(TIMEOUT)
                .until(() -> getNodeStatus("switch-3").get("owned_shard_count").asInt() > 0);
    }

    @Test
    void addsAndRemovesNodeWithEveryRole() throws IOException {
        Path trunkFile = Path.of(runJsonCommand("add-trunk", "carrier-b", "--key-version", "3")
                .get("config_file")
                .asString());
        String trunkConfig = Files.readString(trunkFile);
        runJsonCommand("add-node", "extra-1", "--roles", "switch,sequencer,gateway");
        assertThat(trunkFile).content().contains("extra-1");
        startCommand("node", "--config", "data/extra-1/node.yaml");
        await().atMost(TIMEOUT)
                .until(() -> getNodeStatus("extra-1").get("owned_shard_count").asInt() > 0);

        byte[] fileBeforeRemoval = Files.readAllBytes(clusterFile);
        runJsonCommand("remove-node", "extra-1");
        assertThat(runCommand("status").output()).doesNotContain("extra-1").contains("of which 0 offline");
        assertThat(trunkFile).hasContent(trunkConfig);

        // An interrupted command leaves the file in this state.
        Files.write(clusterFile, fileBeforeRemoval);
        assertThat(clusterFile).content().contains("extra-1");
        runCommand("remove-node", "extra-1");
        assertThat(clusterFile).content().doesNotContain("extra-1");
    }

    @Test
    void addsTrunkWhosePhonesAnswer() throws IOException {
        var configFile = runJsonCommand("add-trunk", "carrier-a", "--key-version", "2")
                .get("config_file")
                .asString();
        assertThat(Path.of(configFile))
                .content()
                .doesNotContain(ClusterFile.read(clusterFile).trunkSecret());
        startCommand("phones", "--config", configFile);

        var callId = runJsonCommand("call", "originate", "to=1", "trunk=carrier-a")
                .get("call_id")
                .asString();

        await().atMost(TIMEOUT)
                .untilAsserted(
                        () -> assertThat(runCommand("journal", callId).output()).contains("leg.answered"));
    }

    @Test
    void createsTenantWithItsTokenAndTrunk() {
        String fallback = "{\"after_ms\":5000,\"commands\":[{\"type\":\"hangup\"}]}";
        runJsonCommand("tenants", "set", "acme", "--fallback", fallback);
        assertThat(runJsonCommand("tenants", "set", "acme", "--max-calls=10").path("fallback"))
                .hasToString(fallback);
        runJsonCommand("tenants", "set", "acme", "--fallback=none", "--max-calls-per-second=5");
        assertThat(runJsonCommand("tenants", "set", "acme", "--max-calls=unlimited"))
                .hasToString("{\"id\":\"acme\",\"max_calls_per_second\":5}");
        assertThat(runJsonCommand("tenants").findValuesAsString("id")).containsExactly("default", "acme");

        var token = runJsonCommand("token", "create", "dialer", "--tenant=acme");
        assertThat(token.get("tenant").asString()).isEqualTo("acme");
        runJsonCommand("add-trunk", "acme-carrier", "--tenant=acme");
        assertThat(runJsonCommand("trunks").findValuesAsString("tenant")).contains("acme");

        runJsonCommand("remove-trunk", "acme-carrier");
        runJsonCommand("token", "revoke", token.get("token_id").asString());
        runJsonCommand("tenants", "delete", "acme");
        assertThat(runJsonCommand("tenants", "list").findValuesAsString("id")).containsExactly("default");
        runJsonCommand("tenants", "restore", "acme");
        runJsonCommand("tenants", "delete", "acme");
    }

    @Test
    void limitsTokenToItsScopesUntilRevoked() {
        var created = runJsonCommand("token", "create", "crm", "--scopes", "events");
        var token = "--token=" + created.get("token").asString();
        assertThat(runCommand("token", "list").output()).containsPattern("crm +events");
        assertThat(runCommand("status", token).status()).isZero();
        assertThat(runCommand("call", "originate", "to=1", token).errors()).contains("forbidden");

        runJsonCommand("token", "revoke", created.get("token_id").asString());
        assertThat(runCommand("status", token).errors()).contains("unauthorized");
    }

    @Test
    void createsATokenWithRedactionAndExpiry() {
        runJsonCommand("token", "create", "wallboard", "--redact=content,numbers", "--expires-at=2999-01-01T00:00:00Z");

        assertThat(runCommand("token", "list").output())
                .containsPattern("wallboard .* numbers,content +2999-01-01T00:00:00Z");
    }

    @Test
    void issuesTicketsWithTheJavaSdkForAnAgentWhoseIdHasAComma() throws IOException {
        var cluster = ClusterFile.read(clusterFile);
        var filter = Filter.ALL.withAgentIds("Lovelace, Ada");
        String callId = runJsonCommand("call", "originate", "to=1", "trunk=manual", "agent_id=Lovelace, Ada")
                .get("call_id")
                .asString();
        try (var server = CallswitchClient.builder()
                .gatewayUrls(cluster.getUris(NodeRole.GATEWAY))
                .token(cluster.token())
                .build()) {
            String path = server.getTickets()
                    .createSnapshotTicket(filter, TIMEOUT)
                    .join()
                    .path();
            await().atMost(TIMEOUT)
                    .until(() -> server.sendGatewayRequest("GET", path, null)
                            .join()
                            .toString()
                            .contains(callId));
            Ticket ticket = server.getTickets()
                    .createCommandTicket("Lovelace, Ada", List.of("hangup"), TIMEOUT)
                    .join();

            runJsonCommand("call", "hangup", callId, "--token=" + ticket.ticket());
            await().atMost(TIMEOUT)
                    .until(() -> server.getSnapshot(filter).join().calls().isEmpty());
        }
    }

    @Test
    void listsDescribesSeeksAndDeletesAnotherApplicationsSubscription() {
        var token = "--token="
                + runJsonCommand("token", "create", "finance").get("token").asString();
        runJsonCommand("call", "originate", "to=busy");
        runJsonCommand("tail", "--subscription=bills", "--start=earliest", "--count=1", token);
        assertThat(runCommand("subscription", "list").output()).containsPattern("finance +bills +1 ");
        assertThat(runCommand("subscription", "list", token).output()).containsPattern("finance +bills +1 ");
        assertThat(runCommand("subscription", "describe", "bills", token).output())
                .containsPattern("LAST ACK\\s+0 .*Z");

        var latest = runJsonCommand("subscription", "seek", "bills", "--application=finance", "--start=latest");
        long offset = latest.get("acked_offset").asLong() - 1;
        assertThat(runCommand("subscription", "seek", "bills", "--offset=" + offset, token)
                        .output())
                .contains("after offset " + offset);
        assertThat(runCommand("subscription", "seek", "bills", "--start=latest", "--partition=0", token)
                        .output())
                .contains("Partition 0 of subscription bills");
        assertThat(runCommand("subscription", "seek", "bills", "--start=latest", "--partition=1", token)
                        .errors())
                .contains("must be from 0 to 0");
        runJsonCommand("subscription", "update", "bills", "--application=finance", "--partitions=3", "--queues=a,b");
        assertThat(runCommand("subscription", "describe", "bills", token).output())
                .contains("{\"queues\":[\"a\",\"b\"]}");
        assertThat(runCommand("subscription", "update", "bills", token).errors())
                .contains("A change must have");
        runJsonCommand("subscription", "delete", "bills", "--application=finance");
        assertThat(runCommand("subscription", "describe", "bills", token).errors())
                .contains("subscription_not_found", "'finance' has no subscription 'bills'");
    }

    @Test
    void showsAndChangesASetting() {
        runJsonCommand("config", "max_event_storage", "2048MiB");

        assertThat(runCommand("config").output()).containsPattern("max_event_storage +2GiB +unlimited");
        assertThat(runCommand("config", "max_event_storage", "2").errors()).contains("expected a size");
        assertThat(runCommand("config", "max_event_storage").output()).isEqualToIgnoringNewLines("2GiB");
    }

    @Test
    void namesTheCauseOfBadInput() {
        assertThat(runCommand("backup", workingDirectory.toString()).errors())
                .startsWith("error: The directory is not empty");
        assertThat(runCommand("call", "hangup").errors()).contains("needs a call id");
        assertThat(runCommand("call", "originate", "to:={").errors()).contains("invalid JSON in to:={");
        assertThat(runCommand("drain", "switch-9").errors()).contains("no node switch-9");
        assertThat(runCommand("add-trunk", "a/b").errors()).contains("trunk name \"a/b\"");
        assertThat(runCommand("add-trunk", "a", "--certificate=a.pem").errors()).contains("Missing", "--private-key");
        assertThat(runCommand("add-trunk", "a", "--certificate=a.pem", "--private-key=b.pem")
                        .errors())
                .contains("needs a cluster that uses TLS");
    }

    @Test
    void exitsWithStatus2AndNamesTheKeyOfAnInvalidFile() throws IOException {
        var file = Files.writeString(
                workingDirectory.resolve("invalid.json"),
                Files.readString(clusterFile).replace("\"switch\"", "\"swich\""));

        var result = CommandResult.runCommand(file, "status");

        assertThat(result.status()).isEqualTo(2);
        assertThat(result.errors()).contains("invalid.json: nodes.0.roles", "[switch, sequencer, gateway]");
    }

    @Test
    void prefersTheClusterOptionToTheUrlVariableAndItsToken() throws Exception {
        try (var otherCluster = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            var builder = createProcessBuilder("status", "--cluster=" + clusterFile);
            builder.environment().put("CALLSWITCH_URL", "http://127.0.0.1:" + otherCluster.getLocalPort());
            builder.environment().put("CALLSWITCH_TOKEN", "token-of-the-other-cluster");

            assertThat(runProcess(builder).output()).contains("switch-1");
        }
    }

    @Test
    void retriesACommandWhoseResponseIsLost() throws IOException {
        List<String> requestIds = new CopyOnWriteArrayList<>();

        var result = originateOnLossyGateway(1, requestIds);

        assertThat(result.parseJson().get("call_id").asString()).isEqualTo("c1-1");
        assertThat(requestIds).hasSizeGreaterThan(1).containsOnly(requestIds.getFirst());
    }

    @Test
    void printsTheRequestIdOfACommandWithAnUnknownOutcome() throws IOException {
        List<String> requestIds = new CopyOnWriteArrayList<>();

        var result = originateOnLossyGateway(Integer.MAX_VALUE, requestIds);

        assertThat(result.status()).isEqualTo(1);
        assertThat(result.errors()).contains("may have taken effect", "request_id=" + requestIds.getFirst());
    }

    @Test
    void failsAndAcknowledgesNothingIfItCannotWrite() throws Exception {
        var callId = runJsonCommand("call", "originate", "to=1", "trunk=manual")
                .get("call_id")
                .asString();
        String[] tailArguments = {"tail", "--subscription=export", "--start=earliest", "--call-ids=" + callId};

        for (String[] arguments : List.of(tailArguments, new String[] {"status"})) {
            var result = runProcess(createProcessBuilder(arguments).redirectOutput(new File("/dev/full")));

            assertThat(result.status()).isEqualTo(1);
            assertThat(result.errors()).contains("error: cannot write to standard output");
        }
        long offset = runJsonCommand("tail", "--start=earliest", "--call-ids=" + callId, "--count=1")
                .get("offset")
                .asLong();
        assertThat(getAckedOffset("export")).isLessThan(offset);
    }

    @Test
    void acknowledgesThePrintedEventsAfterSigterm() throws Exception {
        var callId = runJsonCommand("call", "originate", "to=1", "trunk=manual")
                .get("call_id")
                .asString();
        Process tail = createProcessBuilder(
                        "tail", "--subscription=audit", "--start=earliest", "--json", "--call-ids=" + callId)
                .start();
        PROCESSES.add(tail);
        var _ = tail.inputReader().readLine();
        runJsonCommand("call", "set_attributes", callId, "attributes:={\"step\":1}");
        long offset = JsonMapper.shared()
                .readTree(tail.inputReader().readLine())
                .get("offset")
                .asLong();

        tail.toHandle().destroy();

        assertThat(tail.waitFor(TIMEOUT)).isTrue();
        assertThat(getAckedOffset("audit")).isGreaterThanOrEqualTo(offset);
    }

    @Test
    void rejectsUndecodableArgumentsAndPrintsUtf8InAnAsciiLocale() throws Exception {
        assertThat(runCommand("call", "originate", "to=1", "queue=K\uFFFDndigung")
                        .errors())
                .contains("is not valid in the locale's encoding");

        var callId = runJsonCommand("call", "originate", "to=1", "trunk=manual", "queue=Kündigung")
                .get("call_id")
                .asString();
        var builder = createProcessBuilder("call", "get", callId);
        builder.environment().put("LC_ALL", "C");
        assertThat(runProcess(builder).output()).contains("Kündigung");
    }

    /** Runs {@code call originate} on a mock that closes the connections of its first {@code lossCount} commands. */
    private static CommandResult originateOnLossyGateway(int lossCount, List<String> requestIds) throws IOException {
        var gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        gateway.createContext("/v1/calls", exchange -> {
            try (exchange) {
                requestIds.add(JsonMapper.shared()
                        .readTree(exchange.getRequestBody())
                        .get("request_id")
                        .asString());
                if (requestIds.size() > lossCount) {
                    exchange.getResponseHeaders().set("content-type", "application/json");
                    exchange.sendResponseHeaders(200, 0);
                    exchange.getResponseBody().write("{\"call_id\":\"c1-1\"}".getBytes(UTF_8));
                }
            }
        });
        gateway.start();
        try {
            var url = "http://127.0.0.1:" + gateway.getAddress().getPort();
            return runCommand("call", "originate", "to=1", "--url=" + url, "--token=any");
        } finally {
            gateway.stop(0);
        }
    }

    private static long getAckedOffset(String subscriptionName) {
        return runJsonCommand("subscription", "describe", subscriptionName)
                .get("acked_offset")
                .asLong();
    }

    @Test
    void keepsNoFileOfARefusedNode() throws IOException {
        String clusterBefore = Files.readString(clusterFile);
        int usedPort =
                ClusterFile.read(clusterFile).getNode("switch-1").getUri().getPort();

        assertThat(runCommand("add-node", "extra-2", "--port=" + usedPort).errors())
                .contains("belongs to node switch-1");

        assertThat(clusterFile).hasContent(clusterBefore);
        assertThat(clusterFile.resolveSibling("extra-2")).doesNotExist();
        assertThat(runCommand("add-node", "switch-1", "--port=" + (usedPort + 1))
                        .errors())
                .contains("already lists switch-1");
    }

    @Test
    void restoresWithTheClusterSettingsOfItsOptions() {
        String backupDirectory = workingDirectory.resolve("backup").toString();
        Path restoredDirectory = workingDirectory.resolve("restored");
        runJsonCommand("backup", backupDirectory);

        int status = Main.createCommandLine()
                .setOut(new PrintWriter(Writer.nullWriter()))
                .execute(
                        "restore",
                        backupDirectory,
                        "--data-dir=" + restoredDirectory,
                        "--set=cluster_settings.max_subscriptions=77");

        assertThat(status).isZero();
        try (FileDisk disk = FileDisk.open(restoredDirectory.resolve("switch-1/data"))) {
            WalStorage.editOffline(disk, new Random(1), StorageSettings.createDefault(), storage -> {
                var state = Messages.parseMessage(
                        ControllerState.parser(), storage.getValues().get("controller"));
                assertThat(state.getSettingsList())
                        .filteredOn(setting -> setting.getKey().equals("max_subscriptions"))
                        .extracting(SettingValue::getValue)
                        .containsExactly(77L);
            });
        }
    }

    private static JsonNode getNodeStatus(String nodeId) {
        return runJsonCommand("status")
                .get("nodes")
                .valueStream()
                .filter(node -> node.get("id").asString().equals(nodeId))
                .findFirst()
                .orElseThrow();
    }

    private static JsonNode runJsonCommand(String... arguments) {
        return runCommand(
                        Stream.concat(Stream.of(arguments), Stream.of("--json")).toArray(String[]::new))
                .parseJson();
    }

    private static CommandResult runCommand(String... arguments) {
        return CommandResult.runCommand(clusterFile, arguments);
    }

    private static void startCommand(String... arguments) throws IOException {
        PROCESSES.add(createProcessBuilder(arguments)
                .redirectErrorStream(true)
                .redirectOutput(workingDirectory.resolve(arguments[0] + ".log").toFile())
                .start());
    }

    /** The output must fit in the pipes' buffers. */
    private static CommandResult runProcess(ProcessBuilder builder) throws Exception {
        Process process = builder.start();
        PROCESSES.add(process);
        assertThat(process.waitFor(TIMEOUT)).isTrue();
        return new CommandResult(
                process.exitValue(),
                process.inputReader(UTF_8).readAllAsString(),
                process.errorReader(UTF_8).readAllAsString());
    }

    private static ProcessBuilder createProcessBuilder(String... arguments) {
        var command = new ArrayList<>(List.of(
                System.getProperty("java.home") + "/bin/java",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName()));
        command.addAll(List.of(arguments));
        return new ProcessBuilder(command).directory(workingDirectory.toFile());
    }
}
