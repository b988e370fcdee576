package io.callswitch.shard;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.InstanceKey;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.proto.ShardProgress;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.admission.LoopAdmission;
import io.callswitch.shard.admission.NodeLoad;
import io.callswitch.shard.loop.ClusterMirror;
import io.callswitch.shard.loop.ShardLog;
import io.callswitch.shard.owner.ActionClock;
import io.callswitch.shard.owner.OwnerCounters;
import io.callswitch.shard.owner.ShardOwner;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.owner.ShardStages;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.NodeBudget;
import io.callswitch.shard.owner.join.JoinChannel;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.publication.FeedChannel;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.OriginFences;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.tenant.LoopLeases;
import io.callswitch.shard.trunk.SignalRouter;
import io.callswitch.shard.trunk.TrunkEndpoint;
import io.callswitch.shard.trunk.TrunkStatistics;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The shards of one loop: creates their state machines, and dispatches messages and ticks to their owners. It runs on that loop. */
final class ShardLoop {
    private static final int INITIAL_BUFFER_BYTES = 2048;

    private final SwitchContext node;
    private final LoopAdmission admission;
    private final LoopLeases leases;
    private final Int2ObjectMap<ShardReplica> replicas = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<ShardOwner> owners = new Int2ObjectLinkedOpenHashMap<>();
    private final OriginFences fences = new OriginFences();
    private boolean serving;

    private final int loopIndex;
    private volatile Figures figures = new Figures(0, 0, 0, 0, 0, 0, 0);

    /** What the core thread may read of the loop, as of its last tick or change of owners. */
    record Figures(
            long ownedCallCount,
            long offlineCallCount,
            long backlogBytes,
            long outcomeBytes,
            long creationIdCount,
            long lockedCallCount,
            long trunkDelayMicros) {}

    ShardLoop(
            int loopIndex,
            Environment environment,
            ClusterMirror cluster,
            SignalRouter router,
            NodeBudget budget,
            NodeLoad load,
            LatencyHistogram commitLatency,
            TrunkStatistics trunkStatistics,
            ShardSettings settings) {
        this.loopIndex = loopIndex;
        Scheduler scheduler = environment.scheduler();

        leases = new LoopLeases(load.getLeases(), cluster);
        admission = new LoopAdmission(scheduler, load, leases, settings, new AdmittedShards());
        var actionClock = new ActionClock(scheduler, cluster);
        node = new SwitchContext(
                environment.nodeId(),
                scheduler,
                cluster,
                cluster,
                environment.network().getFormats(),
                settings,
                new OwnerCounters(environment, cluster, commitLatency, admission, leases),
                new WireWriter(INITIAL_BUFFER_BYTES),
                new WireWriter(INITIAL_BUFFER_BYTES),
                new ShardStages(scheduler, actionClock),
                actionClock,
                new JoinChannel(
                        environment,
                        cluster,
                        (senderId, message) ->
                                runOnOwner(message.shard(), owner -> owner.handleJoinMessage(senderId, message))),
                new TrunkEndpoint(
                        environment,
                        loopIndex,
                        cluster,
                        cluster,
                        router,
                        settings,
                        trunkStatistics,
                        new TrunkDispatcher()),
                new FeedChannel(
                        environment,
                        cluster,
                        this::dispatchProgress,
                        request -> runOnOwner(request.getShard(), owner -> owner.handleReconciliation(request))),
                budget,
                leases);

        cluster.addChangeListener(this::updateServing);
        cluster.addLeaderListener(groupId -> owners.values().forEach(owner -> owner.handleLeaderChange(groupId)));
        scheduler.scheduleRepeating(settings.tickMicros(), this::checkTimeouts);
    }

    StateMachine createStateMachine(ShardLog log) {
        var replica = new ShardReplica(node, log, new ReplicaListener());
        replicas.put(log.getGroupId(), replica);
        return replica;
    }

    /** Any thread may call this. */
    Figures getFigures() {
        return figures;
    }

    @Nullable
    ShardReplica findReplica(int shard) {
        return replicas.get(shard);
    }

    private void updateFigures() {
        figures = new Figures(
                owners.values().stream().mapToLong(ShardOwner::getCallCount).sum(),
                node.cluster().isOnline()
                        ? 0
                        : sumReplicas(state -> state.getCalls().getActiveCalls().size()),
                sumReplicas(state -> state.getBacklog().getSizeBytes()),
                sumReplicas(state -> state.getCalls().getOutcomeBytes()),
                sumReplicas(state -> state.getCreations().getEntryCount()),
                sumReplicas(state -> state.getLocks().size()),
                node.trunks().getMinRoundTripMicros());
    }

    private Map<Integer, Map<String, Integer>> countCallsByShard() {
        Map<Integer, Map<String, Integer>> counts = new LinkedHashMap<>();
        if (node.isServing()) {
            owners.forEach((shard, owner) -> counts.put(shard, owner.countCallsByTenant()));
        }
        return counts;
    }

    private long sumReplicas(ToLongFunction<ShardState> getValue) {
        long sum = 0;
        for (ShardReplica replica : replicas.values()) {
            sum += getValue.applyAsLong(replica.getState());
        }
        return sum;
    }

    void dispatchRoutedAttempt(String originId, Attempt attempt) {
        ShardRequest request = attempt.getRequest();
        if (fences.hasFence(originId, request.getShard()) && !request.isProbe()) {
            attempt.sendRedirect();
        } else {
            dispatchAttempt(attempt);
        }
    }

