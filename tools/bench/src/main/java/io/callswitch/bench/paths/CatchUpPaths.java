package io.callswitch.bench.paths;

import io.callswitch.bench.consumers.FeedStart;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.consumer.ConsumerBuilder;
import io.callswitch.client.consumer.EventConsumer;
import io.callswitch.client.consumer.EventHandler;
import io.callswitch.client.consumer.StreamTransport;
import io.callswitch.client.model.Filter;
import io.callswitch.launcher.ChildProcess;
import io.callswitch.launcher.ClusterDirectory;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Times consumers that read the whole feed from its start. */
final class CatchUpPaths {
    private final CallswitchClient client;
    private final PathTimer timer;
    private final Path directory;
    private final long endOffset;

    CatchUpPaths(CallswitchClient client, PathTimer timer, Path directory) {
        this.client = client;
        this.timer = timer;
        this.directory = directory;
        endOffset = client.getSnapshot(Filter.ALL.withQueues("unused")).join().offset();
    }

    void timeCatchUps(List<String> consumerCommands) {
        String prefix =
                "Catch-up on " + (endOffset - FeedStart.findOffset(client).orElseThrow()) + " events ";
        runProcess(
                "The page cache eviction",
                "find",
                directory.toString(),
                "-ignore_readdir_race",
                "-type",
                "f",
                "-exec",
                "dd",
                "if={}",
                "iflag=nocache",
                "count=0",
                ";");
        timer.timeTask(
                prefix + "from cold disk",
                () -> readFeed(client.consumeEvents(Filter.ALL).handleOnIoThread(), _ -> {}));
        for (StreamTransport transport : StreamTransport.values()) {
            for (boolean compression : List.of(false, true)) {
                ConsumerBuilder builder =
                        client.consumeEvents(Filter.ALL).transport(transport).compression(compression);
                timer.timeTask(
                        prefix + "by " + transport + (compression ? ", compressed, parsed" : ", parsed"),
                        () -> readFeed(builder, createParsingHandler()));
            }
        }
        String clusterFile = new ClusterDirectory(directory).getClusterFile().toString();
        for (String command : consumerCommands) {
            timer.timeTask(
                    prefix + "by " + command,
                    () -> runProcess(
                            command, "sh", "-c", command + " \"$@\"", "sh", clusterFile, Long.toString(endOffset)));
        }
    }

    private void readFeed(ConsumerBuilder builder, EventHandler handler) {
        var caughtUp = new CompletableFuture<Long>();
        try (EventConsumer consumer = builder.afterOffset(0).start(event -> {
            handler.handleEvent(event);
            if (event.getOffset() == endOffset) {
                caughtUp.complete(endOffset);
            }
        })) {
            CompletableFuture.anyOf(caughtUp, consumer.getCompletion()).join();
        }
    }

    /** The handler parses each event in full, and checks its sequence. */
    private static EventHandler createParsingHandler() {
        Map<String, Long> sequencesByCallId = new HashMap<>();
        return event -> {
            long expectedSequence = sequencesByCallId.merge(event.getCallId(), 1L, Long::sum);
            if (event.getSequence() != expectedSequence || !event.getData().isObject()) {
                throw new IllegalStateException("Expected sequence " + expectedSequence + " and data in " + event);
            }
        };
    }

    private void runProcess(String name, String... command) {
        var process = new ChildProcess(name, List.of(command), directory.resolve("catch-up.log"));
        if (process.waitForExit() != 0) {
            throw process.createFailure("failed");
        }
    }
}
