package io.callswitch.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.callswitch.controller.TokenRegistry;
import io.callswitch.protocol.proto.Scope;
import io.callswitch.server.admin.TicketRoutes;
import io.callswitch.server.auth.AccessControl;
import io.callswitch.server.auth.ApplicationQuotas;
import io.callswitch.server.auth.Principal;
import io.callswitch.server.auth.TenantSelector;
import io.callswitch.server.auth.Tickets;
import io.callswitch.server.auth.TokenAuthenticator;
import io.callswitch.server.monitoring.MetricsRoute;
import io.callswitch.server.monitoring.PrometheusMetrics;
import io.callswitch.testing.ExpectedFailure;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.HostPort;
import io.callswitch.transport.IoCounters;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.HttpMethod;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.WebSocket;
import java.nio.ByteBuffer;
import java.nio.channels.SelectionKey;
import java.nio.channels.Selector;
import java.nio.channels.SocketChannel;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Objects;
import java.util.Scanner;
import java.util.Set;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletionStage;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class HttpServerTest {
    private static final String ADMIN = "Authorization: Bearer admin\r\n";
    private static final String READER = "Authorization: Bearer reader\r\n";
    private static final String CLOSE = "Connection: close\r\n";
    private static final String UPGRADE =
            "Upgrade: websocket\r\nConnection: Upgrade\r\nSec-WebSocket-Key: a2V5\r\nSec-WebSocket-Version: ";
    private static final String PREFLIGHT =
            "OPTIONS /v1/echo HTTP/1.1\r\nOrigin: https://crm.example\r\nAccess-Control-Request-Method: POST\r\n\r\n";
    private static final String UNKNOWN_EXPECTATION = "GET /v1/calls/a HTTP/1.1\r\nExpect: x\r\n\r\n";
    private static final String CONTINUE_EXPECTATION = "GET /v1/calls/a HTTP/1.1\r\nExpect: 100-continue\r\n\r\n";
    private static final int SOCKET_READ_BYTES = 64 << 10;

    /** Several times what the kernel buffers for a socket that is not read. */
    private static final int MAX_UNREAD_BYTES = 64 << 20;

    private static final int MAX_REQUESTS_PER_SECOND = 1000;
    private static final int MAX_CONNECTIONS = 100;

    private final List<Throwable> fatalErrors = new CopyOnWriteArrayList<>();
    private final EventLoopScheduler scheduler = EventLoopScheduler.start("http", fatalErrors::add);
    private final TokenRegistry registry = new TokenRegistry();
    private final AtomicLong clockOffsetNanos = new AtomicLong();
    private final AtomicReference<@Nullable Instant> fixedTime = new AtomicReference<>();
    private final ApplicationQuotas quotas =
            new ApplicationQuotas(MAX_CONNECTIONS, 1, MAX_REQUESTS_PER_SECOND, clockOffsetNanos::get);
    private final AtomicInteger openStreamCount = new AtomicInteger();
    private final List<Integer> deferredReadSizes = new CopyOnWriteArrayList<>();
    private HttpServer server;
    private int port;

    @BeforeEach
    void startServer(@TempDir Path dataDirectory) {
        registry.setTokens(List.of(
                TokenRegistry.createRecord("admin", "operator", Principal.ALL_SCOPES, 0),
                TokenRegistry.createRecord("reader", "crm", List.of(Scope.EVENTS), 0)));
        var tokens =
                new TokenAuthenticator(registry, () -> Objects.requireNonNullElseGet(fixedTime.get(), Instant::now));
        var tickets = new Tickets(() -> List.of("secret"), tokens);
        var router = new Router();
        new TicketRoutes(tickets, /* canWriteFormat4= */ () -> false).register(router);
        scheduler
                .getEventLoop()
                .submit(() -> new MetricsRoute(scheduler, new PrometheusMetrics(""), tokens, () -> false, dataDirectory)
                        .register(router))
                .syncUninterruptibly();
        router.addRoute(HttpMethod.POST, "/v1/echo", Scope.COMMANDS, exchange -> {
            long delayMicros = exchange.readJsonObject().path("delay").asLong(0);
            scheduler.schedule(
                    delayMicros,
                    () -> exchange.respondJson(
                            200, exchange.readJsonObject().toString().getBytes(UTF_8)));
        });
        router.addRoute(
                HttpMethod.GET,
                "/v1/calls/{name}",
                Scope.EVENTS,
                exchange -> exchange.respondJson(
                        200, exchange.getPathParameter("name").getBytes(UTF_8)));
        router.addRoute(HttpMethod.GET, "/v1/parts/{end}", Scope.EVENTS, exchange -> {
            StreamConnection stream = exchange.startJsonStream(new StreamListener() {});
            boolean last = exchange.getPathParameter("end").equals("complete");
            stream.write(exchange.frameJsonPart(stream.getAllocator(), "{}".getBytes(UTF_8), last));
            stream.close();
        });
        router.addStreamRoute("/v1/events", EchoStream::new);
        router.addRoute(
                HttpMethod.GET,
                "/v1/deferred",
                Scope.EVENTS,
                exchange -> exchange.startEventStream(/* contentEncoding= */ null, new StreamListener() {})
                        .deferReads(handler -> deferredReadSizes.add(handler.getAsInt())));
        router.addRoute(
                HttpMethod.GET,
                "/v1/large",
                Scope.EVENTS,
                exchange -> exchange.respondJson(200, new byte[MAX_UNREAD_BYTES]));
        router.addRoute(
                HttpMethod.GET,
                "/v1/paused",
                Scope.EVENTS,
                exchange -> new EchoStream(exchange).pauseAfterNextMessage());
        router.addPublicRoute(
                HttpMethod.GET, "/large", exchange -> exchange.respondJson(200, new byte[MAX_UNREAD_BYTES / 2]));
        var options =
                new HttpServer.Options(null, List.of("https://crm.example"), Duration.ofSeconds(1), MAX_CONNECTIONS);
        server = new HttpServer(
                options,
                List.of(scheduler),
                router,
                new AccessControl(tokens, tickets, quotas, new TenantSelector(Set::of)));
        port = server.listen(new HostPort("127.0.0.1", 0));
    }

    @AfterEach
    void stopServer() {
        scheduler.close();
        assertThat(fatalErrors).isEmpty();
    }

    @ParameterizedTest
    @CsvSource({
        "POST /v1/echo, '', {}, 401, unauthorized",
        "POST /v1/echo, wrong, {}, 401, unauthorized",
        "POST /v1/echo, reader, {}, 403, forbidden",
        "POST /v1/missing, admin, {}, 404, not_found",
        "PUT /v1/echo, admin, {}, 405, method_not_allowed",
        "POST /v1/echo, admin, {, 400, invalid_request",
        "POST /v1/echo, admin, [], 400, invalid_request",
        "GET /v1/calls/%zz, admin, '', 400, invalid_request",
    })
    void answersWithAProblemDocument(String target, String token, String body, int status, String code)
            throws IOException {
        assertThat(sendRequest(target, "Authorization: Bearer " + token + "\r\n", body))
                .startsWith("HTTP/1.1 " + status)
                .contains("application/problem+json", "\"code\":\"" + code + "\"", "\"outcome\":");
    }

    @Test
    void sendsTheLastChunkOnlyForACompleteJsonStream() throws IOException {
        assertThat(sendRequest("GET /v1/parts/complete", READER, "")).endsWith("2\r\n{}\r\n0\r\n\r\n");
        assertThat(sendRequest("GET /v1/parts/truncated", READER, ""))
                .contains("transfer-encoding: chunked")
                .endsWith("2\r\n{}\r\n");
    }

    @Test
    void refusesAnIncompleteRequestBehindACompleteOne() throws IOException {
        Socket socket =
                openSocket("GET /v1/calls/a HTTP/1.1\r\nHost: test\r\n" + ADMIN + "\r\nPOST /v1/echo HTTP/1.1\r\nHost");
        socket.setSoTimeout(5_000);
        assertThat(readResponse(socket)).contains("HTTP/1.1 200", "HTTP/1.1 408");
    }

    @Test
    void keepsAConnectionWithAnEmptyLineAfterItsRequest() throws IOException {
        try (Socket socket = openSocket(formatRequest("POST /v1/echo", ADMIN, "{}") + "\r\n")) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            assertThat(readResponse(openSocket("GET /"))).startsWith("HTTP/1.1 408");

            socket.getOutputStream()
                    .write(formatRequest("GET /v1/calls/next", ADMIN + CLOSE, "")
                            .getBytes(UTF_8));
            assertThat(readResponse(socket)).endsWith("next");
        }
    }

    @ParameterizedTest
    @CsvSource({"/v1/echo, 65537, 413", "/v1/%zz, 0, 400", "/v1/echo, x, 400", "/v1/echo, 1, 408"})
    void allowsTheOriginOfARefusedRequest(String path, String length, int status) throws IOException {
        String head =
                "POST " + path + " HTTP/1.1\r\nOrigin: https://crm.example\r\nContent-Length: " + length + "\r\n\r\n";
        assertThat(readResponse(openSocket(head)))
                .startsWith("HTTP/1.1 " + status)
                .contains("access-control-allow-origin: https://crm.example");
    }

    @ParameterizedTest
    @CsvSource({"/v1/echo, 65537, 413", "/v1/%zz, 0, 400", "/v1/echo, x, 400"})
    void answersTheRequestsBeforeARefusedOne(String path, String length, int status) throws IOException {
        String slowBody = "{\"delay\":100000}";
        String requests = formatRequest("POST /v1/echo", ADMIN, slowBody)
                + formatRequest("GET /v1/calls/second", ADMIN, "")
                + "POST " + path + " HTTP/1.1\r\nContent-Length: " + length + "\r\n\r\n"
                + formatRequest("GET /v1/calls/fourth", ADMIN, "");
        assertThat(readResponse(openSocket(requests)))
                .containsSubsequence(slowBody, "second", "HTTP/1.1 " + status)
                .doesNotContain("fourth");
    }

    @Test
    void runsNoRequestAfterOneWithTwoLengths() throws IOException {
        String requests = formatRequest("POST /v1/echo", ADMIN + "Transfer-Encoding: chunked\r\n", "0\r\n\r\n")
                + formatRequest("GET /v1/calls/second", ADMIN + CLOSE, "");
        assertThat(readResponse(openSocket(requests))).startsWith("HTTP/1.1").doesNotContain("second");
    }

    @Test
    void omitsOnlyTheBodyOfAResponseToHead() throws IOException {
        String requests =
                formatRequest("HEAD /large", "", "") + formatRequest("GET /v1/calls/second", ADMIN + CLOSE, "");
        assertThat(readResponse(openSocket(requests)))
                .contains("content-length: " + MAX_UNREAD_BYTES / 2, "\r\n\r\nHTTP/1.1 200")
                .endsWith("second");
    }

    @Test
    void sendsTheBodyOfARefusalOfEmptyLinesAfterHead() throws IOException {
        String input = formatRequest("HEAD /large", "", "") + "\r\n".repeat(20_000);
        assertThat(readResponse(openSocket(input)))
                .containsSubsequence("HTTP/1.1 200", "\r\n\r\nHTTP/1.1 413", "\r\n\r\n{")
                .endsWith("}");
    }

    @Test
    void servesOtherReadersOfAPublicRouteWhileOneAddressDoesNotRead() throws IOException {
        try (Socket unread = openSocket(formatRequest("GET /large", "", ""))) {
            assertThat(unread.getInputStream().read()).isEqualTo('H');
            assertThat(sendRequest("GET /large", "", "")).startsWith("HTTP/1.1 429");

            assertThat(sendRequest("GET /metrics", ADMIN, "")).startsWith("HTTP/1.1 200");
            var other = new Socket(InetAddress.getLoopbackAddress(), port, InetAddress.ofLiteral("127.0.0.2"), 0);
            other.getOutputStream()
                    .write(formatRequest("GET /metrics", CLOSE, "").getBytes(UTF_8));
            assertThat(readResponse(other)).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    @ExpectedFailure(bug = "leads-25", message = "HTTP/1.1 429")
    void servesAScrapeWithoutATokenWhileAnotherClientAtItsAddressDoesNotRead() throws IOException {
        try (Socket unread = openSocket(formatRequest("GET /large", "", ""))) {
            assertThat(unread.getInputStream().read()).isEqualTo('H');

            assertThat(sendRequest("GET /metrics", "", "")).startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void issuesATicketByTheClockThatChecksIt() throws IOException {
        fixedTime.set(Instant.now().plus(Duration.ofMinutes(10)));
        String issued = sendRequest("POST /v1/tickets", ADMIN, "{\"path\":\"/v1/calls/a\"}");
        String path = issued.replaceAll("(?s).*\"path\":\"([^\"]+)\".*", "$1");
        assertThat(sendRequest("GET " + path, "", "")).startsWith("HTTP/1.1 200");
    }

    @Test
    void countsWritesToClients() throws IOException {
        long startCount = IoCounters.SOCKET_WRITES.sum();
        sendRequest("GET /v1/calls/a", ADMIN, "");
        assertThat(IoCounters.SOCKET_WRITES.sum()).isGreaterThan(startCount);
    }

    @Test
    void refusesLargeReadsOnlyOfTheApplicationWithUnreadResponses() throws IOException {
        String target = "GET /v1/calls/" + "a".repeat(5000);
        try (Socket unread = openSocket(formatRequest("GET /v1/large", ADMIN, ""))) {
            assertThat(unread.getInputStream().read()).isEqualTo('H');

            assertThat(sendRequest(target, ADMIN, ""))
                    .startsWith("HTTP/1.1 429")
                    .contains("unread responses");
            assertThat(sendRequest(target, READER, "")).startsWith("HTTP/1.1 200");
        }
        await().until(() -> sendRequest(target, ADMIN, "").startsWith("HTTP/1.1 200"));
    }

    @Test
    void defersOnlySmallReads() throws IOException {
        int byteCount = 500_000;
        try (Socket socket = openSocket(formatRequest("GET /v1/deferred", ADMIN, ""))) {
            assertThat(socket.getInputStream().read()).isEqualTo('H');
            socket.getOutputStream().write(new byte[byteCount]);
            await().until(() ->
                    deferredReadSizes.stream().mapToInt(Integer::intValue).sum() == byteCount);
        }

        assertThat(deferredReadSizes).allMatch(size -> size <= StreamConnection.MAX_DEFERRED_READ_BYTES);
    }

    @Test
    void decodesPathParameters() throws IOException {
        assertThat(sendRequest("GET /v1/calls/a%2Fb+%C3%A9", ADMIN, "")).endsWith("\r\n\r\na/b+é");
    }

    @Test
    void answersPipelinedRequestsInOrder() throws IOException {
        String slowBody = "{\"delay\":100000}";
        String requests = formatRequest("POST /v1/echo", ADMIN, slowBody)
                + formatRequest("POST /v1/echo", ADMIN + CLOSE, "{\"n\":2}");
        assertThat(readResponse(openSocket(requests))).containsSubsequence(slowBody, "{\"n\":2}");
    }

    @ParameterizedTest
    @ValueSource(strings = {PREFLIGHT, UNKNOWN_EXPECTATION, CONTINUE_EXPECTATION})
    void answersAPreflightOrExpectationAfterTheEarlierRequest(String laterRequest) throws IOException {
        String slowBody = "{\"delay\":100000}";
        String requests = formatRequest("POST /v1/echo", ADMIN, slowBody)
                + laterRequest
                + formatRequest("GET /v1/calls/a", ADMIN + CLOSE, "");
        List<String> responses = List.of(readResponse(openSocket(requests)).split("(?=HTTP/1.1 )", -1));
        assertThat(responses).hasSize(3);
        assertThat(responses.getFirst()).endsWith(slowBody).doesNotContain("access-control");
    }

    @ParameterizedTest
    @ValueSource(strings = {PREFLIGHT, UNKNOWN_EXPECTATION, CONTINUE_EXPECTATION})
    void stopsReadingPreflightsAndExpectationsWhoseResponsesAreUnread(String request) throws IOException {
        try (Socket socket = openSocket("")) {
            ByteBuffer requests = ByteBuffer.wrap(request.repeat(500).getBytes(UTF_8));
            assertThat(writeUntilBlocked(socket.getChannel(), requests)).isLessThan(MAX_UNREAD_BYTES);
        }
    }

    @Test
    void requestsABodyOnceTheEarlierResponseIsSent() throws IOException {
        String head = "POST /v1/echo HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: 2\r\n\r\n";
        try (Socket socket = openSocket(formatRequest("POST /v1/echo", ADMIN, "{\"delay\":100000}") + head)) {
            var responses = new Scanner(socket.getInputStream(), UTF_8);
            assertThat(responses.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).endsWith("200");
            assertThat(responses.findWithinHorizon("HTTP/1.1 \\d{3}", 0)).endsWith("100");
        }
    }

    @Test
    void refusesOtherRoutesWithAnErrorStatusWhateverTheyAccept() throws IOException {
        try (Socket _ = openSocket(formatRequest("GET /v1/events", READER, ""))) {
            await().until(() -> openStreamCount.get() == 1);
            for (String target : List.of("POST /v1/tickets", "GET /v1/calls/a")) {
                assertThat(sendRequest(target, READER + "Accept: application/json, text/event-stream\r\n", ""))
                        .startsWith("HTTP/1.1 429");
            }
        }
    }

    @Test
    void endsARevokedStreamWhoseClientStaysConnected() throws IOException {
        try (Socket _ = openSocket(formatRequest("GET /v1/events", READER, ""))) {
            await().until(() -> openStreamCount.get() == 1);
            registry.setTokens(List.of());
            await().until(() -> openStreamCount.get() == 0);
        }
    }

    @Test
    void endsAnExpiredStreamWhoseClientStaysConnected() throws IOException {
        // The clock stands still until the stream is open.
        fixedTime.set(Instant.EPOCH);
        registry.setTokens(List.of(TokenRegistry.createRecord("reader", "crm", List.of(Scope.EVENTS), 0).toBuilder()
                .setExpiresAtMicros(100_000)
                .build()));
        try (Socket _ = openSocket(formatRequest("GET /v1/events", READER, ""))) {
            await().until(() -> openStreamCount.get() == 1);
            fixedTime.set(Instant.ofEpochMilli(100));
            await().until(() -> openStreamCount.get() == 0);
        }
        assertThat(sendRequest("GET /v1/events", READER, ""))
                .startsWith("HTTP/1.1 401")
                .contains("token expired at");
    }

    /** The frames are a close, a binary message and invalid UTF-8. */
    @ParameterizedTest
    @ValueSource(strings = {"888000000000", "828000000000", "818100000000ff"})
    void endsAClosingWebSocketWhoseClientStaysConnected(String frame) throws IOException {
        try (Socket socket = openSocket(formatRequest("GET /v1/events", READER + UPGRADE + "13\r\n", ""))) {
            await().until(() -> openStreamCount.get() == 1);
            socket.getOutputStream().write(HexFormat.of().parseHex(frame));
            await().until(() -> openStreamCount.get() == 0);
        }
    }

    @ParameterizedTest
    @CsvSource({
        "https://crm.example, 101",
        "https://gateway.example:7401, 101",
        "https://other.example, 403",
        "null, 403"
    })
    void acceptsATicketsWebSocketOnlyFromAnAllowedOrigin(String origin, int status) throws IOException {
        String issued = sendRequest("POST /v1/tickets", ADMIN, "{\"path\":\"/v1/events\"}");
        String path = issued.replaceAll("(?s).*\"path\":\"([^\"]+)\".*", "$1");
        String headers = UPGRADE + "13\r\nHost: gateway.example:7401\r\nOrigin: " + origin + "\r\n";
        try (Socket socket = openSocket(formatRequest("GET " + path, headers, ""))) {
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 " + status);
        }
    }

    @Test
    void boundsTheUnreadResponsesOfClientsWithoutAToken() throws IOException {
        try (Socket unread = openSocket(formatRequest("GET /large", "", ""))) {
            assertThat(unread.getInputStream().read()).isEqualTo('H');
            try (Socket refused = openSocket(formatRequest("GET /large", "", ""))) {
                assertThat(refused.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 429");
            }
            assertThat(sendRequest("GET /v1/calls/" + "a".repeat(5000), READER, ""))
                    .startsWith("HTTP/1.1 200");
        }
    }

    @Test
    void answersAThousandPipelinedRequests() throws IOException {
        String requests = formatRequest("POST /v1/echo", ADMIN, "{}").repeat(999)
                + formatRequest("GET /v1/calls/b", ADMIN + CLOSE, "");
        assertThat(readResponse(openSocket(requests))
                        .lines()
                        .filter(line -> line.endsWith("200 OK"))
                        .count())
                .isEqualTo(1000);
    }

    @Test
    void refusesOversizedRequestsBeforeTheirBody() throws IOException {
        for (String expectation : List.of("", "Expect: 100-continue\r\n")) {
            String head = "POST /v1/echo HTTP/1.1\r\n" + expectation + "Content-Length: 65537\r\n\r\n";
            assertThat(readResponse(openSocket(head)))
                    .startsWith("HTTP/1.1 413")
                    .contains("request_too_large");
        }
        assertThat(sendRequest("POST /v1/echo", ADMIN, " ".repeat(5_000_000))).startsWith("HTTP/1.1 413");
        assertThat(sendRequest("POST /v1/echo", "X-Padding: " + "x".repeat(20_000) + "\r\n", ""))
                .startsWith("HTTP/1.1 413");
    }

    @Test
    void refusesDeeplyNestedJson() throws IOException {
        assertThat(sendRequest("POST /v1/echo", ADMIN, "{\"a\":" + "[".repeat(30_000) + "]".repeat(30_000) + "}"))
                .startsWith("HTTP/1.1 400")
                .contains("nesting depth");
    }

    @Test
    void refusesAnIncompleteRequestAfterTheTimeout() throws IOException {
        assertThat(readResponse(openSocket("POST /v1/echo HTTP/1.1\r\nHost"))).startsWith("HTTP/1.1 408");
    }

    @Test
    void allowsOnlyConfiguredOrigins() throws IOException {
        String preflight = "Origin: https://crm.example\r\nAccess-Control-Request-Method: POST\r\n";
        assertThat(sendRequest("OPTIONS /v1/echo", preflight, ""))
                .contains("access-control-allow-origin: https://crm.example", "authorization");
        assertThat(sendRequest("GET /v1/calls/a", ADMIN + "Origin: https://other.example\r\n", ""))
                .startsWith("HTTP/1.1 200")
                .doesNotContain("access-control-allow-origin");
    }

    @Test
    void limitsATicketToItsPathFilterLifetimeAndToken() throws IOException {
        String issued = sendRequest("POST /v1/tickets", ADMIN, "{\"path\":\"/v1/calls/a?agent_ids=a17\"}");
        String path = issued.replaceAll("(?s).*\"path\":\"([^\"]+)\".*", "$1");
        assertThat(sendRequest("GET " + path + "&after_offset=7", "", "")).startsWith("HTTP/1.1 200");
        for (String other :
                List.of(path.replace("/a?", "/b?"), path.replace("agent_ids=a17&", ""), path + "&agent_ids=a18")) {
            assertThat(sendRequest("GET " + other, "", "")).startsWith("HTTP/1.1 401");
        }
        registry.setTokens(List.of());
        assertThat(sendRequest("GET " + path, "", ""))
                .startsWith("HTTP/1.1 401")
                .contains("revoked");
        fixedTime.set(Instant.now().plus(Duration.ofMinutes(6)));
        assertThat(sendRequest("GET " + path, "", ""))
                .startsWith("HTTP/1.1 401")
                .contains("expired");
    }

    @Test
    void issuesNoCommandTicketBeforeFormat4() throws IOException {
        assertThat(sendRequest("POST /v1/tickets", ADMIN, "{\"agent_id\":\"a17\",\"commands\":[\"hold\"]}"))
                .startsWith("HTTP/1.1 503")
                .contains("release 0.4.0");
    }

    @Test
    void limitsTheRequestRateOfOneApplication() throws IOException {
        Principal reader = new TokenAuthenticator(registry, Instant::now).authenticateHeader("Bearer reader");
        for (int count = 0; count < MAX_REQUESTS_PER_SECOND; count++) {
            quotas.acquireRequest(reader);
        }
        assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 429");
        assertThat(sendRequest("GET /v1/calls/a", ADMIN, "")).startsWith("HTTP/1.1 200");
        clockOffsetNanos.set(Duration.ofMillis(1).toNanos());
        assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 200");
    }

    @Test
    void limitsConnectionsAndTellsAnEventSourceToRetry() throws IOException {
        try (Socket _ = openSocket(formatRequest("GET /v1/events", READER, ""))) {
            await().until(() -> openStreamCount.get() == 1);
            assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 429");
            assertThat(sendRequest("GET /v1/events", READER + "Accept: text/event-stream\r\n", ""))
                    .startsWith("HTTP/1.1 200")
                    .contains("retry: ", "event: closing", "overloaded");
        }
        await().until(() -> openStreamCount.get() == 0);
        assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 200");
    }

    @Test
    void refusesAndClosesTheConnectionsAboveOneApplicationsShare() throws IOException {
        List<Socket> sockets = openSockets(71, formatRequest("GET /v1/events", ADMIN, ""));
        await().until(() -> openStreamCount.get() == sockets.size());

        assertThat(readResponse(openSocket(formatRequest("GET /v1/calls/a", ADMIN, ""))))
                .startsWith("HTTP/1.1 429");
        assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 200");
        closeSockets(sockets);
        assertThat(sendRequest("GET /v1/calls/a", ADMIN, "")).startsWith("HTTP/1.1 200");
    }

    @Test
    void closesUnauthenticatedConnectionsToAdmitAnApplication() throws IOException {
        List<Socket> sockets = openSockets(1, formatRequest("GET /v1/events", ADMIN, ""));
        await().until(() -> openStreamCount.get() == 1);
        // Each of these gets 401, and then stays idle.
        sockets.addAll(openSockets(3 * MAX_CONNECTIONS, formatRequest("GET /v1/calls/a", "", "")));

        assertThat(sendRequest("GET /v1/calls/a", READER, "")).startsWith("HTTP/1.1 200");
        assertThat(server.getConnectionCount()).isLessThan(MAX_CONNECTIONS * 3 / 2);
        assertThat(openStreamCount).hasValue(1);
        closeSockets(sockets);
    }

    @Test
    void checksAChangedOrRevokedTokenOnAKeptConnection() throws IOException {
        try (Socket socket = openSocket("")) {
            var responses = new Scanner(socket.getInputStream(), UTF_8);
            var statuses = new ArrayList<String>();
            for (String header : List.of(READER, READER, "Authorization: Bearer readex\r\n", "", READER, READER)) {
                if (statuses.size() == 5) {
                    registry.setTokens(List.of());
                }
                socket.getOutputStream()
                        .write(formatRequest("GET /v1/calls/a", header, "").getBytes(UTF_8));
                statuses.add(responses.findWithinHorizon("(?<=HTTP/1.1 )\\d{3}", 0));
            }
            assertThat(statuses).containsExactly("200", "200", "401", "401", "200", "401");
        }
    }

    @Test
    void closesAStreamWhenItsTokenIsRevoked() throws IOException {
        Socket socket = openSocket(formatRequest("GET /v1/events", READER + "Origin: https://crm.example\r\n", ""));
        await().until(() -> openStreamCount.get() == 1);
        registry.setTokens(List.of());
        assertThat(readResponse(socket))
                .contains("text/event-stream", "access-control-allow-origin")
                .endsWith("\r\n\r\ndata: 1\n\n");
    }

    @Test
    void exchangesWebSocketMessagesOfEveryLengthEncoding() throws InterruptedException {
        BlockingQueue<String> received = new LinkedBlockingQueue<>();
        var listener = new WebSocket.Listener() {
            private final StringBuilder message = new StringBuilder();

            @Override
            public CompletionStage<?> onText(WebSocket socket, CharSequence part, boolean last) {
                message.append(part);
                if (last) {
                    received.add(message.toString());
                    message.setLength(0);
                }
                return WebSocket.Listener.super.onText(socket, part, last);
            }
        };
        try (HttpClient client = HttpClient.newHttpClient()) {
            WebSocket socket = client.newWebSocketBuilder()
                    .header("Authorization", "Bearer reader")
                    .buildAsync(URI.create("ws://127.0.0.1:" + port + "/v1/events"), listener)
                    .join();
            assertThat(received.take()).isEqualTo("first");
            for (int length : new int[] {0, 125, 126, 65_535, 65_536}) {
                socket.sendText("x".repeat(length), true).join();
                assertThat(received.take()).hasSize(length);
            }
            socket.sendClose(WebSocket.NORMAL_CLOSURE, "").join();
            await().until(() -> openStreamCount.get() == 0);
        }
    }

    @Test
    void stopsReadingPipelinedRequestsInTheMiddleOfABody() throws IOException {
        String head = "POST /v1/echo HTTP/1.1\r\nContent-Length: %d\r\n\r\n";
        int bodyBytes = SOCKET_READ_BYTES - head.formatted(SOCKET_READ_BYTES).length();
        ByteBuffer request = ByteBuffer.allocate(SOCKET_READ_BYTES)
                .put(head.formatted(bodyBytes).getBytes(UTF_8));
        try (Socket socket = openSocket(formatRequest("POST /v1/echo", ADMIN, "{\"delay\":60000000}"))) {
            assertThat(writeUntilBlocked(socket.getChannel(), request)).isLessThan(MAX_UNREAD_BYTES);
        }
    }

    @Test
    void stopsReadingAWebSocketBetweenTheFragmentsOfAMessage() throws IOException {
        // An empty text fragment and a final one that fills the buffer, both with the masking key 0.
        ByteBuffer message =
                ByteBuffer.allocate(SOCKET_READ_BYTES).putShort((short) 0x0180).putInt(0);
        message.putShort((short) 0x80FE).putShort((short) (message.remaining() - Short.BYTES - Integer.BYTES));
        try (Socket socket = openSocket(formatRequest("GET /v1/paused", READER + UPGRADE + "13\r\n", ""))) {
            assertThat(socket.getInputStream().readNBytes(12)).asString(UTF_8).isEqualTo("HTTP/1.1 101");
            assertThat(writeUntilBlocked(socket.getChannel(), message)).isLessThan(MAX_UNREAD_BYTES);
        }
    }

    @Test
    void closesAWebSocketWithStatus1007AfterInvalidUtf8() throws IOException {
        // A truncated sequence, an overlong encoding and a surrogate.
        for (String invalidText : List.of("61e282", "e080af", "eda080")) {
            try (Socket socket = openSocket(formatRequest("GET /v1/events", READER + UPGRADE + "13\r\n", ""))) {
                assertThat(socket.getInputStream().readNBytes(12))
                        .asString(UTF_8)
                        .isEqualTo("HTTP/1.1 101");
                // U+00E9 is split between two fragments, which is valid. Every masking key is 0.
                String frames = "018100000000c3" + "808100000000a9" + "818300000000" + invalidText;
                socket.getOutputStream().write(HexFormat.of().parseHex(frames));
                socket.setSoTimeout(30_000);

                assertThat(HexFormat.of().formatHex(socket.getInputStream().readAllBytes()))
                        .as("the echo of U+00E9, then a close frame with status 0x03ef")
                        .containsPattern("8102c3a988..03ef");
            }
        }
    }

    @Test
    void namesTheSupportedWebSocketVersionInARefusal() throws IOException {
        assertThat(sendRequest("GET /v1/events", READER + UPGRADE + "8\r\n", ""))
                .startsWith("HTTP/1.1 400")
                .contains("sec-websocket-version: 13\r\n");
    }

    /** Repeats the whole of {@code message}, and returns the bytes written, which stop soon after {@code MAX_UNREAD_BYTES}. */
    private static long writeUntilBlocked(SocketChannel channel, ByteBuffer message) throws IOException {
        long writtenBytes = 0;
        try (Selector selector = Selector.open()) {
            channel.configureBlocking(false).register(selector, SelectionKey.OP_WRITE);
            // Each write ends in the middle of a message.
            ByteBuffer window = ByteBuffer.allocate(2 * message.capacity())
                    .put(message.clear())
                    .put(message.clear());
            window.position(0).limit(3 * message.capacity() / 2);
            while (writtenBytes < MAX_UNREAD_BYTES && selector.select(_ -> {}, 500) > 0) {
                writtenBytes += channel.write(window.hasRemaining() ? window : window.position(message.capacity() / 2));
            }
        }
        return writtenBytes;
    }

    private String sendRequest(String target, String headers, String body) throws IOException {
        return readResponse(openSocket(formatRequest(target, headers + CLOSE, body)));
    }

    private static String formatRequest(String target, String headers, String body) {
        return target + " HTTP/1.1\r\n" + headers + "Content-Length: " + body.length() + "\r\n\r\n" + body;
    }

    private Socket openSocket(String request) throws IOException {
        Socket socket = SocketChannel.open(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
                .socket();
        socket.getOutputStream().write(request.getBytes(UTF_8));
        return socket;
    }

    private List<Socket> openSockets(int socketCount, String request) throws IOException {
        List<Socket> sockets = new ArrayList<>();
        while (sockets.size() < socketCount) {
            sockets.add(openSocket(request));
        }
        return sockets;
    }

    private void closeSockets(List<Socket> sockets) throws IOException {
        for (Socket socket : sockets) {
            socket.close();
        }
        await().until(() -> server.getConnectionCount() == 0);
    }

    private static String readResponse(Socket socket) throws IOException {
        try (socket) {
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private final class EchoStream implements StreamListener {
        private final StreamConnection connection;
        private boolean pausing;

        EchoStream(Exchange exchange) {
            if (exchange.isWebSocketUpgrade()) {
                connection = exchange.acceptWebSocket(this);
                onTextMessage("first".getBytes(UTF_8));
            } else {
                connection = exchange.startEventStream(/* contentEncoding= */ null, this);
                connection.write(Unpooled.copiedBuffer("data: 1\n\n", UTF_8));
            }
            openStreamCount.incrementAndGet();
        }

        void pauseAfterNextMessage() {
            pausing = true;
        }

        @Override
        public void onTextMessage(byte[] message) {
            connection.setReading(!pausing);
            ByteBuf frame = connection.getAllocator().buffer();
            WebSocketFrames.writeTextHeader(frame, message.length);
            connection.write(frame.writeBytes(message));
        }

        @Override
        public void onClosed() {
            openStreamCount.decrementAndGet();
        }
    }
}
