package io.callswitch.simulation.workload;

import static io.callswitch.simulation.cluster.SimulationSettings.SECOND_MICROS;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.proto.CallState;
import io.callswitch.protocol.proto.Command;
import io.callswitch.protocol.proto.CommandResult;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.shard.CallView;
import io.callswitch.simulation.client.ApiClient;
import io.callswitch.simulation.client.ClientNetwork;
import io.callswitch.simulation.cluster.SimulatedCluster;
import io.callswitch.simulation.cluster.SimulatedNode;
import java.util.List;
import java.util.function.Consumer;

/** Commands, joins, signals and reads that name another tenant's call. The checker reports a command that takes effect. */
public final class ForeignRequests {
    private final SimulatedCluster cluster;
    private final ClientNetwork network;
    private final List<ApiClient> clients;
    private final RandomCommands commands;
    private boolean stopped;

    public ForeignRequests(SimulatedCluster cluster, ClientNetwork network, List<ApiClient> clients) {
        this.cluster = cluster;
        this.network = network;
        this.clients = clients;
        this.commands = new RandomCommands(cluster);
        if (cluster.hasTenants()) {
            cluster.getSimulation().schedule(0, this::runAction);
        }
    }

    public void stop() {
        stopped = true;
    }

    private void runAction() {
        if (stopped) {
            return;
        }
        cluster.getSimulation().schedule(cluster.getRandom().nextLong(SECOND_MICROS / 4), this::runAction);
        ApiClient client = cluster.pickRandom(clients);
        List<CallState> ownCalls = listCalls(client, /* own= */ true);
        List<CallState> foreignCalls = listCalls(client, /* own= */ false);
        if (ownCalls.isEmpty() || foreignCalls.isEmpty()) {
            return;
        }
        CallState ownCall = cluster.pickRandom(ownCalls);
        CallState foreignCall = cluster.pickRandom(foreignCalls);
        SimulatedNode node = cluster.pickRandom(cluster.getNodes());
        String application = Tenants.qualifyApplication(client.getTenant(), "intruder");
        String foreignId = commands.drawTargetId(foreignCall);
        switch (cluster.getRandom().nextInt(5)) {
            case 0 -> {
                String json = commands.drawCommand(cluster.pickRandom(RandomCommands.JOIN_TYPES), ownCall, foreignCall);
                client.sendCommandOnce(node, ownCall.getCallId(), client.parseCommand(json), _ -> {});
            }
            case 1 -> {
                Signal signal = commands.drawSignal(foreignCall)
                        .setCallId(foreignId)
                        .setLegId(foreignCall.getLegs(0).getLegId())
                        .setSignalSequence(1)
                        .build();
                network.<SignalAck>sendAttempt(
                        node,
                        (entryNode, onResult) -> entryNode.getCallRequests().sendSignal(application, signal, onResult),
                        requireNotFound("A signal", foreignId));
            }
            case 2 ->
                network.<CallView>sendAttempt(
                        node,
                        (entryNode, onResult) -> entryNode.getCallRequests().readCall(application, foreignId, onResult),
                        result -> {
                            if (!(result instanceof Result.Success<CallView>(CallView view))
                                    || view.call().getSequence() > 0) {
                                ForeignRequests.<CallView>requireNotFound("A read", foreignId)
                                        .accept(result);
                            }
                        });
            default -> {
                String type = cluster.pickRandom(RandomCommands.CALL_COMMAND_TYPES);
                Command command = client.parseCommand(commands.drawCommand(type, foreignCall, ownCall));
                boolean follows = cluster.getRandom().nextBoolean();
                client.sendCommandOnce(
                        node,
                        follows ? foreignCall.getCallId() : foreignId,
                        command.toBuilder().setFollowSuccessors(follows).build(),
                        ForeignRequests.<CommandResult>requireNotFound("A command", foreignId));
            }
        }
    }

    private List<CallState> listCalls(ApiClient client, boolean own) {
        return cluster.getHistory().getLiveCalls().stream()
                .filter(call -> call.getLegsCount() > 0 && call.getTenant().equals(client.getTenant()) == own)
                .toList();
    }

    /** The owner reports an expiry, whatever the call, if its clock makes the request id old. */
    private static <T> Consumer<Result<T>> requireNotFound(String description, String targetId) {
        return result -> {
            boolean isHidden = result instanceof Result.Failure<T>(Problem problem)
                    && (problem.code() == ErrorCode.CALL_NOT_FOUND || problem.code() == ErrorCode.REQUEST_EXPIRED);
            if (!isHidden && !ClientNetwork.isRetryable(result)) {
                throw new AssertionError(description + " of another tenant for " + targetId + " got " + result);
            }
        };
    }
}
