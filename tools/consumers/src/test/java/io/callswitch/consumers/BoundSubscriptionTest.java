package io.callswitch.consumers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Subscription;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

class BoundSubscriptionTest {
    private static final String SUBSCRIPTION_JSON = "{\"name\":\"archive.0123abcd\"}";

    private final HttpServer gateway = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final List<String> changeMethods = new CopyOnWriteArrayList<>();
    private final CallswitchClient client;

    /** The responses to this many changes are lost. */
    private volatile int lostResponseCount;

    private volatile boolean refusesChanges;

    BoundSubscriptionTest() throws IOException {
        gateway.createContext("/", this::handleRequest);
        gateway.start();
        client = CallswitchClient.builder()
                .gatewayUrls("http://127.0.0.1:" + gateway.getAddress().getPort())
                .token("secret")
                .build();
    }

    @AfterEach
    void stopGateway() {
        client.close();
        gateway.stop(0);
    }

    @Test
    void repeatsADefinitionWhoseResponseIsLost() {
        lostResponseCount = 1;

        defineSubscription();

        assertThat(changeMethods).containsExactly("PATCH", "PATCH", "PATCH");
    }

    @Test
    void failsAfterFiveLostResponses() {
        lostResponseCount = Integer.MAX_VALUE;

        assertThatThrownBy(this::defineSubscription).hasCauseInstanceOf(CallswitchException.class);

        assertThat(changeMethods).hasSize(5);
    }

    @Test
    void repeatsNoRefusedDefinition() {
        refusesChanges = true;

        assertThatThrownBy(this::defineSubscription).hasMessageContaining("The filter is invalid");

        assertThat(changeMethods).hasSize(1);
    }

    private void defineSubscription() {
        new BoundSubscription("archive", "0123abcd", "archive")
                .defineSubscription(
                        client.getSubscriptions(), Filter.ALL, Subscription.Start.EARLIEST, 1, Subscription.Order.CALL);
    }

    private void handleRequest(HttpExchange exchange) throws IOException {
        try (exchange) {
            exchange.getRequestBody().readAllBytes();
            if (exchange.getRequestMethod().equals("GET")) {
                sendJson(exchange, 200, "{\"subscriptions\":[" + SUBSCRIPTION_JSON + "]}");
                return;
            }
            changeMethods.add(exchange.getRequestMethod());
            if (refusesChanges) {
                sendJson(exchange, 400, """
                        {"code":"invalid_request","outcome":"rejected","detail":"The filter is invalid"}""");
            } else if (changeMethods.size() > lostResponseCount) {
                sendJson(exchange, 200, SUBSCRIPTION_JSON);
            }
        }
    }

    private static void sendJson(HttpExchange exchange, int status, String json) throws IOException {
        byte[] body = json.getBytes(UTF_8);
        exchange.getResponseHeaders().add("Content-Type", "application/json");
        exchange.sendResponseHeaders(status, body.length);
        exchange.getResponseBody().write(body);
    }
}
