package example;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Filter;
import io.callswitch.shaded.tools.jackson.databind.util.RawValue;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.springframework.boot.SpringApplication;
import org.springframework.boot.autoconfigure.SpringBootApplication;
import org.springframework.web.bind.annotation.GetMapping;
import org.springframework.web.bind.annotation.RestController;
import org.springframework.web.reactive.function.client.WebClient;

/** Prints an event's attributes, after they have passed through Spring's own versions of Netty and Jackson. */
@SpringBootApplication
@RestController
public class BootApplication implements AutoCloseable {
    private final CallswitchClient client = CallswitchClient.builder()
            .gatewayUrls(System.getenv("CALLSWITCH_URL"))
            .token(System.getenv("CALLSWITCH_TOKEN"))
            .build();

    record Data(Map<String, Object> attributes) {}

    public static void main(String[] arguments) {
        try (var context = SpringApplication.run(
                BootApplication.class, "--server.address=127.0.0.1", "--server.port=0", "--logging.level.root=warn")) {
            String url = "http://127.0.0.1:" + context.getEnvironment().getProperty("local.server.port");
            System.out.println(WebClient.create(url)
                    .get()
                    .retrieve()
                    .bodyToMono(String.class)
                    .block());
        }
    }

    @GetMapping("/")
    CompletableFuture<Data> receiveAttributes() {
        var number = new RawValue("9".repeat(998) + "e9");
        var created = new CompletableFuture<Event>();
        return client.consumeEvents(Filter.ALL.withTypes("call.created"))
                .compression(true)
                .start(created::complete)
                .getReadiness()
                .thenCompose(
                        offset -> client.createCall(Command.originate("200").withAttributes(Map.of("number", number))))
                .thenCompose(result -> created)
                .thenApply(event -> event.getData(Data.class));
    }

    @Override
    public void close() {
        client.close();
    }
}
