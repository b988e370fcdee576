package io.callswitch.shard.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.proto.Signal;
import io.callswitch.protocol.proto.TrunkHeartbeat;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.legacy.LegacyReports;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.Outbox;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * One shard loop's view of its node's connections to trunks: takes their signals, carries directives, and detects a trunk's absence. If
 * only the link to this node is cut, another switch node relays the trunk's heartbeats and directives.
 */
public final class TrunkEndpoint {
    public static final Channel<TrunkMessage> CHANNEL = new Channel<>(Channel.Id.TRUNK, TrunkMessage.parser());

    /** The link's timeout, plus the time to find a relay. A trunk that sends nothing for longer gets no directives. */
    public static final long REACHABILITY_TIMEOUT_MICROS = 3_500_000;

    /** A node asks every other about each trunk from which it has had no message, and searches all calls at its timeout. */
    public static final int MAX_UNKNOWN_TRUNK_COUNT = 32;

    private static final long PROGRESS_INTERVAL_MICROS = 200_000;

    /** The receiver of a relayed heartbeat counts it as new, so a node whose own link has missed three reports relays none. */
    private static final long MAX_RELAYED_AGE_MICROS = 3 * PROGRESS_INTERVAL_MICROS;

    /** A link's writability changes only after a cycle, in which owners could otherwise encode the directives of all legs. */
    private static final long MAX_DIRECTIVE_BYTES_PER_TICK = 4 << 20;

    /** A ringing phone may have been answered during a partition, so its call waits for this many trunk timeouts. */
    private static final int UNANSWERED_TIMEOUT_COUNT = 3;

    private final String nodeId;
    private final Scheduler scheduler;
    private final Network network;
    private final LeaderView replication;
    private final ClusterView cluster;
    private final TrunkSignals signals;
    private final DirectiveBatches batches;
    private final ShardSettings settings;

    private final Owners owners;
    private final Outbox<TrunkMessage.Builder> outbox;
    private final TrunkLinks links;
    private final CycleEndTask announceTask;

    /** The trunks that have sent a message or have had a directive, until they time out. */
    private final Map<String, Trunk> trunks = new LinkedHashMap<>();

    /** The time online since this node could last reach a trunk that is not in {@link #trunks}. */
    private long untrackedInactiveMicros;

    private long progressRequestAgeMicros;
    private long timeoutCount;
    private long reconciliationCount;
    private long relayedDirectiveCount;

    public TrunkEndpoint(
            Environment environment,
            LeaderView replication,
            ClusterView cluster,
            SignalRouter router,
            ShardSettings settings,
            Owners owners) {
        this.nodeId = environment.nodeId();
        this.scheduler = environment.scheduler();
        this.replication = replication;
        this.network = environment.network();
        this.cluster = cluster;
        this.settings = settings;

        this.owners = owners;
        this.batches = new DirectiveBatches(scheduler, settings.resendMicros());
        this.outbox = new Outbox<>(
                environment.scheduler(),
                TrunkMessage::newBuilder,
                (peerId, message) -> network.send(peerId, CHANNEL, message.build()));
        this.links = new TrunkLinks(environment, replication, outbox);
        this.signals = new TrunkSignals(
                owners::handleAttempt, router, outbox, settings.limits().pendingRequestBytes());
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
                .registerCounter(
                        "trunk_relayed_directives",
                        "Directives sent through another node.",
                        () -> relayedDirectiveCount);
    }

    public long getTimeoutCount() {
        return timeoutCount;
    }

    public long getReconciliationCount() {
        return reconciliationCount;
    }

    /** Sends {@code directive} in a batch, and returns true, if the link to its trunk is healthy. */
    public boolean trySendInBatch(LegDirective directive, DirectiveBatches.Sender sender) {
        Trunk trunk = trunks.get(directive.trunk());
        if (trunk == null || !trunk.isLinked() || !network.isWritable(trunk.peerId)) {
            return false;
        }
        TrunkMessage.Builder message = links.prepareMessage(trunk, directive.encoded());
        batches.addDirective(message, directive, sender);
        message.addDirectives(directive.encoded());
        return true;
    }

    /** Makes all owners repeat their directives once the unreachable trunk returns. */
    public void requestReconciliation(String trunkName) {
        getTrunk(trunkName).heartbeat = null;
    }

    /** Returns whether {@link #sendDirective} has capacity in this tick. */
    public boolean canSendDirective(String trunkName) {
        Trunk trunk = getTrunk(trunkName);
        return trunk.sentDirectiveBytes < MAX_DIRECTIVE_BYTES_PER_TICK
                && network.isWritable(
                        trunk.relayNodeId != null && !trunk.isLinked() ? trunk.relayNodeId : trunk.peerId);
    }