    /** See {@link OriginFences}. */
    void addFence(String originId, int shard) {
        if (fences.addFence(originId, shard)) {
            admission.redirectActions(shard);
        }
    }

    void removeFence(String originId, int shard) {
        fences.removeFence(originId, shard);
    }

    private void dispatchAttempt(Attempt attempt) {
        if (owners.containsKey(attempt.getRequest().getShard())) {
            admission.submitAttempt(attempt);
        } else {
            attempt.sendRedirect();
        }
    }

    private void dispatchProgress(ShardProgress progress) {
        ShardReplica replica = replicas.get(progress.getShard());
        if (replica != null) {
            replica.handleProgress(progress);
        }
    }

    private void runOnOwner(int shard, Consumer<ShardOwner> action) {
        ShardOwner owner = owners.get(shard);
        if (owner != null) {
            action.accept(owner);
        }
    }

    private void updateServing() {
        if (serving == node.isServing()) {
            return;
        }
        serving = node.isServing();
        if (serving) {
            node.trunks().announceOwnership();
        } else {
            owners.values().forEach(ShardOwner::redirectWaitingRequests);
        }
    }

    private void checkTimeouts() {
        updateServing();
        node.budget().updateStatus(loopIndex, node.cluster(), replicas.values(), node.joins());
        long nowMicros = node.scheduler().getMonotonicMicros();
        admission.updateLimits(nowMicros);
        if (leases.hasTenants()) {
            leases.setCallCounts(countCallsByShard());
        }
        node.trunks().renewDirectiveCapacity();
        owners.values().forEach(owner -> owner.checkTimeouts(nowMicros));
        node.trunks().checkTimeouts();
        replicas.values().forEach(replica -> replica.checkTimeout(nowMicros));
        node.stages().requestFollowerApply();
        updateFigures();
    }

    private final class AdmittedShards implements LoopAdmission.Shards {
        @Override
        public void runAttempt(Attempt attempt) {
            ShardOwner owner = owners.get(attempt.getRequest().getShard());
            if (owner == null || !node.isServing() || owner.isRecovering()) {
                attempt.sendRedirect();
            } else if (attempt.getRequest().isProbe()) {
                attempt.sendReply(Reply.SERVING);
            } else {
                owner.handleAttempt(attempt);
            }
        }

        /** Request ids spread new calls evenly over the shards. */
        @Override
        public double getMaxCallRate() {
            return (double) node.cluster().getSettings().getValue(ClusterSetting.MAX_NEW_CALLS_PER_SECOND)
                    * Math.max(1, owners.size())
                    / Math.max(1, node.cluster().getShardCount());
        }

        @Override
        public boolean isRepeatedCreation(ShardRequest request) {
            ShardOwner owner = owners.get(request.getShard());
            return owner != null && owner.isRepeatedCreation(request);
        }

        @Override
        public int estimateTargetBytes(ShardRequest request) {
            ShardOwner owner = owners.get(request.getShard());
            return owner == null ? 0 : owner.estimateTargetBytes(request);
        }
    }

    private final class ReplicaListener implements ShardReplica.Listener {
        @Override
        public void onOwnerChanged(int shard, @Nullable ShardOwner owner) {
            if (owner == null) {
                owners.remove(shard);
            } else {
                owners.put(shard, owner);
                node.trunks().announceOwnership();
            }
            admission.setShardCount(owners.size());
            updateFigures();
        }

        @Override
        public void onReplicaRemoved(int shard) {
            replicas.remove(shard);
        }
    }

    private final class TrunkDispatcher implements TrunkEndpoint.Owners {
        @Override
        public ShardOwnership getOwnership() {
            var ownership = ShardOwnership.newBuilder();
            if (node.isServing()) {
                owners.forEach((shard, owner) -> ownership.addShards(shard).addEpochs(owner.getEpoch()));
            }
            return ownership.build();
        }

        @Override
        public void handleAttempt(Attempt attempt) {
            dispatchAttempt(attempt);
        }

        @Override
        public void handleAck(InstanceKey sender, DirectiveAck ack) {
            runOnOwner(
                    CallIds.parseShard(ack.getCallId()),
                    owner -> owner.getTrunkLegs().handleAck(sender, ack));
        }

        @Override
        public void reconcileLegs(Predicate<InstanceKey> filter) {
            owners.values().forEach(owner -> owner.getTrunkLegs().reconcileLegs(filter));
        }

        @Override
        public void handleProgress(InstanceKey sender, TrunkProgress progress, ProgressReport report) {
            if (report.getRequest().getCallId().isEmpty()) {
                owners.values().forEach(owner -> owner.handleTrunkProgress(sender, progress, report));
            } else {
                // An overloaded node asks about thousands of calls a second, and each report concerns one shard.
                runOnOwner(
                        report.getRequest().getShard(), owner -> owner.handleTrunkProgress(sender, progress, report));
            }
        }

        @Override
        public @Nullable TrunkProgress findSavedProgress(InstanceKey instance) {
            return replicas.values().stream()
                    .flatMap(replica -> replica.getState().getTrunkProgress().streamRecords(instance))
                    .max(Comparator.comparingLong(TrunkProgress::getConfirmedThroughMicros))
                    .orElse(null);
        }

        @Override
        public boolean endLegs(InstanceKey instance, boolean includesRinging) {
            boolean complete = true;
            for (ShardOwner owner : owners.values()) {
                complete &= owner.getTrunkLegs().endLegsOfInstance(instance, includesRinging);
            }
            return complete;
        }
    }
}
