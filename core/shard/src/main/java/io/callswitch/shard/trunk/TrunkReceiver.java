package io.callswitch.shard.trunk;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.InstanceStatus;
import io.callswitch.protocol.proto.PhoneHandoff;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import java.util.List;

/** Handles the messages of instances, and those that other switch nodes relay when only this node's link is cut. */
record TrunkReceiver(
        Environment environment,
        LeaderView replication,
        ClusterView cluster,
        TrunkTable table,
        TrunkLinks links,
        TrunkSignals signals,
        DirectiveBatches batches,
        ProgressReports reports,
        TrunkStatistics.Recorder statistics,
        TrunkEndpoint.Owners owners)
        implements Network.Receiver<TrunkMessage>, Network.ConnectionListener {
    /** The receiver of a relayed heartbeat counts it as new, so a node whose own link has missed two reports relays none. */
    private static final long MAX_RELAYED_AGE_MICROS = 600_000;

    @Override
    public void onConnected(String peerId) {
        Instance instance = table.findByConnection(peerId);
        if (instance != null) {
            instance.recordConnection();
        }
    }

    @Override
    public void onDisconnected(String peerId) {
        Instance instance = table.findByConnection(peerId);
        if (instance != null && !table.hasStalled(getNowMicros())) {
            instance.recordDisconnection(getNowMicros());
        }
    }

    @Override
    public void onMessage(String senderId, TrunkMessage message) {
        if (!Trunks.isTrunk(senderId)) {
            handleRelayedMessage(senderId, message);
            return;
        }
        Instance instance = table.findByConnection(senderId);
        long senderInstanceId = findInstanceId(message);
        if (instance == null || (senderInstanceId != 0 && senderInstanceId != instance.key.id())) {
            var key = new InstanceKey(Trunks.toTrunkName(senderId), senderInstanceId);
            if (key.isPlaceholder() || !table.hasCapacityFor(key)) {
                return;
            }
            instance = table.obtainInstance(key);
            table.assignConnection(instance, senderId, getNowMicros());
        }
        handleDirectMessage(table.obtainTrunk(instance.key.trunk()), instance, message);
    }

    /** Release 0.3.0 names an instance only in heartbeats and reports. */
    private static long findInstanceId(TrunkMessage message) {
        if (message.hasHeartbeat()) {
            return message.getHeartbeat().getInstanceId();
        }
        return message.getInstanceId() == 0 && message.getProgressReportsCount() > 0
                ? message.getProgressReports(0).getInstanceId()
                : message.getInstanceId();
    }

    private void handleDirectMessage(Trunk trunk, Instance instance, TrunkMessage message) {
        trunk.recordMessage(instance, getNowMicros());
        instance.recordDirectMessage(getNowMicros());
        if (message.hasHeartbeat()) {
            // The bound precedes the directives that the heartbeat causes.
            links.obtainMessage(instance, 0)
                    .setMaxStartMicros(replication.getClusterTimeMicros()
                            - message.getStatus().getUptimeMicros());
            handleHeartbeat(trunk, instance, message.getStatus());
            answerHeartbeat(trunk, instance);
        }
        message.getProgressReportsList()
                .forEach(report -> reports.handleReport(trunk, instance, report, /* direct= */ true));
        statistics.recordSignals(trunk.name, message.getSignalsCount());
        for (Signal signal : message.getSignalsList()) {
            signals.handleSignal(instance, signal);
        }
        for (int index = 0; index < message.getDirectiveBatchAcksCount(); index++) {
            batches.handleAck(instance, message.getDirectiveBatchAcks(index));
        }
        for (DirectiveAck ack : message.getDirectiveAcksList()) {
            String ownerId = CallIds.isCallId(ack.getCallId())
                    ? replication.getLeaderId(CallIds.parseShard(ack.getCallId()))
                    : null;
            if (environment.nodeId().equals(ownerId)) {
                owners.handleAck(instance.key, ack);
            } else {
                links.relayMessage(
                        ownerId, instance.key, TrunkMessage.newBuilder().addDirectiveAcks(ack));
            }
        }
        for (PhoneHandoff handoff : message.getHandoffsList()) {
            Instance successor = trunk.selectInstance(cluster.getSites().getLocalSite(), instance);
            if (successor != null && links.isWritable(successor)) {
                links.obtainMessage(successor, handoff.getSerializedSize()).addHandoffs(handoff);
            }
        }
    }

    private void handleRelayedMessage(String senderId, TrunkMessage message) {
        var key = new InstanceKey(message.getRelayedTrunk(), findInstanceId(message));
        Trunk trunk = table.findTrunk(key.trunk());
        Instance instance = table.findInstance(key);
        if (message.getHeartbeatRequested()) {
            relayHeartbeats(senderId, key);
        } else if (trunk != null && message.hasHeartbeat()) {
            handleRelayedHeartbeat(senderId, trunk, key, message);
        } else if (trunk != null && instance != null) {
            message.getDirectivesList().forEach(directive -> links.sendOverLink(instance, directive));
            message.getProgressRequestsList().forEach(request -> links.sendOverLink(instance, request));
            message.getProgressReportsList()
                    .forEach(report -> reports.handleReport(trunk, instance, report, /* direct= */ false));
            message.getDirectiveAcksList().forEach(ack -> owners.handleAck(instance.key, ack));
        }
    }

    /** A request for {@link InstanceKey#UNASSIGNED} asks for any instance that takes new legs. */
    private void relayHeartbeats(String receiverId, InstanceKey key) {
        Trunk trunk = table.findTrunk(key.trunk());
        Instance instance = trunk != null && key.id() == InstanceKey.UNASSIGNED
                ? trunk.selectInstance(cluster.getSites().getSite(receiverId), null)
                : table.findInstance(key);
        InstanceStatus lastStatus = key.isPlaceholder() ? null : table.findLastStatus(key);
        if (lastStatus != null) {
            links.relayMessage(receiverId, key, createHeartbeat(key, lastStatus).setInstanceExited(true));
        } else if (instance != null
                && instance.hasSentHeartbeat()
                && instance.isLinked()
                && instance.linkInactiveMicros <= MAX_RELAYED_AGE_MICROS) {
            links.relayMessage(receiverId, instance.key, createHeartbeat(instance.key, instance.getStatus()));
        }
    }

    private static TrunkMessage.Builder createHeartbeat(InstanceKey key, InstanceStatus status) {
        return TrunkMessage.newBuilder()
                .setHeartbeat(TrunkHeartbeat.newBuilder().setInstanceId(key.id()))
                .setStatus(status);
    }

    private void handleRelayedHeartbeat(String senderId, Trunk trunk, InstanceKey key, TrunkMessage message) {
        if (message.getInstanceExited()) {
            Instance instance = trunk.findInstance(key.id());
            if (instance != null && !instance.isLinked()) {
                boolean wasStopped = instance.isStopped();
                instance.recordEarlierExit(message.getStatus());
                if (instance.isStopped() && !wasStopped) {
                    owners.reconcileLegs(key::equals);
                }
            }
        } else if (table.hasCapacityFor(key)) {
            Instance instance = table.obtainInstance(key);
            if (!instance.isLinked()) {
                trunk.recordMessage(instance, getNowMicros());
                instance.relayNodeId = senderId;
                handleHeartbeat(trunk, instance, message.getStatus());
            }
        }
    }

    /** Repeats the directives that may have been dropped, and those of the legs that now need or can get another instance. */
    private void handleHeartbeat(Trunk trunk, Instance instance, InstanceStatus status) {
        boolean wasStopped = instance.isStopped();
        instance.recordStatus(status, getNowMicros());
        boolean becameOldest = trunk.updateOldest(instance);
        trunk.recordMessage(instance, getNowMicros());
        if (!instance.reconciled || becameOldest || instance.isStopped() != wasStopped) {
            instance.reconciled = true;
            instance.announcedNodes = List.of();
            reports.pollInstance(instance);
            owners.reconcileLegs(
                    key -> key.trunk().equals(trunk.name) && instance.equals(trunk.findInstance(key.id())));
        }
        if (instance.acceptsLegs() && !trunk.unassignedPlaceholder.reconciled) {
            trunk.unassignedPlaceholder.reconciled = true;
            owners.reconcileLegs(trunk.unassignedPlaceholder.key::equals);
        }
    }

    private void answerHeartbeat(Trunk trunk, Instance instance) {
        TrunkMessage.Builder answer = links.obtainMessage(instance, 0).setOwnership(owners.getOwnership());
        List<ClusterNode> nodes = cluster.getNodes();
        if (!nodes.equals(instance.announcedNodes)) {
            instance.announcedNodes = List.copyOf(nodes);
            nodes.stream()
                    .filter(node -> node.getRolesList().contains(Role.SWITCH))
                    .forEach(answer::addSwitchNodes);
        }
        answer.setAcceptsHandoffs(environment.network().getFormats().canWriteFormat4()
                && trunk.getInstances().stream()
                        .anyMatch(other -> !other.equals(instance) && other.acceptsLegs() && other.isLinked()));
    }

    private long getNowMicros() {
        return environment.scheduler().getMonotonicMicros();
    }
}