    /** Sends an encoded directive, which may be lost. */
    public void sendDirective(String trunkName, ByteString directive) {
        Trunk trunk = getTrunk(trunkName);
        trunk.sentDirectiveBytes += directive.size();
        if (trunk.relayNodeId != null && !trunk.isLinked()) {
            relayedDirectiveCount++;
            links.relayMessage(
                    trunk.relayNodeId, trunk, TrunkMessage.newBuilder().addDirectives(directive));
        } else {
            links.sendOverLink(trunk, directive);
        }
    }

    /** Asks the trunk for a report, which {@link Owners#handleProgress} receives unless a message is lost. */
    public void requestProgress(String trunkName, ProgressRequest.Builder builder) {
        Trunk trunk = getTrunk(trunkName);
        long timeMicros = replication.getClusterTimeMicros();
        ProgressRequest request = builder.setNodeId(nodeId)
                .setTimeMicros(timeMicros)
                .setClockOffsetMicros(timeMicros - scheduler.getMonotonicMicros())
                .build();
        if (trunk.isInboundLinked()) {
            links.sendOverLink(trunk, request);
        }
        if (!trunk.isLinked() && trunk.isReachable()) {
            links.relayMessage(
                    trunk.relayNodeId, trunk, TrunkMessage.newBuilder().addProgressRequests(request));
        }
    }

    /** Starts to track the trunk that a command names, unless too many tracked trunks have never sent a message. */
    public void admitTrunk(String trunkName) {
        if (!isAdmitted(trunkName)
                && trunks.values().stream()
                                .filter(trunk -> !trunk.hasSentMessage())
                                .count()
                        < MAX_UNKNOWN_TRUNK_COUNT) {
            getTrunk(trunkName);
        }
    }

    /** Returns whether a command may name the trunk. An empty name selects the default one. */
    public boolean isAdmitted(String trunkName) {
        return trunkName.isEmpty() || trunkName.equals(Trunks.MANUAL) || trunks.containsKey(trunkName);
    }

    public boolean isReachable(String trunkName) {
        return getTrunk(trunkName).isReachable();
    }

    /** Returns the cluster time after which no directive can have reached the trunk. */
    public long getContactEndMicros(String trunkName) {
        return replication.getClusterTimeMicros() - getTrunk(trunkName).getMicrosSinceContact();
    }

    /** Returns the shortest recent round trip to a trunk, or 0 if there is none. A longer one is that trunk's own delay. */
    public long getMinRoundTripMicros() {
        return trunks.values().stream()
                .filter(trunk -> trunk.linkInactiveMicros <= 2 * PROGRESS_INTERVAL_MICROS)
                .mapToLong(trunk -> trunk.roundTripMicros)
                .min()
                .orElse(0);
    }

    /** Returns the progress of {@code leg} while other legs hold that of its trunk back, and otherwise 0. */
    public long getPartialProgressMicros(WireLeg leg) {
        Trunk trunk = trunks.get(leg.getTrunk());
        return trunk == null ? 0 : trunk.partialProgress.getConfirmedThroughMicros(leg);
    }

