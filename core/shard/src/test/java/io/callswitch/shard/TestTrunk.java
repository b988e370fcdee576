package io.callswitch.shard;

import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.Directive;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Messages;
import io.callswitch.runtime.Network;
import io.callswitch.shard.trunk.TrunkEndpoint;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/** A scripted trunk, which sends heartbeats and records what it receives. */
final class TestTrunk {
    static final String PEER_ID = Trunks.toPeerId(Trunks.SIMULATOR);

    final List<Directive> directives = new ArrayList<>();
    final List<SignalAck> signalAcks = new ArrayList<>();
    final Map<Integer, String> ownersByShard = new TreeMap<>();
    final Set<String> switchNodeIds = new TreeSet<>();
    boolean acknowledging = true;
    boolean knowsLegs = true;
    boolean reporting;
    private final Network network;

    TestTrunk(Environment environment) {
        network = environment.network();
        network.registerReceiver(TrunkEndpoint.CHANNEL, this::handleMessage);
        var heartbeat = TrunkMessage.newBuilder()
                .setHeartbeat(TrunkHeartbeat.newBuilder()
                        .setInstanceId(environment.scheduler().getRandom().nextLong()))
                .build();
        environment
                .scheduler()
                .scheduleRepeating(
                        TestCluster.SECOND,
                        () -> TestCluster.SWITCH_IDS.forEach(id -> network.send(id, TrunkEndpoint.CHANNEL, heartbeat)));
    }

    void sendSignal(String nodeId, Signal signal) {
        network.send(
                nodeId,
                TrunkEndpoint.CHANNEL,
                TrunkMessage.newBuilder().addSignals(signal).build());
    }

    private void handleMessage(String nodeId, TrunkMessage message) {
        signalAcks.addAll(message.getSignalAcksList());
        for (ProgressRequest request : reporting ? message.getProgressRequestsList() : List.<ProgressRequest>of()) {
            network.send(
                    nodeId,
                    TrunkEndpoint.CHANNEL,
                    TrunkMessage.newBuilder()
                            .addProgressReports(ProgressReport.newBuilder()
                                    .setRequest(request)
                                    .setUptimeMicros(60 * TestCluster.SECOND))
                            .build());
        }
        List<Directive> received = message.getDirectivesList().stream()
                .map(encoded -> Messages.parseMessage(Directive.parser(), encoded))
                .toList();
        directives.addAll(received);
        message.getOwnership().getShardsList().forEach(shard -> ownersByShard.put(shard, nodeId));
        message.getSwitchNodesList().forEach(node -> switchNodeIds.add(node.getId()));
        if (acknowledging && knowsLegs && message.getDirectiveBatch() != 0) {
            network.send(
                    nodeId,
                    TrunkEndpoint.CHANNEL,
                    TrunkMessage.newBuilder()
                            .addDirectiveBatchAcks(message.getDirectiveBatch())
                            .build());
        }
        for (Directive directive :
                acknowledging && !message.getDirectiveAcksOptional() ? received : List.<Directive>of()) {
            var ack = DirectiveAck.newBuilder()
                    .setCallId(directive.getCallId())
                    .setLegId(directive.getLegId())
                    .setVersion(directive.getVersion())
                    .setLegUnknown(!knowsLegs);
            network.send(
                    nodeId,
                    TrunkEndpoint.CHANNEL,
                    TrunkMessage.newBuilder().addDirectiveAcks(ack).build());
        }
    }
}
