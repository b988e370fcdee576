package io.callswitch.shard;

import static io.callswitch.shard.TestCluster.GATEWAY;
import static io.callswitch.shard.TestCluster.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.testkit.LinkConditions;
import io.callswitch.testkit.SimulatedMachine;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Random joins, splits, commands and signals on a few contended calls, under random faults. */
class RandomFaultTest {
    private static final int STEP_COUNT = 800;
    private static final int CONTENDED_ID_COUNT = 8;

    private final List<String> targetIds = new ArrayList<>();
    private final List<CommandResult> legs = new ArrayList<>();
    private final Map<String, Long> signalCounts = new TreeMap<>();
    private final Map<String, Result<CommandResult>> results = new TreeMap<>();
    private TestCluster cluster;
    private RandomGenerator random;
    private int unfinishedCount;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("seed_count", 20));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void matchesEveryResponseToTheJournals(long seed) {
        cluster = new TestCluster(seed, ShardSettings.createDefault());
        random = cluster.simulation.getRandom();
        cluster.network.setConditions(LinkConditions.createDefault()
                .withLoss(0.01 * (seed % 3))
                .withDuplication(0.03)
                .withReordering(0.02, seed % 2 == 0 ? 5000 : 2 * SECOND));
        for (int step = 0; step < STEP_COUNT; step++) {
            sendRandomAction();
            if (random.nextInt(40) == 0) {
                injectRandomFault();
            }
            cluster.runFor(random.nextInt(5) == 0 ? random.nextInt(200_000) : random.nextInt(500));
        }
        cluster.healFaults();
        cluster.simulation.runUntil(() -> unfinishedCount == 0, 60 * SECOND);
        cluster.verifyConvergence();

        verifyCommands();
        verifySignals();
    }

    private void verifyCommands() {
        Map<String, List<String>> effects = cluster.feed.events.stream()
                .collect(Collectors.groupingBy(
                        Event::getRequestId,
                        Collectors.mapping(
                                event -> event.getCallId() + "/" + event.getSequence(), Collectors.toList())));
        results.forEach((requestId, result) -> assertThat(effects.get(requestId))
                .as("effects of %s with %s", requestId, result)
                .isEqualTo(
                        result instanceof Result.Success<CommandResult>(CommandResult value)
                                ? List.of(value.getCallId() + "/" + value.getSequence())
                                : null));
    }

    /** Each leg's events must be a gap-free prefix of its signals, and all of them unless it hung up. */
    private void verifySignals() {
        List<String> endedLegIds = cluster.feed.getEvents(EventType.LEG_HANGUP).stream()
                .map(Event::getLegId)
                .toList();
        signalCounts.forEach((legId, count) -> {
            List<Long> sequences = cluster.feed.getEvents(EventType.SPEECH_TRANSCRIBED).stream()
                    .filter(event -> event.getLegId().equals(legId))
                    .map(Event::getSignalSequence)
                    .toList();
            long expectedCount = endedLegIds.contains(legId) ? sequences.size() : count;
            assertThat(sequences)
                    .as("signals of %s", legId)
                    .isEqualTo(LongStream.rangeClosed(1, expectedCount).boxed().toList());
        });
    }

    private void sendRandomAction() {
        int choice = legs.isEmpty() ? 0 : random.nextInt(20);
        unfinishedCount++;
        if (choice < 4) {
            sendCommand("", cluster.createOriginate().build(), false);
        } else if (choice < 9) {
            CommandResult leg = selectRecent(legs);
            sendSignal(TestCluster.createSignal(
                    leg, signalCounts.merge(leg.getLegId(), 1L, Long::sum), Signal.Type.SPEECH));
        } else {
            Command.Builder command = switch (choice) {
                case 9 -> cluster.createCommand(Command.Type.HANGUP);
                case 10, 11 ->
                    cluster.createCommand(Command.Type.BLIND_TRANSFER)
                            .setLegId(selectRecent(legs).getLegId())
                            .setTo("300");
                case 12, 13 -> cluster.createUpdate();
                default ->
                    cluster.createCommand(choice % 2 == 0 ? Command.Type.BRIDGE : Command.Type.CONFERENCE)
                            .setOtherCallId(selectRecent(targetIds));
            };
            sendCommand(selectRecent(targetIds), command.build(), false);
        }
    }

    /** Retries until the outcome is final. A refusal of the first attempt also counts, and must have had no effect. */
    private void sendCommand(String targetId, Command command, boolean retry) {
        Consumer<Result<CommandResult>> callback = result -> {
            boolean unknown = result instanceof Result.Failure<CommandResult> failure
                    && failure.problem().code() == ErrorCode.OUTCOME_UNKNOWN;
            if (unknown || (retry && Response.isRetryable(result))) {
                cluster.simulation.schedule(SECOND / 5, () -> sendCommand(targetId, command, true));
                return;
            }
            unfinishedCount--;
            results.put(command.getRequestId(), result);
            if (result instanceof Result.Success<CommandResult>(CommandResult value)) {
                recordIds(value);
            }
        };
        CallRequests requests = cluster.getNode(GATEWAY).requests;
        if (targetId.isEmpty()) {
            requests.createCall(TestCluster.APPLICATION, command, callback);
        } else {
            requests.sendCommand(TestCluster.APPLICATION, targetId, command, callback);
        }
    }

    private void recordIds(CommandResult result) {
        targetIds.addAll(result.getSuccessorsList());
        if (result.getSequence() == 1) {
            targetIds.add(result.getCallId());
        }
        if (!result.getConferenceId().isEmpty()) {
            targetIds.add(result.getConferenceId());
        }
        if (!result.getLegId().isEmpty()) {
            legs.add(
                    result.getSuccessorsCount() == 0
                            ? result
                            : result.toBuilder()
                                    .setCallId(result.getSuccessors(0))
                                    .build());
        }
    }

    private void sendSignal(Signal signal) {
        cluster.getNode(GATEWAY).requests.sendSignal("trunk", signal, result -> {
            if (Response.isRetryable(result)) {
                cluster.simulation.schedule(SECOND / 5, () -> sendSignal(signal));
            } else {
                assertThat(result).isInstanceOf(Result.Success.class);
                unfinishedCount--;
            }
        });
    }

    private void injectRandomFault() {
        SimulatedMachine machine = cluster.getMachine(selectRecent(TestCluster.SWITCH_IDS));
        long durationMicros = random.nextLong(3 * SECOND);
        if (!machine.isRunning() || machine.isPaused()) {
            return;
        }
        switch (random.nextInt(6)) {
            case 0 -> machine.crash();
            case 1 -> machine.losePower();
            case 2 -> machine.pause();
            case 3 -> cluster.network.isolate(machine.getId());
            case 4 -> machine.jumpWallClock(random.nextLong(-10 * SECOND, 10 * SECOND));
            default -> cluster.moveOwner(random.nextInt(TestCluster.SHARD_COUNT));
        }
        cluster.simulation.schedule(durationMicros, () -> {
            cluster.network.heal();
            machine.resume();
            if (!machine.isRunning()) {
                cluster.startNode(machine.getId());
            }
        });
    }

    private <T> T selectRecent(List<T> items) {
        return items.get(items.size() - 1 - random.nextInt(Math.min(items.size(), CONTENDED_ID_COUNT)));
    }
}
