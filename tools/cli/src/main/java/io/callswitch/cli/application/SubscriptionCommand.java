package io.callswitch.cli.application;

import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.Subscriptions;
import io.callswitch.client.model.CallswitchException;
import io.callswitch.client.model.Filter;
import io.callswitch.client.transport.Paths;
import io.netty.handler.codec.http.QueryStringEncoder;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.ArgGroup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Parameters;
import picocli.CommandLine.Spec;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;
import tools.jackson.databind.node.ObjectNode;

/** Shows and manages subscriptions. */
@Command(name = "subscription", description = "List, describe, update, seek and delete subscriptions.")
public final class SubscriptionCommand {
    private static final List<String> STATE_HEADER =
            List.of("LAG EVENTS", "LAG SECONDS", "CONNECTED", "GATEWAY", "BLOCKED", "STALLED", "LAST ACK");
    private static final List<String> STATE_FIELDS =
            List.of("lag_events", "lag_seconds", "connected", "gateway", "blocked", "stalled", "last_ack_time");

    @Spec
    private CommandSpec spec;

    /** The subscription that a command addresses. */
    static final class Target {
        @Parameters(paramLabel = "NAME", description = "The subscription's name.", showDefaultValue = Visibility.NEVER)
        private String name = "";

        @Option(
                names = "--application",
                paramLabel = "APPLICATION",
                description = "Its application, if not the token's. Needs the admin scope.")
        private @Nullable String application;

        @Mixin
        private ConnectionOptions connection;

        JsonNode sendRequest(String method, String pathSuffix, @Nullable Object body) {
            var query = new QueryStringEncoder(Paths.formatResource("subscriptions", name) + pathSuffix);
            if (application != null) {
                query.addParam("application", application);
            }
            try (CallswitchClient client = connection.createClient()) {
                return client.sendGatewayRequest(method, query.toString(), body).join();
            }
        }
    }

    /** The body of a seek. */
    static final class Position {
        private Map<String, Object> body = Map.of();

        @Option(names = "--offset", paramLabel = "N", description = "Continue after this offset.")
        void setOffset(long offset) {
            body = Map.of("offset", offset);
        }

        @Option(names = "--start", paramLabel = "POSITION", description = "earliest or latest.")
        void setStart(String start) {
            body = Map.of("start", start);
        }

        @Option(
                names = "--time",
                paramLabel = "TIME",
                description = "Continue from this time, such as 2027-01-08T09:00:00Z.")
        void setTime(String time) {
            body = Map.of("time", time);
        }
    }

    @Command(name = "list", description = "List subscriptions with their lag and connections.")
    void listSubscriptions(
            @Option(
                            names = "--application",
                            paramLabel = "APPLICATION",
                            description = "Only this application's. Default: all that the token may read.")
                    @Nullable
                    String application,
            @Mixin ConnectionOptions connection,
            @Mixin Output output) {
        try (CallswitchClient client = connection.createClient()) {
            Subscriptions subscriptions = client.getSubscriptions();
            ObjectNode result = JsonNodeFactory.instance.objectNode();
            ArrayNode rows = result.putArray("subscriptions");
            subscriptions
                    .listSubscriptions(Objects.requireNonNullElse(application, "*"))
                    .exceptionallyCompose(failure -> application == null
                                    && failure.getCause() instanceof CallswitchException cause
                                    && cause.getCode().equals("forbidden")
                            ? subscriptions.listSubscriptions()
                            : CompletableFuture.failedFuture(failure))
                    .join()
                    .forEach(subscription -> rows.add(subscription.json()));
            if (output.isJson()) {
                output.printLine(result.toString());
            } else {
                rows.forEach(SubscriptionCommand::summarizeGateways);
                rows.forEach(SubscriptionCommand::qualifyApplication);
                printStates(
                        output,
                        List.of("APPLICATION", "NAME", "PARTITIONS", "EXPIRED"),
                        List.of("application", "name", "partitions", "expired"),
                        rows);
            }
        }
    }

