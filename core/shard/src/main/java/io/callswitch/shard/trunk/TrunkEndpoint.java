package io.callswitch.shard.trunk;

import com.google.protobuf.ByteString;
import io.callswitch.calls.LegDirective;
import io.callswitch.calls.WireLeg;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Tenants;
import io.callswitch.protocol.Trunks;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ProgressRequest;
import io.callswitch.protocol.proto.Role;
import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.proto.SignalAck;
import io.callswitch.protocol.proto.TrunkMessage;
import io.callswitch.replication.LeaderView;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardSettings;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.routing.Attempt;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * What the owners of one shard loop know of the trunks' instances, and how they reach them. If only the link to this node is cut,
 * another switch node relays an instance's heartbeats and directives.
 */
public final class TrunkEndpoint {
    public static final Channel<TrunkMessage> CHANNEL = new Channel<>(Channel.Id.TRUNK, TrunkMessage.parser());

    /** The link's timeout, plus the time to find a relay. An instance that sends nothing for longer gets no directives. */
    public static final long REACHABILITY_TIMEOUT_MICROS = 3_500_000;

    /** A node asks others about each trunk or instance from which it has had no message, and searches all calls at its timeout. */
    public static final int MAX_UNKNOWN_TRUNK_COUNT = 32;

    /** A link's writability changes only after a cycle, in which owners could otherwise encode the directives of all legs. */
    private static final long MAX_DIRECTIVE_BYTES_PER_TICK = 4 << 20;

    /** How many nodes are asked at a time whether they reach an instance. */
    private static final int RELAY_CANDIDATE_COUNT = 8;

    private final Network network;
    private final LeaderView replication;
    private final ClusterView cluster;
    private final ShardSettings settings;
    private final TrunkStatistics.Recorder statistics;
    private final Scheduler scheduler;
    private final TrunkTable table;
    private final TrunkLinks links;
    private final DirectiveBatches batches;
    private final ProgressReports reports;
    private final CycleEndTask announceTask;

    private long tickCount;
    private long relayedDirectiveCount;

    public TrunkEndpoint(
            Environment environment,
            int loopIndex,
            LeaderView replication,
            ClusterView cluster,
            SignalRouter router,
            ShardSettings settings,
            TrunkStatistics statistics,
            Owners owners) {
        this.network = environment.network();
        this.replication = replication;
        this.cluster = cluster;
        this.settings = settings;
        this.statistics = statistics.createRecorder(environment.scheduler(), loopIndex);
        this.scheduler = environment.scheduler();
        this.table = new TrunkTable(cluster, owners, this.statistics);
        this.links = new TrunkLinks(environment, replication);
        this.batches = new DirectiveBatches(environment.scheduler(), settings.resendMicros());
        this.reports = new ProgressReports(environment, loopIndex, cluster, replication, links, owners);
        this.announceTask = new CycleEndTask(
                environment.scheduler(),
                () -> table.streamInstances()
                        .forEach(instance -> links.obtainMessage(instance, 0).setOwnership(owners.getOwnership())));
        var signals = new TrunkSignals(
                owners::handleAttempt, router, links, settings.limits().pendingRequestBytes());
        var receiver = new TrunkReceiver(
                environment, replication, cluster, table, links, signals, batches, reports, this.statistics, owners);
        network.registerReceiver(CHANNEL, receiver);
        network.addConnectionListener(receiver);
        environment
                .metrics()
                .registerCounter(
                        "trunk_relayed_directives",
                        "Directives sent through another node.",
                        () -> relayedDirectiveCount);
    }

    public TrunkStatistics.Recorder getStatistics() {
        return statistics;
    }

    /** Returns the instance for a new leg, or {@link InstanceKey#UNASSIGNED}. It prefers one of this node's site. */
    public long selectInstance(String trunkName) {
        Instance instance =
                table.obtainTrunk(trunkName).selectInstance(cluster.getSites().getLocalSite(), null);
        return instance == null ? InstanceKey.UNASSIGNED : instance.key.id();
    }

    /** Returns whether no process has applied, or will apply, a directive of a live leg of {@code key}. */
    public boolean needsAssignment(InstanceKey key) {
        return key.id() == InstanceKey.UNASSIGNED
                || (key.id() != InstanceKey.OLDEST && table.obtainInstance(key).isStopped());
    }

    /** Returns the process that has the legs of {@code key}, or {@code key} if none is known. */
    public InstanceKey resolveInstance(InstanceKey key) {
        Instance instance = key.id() == InstanceKey.OLDEST ? table.findInstance(key) : null;
        return instance == null ? key : instance.key;
    }

