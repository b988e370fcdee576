package io.callswitch.shard;

import io.callswitch.protocol.CallIds;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.proto.TrunkReport;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.ShardLoop.Figures;
import io.callswitch.shard.admission.NodeLoad;
import io.callswitch.shard.loop.ClusterMirror;
import io.callswitch.shard.loop.LoopLink;
import io.callswitch.shard.loop.LoopMetrics;
import io.callswitch.shard.loop.LoopNetworks;
import io.callswitch.shard.loop.ShardProxy;
import io.callswitch.shard.owner.ShardReplica;
import io.callswitch.shard.owner.budget.NodeBudget;
import io.callswitch.shard.proto.CallRead;
import io.callswitch.shard.routing.Attempt;
import io.callswitch.shard.routing.LocalShards;
import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import io.callswitch.shard.trunk.SignalRouter;
import io.callswitch.shard.trunk.TrunkEndpoint;
import io.callswitch.shard.trunk.TrunkMessageSplitter;
import io.callswitch.shard.trunk.TrunkStatistics;
import it.unimi.dsi.fastutil.ints.Int2ObjectLinkedOpenHashMap;
import it.unimi.dsi.fastutil.ints.Int2ObjectMap;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * The switch role of one node, on its core thread. The shards' logs are replicated there, and their state machines run on
 * {@link ShardLoop}s. No stored or sent data depends on the number of loops. See journal/decisions/shard-loops.md.
 */
public final class ShardHost implements StateMachine.Factory {
    /** 2^32 over the golden ratio. */
    private static final int SHARD_HASH_MULTIPLIER = 0x9E3779B9;

    private final Replication replication;
    private final DiskBudget diskBudget;
    private final NodeLoad load;
    private final long tickMicros;
    private final LoopNetworks networks;
    private final TrunkStatistics trunkStatistics;
    private final List<Loop> loops = new ArrayList<>();
    private final Int2ObjectMap<ShardProxy> proxies = new Int2ObjectLinkedOpenHashMap<>();

    /** Only the tasks that are posted to {@code link} may use the mutable state of {@code shards}. */
    private record Loop(LoopLink link, ClusterMirror cluster, ShardLoop shards) {}

    public ShardHost(
            Environment environment,
            Replication replication,
            ClusterView cluster,
            CallRequests requests,
            DiskBudget diskBudget,
            ShardSettings settings) {
        this.replication = replication;
        this.diskBudget = diskBudget;
        this.load = requests.getLoad();
        this.tickMicros = settings.tickMicros();
        this.networks = new LoopNetworks(environment);
        this.trunkStatistics = new TrunkStatistics(environment);
        List<Scheduler> schedulers = environment.scheduler().createChildLoops("shards");
        networks.registerSplitter(
                TrunkEndpoint.CHANNEL,
                new TrunkMessageSplitter(environment.nodeId(), schedulers.size(), this::selectLoopIndex));
        var metrics = new LoopMetrics(environment.metrics());
        var budget = new NodeBudget(environment, schedulers.size(), settings.limits(), diskBudget);
        var commitLatency = new LatencyHistogram();
        for (Scheduler scheduler : schedulers) {
            var link = new LoopLink(environment.scheduler(), scheduler);
            var mirror = new ClusterMirror(
                    link, replication, cluster, environment.network().getFormats());
            var loopEnvironment = new Environment(
                    environment.nodeId(),
                    scheduler,
                    networks.addLoop(link, mirror.getFormats()),
                    environment.disk(),
                    metrics);
            SignalRouter router = (request, callback) -> link.postToCore(() ->
                    requests.getRouter().submitRequest(/* applicationKey= */ 0, request, link.callOnLoop(callback)));
            loops.add(new Loop(
                    link,
                    mirror,
                    new ShardLoop(
                            loops.size(),
                            loopEnvironment,
                            mirror,
                            router,
                            budget,
                            load,
                            commitLatency,
                            trunkStatistics,
                            settings)));
        }
        requests.setLocalShards(new AttemptDispatcher());
        environment.scheduler().scheduleRepeating(settings.tickMicros(), this::postChanges);
        environment
                .metrics()
                .registerHistogram(
                        "shard_commit_latency_seconds",
                        "Time from an event's creation until its owner has committed its entry.",
                        commitLatency);
        registerMetrics(environment.metrics());
    }

    @Override
    public StateMachine createStateMachine(ReplicatedLog log) {
        int shard = log.getGroupId();
        Loop loop = selectLoop(shard);
        var proxy = new ShardProxy(
                loop.link(),
                log,
                replication.getRecovery(),
                diskBudget,
                loop.shards()::createStateMachine,
                () -> proxies.remove(shard));
        proxies.put(shard, proxy);
        return proxy;
    }

    /** Returns the number of active calls in the shards that this node leads. */
    public long getOwnedCallCount() {
        return sumFigures(Figures::ownedCallCount);
    }

    public List<TrunkReport> listTrunks() {
        return trunkStatistics.listReports();
    }

