package io.callswitch.cli.application;

import io.callswitch.cli.support.Output;
import io.callswitch.client.model.Event;
import io.callswitch.client.model.Journal;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** Selects a call's journal and lineage, and prints them from the cluster or from the archive. */
final class JournalOptions {
    static final String DESCRIPTION =
            "Print the events of a call, its ancestors and its descendants in delivery order, then their joins and splits.";

    @Parameters(paramLabel = "CALL_ID", description = "Any call of the lineage.")
    private String callId;

    @Option(names = "--no-lineage", description = "Print only this call's events.")
    private boolean singleCall;

    private final Map<String, Journal> journals = new LinkedHashMap<>();

    String getCallId() {
        return callId;
    }

    /** {@code callJournal} is that of {@link #getCallId}. */
    void printLineage(Journal callJournal, Function<String, Journal> readRelative, Output output) {
        journals.put(callId, callJournal);
        if (!singleCall) {
            readRelatives(readRelative, JournalOptions::getSourceIds);
            readRelatives(readRelative, journal -> journal.getSuccessorIds().stream());
        }
        List<Event> events = journals.values().stream()
                .flatMap(List::stream)
                .sorted(Comparator.comparingLong(Event::getOffset))
                .toList();
        events.forEach(event -> output.printLine(output.isJson() ? event.toString() : EventFormat.formatEvent(event)));
        journals.forEach((id, journal) -> {
            if (journal.isTruncated()) {
                output.printProgress(
                        "The journal of " + id + " is incomplete: some of its events are no longer retained.");
            }
        });
        List<Event> edges =
                events.stream().filter(event -> !event.getSources().isEmpty()).toList();
        if (!output.isJson() && !edges.isEmpty()) {
            output.printLine("");
            output.printLine("Lineage:");
            edges.forEach(event -> output.printLine("  %s -> %s (%s)"
                    .formatted(
                            joinCallIds(event.getSources()),
                            joinCallIds(event.getTargets()),
                            event.getData().path("reason").asString())));
        }
    }

    private void readRelatives(
            Function<String, Journal> readRelative, Function<Journal, Stream<String>> findNeighborIds) {
        Queue<Journal> pending = new ArrayDeque<>(List.of(Objects.requireNonNull(journals.get(callId))));
        while (!pending.isEmpty()) {
            findNeighborIds
                    .apply(pending.remove())
                    .filter(id -> !journals.containsKey(id))
                    .forEach(id -> pending.add(journals.computeIfAbsent(id, readRelative)));
        }
    }

    private static Stream<String> getSourceIds(List<Event> journal) {
        return journal.stream()
                .limit(1)
                .flatMap(first -> Stream.concat(
                        first.getSources().stream().map(Event.RelatedCall::callId),
                        first.getData().path("source_call_id").stringValueOpt().stream()));
    }

    private static String joinCallIds(List<Event.RelatedCall> calls) {
        return calls.stream().map(Event.RelatedCall::callId).collect(Collectors.joining(" + "));
    }
}
