package io.callswitch.cli.application;

import io.callswitch.client.model.Filter;
import java.util.ArrayList;
import java.util.List;
import picocli.CommandLine.Option;

/** The options that describe a filter. */
final class FilterOptions {
    @Option(names = "--types", split = ",", paramLabel = "TYPE", description = "Only these event types.")
    private List<String> types = new ArrayList<>();

    @Option(names = "--agent-ids", split = ",", paramLabel = "ID", description = "Only these agents' calls.")
    private List<String> agentIds = new ArrayList<>();

    @Option(names = "--queues", split = ",", paramLabel = "QUEUE", description = "Only these queues' calls.")
    private List<String> queues = new ArrayList<>();

    @Option(
            names = "--call-ids",
            split = ",",
            paramLabel = "ID",
            description = "Only these calls and their successors.")
    private List<String> callIds = new ArrayList<>();

    @Option(names = "--interaction-ids", split = ",", paramLabel = "ID", description = "Only these interactions.")
    private List<String> interactionIds = new ArrayList<>();

    Filter createFilter() {
        return new Filter(types, agentIds, queues, callIds, interactionIds);
    }
}