    /** Sends {@code directive} in a batch, and returns true, if the link to its instance is healthy. */
    public boolean trySendInBatch(LegDirective directive, DirectiveBatches.Sender sender) {
        Instance instance = table.findInstance(directive.instance());
        if (instance == null || !instance.isLinked() || instance.isStopped() || !links.isWritable(instance)) {
            return false;
        }
        TrunkMessage.Builder message = links.prepareMessage(instance, directive.encoded());
        batches.addDirective(message, instance, directive, sender);
        message.addDirectives(directive.encoded());
        return true;
    }

    /** Makes all owners repeat their directives once the unreachable instance returns. */
    public void requestReconciliation(InstanceKey key) {
        Instance instance = table.obtainInstance(key);
        instance.reconciled = false;
        table.restartTimeout(instance);
    }

    /** Returns whether {@link #sendDirective} has capacity in this tick. */
    public boolean canSendDirective(InstanceKey key) {
        Instance instance = table.obtainInstance(key);
        return instance.sentDirectiveBytes < MAX_DIRECTIVE_BYTES_PER_TICK
                && network.isWritable(
                        instance.relayNodeId != null && !instance.isLinked() ? instance.relayNodeId : instance.peerId);
    }

    /** Sends an encoded directive, which may be lost. */
    public void sendDirective(InstanceKey key, ByteString directive) {
        Instance instance = table.obtainInstance(key);
        instance.sentDirectiveBytes += directive.size();
        if (instance.relayNodeId != null && !instance.isLinked()) {
            relayedDirectiveCount++;
            links.relayMessage(
                    instance.relayNodeId,
                    instance.key,
                    TrunkMessage.newBuilder().addDirectives(directive));
        } else {
            links.sendOverLink(instance, directive);
        }
    }

    /** Tells an instance that it no longer has a leg. If that is lost, the reply to its next signal or probe does. */
    public void sendFence(InstanceKey key, SignalAck fence) {
        Instance instance = table.findInstance(key);
        if (instance != null) {
            links.obtainMessage(instance, fence.getSerializedSize()).addSignalAcks(fence);
        }
    }

    /** Asks the instance for a report, which {@link Owners#handleProgress} receives unless a message is lost. */
    public void requestProgress(InstanceKey key, ProgressRequest.Builder request) {
        reports.requestProgress(table.obtainInstance(key), request, /* repeated= */ false);
    }

    /**
     * Returns the error of a command that names {@code trunkName} in a call of {@code tenant}, or null. Another tenant's trunk is like an
     * unknown one. A node that may have missed the trunk's addition rejects nothing: it refuses the command, or runs it if there are no tenants.
     */
    public @Nullable Problem checkTrunkName(String tenant, String trunkName) {
        if (trunkName.isEmpty() || trunkName.equals(Trunks.MANUAL) || trunkName.equals(Trunks.SIMULATOR)) {
            return null;
        }
        if (Tenants.canAccess(Trunks.getTenant(trunkName, cluster.getTenantsByTrunk()), tenant)
                && (cluster.getTrunkNames().contains(trunkName) || mayBeAdded(trunkName))) {
            return null;
        }
        return cluster.hasCurrentSettings()
                ? new Problem(
                        ErrorCode.TRUNK_NOT_FOUND,
                        "Trunk \"" + trunkName
                                + "\" was never added and has never connected. 'callswitch trunks' lists the trunks.")
                : new Problem(
                        ErrorCode.UNAVAILABLE,
                        "The call's owner does not know trunk \"" + trunkName + "\", and may lack the newest ones.");
    }

    private boolean mayBeAdded(String trunkName) {
        if (!cluster.hasCurrentSettings() || !network.getFormats().canWriteFormat4()) {
            return !cluster.hasTenants();
        }
        Trunk trunk = table.findTrunk(trunkName);
        return trunk != null && trunk.getInstances().stream().anyMatch(Instance::isAlive);
    }

    /** Returns whether a command may name the trunk or instance {@code key}. An empty name selects the default trunk. */
    public boolean isAdmitted(InstanceKey key) {
        return (key.trunk().isEmpty() && key.id() == InstanceKey.OLDEST)
                || key.trunk().equals(Trunks.MANUAL)
                || table.findInstance(key.trunk().isEmpty() ? new InstanceKey(Trunks.SIMULATOR, key.id()) : key) != null
                || (key.id() == InstanceKey.OLDEST && cluster.getTrunkNames().contains(key.trunk()))
                || table.countUnknown() < MAX_UNKNOWN_TRUNK_COUNT;
    }

