package io.callswitch.assembly;

import io.callswitch.backup.BackupSource;
import io.callswitch.controller.Controller;
import io.callswitch.controller.health.OffsetLag;
import io.callswitch.delivery.Gateway;
import io.callswitch.feed.Feed;
import io.callswitch.feed.FeedReplica;
import io.callswitch.history.CallHistory;
import io.callswitch.network.RoutedNetwork;
import io.callswitch.protocol.ClusterSetting;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.RaftReplication;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import io.callswitch.shard.CallRequests;
import io.callswitch.shard.ShardHost;
import io.callswitch.shard.ShardSettings;
import io.callswitch.storage.Storage;
import io.callswitch.storage.WalStorage;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The deterministic core of one node, with any set of roles. It is created and used on its environment's scheduler. */
public final class Node {
    private static final long STOP_POLL_INTERVAL_MICROS = 20_000;

    private final Environment environment;
    private final NodeSettings settings;
    private final boolean firstStartOfCluster;
    private final Storage storage;
    private final Replication replication;
    private final Controller controller;
    private final CallRequests callRequests;
    private final @Nullable ShardHost shards;
    private final @Nullable FeedReplica feed;
    private final @Nullable Gateway gateway;
    private final @Nullable CallHistory history;

    /** Recovers the data directory and starts the node. {@code deliverySchedulers} run a gateway's fan-out. */
    public Node(
            Environment host,
            String clusterId,
            Collection<Role> roles,
            ClusterSettings settingSeeds,
            NodeSettings settings,
            List<Scheduler> deliverySchedulers) {
        var network = new RoutedNetwork(host, settings.replication().timing().tickMicros());
        environment = new Environment(host.nodeId(), host.scheduler(), network, host.disk(), host.metrics());
        this.settings = settings;
        storage = WalStorage.open(environment, settings.storage());
        DirectoryOwner.claimDirectory(storage, clusterId, host.nodeId());
        firstStartOfCluster = storage.getRecoveredPosition().bootCount() == Genesis.BOOT_COUNT;
        var diskBudget = new DiskBudget(environment);
        replication = new RaftReplication(environment, storage, settings.replication());
        controller = new Controller(environment, storage, replication, settings.controller(), settingSeeds);
        callRequests = new CallRequests(environment, replication, controller, settings.shard());
        shards = roles.contains(Role.SWITCH)
                ? new ShardHost(
                        environment,
                        replication,
                        controller,
                        callRequests,
                        diskBudget,
                        settings.shard().withRetention(getInitialLifetimes(settingSeeds)))
                : null;
        feed = roles.contains(Role.SEQUENCER) || roles.contains(Role.GATEWAY)
                ? new FeedReplica(
                        environment,
                        replication,
                        settings.feed(),
                        controller,
                        diskBudget,
                        /* servesSnapshots= */ roles.contains(Role.GATEWAY))
                : null;
        gateway = feed != null && roles.contains(Role.GATEWAY) ? createGateway(feed, deliverySchedulers) : null;
        history = feed != null && gateway != null
                ? new CallHistory(environment, feed, gateway.getQueries(), settings.feed())
                : null;
        if (feed != null) {
            controller.getRecovery().setFeedReporter(feed::reportPublishedEntries);
        }
        controller.start(new RoleActivity(environment.nodeId(), diskBudget, shards, feed, gateway));
        replication.start(this::createStateMachine);
    }

    /** Returns whether no process has used the data directory since {@link Genesis} wrote it. */
    public boolean isFirstStartOfCluster() {
        return firstStartOfCluster;
    }

    /** Returns whether the data directory holds no replica of any group. */
    public boolean isDiskEmpty() {
        return storage.getGroupIds().isEmpty();
    }

    public CallRequests getCallRequests() {
        return callRequests;
    }

    /** Returns null unless the node has the gateway role. */
    public @Nullable Gateway getGateway() {
        return gateway;
    }

    /** Returns null unless the node has the gateway role. */
    public @Nullable CallHistory getHistory() {
        return history;
    }

