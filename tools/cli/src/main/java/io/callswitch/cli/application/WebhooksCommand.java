package io.callswitch.cli.application;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.server.ProcessLifecycle;
import io.callswitch.webhooks.DestinationSender;
import io.callswitch.webhooks.SetAsideCalls;
import io.callswitch.webhooks.WebhooksConfig;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Runs the webhook sender, and manages the calls that it has set aside. */
@Command(
        name = "webhooks",
        description = "Post events to HTTPS endpoints, and list or redrive the calls whose events keep failing.")
public final class WebhooksCommand {
    private static final List<String> HEADER =
            List.of("DESTINATION", "CALL", "OFFSET", "TYPE", "STATE", "ATTEMPTS", "LAST ATTEMPT", "ERROR");
    private static final List<String> FIELDS =
            List.of("destination", "call_id", "offset", "type", "state", "attempt_count", "attempted_at", "error");

    /** The configuration, and the destinations in it that a command addresses. */
    static final class Destinations {
        @Option(
                names = "--config",
                required = true,
                paramLabel = "FILE",
                description = "webhooks.yaml. Repeat it for files that override keys.")
        private List<Path> configFiles;

        @Option(names = "--destination", paramLabel = "NAME", description = "Only this destination. Default: all.")
        private @Nullable String name;

        WebhooksConfig readConfig() {
            WebhooksConfig config = WebhooksConfig.read(configFiles);
            if (name == null) {
                return config;
            }
            WebhooksConfig.Destination destination = config.destinations().get(name);
            if (destination == null) {
                throw new CommandException("there is no destination " + name + "; expected one of "
                        + config.destinations().keySet() + ".");
            }
            return new WebhooksConfig(config.database(), Map.of(name, destination));
        }

        void visitCalls(BiConsumer<String, SetAsideCalls> visitor) {
            WebhooksConfig config = readConfig();
            for (String destinationName : config.destinations().keySet()) {
                try (var calls = new SetAsideCalls(config, destinationName)) {
                    visitor.accept(destinationName, calls);
                }
            }
        }
    }

    /** The calls of a redrive. */
    static final class Selection {
        @Parameters(
                paramLabel = "CALL_ID",
                arity = "1..*",
                description = "Calls that 'list' shows.",
                showDefaultValue = Visibility.NEVER)
        private List<String> callIds = List.of();

        @Option(names = "--all", description = "Every failed call.")
        @SuppressWarnings("UnusedVariable") // It only excludes callIds.
        private boolean all;
    }

    @Command(name = "run", description = "Deliver events until SIGTERM. Instances with one database share the work.")
    void runSenders(@Mixin Destinations destinations, @Mixin ConnectionOptions connection) {
        WebhooksConfig config = destinations.readConfig();
        CallswitchClient client = ConsumerProcess.startProcess("webhooks", connection);
        List<DestinationSender> senders = config.destinations().entrySet().stream()
                .map(entry -> new DestinationSender(config, entry.getKey(), entry.getValue(), client))
                .toList();
        for (DestinationSender sender : senders) {
            var _ = sender.getCompletion().exceptionally(error -> {
                ProcessLifecycle.haltAfterFatalError(error);
                return 0L;
            });
        }
        ProcessLifecycle.runUntilTerminated(() -> senders.parallelStream().forEach(DestinationSender::stop));
    }

    @Command(name = "list", description = "List the events whose failure holds a call and its successors.")
    void listCalls(@Mixin Destinations destinations, @Mixin Output output) {
        ObjectNode result = JsonNodeFactory.instance.objectNode();
        ArrayNode rows = result.putArray("calls");
        ObjectNode eventCounts = result.putObject("set_aside_event_counts");
        destinations.visitCalls((name, calls) -> {
            calls.listCalls(row -> rows.add(row.put("destination", name)));
            eventCounts.put(name, calls.countEvents());
        });
        if (output.isJson()) {
            output.printLine(result.toString());
        } else {
            output.printTable(HEADER, FIELDS, rows);
            eventCounts.forEachEntry((name, count) -> output.printLine(name + ": " + count + " events are set aside."));
        }
    }

    @Command(
            name = "redrive",
            description = "Send failed calls' events again, in order, with those of their successors.")
    void redriveCalls(
            @Mixin Destinations destinations,
            @ArgGroup(multiplicity = "1") Selection selection,
            @Option(names = "--skip", description = "Delete each call's failed event, and send only those after it.")
                    boolean skipsEvent,
            @Mixin Output output) {
        Set<String> missingIds = new HashSet<>(selection.callIds);
        destinations.visitCalls((name, calls) -> calls.redriveCalls(selection.callIds, skipsEvent, callId -> {
            missingIds.remove(callId);
            output.printResult(
                    JsonNodeFactory.instance
                            .objectNode()
                            .put("destination", name)
                            .put("call_id", callId),
                    name + ": resumed " + callId);
        }));
        if (!missingIds.isEmpty()) {
            throw new CommandException("these calls have no failed event: " + missingIds + ".");
        }
    }
}
