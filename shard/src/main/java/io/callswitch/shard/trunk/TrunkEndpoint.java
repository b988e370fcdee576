package io.callswitch.shard.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.Replication;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Outbox;
import io.callswitch.shard.routing.RequestRouter;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One switch node's connections to trunks: takes their signals, carries directives, and detects a trunk's absence. If
 * only the link to this node is cut, another switch node relays the trunk's heartbeats and directives.
 */
public final class TrunkEndpoint {
    public static final Channel<TrunkMessage> CHANNEL = new Channel<>(Channel.Id.TRUNK, TrunkMessage.parser());

    /** Two and a half heartbeat intervals. */
    private static final long LINK_TIMEOUT_MICROS = 2_500_000;

    private final String nodeId;
    private final Network network;
    private final Replication replication;
    private final ClusterView cluster;
    private final TrunkSignals signals;
    private final ShardSettings settings;
    private final Owners owners;
    private final Outbox<TrunkMessage.Builder> outbox;
    private final CycleEndTask announceTask;

    /** The trunks that have been heard from or have had a directive, until they time out. */
    private final Map<String, Trunk> trunks = new LinkedHashMap<>();

    private long timeoutCount;
    private long reconciliationCount;
    private long relayedDirectiveCount;

    public TrunkEndpoint(
            Environment environment,
            Replication replication,
            ClusterView cluster,
            RequestRouter router,
            ShardSettings settings,
            Owners owners) {
        this.nodeId = environment.nodeId();
        this.replication = replication;
        this.network = environment.network();
        this.cluster = cluster;

        this.settings = settings;
        this.owners = owners;
        this.outbox = new Outbox<>(
                environment.scheduler(),
                TrunkMessage::newBuilder,
                (peerId, message) -> network.send(peerId, CHANNEL, message.build()));
        this.signals = new TrunkSignals(
                environment.scheduler(),
                owners::handleAttempt,
                router,
                outbox,
                settings.limits().pendingRequestBytes());
        this.announceTask =
                new CycleEndTask(environment.scheduler(), () -> trunks.values().forEach(this::sendOwnership));
        network.registerReceiver(CHANNEL, this::handleMessage);
        network.addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onConnected(String peerId) {
                if (Trunks.isTrunk(peerId)) {
                    getTrunk(Trunks.toTrunkName(peerId)).heartbeat = null;
                }
            }
        });
        environment
                .metrics()
                .registerCounter("trunk_timeouts", "Trunks that stayed silent past their timeout.", () -> timeoutCount);
        environment
                .metrics()
                .registerCounter(
                        "trunk_reconciliations", "Connections and restarts of trunks.", () -> reconciliationCount);
        environment
                .metrics()
                .registerCounter(
                        "trunk_relayed_directives",
                        "Directives sent through another node.",
                        () -> relayedDirectiveCount);
    }

    /** Sends an encoded directive, or drops it if its trunk cannot take it now. */
    public void sendDirective(String trunkName, ByteString directive) {
        Trunk trunk = getTrunk(trunkName);
        if (trunk.relayNodeId != null && !trunk.isLinked()) {
            relayedDirectiveCount++;
            relayMessage(trunk.relayNodeId, trunk, TrunkMessage.newBuilder().addDirectives(directive));
        } else {
            sendOverLink(trunk, directive);
        }
    }

    private void sendOverLink(Trunk trunk, ByteString directive) {
        if (network.isWritable(trunk.peerId)) {
            outbox.getBuilder(trunk.peerId, directive.size()).addDirectives(directive);
        }
    }

    /** Tells every trunk, at the end of the cycle, which shards this node serves. */
    public void announceOwnership() {
        announceTask.requestRun();
    }

    /** Runs once a tick. Silence is counted in ticks while online, so that this node's own pause or isolation ends no leg. */
    public void checkTimeouts() {
        for (Trunk trunk : List.copyOf(trunks.values())) {
            trunk.silentMicros = cluster.isOnline() ? trunk.silentMicros + settings.tickMicros() : 0;
            if (trunk.silentMicros > settings.trunkTimeoutMicros() && owners.endLegs(trunk.name)) {
                timeoutCount++;
                trunks.remove(trunk.name);
            }
            trunk.linkSilentMicros += settings.tickMicros();
            if (!trunk.isLinked() && trunk.linkSilentMicros % settings.resendMicros() < settings.tickMicros()) {
                requestHeartbeat(trunk);
            }
        }
    }

    private void requestHeartbeat(Trunk trunk) {
        for (ClusterNode node : cluster.getNodes()) {
            if (node.getRolesList().contains(Role.SWITCH)) {
                relayMessage(node.getId(), trunk, TrunkMessage.newBuilder().setHeartbeatRequested(true));
            }
        }
    }

    private void relayMessage(@Nullable String receiverId, Trunk trunk, TrunkMessage.Builder message) {
        if (receiverId != null && !receiverId.equals(nodeId) && network.isWritable(receiverId)) {
            network.send(
                    receiverId, CHANNEL, message.setRelayedTrunk(trunk.name).build());
        }
    }

    private void handleRelayedMessage(String senderId, TrunkMessage message) {
        Trunk trunk = trunks.get(message.getRelayedTrunk());
        if (trunk == null) {
            return;
        }
        message.getDirectivesList().forEach(directive -> sendOverLink(trunk, directive));
        message.getDirectiveAcksList().forEach(ack -> owners.handleAck(trunk.name, ack));
        if (message.getHeartbeatRequested() && trunk.isLinked() && trunk.heartbeat != null) {
            relayMessage(senderId, trunk, TrunkMessage.newBuilder().setHeartbeat(trunk.heartbeat));
        }
        if (message.hasHeartbeat() && !trunk.isLinked()) {
            trunk.silentMicros = 0;
            trunk.relayNodeId = senderId;
            reconcileIfRestarted(trunk, message.getHeartbeat());
        }
    }

    private void handleMessage(String senderId, TrunkMessage message) {
        if (!Trunks.isTrunk(senderId)) {
            handleRelayedMessage(senderId, message);
            return;
        }
        Trunk trunk = getTrunk(Trunks.toTrunkName(senderId));
        trunk.silentMicros = 0;
        trunk.linkSilentMicros = 0;
        for (Signal signal : message.getSignalsList()) {
            signals.handleSignal(trunk.name, trunk.peerId, signal);
        }
        for (DirectiveAck ack : message.getDirectiveAcksList()) {
            String ownerId = CallIds.isCallId(ack.getCallId())
                    ? replication.getLeaderId(CallIds.parseShard(ack.getCallId()))
                    : null;
            if (nodeId.equals(ownerId)) {
                owners.handleAck(trunk.name, ack);
            } else {
                relayMessage(ownerId, trunk, TrunkMessage.newBuilder().addDirectiveAcks(ack));
            }
        }
        if (message.hasHeartbeat()) {
            handleHeartbeat(trunk, message.getHeartbeat());
        }
    }

    private void reconcileIfRestarted(Trunk trunk, TrunkHeartbeat heartbeat) {
        if (!heartbeat.equals(trunk.heartbeat)) {
            reconciliationCount++;
            trunk.heartbeat = heartbeat;
            trunk.announcedNodes = List.of();
            owners.reconcileLegs(trunk.name);
        }
    }

    private void handleHeartbeat(Trunk trunk, TrunkHeartbeat heartbeat) {
        reconcileIfRestarted(trunk, heartbeat);
        List<ClusterNode> nodes = cluster.getNodes();
        if (!nodes.equals(trunk.announcedNodes)) {
            trunk.announcedNodes = List.copyOf(nodes);
            nodes.stream()
                    .filter(node -> node.getRolesList().contains(Role.SWITCH))
                    .forEach(outbox.getBuilder(trunk.peerId, 0)::addSwitchNodes);
        }
        sendOwnership(trunk);
    }

    private void sendOwnership(Trunk trunk) {
        outbox.getBuilder(trunk.peerId, 0).setOwnership(owners.getOwnership());
    }

    private Trunk getTrunk(String name) {
        return trunks.computeIfAbsent(name, Trunk::new);
    }

    /** The node's shard owners. */
    public interface Owners {
        ShardOwnership getOwnership();

        /** Runs {@code attempt} if this node serves its shard, and redirects it otherwise. */
        void handleAttempt(Attempt attempt);

        void handleAck(String trunk, DirectiveAck ack);

        /** Resends every directive of {@code trunk}. */
        void reconcileLegs(String trunk);

        /** Ends the legs of {@code trunk}, and returns whether none is left. */
        boolean endLegs(String trunk);
    }

    private static final class Trunk {
        final String name;
        final String peerId;

        /** The time since the last message from the trunk, direct or relayed. */
        long silentMicros;

        /** The time since the last direct message. */
        long linkSilentMicros = LINK_TIMEOUT_MICROS;

        /** The last node that relayed a heartbeat. */
        @Nullable
        String relayNodeId;

        List<ClusterNode> announcedNodes = List.of();

        /** The last heartbeat on the current connection. */
        @Nullable
        TrunkHeartbeat heartbeat;

        Trunk(String name) {
            this.name = name;
            this.peerId = Trunks.toPeerId(name);
        }

        boolean isLinked() {
            return linkSilentMicros < LINK_TIMEOUT_MICROS;
        }
    }
}
