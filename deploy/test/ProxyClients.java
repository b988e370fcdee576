import io.callswitch.client.CallswitchClient;
import io.callswitch.client.CommandTransport;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Command;
import java.util.Map;

/** The Java clients of proxies.test.ts. Each argument is "NAME URL CALL_ID TRANSPORT". Prints "NAME COUNT" for each event. */
public class ProxyClients {
    public static void main(String[] arguments) {
        for (String argument : arguments) {
            String[] fields = argument.split(" ");
            new Thread(() -> runClient(fields[0], fields[1], fields[2], fields[3].equals("websocket"))).start();
        }
    }

    private static void runClient(String name, String url, String callId, boolean usesWebSocket) {
        var client = CallswitchClient.builder()
                .gatewayUrls(url)
                .token(System.getenv("CALLSWITCH_TOKEN"))
                .commandTransport(usesWebSocket ? CommandTransport.WEBSOCKET : CommandTransport.HTTP)
                .build();
        client.consumeSubscription(name)
                .transport(usesWebSocket ? StreamTransport.WEBSOCKET : StreamTransport.SSE)
                .start(event -> System.out.println(name + " " + event.getData().at("/attributes/count")));
        try {
            for (int count = 0; ; count++) {
                client.sendCommand(callId, Command.setAttributes(Map.of("count", count)))
                        .join();
                Thread.sleep(50);
            }
        } catch (InterruptedException exception) {
            client.close();
        }
    }
}
