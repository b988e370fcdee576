package io.callswitch.checker;

import static java.nio.charset.StandardCharsets.UTF_8;

import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectOpenHashMap;
import java.time.DateTimeException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.core.JacksonException;

/** The steps that check one input. No two stages share mutable state, except for thread-safe {@link Findings}. */
final class Stages {
    private final Findings findings;
    private final HistorySink history;
    private final EventWindow window;
    private final @Nullable Divisions divisions;
    private final Int2ObjectMap<EventDigest> digestsByDivision = new Int2ObjectOpenHashMap<>();
    private final CallLedger calls;
    private final CommandLedger commands;
    private final CorrectionRules corrections;
    private final List<LegLedger> legPartitions;
    private final FilterIndex filters = new FilterIndex();
    private final List<PartitionOrder> partitionOrders = new ArrayList<>();
    private final List<LegUpdate> legUpdates = new ArrayList<>();

    Stages(
            CheckerSettings settings,
            Findings findings,
            HistorySink history,
            EventWindow window,
            @Nullable Divisions divisions) {
        this.divisions = divisions;
        this.findings = findings;
        this.history = history;
        this.window = window;
        corrections = new CorrectionRules(findings, settings, window);
        calls = new CallLedger(findings, settings, window, new CallContentRules(findings, legUpdates), corrections);
        commands = new CommandLedger(findings, settings);
        legPartitions = Stream.generate(() -> new LegLedger(findings, settings, window, corrections))
                .limit(LegUpdate.PARTITION_COUNT)
                .toList();
    }

    CallLedger getCalls() {
        return calls;
    }

    CommandLedger getCommands() {
        return commands;
    }

    CorrectionRules getCorrections() {
        return corrections;
    }

    List<LegLedger> getLegPartitions() {
        return legPartitions;
    }

    Map<Integer, EventDigest> copyDigests() {
        return new TreeMap<>(digestsByDivision);
    }

    void parseInput(Input input) {
        if (input instanceof Input.FeedEvent event) {
            try {
                parseEvent(event);
            } catch (JacksonException | IllegalArgumentException | DateTimeException cause) {
                String detail =
                        cause instanceof JacksonException syntax ? syntax.getOriginalMessage() : cause.getMessage();
                findings.report(Rule.MALFORMED_MESSAGE, "offset " + event.offset + ": " + detail);
            }
        }
    }

    void checkCalls(Input input) {
        if (input instanceof Input.FeedEvent event) {
            checkEvent(
                    event,
                    parsed -> event.summary =
                            event.delegated ? calls.applyDelegatedEvent(parsed) : calls.applyEvent(parsed));
            event.setLegUpdates(legUpdates);
            legUpdates.clear();
        }
    }

    void checkCommands(Input input) {
        switch (input) {
            case Input.Client client -> {
                if (client.observation instanceof Observation.Command command) {
                    commands.addAttempt(command.requestId(), command.type(), command.tenant());
                } else if (client.observation instanceof Observation.Address address) {
                    commands.setAddress(address.requestId(), address.legId());
                }
                client.commandNumber = commands.getCommandCount();
            }
            case Input.Response response -> commands.addResponse(response.requestId, response.parsed);
            case Input.FeedEvent event ->
                checkEvent(event, parsed -> {
                    if (!parsed.requestId().isEmpty()) {
                        event.commandNumber = commands.getCommandNumber(parsed.requestId());
                        commands.addResultEvent(parsed);
                    }
                });
        }
    }

    void checkLegs(int partition, List<Input> slice) {
        for (Input input : slice) {
            if (input.hasLegUpdate(partition)) {
                applyLegUpdates(partition, input);
            }
        }
    }

    private void applyLegUpdates(int partition, Input input) {
        for (int index = 0; index < input.legUpdates.size(); index++) {
            LegUpdate update = input.legUpdates.get(index);
            if (update.partition() != partition) {
                continue;
            }
            LegLedger legs = legPartitions.get(partition);
            if (input instanceof Input.FeedEvent event) {
                checkEvent(event, _ -> update.action().accept(legs, input.commandNumber));
            } else {
                update.action().accept(legs, input.commandNumber);
            }
        }
    }

    void matchFilters(List<Input> slice) {
        synchronized (filters) {
            for (Input input : slice) {
                if (input instanceof Input.FeedEvent event) {
                    matchEvent(event);
                }
            }
            window.publishHead();
        }
    }

    private void matchEvent(Input.FeedEvent event) {
        if (event.summary != null) {
            filters.dispatchEvent(event.summary);
            for (PartitionOrder order : partitionOrders) {
                order.addEvent(event.summary);
            }
        }
        if (event.divisionNumber != Divisions.NONE) {
            EventDigest digest = digestsByDivision.getOrDefault(event.divisionNumber, EventDigest.EMPTY);
            digestsByDivision.put(event.divisionNumber, digest.addEvent(event.offset, event.contentHash));
        }
        window.addEvent(event.offset, event.contentHash, event.summary);
    }

    /** May be called while the stages run. */
    void addFilteredStream(
            EventFilter filter, @Nullable SubscriptionPartition partition, StreamVerifier stream, long afterOffset) {
        synchronized (filters) {
            stream.setMatchFloor(window.getSummaryFloor());
            filters.addStream(filter, partition, stream, window.listSummariesAfter(afterOffset));
        }
    }

    /** May be called while the stages run. */
    void addPartitionOrder(PartitionOrder order, long afterOffset) {
        synchronized (filters) {
            window.listSummariesAfter(afterOffset).forEach(order::addEvent);
            partitionOrders.add(order);
        }
    }

    void writeHistory(List<Input> slice) {
        for (Input input : history.isEnabled() ? slice : List.<Input>of()) {
            history.write(
                    switch (input) {
                        case Input.Client client -> client.observation;
                        case Input.Response response ->
                            new Observation.Response(response.requestId, response.parsed.status(), response.body);
                        case Input.FeedEvent event -> new Observation.EventContent(new String(event.json, UTF_8));
                    });
        }
    }

    private void parseEvent(Input.FeedEvent event) {
        if (divisions != null) {
            Event envelope = EventParser.parseEnvelope(event.json);
            event.divisionNumber = divisions.numberOfInteraction().applyAsInt(envelope.interactionId());
            event.delegated = event.divisionNumber != Divisions.NONE && event.divisionNumber != divisions.ownNumber();
            if (event.delegated && !envelope.isJoinOrSplit()) {
                event.parsed = envelope;
                return;
            }
        }
        event.parsed = EventParser.parseEvent(event.json);
    }

    private void checkEvent(Input.FeedEvent event, Consumer<Event> rules) {
        if (event.parsed == null) {
            return;
        }
        try {
            rules.accept(event.parsed);
        } catch (IllegalArgumentException | DateTimeException | ArithmeticException cause) {
            findings.report(Rule.MALFORMED_MESSAGE, event.parsed + ": " + cause.getMessage());
        }
    }
}
