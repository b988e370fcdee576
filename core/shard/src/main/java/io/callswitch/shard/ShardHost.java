package io.callswitch.shard;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.proto.DirectiveAck;
import io.callswitch.protocol.proto.ProgressReport;
import io.callswitch.protocol.proto.ShardOwnership;
import io.callswitch.protocol.wire.WireWriter;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.owner.ActionClock;
import io.callswitch.shard.owner.OwnerCounters;
import io.callswitch.shard.owner.ShardOwner;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.owner.ShardStages;
import io.callswitch.shard.owner.SwitchContext;
import io.callswitch.shard.owner.budget.NodeBudget;
import io.callswitch.shard.owner.join.JoinChannel;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.proto.TrunkProgress;
import io.callswitch.shard.publication.FeedChannel;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.LocalShards;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.state.ShardState;
import io.callswitch.shard.trunk.TrunkEndpoint;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/** The switch role of one node: creates its shards' state machines, and dispatches messages and ticks to their owners. */
public final class ShardHost implements StateMachine.Factory {
    private static final int INITIAL_BUFFER_BYTES = 2048;

    private final SwitchContext node;
    private final Int2ObjectMap<ShardReplica> replicas = new Int2ObjectLinkedOpenHashMap<>();
    private final Int2ObjectMap<ShardOwner> owners = new Int2ObjectLinkedOpenHashMap<>();
    private boolean serving;

    public ShardHost(
            Environment environment,
            Replication replication,
            ClusterView cluster,
            CallRequests requests,
            DiskBudget diskBudget,
            ShardSettings settings) {
        Scheduler scheduler = environment.scheduler();

        var actionClock = new ActionClock(scheduler, replication);
        node = new SwitchContext(
                environment.nodeId(),
                scheduler,
                replication,
                cluster,
                environment.network().getFormats(),
                settings,
                new OwnerCounters(environment, replication),
                new WireWriter(INITIAL_BUFFER_BYTES),
                new WireWriter(INITIAL_BUFFER_BYTES),
                new ShardStages(scheduler, actionClock),
                actionClock,
                new JoinChannel(
                        environment,
                        replication,
                        (senderId, message) ->
                                runOnOwner(message.shard(), owner -> owner.handleJoinMessage(senderId, message))),
                new TrunkEndpoint(
                        environment, replication, cluster, requests.getRouter(), settings, new TrunkDispatcher()),
                new FeedChannel(
                        environment,
                        replication,
                        progress -> runOnOwner(progress.getShard(), owner -> owner.handleProgress(progress)),
                        request -> runOnOwner(request.getShard(), owner -> owner.handleReconciliation(request))),
                new NodeBudget(environment, cluster, settings.limits(), diskBudget));
        requests.setLocalShards(new AttemptDispatcher());
        cluster.addChangeListener(this::updateServing);
        replication.addLeaderListener(groupId -> owners.values().forEach(owner -> owner.handleLeaderChange(groupId)));
        scheduler.scheduleRepeating(settings.tickMicros(), this::checkTimeouts);
        registerGauges(environment.metrics());
    }

    @Override
    public StateMachine createStateMachine(ReplicatedLog log) {
        var replica = new ShardReplica(node, log, new ReplicaListener());
        replicas.put(log.getGroupId(), replica);
        return replica;
    }

    /** Returns the number of active calls in the shards that this node leads. */
    public int getOwnedCallCount() {
        return owners.values().stream().mapToInt(ShardOwner::getCallCount).sum();
    }

    /** Returns the number of led shards that do not serve until they are reconciled with the feed. */
    public int getRecoveringShardCount() {
        return (int) owners.values().stream().filter(ShardOwner::isRecovering).count();
    }

    /** Returns whether any replica's shard has yet to finish a recovery. */
    public boolean hasRecoveringReplica() {
        return replicas.values().stream().anyMatch(ShardReplica::isRecovering);
    }

    /** Returns the delay that all trunks observe at this node. */
    public long getTrunkDelayMicros() {
        return node.trunks().getMinRoundTripMicros();
    }