    public boolean isReachable(InstanceKey key) {
        return table.obtainInstance(key).isReachable();
    }

    /** Returns the cluster time after which no directive can have reached the instance. */
    public long getContactEndMicros(InstanceKey key) {
        return replication.getClusterTimeMicros() - table.obtainInstance(key).getMicrosSinceContact();
    }

    /** Returns the shortest recent round trip to an instance, or 0 if there is none. A longer one is that instance's own delay. */
    public long getMinRoundTripMicros() {
        return table.streamInstances()
                .filter(instance -> instance.linkInactiveMicros <= 2 * ProgressReports.POLL_INTERVAL_MICROS)
                .mapToLong(instance -> instance.roundTripMicros)
                .min()
                .orElse(0);
    }

    /** Returns the progress of {@code leg} while other legs hold that of its instance {@code key} back, and otherwise 0. */
    public long getPartialProgressMicros(InstanceKey key, WireLeg leg) {
        Instance instance = table.findInstance(key);
        return instance == null ? 0 : instance.partialProgress.getConfirmedThroughMicros(leg);
    }

    /** Returns the latest progress of each instance. */
    public List<TrunkProgress> listProgress() {
        return table.streamInstances()
                .map(instance -> instance.progress)
                .filter(Objects::nonNull)
                .toList();
    }

    /** Tells every instance, at the end of the cycle, which shards this node serves. */
    public void announceOwnership() {
        announceTask.requestRun();
    }

    /** Runs once a tick, before the owners send their queued directives. */
    public void renewDirectiveCapacity() {
        table.streamInstances().forEach(instance -> instance.sentDirectiveBytes = 0);
    }

    /** Runs once a tick. */
    public void checkTimeouts() {
        batches.checkTimeouts();
        table.checkTimeouts(settings.tickMicros(), scheduler.getMonotonicMicros());
        long elapsedMicros = ++tickCount * settings.tickMicros();
        if (elapsedMicros % ProgressReports.POLL_INTERVAL_MICROS < settings.tickMicros()) {
            table.streamInstances().forEach(reports::pollIfDue);
            statistics.recordInstances(table, cluster.getTrunkNames());
        }
        for (Trunk trunk : table.getTrunks()) {
            for (Instance instance : trunk.listWithPlaceholders()) {
                if (instance.unansweredMicros % settings.resendMicros() < settings.tickMicros()
                        && trunk.needsRelay(instance)) {
                    requestHeartbeat(instance);
                }
            }
        }
    }

    /** Asks the last relay, and the next few switch nodes. */
    private void requestHeartbeat(Instance instance) {
        List<String> nodeIds = cluster.getNodes().stream()
                .filter(node -> node.getRolesList().contains(Role.SWITCH))
                .map(ClusterNode::getId)
                .toList();
        int count = Math.min(RELAY_CANDIDATE_COUNT, nodeIds.size());
        long round = instance.unansweredMicros / settings.resendMicros();
        for (int index = 0; index < nodeIds.size(); index++) {
            // The candidates are spread over the list, since the nodes of a site are often neighbors in it.
            if ((index + round) % Math.ceilDiv(nodeIds.size(), count) == 0
                    || nodeIds.get(index).equals(instance.relayNodeId)) {
                links.relayMessage(
                        nodeIds.get(index),
                        instance.key,
                        TrunkMessage.newBuilder().setHeartbeatRequested(true));
            }
        }
    }

    /** The loop's shard owners. */
    public interface Owners {
        ShardOwnership getOwnership();

        /** Runs {@code attempt} if this node serves its shard, and redirects it otherwise. */
        void handleAttempt(Attempt attempt);

        void handleAck(InstanceKey sender, DirectiveAck ack);

        /** Resends every directive whose instance matches. */
        void reconcileLegs(Predicate<InstanceKey> filter);

        void handleProgress(InstanceKey sender, TrunkProgress progress, ProgressReport report);

        /** Returns the latest progress of {@code instance} in the shards' logs, or null. */
        @Nullable
        TrunkProgress findSavedProgress(InstanceKey instance);

        /** Ends the legs of {@code instance}, and returns whether that is done. A call that rings is ended only if {@code includesRinging}. */
        boolean endLegs(InstanceKey instance, boolean includesRinging);
    }
}