    /** Returns the latest progress of each trunk. */
    public List<TrunkProgress> listProgress() {
        return trunks.values().stream()
                .map(trunk -> trunk.progress)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Tells every trunk, at the end of the cycle, which shards this node serves. */
    public void announceOwnership() {
        announceTask.requestRun();
    }

    /** Runs once a tick, before the owners send their queued directives. */
    public void renewDirectiveCapacity() {
        trunks.values().forEach(trunk -> trunk.sentDirectiveBytes = 0);
    }

    /** Runs once a tick. Inactivity is counted in ticks while online, so that this node's own pause or isolation ends no leg. */
    public void checkTimeouts() {
        batches.checkTimeouts();
        untrackedInactiveMicros = cluster.isOnline() ? untrackedInactiveMicros + settings.tickMicros() : 0;
        progressRequestAgeMicros = (progressRequestAgeMicros + settings.tickMicros()) % PROGRESS_INTERVAL_MICROS;
        for (Trunk trunk : List.copyOf(trunks.values())) {
            if (progressRequestAgeMicros < settings.tickMicros()) {
                requestProgress(trunk.name, ProgressRequest.newBuilder());
            }
            if (cluster.isOnline()) {
                trunk.inactiveMicros += settings.tickMicros();
                endLegsIfTimedOut(trunk);
            } else {
                trunk.resetInactivity();
            }
            trunk.linkInactiveMicros += settings.tickMicros();
            trunk.unansweredMicros += settings.tickMicros();
            if (!trunk.isLinked() && trunk.unansweredMicros % settings.resendMicros() < settings.tickMicros()) {
                requestHeartbeat(trunk);
            }
        }
    }

    private void endLegsIfTimedOut(Trunk trunk) {
        int nextCount = trunk.timeoutCount + 1;
        boolean last = nextCount == UNANSWERED_TIMEOUT_COUNT;
        if (trunk.inactiveMicros <= nextCount * cluster.getSettings().getValue(ClusterSetting.TRUNK_TIMEOUT)
                || !owners.endLegs(trunk.name, last)) {
            return;
        }
        trunk.timeoutCount = nextCount;
        timeoutCount += nextCount == 1 ? 1 : 0;
        if (last) {
            trunks.remove(trunk.name);
            untrackedInactiveMicros = Math.clamp(trunk.getMicrosSinceContact(), 0, untrackedInactiveMicros);
        }
    }

    private void requestHeartbeat(Trunk trunk) {
        for (ClusterNode node : cluster.getNodes()) {
            if (node.getRolesList().contains(Role.SWITCH)) {
                links.relayMessage(
                        node.getId(), trunk, TrunkMessage.newBuilder().setHeartbeatRequested(true));
            }
        }
    }

    private void handleRelayedMessage(String senderId, TrunkMessage message) {
        Trunk trunk = trunks.get(message.getRelayedTrunk());
        if (trunk == null) {
            return;
        }
        message.getDirectivesList().forEach(directive -> links.sendOverLink(trunk, directive));
        message.getProgressRequestsList().forEach(request -> links.sendOverLink(trunk, request));
        message.getProgressReportsList().forEach(report -> handleReport(trunk, report));
        message.getDirectiveAcksList().forEach(ack -> owners.handleAck(trunk.name, ack));
        if (message.getHeartbeatRequested()
                && trunk.isLinked()
                && trunk.linkInactiveMicros <= MAX_RELAYED_AGE_MICROS
                && trunk.heartbeat != null) {
            links.relayMessage(senderId, trunk, TrunkMessage.newBuilder().setHeartbeat(trunk.heartbeat));
        }
        if (message.hasHeartbeat() && !trunk.isLinked()) {
            trunk.recordMessage(message.getHeartbeat().getInstanceId(), scheduler.getMonotonicMicros());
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
        trunk.recordMessage(message.getHeartbeat().getInstanceId(), scheduler.getMonotonicMicros());
        trunk.recordDirectMessage(message.getProgressReportsCount() > 0);
        message.getProgressReportsList().forEach(report -> handleReport(trunk, report));
        for (Signal signal : message.getSignalsList()) {
            signals.handleSignal(trunk.name, trunk.peerId, signal);
        }
        for (int index = 0; index < message.getDirectiveBatchAcksCount(); index++) {
            batches.handleAck(trunk.name, message.getDirectiveBatchAcks(index));
        }
        for (DirectiveAck ack : message.getDirectiveAcksList()) {
            String ownerId = CallIds.isCallId(ack.getCallId())
                    ? replication.getLeaderId(CallIds.parseShard(ack.getCallId()))
                    : null;
            if (nodeId.equals(ownerId)) {
                owners.handleAck(trunk.name, ack);
            } else {
                links.relayMessage(ownerId, trunk, TrunkMessage.newBuilder().addDirectiveAcks(ack));
            }
        }
        if (message.hasHeartbeat()) {
            handleHeartbeat(trunk, message.getHeartbeat());
        }
    }

    private void handleReport(Trunk trunk, ProgressReport received) {
        ProgressReport report = LegacyReports.upgradeReport(received);
        ProgressRequest request = report.getRequest();
        if (!request.getNodeId().equals(nodeId)) {
            links.relayMessage(
                    request.getNodeId(), trunk, TrunkMessage.newBuilder().addProgressReports(report));
            return;
        }
        trunk.roundTripMicros = replication.getClusterTimeMicros() - request.getTimeMicros();
        owners.handleProgress(
                trunk.recordProgress(report, replication.getClusterTimeMicros(), scheduler.getMonotonicMicros()),
                report);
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
                    .forEach(outbox.obtainBuilder(trunk.peerId, 0)::addSwitchNodes);
        }
        sendOwnership(trunk);
    }

    private void sendOwnership(Trunk trunk) {
        outbox.obtainBuilder(trunk.peerId, 0).setOwnership(owners.getOwnership());
    }

    private Trunk getTrunk(String name) {
        Trunk tracked = trunks.get(name);
        return tracked != null ? tracked : trunks.computeIfAbsent(name, _ -> new Trunk(name, untrackedInactiveMicros));
    }

    /** The node's shard owners. */
    public interface Owners {
        ShardOwnership getOwnership();

        /** Runs {@code attempt} if this node serves its shard, and redirects it otherwise. */
        void handleAttempt(Attempt attempt);

        void handleAck(String trunk, DirectiveAck ack);

        /** Resends every directive of {@code trunk}. */
        void reconcileLegs(String trunk);

        void handleProgress(TrunkProgress progress, ProgressReport report);

        /** Ends the legs of {@code trunk}, and returns whether that is done. A call that rings is ended only if {@code includesRinging}. */
        boolean endLegs(String trunk, boolean includesRinging);
    }
}