    public int getOwnedShardCount() {
        return owners.size();
    }

    private void registerGauges(Metrics metrics) {
        metrics.registerGauge(
                "owned_calls", "Active calls in the shards that this node leads.", this::getOwnedCallCount);
        metrics.registerGauge("owned_shards", "Shards that this node leads.", this::getOwnedShardCount);
        metrics.registerGauge(
                "offline_calls",
                "Active calls in this node's replicas while it is cut off from the majority.",
                () -> node.cluster().isOnline()
                        ? 0
                        : sumReplicas(state -> state.getCalls().getActiveCalls().size()));
        metrics.registerGauge(
                "shard_backlog_bytes",
                "Events in this node's replicas that the feed is not known to have.",
                () -> sumReplicas(state -> state.getBacklog().getSizeBytes()));
        metrics.registerGauge(
                "shard_outcome_bytes",
                "Stored command outcomes in this node's replicas.",
                () -> sumReplicas(state -> state.getCalls().getOutcomeBytes()));
        metrics.registerGauge(
                "shard_creation_ids",
                "Stored creation ids in this node's replicas.",
                () -> sumReplicas(state -> state.getCreations().getEntryCount()));
        metrics.registerGauge(
                "shard_locked_calls",
                "Calls in this node's replicas that wait for a join's decision.",
                () -> sumReplicas(state -> state.getLocks().size()));
    }

    private double sumReplicas(ToLongFunction<ShardState> getValue) {
        return (double) replicas.values().stream()
                .map(ShardReplica::getState)
                .mapToLong(getValue)
                .sum();
    }

    private void dispatchAttempt(Attempt attempt) {
        ShardOwner owner = owners.get(attempt.getRequest().getShard());
        if (owner == null || !node.isServing() || owner.isRecovering()) {
            attempt.sendRedirect();
        } else if (attempt.getRequest().isProbe()) {
            attempt.sendReply(Reply.SERVING);
        } else {
            owner.handleAttempt(attempt);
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
        node.budget().updateStatus(replicas.values(), node.joins());
        long nowMicros = node.scheduler().getMonotonicMicros();
        node.trunks().renewDirectiveCapacity();
        owners.values().forEach(owner -> owner.checkTimeouts(nowMicros));
        node.trunks().checkTimeouts();
        replicas.values().forEach(replica -> replica.checkTimeout(nowMicros));
        node.stages().requestFollowerApply();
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
        }

        @Override
        public void onReplicaRemoved(int shard) {
            replicas.remove(shard);
        }
    }

    private final class AttemptDispatcher implements LocalShards {
        @Override
        public void handleAttempt(Attempt attempt) {
            dispatchAttempt(attempt);
        }

        @Override
        public @Nullable CallRead readReplica(String targetId) {
            ShardReplica replica = replicas.get(CallIds.parseShard(targetId));
            return replica == null ? null : replica.readCall(targetId);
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
        public void handleAck(String trunk, DirectiveAck ack) {
            runOnOwner(
                    CallIds.parseShard(ack.getCallId()),
                    owner -> owner.getTrunkLegs().handleAck(trunk, ack));
        }

        @Override
        public void reconcileLegs(String trunk) {
            owners.values().forEach(owner -> owner.getTrunkLegs().reconcileLegs(trunk::equals));
        }

        @Override
        public void handleProgress(TrunkProgress progress, ProgressReport report) {
            if (report.getRequest().getCallId().isEmpty()) {
                owners.values().forEach(owner -> owner.handleTrunkProgress(progress, report));
            } else {
                // An overloaded node asks about thousands of calls a second, and each report concerns one shard.
                runOnOwner(report.getRequest().getShard(), owner -> owner.handleTrunkProgress(progress, report));
            }
        }

        @Override
        public boolean endLegs(String trunk, boolean includesRinging) {
            boolean complete = true;
            for (ShardOwner owner : owners.values()) {
                complete &= owner.getTrunkLegs().endLegsOfTrunk(trunk, includesRinging);
            }
            return complete;
        }
    }
}