    /** The node must have the gateway role. */
    public BackupSource createBackupSource(String clusterId) {
        return new BackupSource(
                environment.scheduler(), Objects.requireNonNull(feed), controller, replication, clusterId);
    }

    /** Returns null unless the node has the sequencer or gateway role. */
    public @Nullable Feed getFeed() {
        return feed;
    }

    public Controller getController() {
        return controller;
    }

    public Replication getReplication() {
        return replication;
    }

    /** Returns whether the node has caught up and can serve each of its roles. */
    public boolean isReady() {
        // A shard refuses each UUIDv7 from before the end of its recovery, so clients must wait for that.
        return isReadyExceptForRecoveries()
                && (feed == null || feed.hasAllEvents())
                && (shards == null || !shards.hasRecoveringReplica());
    }

    /** Like {@link #isReady}, but true during the recovery of a shard, since the node's other shards serve meanwhile, and during the feed's backfill. */
    public boolean isReadyExceptForRecoveries() {
        return (controller.isReady() || (feed != null && !feed.hasAllEvents() && controller.isReadyExceptForFeed()))
                && (shards == null || controller.isOnline())
                && (feed == null || feed.isAvailable());
    }

    /** Hands off the node's leaderships and streams, and runs {@code callback} when that has finished or timed out. */
    public void prepareToStop(Runnable callback) {
        controller.startStopping();
        waitForHandoff(
                environment.scheduler().getMonotonicMicros()
                        + settings.controller().stopTimeoutMicros(),
                callback);
    }

    /** Entries and snapshots of release 0.1.0 name no lifetimes, so they apply with those in the node's own file. */
    private static ShardSettings.Retention getInitialLifetimes(ClusterSettings seeds) {
        return new ShardSettings.Retention(
                seeds.getValue(ClusterSetting.REQUEST_ID_LIFETIME),
                seeds.getValue(ClusterSetting.CREATION_ID_LIFETIME));
    }

    private Gateway createGateway(FeedReplica feedReplica, List<Scheduler> deliverySchedulers) {
        Gateway created = new Gateway(
                environment,
                feedReplica,
                deliverySchedulers,
                settings.delivery(),
                replication::estimateClusterTimeMicros,
                controller::hasTenants);
        controller.addChangeListener(() -> created.setDraining(controller.isDraining()));
        created.startBalancer(environment, controller, controller::isRefusingStreams);
        var deliveryLag = new OffsetLag();
        callRequests
                .getLoad()
                .getDownstream()
                .startReports(
                        created.getFeedLatency(),
                        () -> deliveryLag.measureLagMicros(
                                feedReplica.getEndOffset(),
                                created.getDeliveredOffset(),
                                environment.scheduler().getMonotonicMicros()));
        return created;
    }

    private void waitForHandoff(long deadlineMicros, Runnable callback) {
        Scheduler scheduler = environment.scheduler();
        boolean unfinished =
                controller.hasTransferableLeadership() || (gateway != null && gateway.getStreamCount() > 0);
        if (unfinished && scheduler.getMonotonicMicros() < deadlineMicros) {
            scheduler.schedule(STOP_POLL_INTERVAL_MICROS, () -> waitForHandoff(deadlineMicros, callback));
        } else {
            // One more interval lets the new owners answer the requests that this node forwarded.
            scheduler.schedule(STOP_POLL_INTERVAL_MICROS, callback);
        }
    }

    private StateMachine createStateMachine(ReplicatedLog log) {
        if (log.getGroupId() == Groups.CONTROLLER) {
            return controller.createStateMachine();
        }
        if (log.getGroupId() == Groups.FEED && feed != null) {
            return feed.createStateMachine(log);
        }
        if (Groups.isShard(log.getGroupId()) && shards != null) {
            return shards.createStateMachine(log);
        }
        throw new IllegalStateException("node %s is a member of group %d, which its configured roles exclude"
                .formatted(environment.nodeId(), log.getGroupId()));
    }
}
