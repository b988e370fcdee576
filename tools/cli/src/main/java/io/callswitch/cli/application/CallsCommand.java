package io.callswitch.cli.application;

import io.callswitch.cli.support.CommandException;
import io.callswitch.cli.support.ConnectionOptions;
import io.callswitch.cli.support.Output;
import io.callswitch.client.CallswitchClient;
import io.callswitch.client.model.CallPage;
import io.callswitch.client.model.CallQuery;
import io.callswitch.client.model.CallSummary;
import java.time.Instant;
import java.util.List;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.JsonNodeFactory;

/** Searches the call history. */
@Command(name = "calls", description = "Find live and ended calls, newest first.")
public final class CallsCommand implements Runnable {
    private static final int MAX_PAGE_SIZE = 1000;

    @Option(names = "--limit", paramLabel = "N", description = "Print at most this many calls.")
    private int limit = 100;

    @Mixin
    private ConnectionOptions connection;

    @Mixin
    private Output output;

    private CallQuery query = CallQuery.ALL;

    @Option(
            names = "--number",
            paramLabel = "NUMBER",
            description = "Only calls from or to this number, however it is punctuated.")
    void setNumber(String number) {
        query = query.withNumber(number);
    }

    @Option(names = "--agent-id", paramLabel = "ID", description = "Only this agent's calls.")
    void setAgentId(String agentId) {
        query = query.withAgentId(agentId);
    }

    @Option(names = "--queue", paramLabel = "QUEUE", description = "Only this queue's calls.")
    void setQueue(String queue) {
        query = query.withQueue(queue);
    }

    @Option(names = "--interaction-id", paramLabel = "ID", description = "Only this interaction's calls.")
    void setInteractionId(String interactionId) {
        query = query.withInteractionId(interactionId);
    }

    @Option(
            names = "--from-time",
            paramLabel = "TIME",
            description = "Only calls that started at or after this time, such as 2027-01-08T09:00:00Z.")
    void setFromTime(Instant time) {
        query = query.withFromTime(time);
    }

    @Option(names = "--to-time", paramLabel = "TIME", description = "Only calls that started before this time.")
    void setToTime(Instant time) {
        query = query.withToTime(time);
    }

    @Override
    public void run() {
        if (limit < 1) {
            throw new CommandException("--limit must be at least 1.");
        }
        ArrayNode rows = JsonNodeFactory.instance.arrayNode();
        int remainingCount = limit;
        String nextAfter = null;
        Instant retainedFrom = null;
        try (CallswitchClient client = connection.createClient()) {
            do {
                CallQuery pageQuery = query.withLimit(Math.min(remainingCount, MAX_PAGE_SIZE));
                CallPage page = client.findCalls(nextAfter == null ? pageQuery : pageQuery.withAfter(nextAfter))
                        .join();
                for (CallSummary call : page.calls()) {
                    if (output.isJson()) {
                        output.printLine(call.json().toString());
                    } else {
                        rows.add(call.json());
                    }
                }
                remainingCount -= page.calls().size();
                nextAfter = page.nextAfter();
                retainedFrom = page.rangeCovered() ? null : page.retainedFrom();
                output.requireWritten();
            } while (nextAfter != null && remainingCount > 0);
        }
        if (!output.isJson()) {
            output.printTable(
                    List.of("CALL", "STARTED", "ENDED", "FROM", "TO", "AGENTS", "QUEUES", "STATUS", "REASON", "CAUSE"),
                    List.of(
                            "call_id",
                            "started_at",
                            "ended_at",
                            "from",
                            "to",
                            "agent_ids",
                            "queues",
                            "status",
                            "end_reason",
                            "cause"),
                    rows);
        }
        if (nextAfter != null) {
            output.printProgress("More calls may match. Raise --limit, or narrow the search.");
        } else if (retainedFrom != null) {
            output.printProgress(
                    "Calls that started before " + retainedFrom + " may have expired, and are then not listed.");
        }
    }
}
