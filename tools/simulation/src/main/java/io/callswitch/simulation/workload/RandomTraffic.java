package io.callswitch.simulation.workload;

import io.callswitch.calls.Calls;
import io.callswitch.calls.Commands;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.Leg;
import io.callswitch.protocol.proto.RelatedCall;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.client.ApiClient;
import io.callswitch.simulation.client.SimulatedPhones;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulationSettings;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.random.RandomGenerator;

/**
 * Concurrent commands, signals and reads on a few calls of one tenant. It knows the calls from events and reads, so its view is often
 * stale, and its actions race each other.
 */
public final class RandomTraffic {
    private static final List<Signal.Type> ORDERED_SIGNAL_TYPES =
            List.of(Signal.Type.DTMF, Signal.Type.SPEECH, Signal.Type.HOLD, Signal.Type.UNHOLD);
    private static final int MAX_PENDING_REQUEST_COUNT = 48;

    private final SimulatedCluster cluster;
    private final ApiClient client;
    private final SimulatedPhones phones;
    private final RandomGenerator random;
    private final RandomCommands commands;
    private final int targetCallCount;
    private final long meanIntervalMicros;
    private final Map<String, CallState> activeCalls = new LinkedHashMap<>();
    private final Set<String> closedCallIds = new HashSet<>();
    private final Map<String, Command> lastCommandsByCallId = new HashMap<>();
    private final Map<String, Long> signalCountsByManualLegId = new HashMap<>();
    private final List<FollowingCommand> followingCommands = new ArrayList<>();
    private boolean stopped;

    public RandomTraffic(SimulatedCluster cluster, ApiClient client, SimulatedPhones phones) {
        this.cluster = cluster;
        this.client = client;
        this.phones = phones;
        this.random = cluster.getRandom();
        this.commands = new RandomCommands(cluster);
        this.targetCallCount =
                Math.max(3, random.nextInt(3, 16) / cluster.getTenants().size());
        this.meanIntervalMicros =
                random.nextLong(15_000, 50_000) * cluster.getTenants().size();
        cluster.getHistory().addListener(this::observeEvent);
        cluster.getSimulation().schedule(0, this::runBurst);
    }

    /** Starts no further action. Those in progress are still retried. */
    public void stop() {
        stopped = true;
    }

    public void createCall() {
        submitCommand("", commands.drawCreation());
    }

    private void runBurst() {
        if (stopped) {
            return;
        }
        cluster.getSimulation().schedule((long) (random.nextExponential() * meanIntervalMicros), this::runBurst);
        int actionCount = random.nextInt(10) == 0 ? random.nextInt(2, 16) : 1;
        for (int index = 0;
                index < actionCount && client.getPendingRequests().size() < MAX_PENDING_REQUEST_COUNT;
                index++) {
            runAction();
        }
    }

    private void runAction() {
        List<CallState> calls = List.copyOf(activeCalls.values());
        if (calls.isEmpty() || (calls.size() < targetCallCount && random.nextInt(3) == 0)) {
            createCall();
            return;
        }
        CallState call = cluster.pickRandom(calls);
        int percent = random.nextInt(100);
        if (percent < 25) {
            sendSignal(call);
        } else if (percent < 35) {
            readCall(call.getCallId());
        } else if (percent < 38) {
            sendCompetingJoins(List.of(call, cluster.pickRandom(calls), cluster.pickRandom(calls))
                    .subList(0, random.nextInt(2, 4)));
        } else {
            sendCommand(cluster.pickRandom(RandomCommands.CALL_COMMAND_TYPES), call, cluster.pickRandom(calls));
        }
    }

    /** Joins the calls in a cycle, while one of them gets a signal and another a hangup or hold. */
    private void sendCompetingJoins(List<CallState> calls) {
        for (int index = 0; index < calls.size(); index++) {
            sendCommand(
                    cluster.pickRandom(RandomCommands.JOIN_TYPES),
                    calls.get(index),
                    calls.get((index + 1) % calls.size()));
        }
        sendSignal(calls.getFirst());
        sendCommand(random.nextBoolean() ? "hangup" : "hold", calls.getLast(), calls.getLast());
    }

    private void sendCommand(String type, CallState call, CallState other) {
        String json = commands.drawCommand(type, call, other);
        if (random.nextInt(4) == 0) {
            sendFollowingCommand(call, client.parseCommand(json));
        } else {
            submitCommand(commands.drawTargetId(call), json);
        }
    }

