package io.callswitch.server;

import io.callswitch.client.CallswitchClient;
import io.callswitch.client.ClientBuilder;
import io.callswitch.client.CommandTransport;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Command;
import io.callswitch.client.model.CommandResult;
import io.callswitch.client.model.Filter;
import io.callswitch.client.model.Signal;
import io.callswitch.client.model.Subscription;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;
import java.util.stream.IntStream;

/** The calls and consumers of a {@link WarmUp}. */
final class WarmUpTraffic {
    private static final int ROUND_COUNT = 8;
    private static final int CALLS_PER_ROUND = 32;
    /** On a slow machine, no round starts after this time. */
    private static final long TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(3);

    private static final List<Filter> FILTERS = List.of(
            Filter.ALL,
            Filter.ALL.withQueues("queue"),
            Filter.ALL.withAgentIds("agent"),
            Filter.ALL.withTypes("leg.held"));

    private WarmUpTraffic() {}

    static void sendTraffic(ClientBuilder clients, boolean withConsumers) {
        long startNanos = System.nanoTime();
        try (CallswitchClient http =
                        clients.commandTransport(CommandTransport.HTTP).build();
                CallswitchClient webSocket =
                        clients.commandTransport(CommandTransport.WEBSOCKET).build()) {
            for (int round = 0; round < ROUND_COUNT && System.nanoTime() - startNanos < TIMEOUT_NANOS; round++) {
                // This call's event is also the backlog that makes the consumers catch up.
                http.getCall(http.createCall(Command.originate("100")).join().getCallId())
                        .join();
                // A round with no consumers leaves a longer backlog for the next.
                List<EventConsumer> consumers = withConsumers && round % 3 != 1 ? startConsumers(http) : List.of();
                runCalls(webSocket);
                consumers.forEach(EventConsumer::close);
            }
        }
    }

    private static List<EventConsumer> startConsumers(CallswitchClient client) {
        List<EventConsumer> consumers = new ArrayList<>();
        for (StreamTransport transport : StreamTransport.values()) {
            for (Filter filter : FILTERS) {
                String name = "consumer-" + consumers.size();
                client.getSubscriptions()
                        .createSubscription(name, filter, Subscription.Start.EARLIEST)
                        .join();
                consumers.add(client.consumeSubscription(name)
                        .transport(transport)
                        .compression(consumers.size() % 3 == 0)
                        .handleOnIoThread()
                        .start(_ -> {}));
            }
        }
        return consumers;
    }

    private static void runCalls(CallswitchClient client) {
        Command creation =
                Command.incoming("100").withFrom("200").withQueue("queue").withAttributes(Map.of("language", "en"));
        List<CommandResult> calls = sendAll(CALLS_PER_ROUND, _ -> client.createCall(creation));
        List<List<Command>> commands =
                calls.stream().map(call -> createCommands(call.getLegId())).toList();
        IntStream.range(0, commands.getFirst().size())
                .forEach(step -> sendAll(
                        calls.size(),
                        index -> client.sendCommand(
                                calls.get(index).getCallId(),
                                commands.get(index).get(step).withUserData("data"))));
        sendAll(
                calls.size(),
                index -> client.sendSignal(
                        calls.get(index).getCallId(),
                        Signal.dtmf(calls.get(index).getLegId(), 1, '1')));
        sendAll(
                calls.size(),
                index -> client.sendSignal(
                        calls.get(index).getCallId(),
                        Signal.speech(calls.get(index).getLegId(), 2, "text")));
        List<CommandResult> joined = sendAll(calls.size() / 2, index -> {
            CommandResult other = calls.get(2 * index + 1);
            return client.sendCommand(
                    calls.get(2 * index).getCallId(),
                    Command.attendedTransfer(other.getCallId(), List.of(other.getLegId())));
        });
        sendAll(
                joined.size(),
                index -> client.sendCommand(
                        joined.get(index).getCallId(),
                        index % 4 == 0
                                ? Command.blindTransfer(calls.get(2 * index).getLegId(), "400")
                                : Command.hangup()));
    }

    private static List<Command> createCommands(String legId) {
        return List.of(
                Command.answer(legId),
                Command.enqueue("queue"),
                Command.playText("text"),
                Command.dequeue(),
                Command.dial("300").withAgentId("agent"),
                Command.startRecording(),
                Command.hold(legId),
                Command.unhold(legId),
                Command.mute(legId),
                Command.setAttributes(Map.of("score", 1)),
                Command.gather(legId, 1));
    }

    private static <T> List<T> sendAll(int count, IntFunction<CompletableFuture<T>> sendRequest) {
        List<CompletableFuture<T>> responses =
                IntStream.range(0, count).mapToObj(sendRequest).toList();
        return responses.stream().map(CompletableFuture::join).toList();
    }
}