    /** Returns the number of led shards that do not serve until they are reconciled with the feed. */
    public int getRecoveringShardCount() {
        return (int) proxies.values().stream()
                .filter(proxy -> proxy.isLeader() && proxy.isRecovering())
                .count();
    }

    /** Returns whether any replica's shard has yet to finish a recovery. */
    public boolean hasRecoveringReplica() {
        return proxies.values().stream().anyMatch(ShardProxy::isRecovering);
    }

    /** Returns the delay that all trunks observe at this node's slowest loop, or for how long a loop has not answered. */
    public long getDelayMicros() {
        return loops.stream()
                .mapToLong(loop -> Math.max(
                        loop.shards().getFigures().trunkDelayMicros(),
                        loop.link().getDelayTicks() * tickMicros))
                .max()
                .orElseThrow();
    }

    /** Only a simulation, which has one real thread, may use the result. */
    @Nullable
    ShardReplica findReplica(int shard) {
        return selectLoop(shard).shards().findReplica(shard);
    }

    /** A node leads shards at a fixed stride, and this hash spreads those evenly too. */
    private int selectLoopIndex(int shard) {
        return (int) ((Integer.toUnsignedLong(shard * SHARD_HASH_MULTIPLIER) * loops.size()) >>> Integer.SIZE);
    }

    private Loop selectLoop(int shard) {
        return loops.get(selectLoopIndex(shard));
    }

    private void postChanges() {
        networks.updatePeers();
        load.takeSample();
        load.getLeases().updateLeases();
        for (Loop loop : loops) {
            loop.link().checkDelay();
            loop.cluster().postChanges();
        }
        proxies.values().forEach(ShardProxy::postStatus);
    }

    private void registerMetrics(Metrics metrics) {
        metrics.registerGauge(
                "owned_calls", "Active calls in the shards that this node leads.", this::getOwnedCallCount);
        metrics.registerGauge(
                "owned_shards",
                "Shards that this node leads.",
                () -> proxies.values().stream()
                        .filter(ShardProxy::isLeader)
                        .toList()
                        .size());
        metrics.registerGauge(
                "offline_calls",
                "Active calls in this node's replicas while it is cut off from the majority.",
                () -> sumFigures(Figures::offlineCallCount));
        metrics.registerGauge(
                "shard_backlog_bytes",
                "Events in this node's replicas that the feed is not known to have.",
                () -> sumFigures(Figures::backlogBytes));
        metrics.registerGauge(
                "shard_outcome_bytes",
                "Stored command outcomes in this node's replicas.",
                () -> sumFigures(Figures::outcomeBytes));
        metrics.registerGauge(
                "shard_creation_ids",
                "Stored creation ids in this node's replicas.",
                () -> sumFigures(Figures::creationIdCount));
        metrics.registerGauge(
                "shard_locked_calls",
                "Calls in this node's replicas that wait for a join's decision.",
                () -> sumFigures(Figures::lockedCallCount));
    }

    private long sumFigures(ToLongFunction<Figures> getValue) {
        return loops.stream()
                .map(loop -> loop.shards().getFigures())
                .mapToLong(getValue)
                .sum();
    }

    private final class AttemptDispatcher implements LocalShards {
        @Override
        public void handleAttempt(String originId, Attempt attempt) {
            Loop loop = selectLoop(attempt.getRequest().getShard());
            loop.link().postToLoop(new PostedAttempt(loop, originId, attempt));
        }

        @Override
        public void readReplica(String targetId, Consumer<@Nullable CallRead> callback) {
            int shard = CallIds.parseShard(targetId);
            Loop loop = selectLoop(shard);
            loop.link().postToLoop(() -> {
                ShardReplica replica = loop.shards().findReplica(shard);
                CallRead read = replica == null ? null : replica.readCall(targetId);
                loop.link().postToCore(() -> callback.accept(read));
            });
        }
    }

    /** Runs {@code attempt} on {@code loop}, and returns its reply to the core thread. */
    private record PostedAttempt(Loop loop, String originId, Attempt attempt) implements Attempt, Runnable {
        @Override
        public void run() {
            loop.shards().dispatchRoutedAttempt(originId, this);
        }

        @Override
        public ShardRequest getRequest() {
            return attempt.getRequest();
        }

        @Override
        public void sendReply(Reply reply) {
            loop.link().postToCore(() -> attempt.sendReply(reply));
            if (reply instanceof Reply.Serving) {
                loop.shards().removeFence(originId, getRequest().getShard());
            } else if (reply instanceof Reply.Interrupted) {
                loop.shards().addFence(originId, getRequest().getShard());
            }
        }

        @Override
        public void sendBackpressure() {
            loop.link().postToCore(attempt::sendBackpressure);
        }

        @Override
        public void sendRedirect() {
            loop.link().postToCore(attempt::sendRedirect);
            loop.shards().addFence(originId, getRequest().getShard());
        }
    }
}