    /** Addresses a leg of {@code call}, or the call that created that leg, which may have expired. Half of the request ids are no UUIDv7. */
    private void sendFollowingCommand(CallState call, Command command) {
        String legId = cluster.pickRandom(call.getLegsList()).getLegId();
        String targetId = random.nextBoolean() ? call.getCallId() : CallIds.parseCreatingCallId(legId);
        String defaultLegId = command.getType() != Command.Type.HANGUP && random.nextBoolean() ? legId : "";
        Command following = command.toBuilder()
                .setRequestId((random.nextBoolean() ? "" : "untimed-") + command.getRequestId())
                .setFollowSuccessors(true)
                .setFollowedLegId(command.getLegId().isEmpty() ? defaultLegId : command.getLegId())
                .build();
        client.submitCommand(targetId, following, result -> observeResult(targetId, following, result));
        followingCommands.add(new FollowingCommand(targetId, following));
        FollowingCommand earlier = cluster.pickRandom(followingCommands);
        scheduleRepeat(earlier.targetId(), earlier.command());
        if (random.nextInt(4) == 0) {
            scheduleRepeat(targetId, following);
        }
    }

    private void submitCommand(String targetId, String json) {
        Command command = client.parseCommand(json);
        client.submitCommand(targetId, command, result -> observeResult(targetId, command, result));
        if (random.nextInt(8) == 0) {
            scheduleRepeat(targetId, command);
        }
    }

    /** Sends a command again, at once or after so long that its call may have another owner. */
    private void scheduleRepeat(String targetId, Command command) {
        long delayMicros = random.nextBoolean() ? 0 : random.nextLong(4 * SimulationSettings.SECOND_MICROS);
        cluster.getSimulation().schedule(delayMicros, () -> {
            if (!stopped) {
                client.submitCommand(targetId, command, _ -> {});
            }
        });
    }

    private void sendSignal(CallState call) {
        Leg leg = cluster.pickRandom(call.getLegsList());
        String legId = leg.getLegId();
        Signal.Builder signal = commands.drawSignal(call);
        if (leg.getTrunk().equals(Trunks.MANUAL)) {
            String firstCallId = legId.substring(0, legId.lastIndexOf('-'));
            signal.setCallId(random.nextInt(3) == 0 ? firstCallId : call.getCallId());
            // The switch cannot order a sequence of a call that has expired.
            if (signal.getCallId().equals(call.getCallId())
                    && !cluster.getSettings().hasShortOutcomeRetention()
                    && ORDERED_SIGNAL_TYPES.contains(signal.getType())
                    && random.nextBoolean()) {
                signal.setCallSequence(call.getSequence());
            }
            signal.setLegId(legId).setSignalSequence(signalCountsByManualLegId.merge(legId, 1L, Long::sum));
            client.submitSignal(signal.build(), call.getDirectiveVersionBase());
            return;
        }
        // A simulated phone finishes the playbacks that it has heard by itself.
        if (signal.getType() != Signal.Type.PLAYBACK_FINISHED) {
            phones.sendSignal(legId, signal);
        }
    }

    private void readCall(String callId) {
        client.submitRead(callId, result -> {
            if (result instanceof Result.Success<CallView>(CallView view) && !view.offline()) {
                observeCall(view.call());
            }
        });
    }

    private void observeResult(String targetId, Command command, Result<CommandResult> result) {
        switch (result) {
            case Result.Success<CommandResult>(CommandResult value) -> {
                // The request id of a creation or a following command has another scope than those of successors.
                if (!Commands.isCreation(command) && !command.getFollowSuccessors()) {
                    lastCommandsByCallId.put(value.getCallId(), command);
                }
                readIfUnknown(value.getCallId());
            }
            case Result.Failure<CommandResult>(Problem problem) -> {
                if (!command.getFollowSuccessors()
                        && (problem.code() == ErrorCode.INVALID_STATE || problem.code() == ErrorCode.CALL_ENDED)) {
                    lastCommandsByCallId.put(targetId, command);
                }
                problem.successors().forEach(this::readIfUnknown);
            }
        }
    }

    /** Keeps the traffic going while the feed is down. */
    private void readIfUnknown(String callId) {
        if (!activeCalls.containsKey(callId) && !closedCallIds.contains(callId)) {
            readCall(callId);
        }
    }

    private void observeEvent(Event event) {
        if (!event.getTenant().equals(client.getTenant())) {
            return;
        }
        CallState call = cluster.getHistory().findLiveCall(event.getCallId());
        if (call == null) {
            closeCall(event.getCallId());
        } else {
            observeCall(call);
        }
        for (RelatedCall source : event.getSourcesList()) {
            closeCall(source.getCallId());
            Command inherited = lastCommandsByCallId.remove(source.getCallId());
            if (inherited != null && !cluster.getSettings().hasShortOutcomeRetention()) {
                String successorId = cluster.pickRandom(event.getTargetsList()).getCallId();
                lastCommandsByCallId.put(successorId, inherited);
                scheduleRepeat(successorId, inherited);
            }
        }
    }

    private void observeCall(CallState call) {
        if (!Calls.isActive(call)) {
            closeCall(call.getCallId());
        } else if (!closedCallIds.contains(call.getCallId()) && call.getLegsCount() > 0) {
            activeCalls.put(call.getCallId(), call);
        }
    }

    private void closeCall(String callId) {
        activeCalls.remove(callId);
        closedCallIds.add(callId);
    }

    private record FollowingCommand(String targetId, Command command) {}
}