    @Command(name = "describe", description = "Show a subscription and each of its partitions.")
    void describeSubscription(@Mixin Target target, @Mixin Output output) {
        JsonNode result = target.sendRequest("GET", "", null);
        if (output.isJson()) {
            output.printLine(result.toString());
            return;
        }
        qualifyApplication(result);
        for (String field : List.of("name", "application", "partitions", "order", "expired")) {
            output.printLine(field + ": " + Output.formatValue(result.path(field)));
        }
        output.printLine("filter: " + result.path("filter"));
        if (result.has("pending_change")) {
            output.printLine("pending_change: " + result.path("pending_change"));
        }
        output.printLine("");
        printStates(
                output,
                List.of("PARTITION", "ACKED OFFSET", "CLIENT", "WAITS FOR"),
                List.of("partition", "acked_offset", "client_address", "awaited_partition"),
                result.has("partition_states")
                        ? result.path("partition_states")
                        : JsonNodeFactory.instance.arrayNode().add(((ObjectNode) result).put("partition", 0)));
    }

    @Command(
            name = "update",
            description =
                    "Change the filter or the partitions for the events from now on. Filter options replace the whole filter.")
    void updateSubscription(
            @Mixin Target target,
            @Mixin FilterOptions filterOptions,
            @Option(names = "--all-events", description = "Remove the filter.") boolean allEvents,
            @Option(names = "--partitions", paramLabel = "N", description = "The new number of partitions.") @Nullable
                    Integer partitionCount,
            @Option(names = "--order", paramLabel = "ORDER", description = "causal or call.") @Nullable String order,
            @Mixin Output output) {
        Filter filter = filterOptions.createFilter();
        if (allEvents && !filter.equals(Filter.ALL)) {
            throw new ParameterException(spec.commandLine(), "--all-events excludes the other filter options.");
        }
        Map<String, Object> body = new HashMap<>();
        body.put("filter", allEvents || !filter.equals(Filter.ALL) ? filter.toMap() : null);
        body.put("partitions", partitionCount);
        body.put("order", order);
        JsonNode result = target.sendRequest("PATCH", "", body);
        JsonNode afterOffset = result.path("pending_change").path("after_offset");
        output.printResult(
                result,
                "Subscription " + target.name
                        + (afterOffset.isMissingNode()
                                ? " is changed."
                                : " changes once offset " + afterOffset + " is acknowledged."));
    }

    @Command(name = "seek", description = "Move the cursor of every partition, or of one, which ends their streams.")
    void seekSubscription(
            @Mixin Target target,
            @ArgGroup(multiplicity = "1") Position position,
            @Option(names = "--partition", paramLabel = "INDEX", description = "Move only this partition.") @Nullable
                    Integer partition,
            @Mixin Output output) {
        Map<String, Object> body = new HashMap<>(position.body);
        if (partition != null) {
            body.put("partition", partition);
        }
        JsonNode result = target.sendRequest("POST", "/seek", body);
        String subject = partition == null ? "Subscription " : "Partition " + partition + " of subscription ";
        output.printResult(
                result, subject + target.name + " continues after offset " + result.path("acked_offset") + ".");
    }

    @Command(name = "delete", description = "Delete a subscription and end its streams.")
    void deleteSubscription(@Mixin Target target, @Mixin Output output) {
        output.printResult(target.sendRequest("DELETE", "", null), "Subscription " + target.name + " is deleted.");
    }

    /** The result is a valid {@code --application}. */
    private static void qualifyApplication(JsonNode subscription) {
        if (subscription.has("tenant")) {
            ((ObjectNode) subscription)
                    .put(
                            "application",
                            subscription.path("tenant").asString() + "/"
                                    + subscription.path("application").asString());
        }
    }

    private static void summarizeGateways(JsonNode subscription) {
        Set<String> gatewayIds =
                new TreeSet<>(subscription.path("partition_states").findValuesAsString("gateway"));
        if (!gatewayIds.isEmpty()) {
            ((ObjectNode) subscription).put("gateway", String.join(",", gatewayIds));
        }
    }

    private static void printStates(Output output, List<String> header, List<String> fields, JsonNode rows) {
        output.printTable(
                Stream.concat(header.stream(), STATE_HEADER.stream()).toList(),
                Stream.concat(fields.stream(), STATE_FIELDS.stream()).toList(),
                rows);
    }
}
