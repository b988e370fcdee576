package io.callswitch.server;

import static java.util.concurrent.TimeUnit.MICROSECONDS;

import io.callswitch.assembly.Node;
import io.callswitch.controller.Controller;
import io.callswitch.controller.proto.GenesisPlan;
import io.callswitch.delivery.Gateway;
import io.callswitch.protocol.Health;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.LatencyHistogram;
import io.callswitch.runtime.Metrics;
import io.callswitch.server.admin.BootstrapRoutes;
import io.callswitch.server.admin.ClusterRoutes;
import io.callswitch.server.admin.RecoveryRoutes;
import io.callswitch.server.admin.SettingsRoutes;
import io.callswitch.server.admin.TenantRoutes;
import io.callswitch.server.admin.TicketRoutes;
import io.callswitch.server.admin.TokenRestrictions;
import io.callswitch.server.admin.TokenRoutes;
import io.callswitch.server.auth.AccessControl;
import io.callswitch.server.auth.ApplicationQuotas;
import io.callswitch.server.auth.TenantSelector;
import io.callswitch.server.auth.Tickets;
import io.callswitch.server.auth.TokenAuthenticator;
import io.callswitch.server.commands.CommandRoutes;
import io.callswitch.server.commands.ShardRoutes;
import io.callswitch.server.config.NodeConfig;
import io.callswitch.server.config.NodeRole;
import io.callswitch.server.documents.ApiDocumentRoutes;
import io.callswitch.server.documents.ConsoleRoutes;
import io.callswitch.server.gateway.BackupRoutes;
import io.callswitch.server.gateway.GatewayRoutes;
import io.callswitch.server.gateway.JournalRoutes;
import io.callswitch.server.http.HttpServer;
import io.callswitch.server.http.Router;
import io.callswitch.server.monitoring.HealthRoutes;
import io.callswitch.server.monitoring.MetricsRoute;
import io.callswitch.server.monitoring.PrometheusMetrics;
import io.callswitch.transport.EventLoopScheduler;
import io.callswitch.transport.affinity.ThreadPinning;
import io.callswitch.transport.disk.FileDisk;
import io.callswitch.transport.peer.NetworkSettings;
import io.callswitch.transport.peer.PeerNetwork;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.temporal.ChronoUnit;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.locks.LockSupport;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Runs a {@link Node} on real threads, sockets and files, and serves its API. */
final class NodeServer implements AutoCloseable {
    private static final Logger LOGGER = LoggerFactory.getLogger(NodeServer.class);

    /** Added to the node's own handoff timeout, in case the core thread is blocked. */
    private static final long HANDOFF_MARGIN_MICROS = 1_000_000;

    private static final int WARM_COMMAND_COUNT = 1_000;
    /** Covers the first connections and one interval of the peers' announcements. */
    private static final Duration WARM_PEER_TIMEOUT = Duration.ofSeconds(2);

    private static final Duration WARM_PEER_POLL_INTERVAL = Duration.ofMillis(50);
    /** How long a restarted cluster works off the actions that waited for it. */
    private static final Duration BACKLOG_DURATION = Duration.ofSeconds(5);

    private final NodeConfig config;
    private final NodeCredentials credentials;
    private final int maxConnections;
    private final EventLoopScheduler core;
    private final List<EventLoopScheduler> deliverySchedulers = new ArrayList<>();
    private final PrometheusMetrics metrics = new PrometheusMetrics("callswitch_");
    private final LatencyHistogram commandLatency = new LatencyHistogram();
    private final FileDisk disk;
    private final PeerNetwork network;
    private final Environment environment;
    private final Node node;
    private final BootstrapRoutes bootstrapRoutes;
    private volatile boolean warm;
    private volatile boolean closing;

    /** Recovers the data directory. */
    NodeServer(NodeConfig config, List<Path> configFiles, Consumer<Throwable> onFatalError) {
        Consumer<Throwable> fatalErrorHandler = error -> {
            // A scheduler's last cycle can still submit tasks to its closed workers.
            if (!(closing && error instanceof RejectedExecutionException)) {
                onFatalError.accept(error);
            }
        };
        this.config = config;
        credentials = new NodeCredentials(config, configFiles);
        maxConnections = DescriptorBudget.readProcessLimit()
                .limitConnections(config.http().maxConnections());
        if (maxConnections < config.http().maxConnections()) {
            LOGGER.warn("The file descriptor limit lowers http.max_connections to {}", maxConnections);
        }
        disk = FileDisk.open(config.dataDir());
        NodeConfig.Threads threads = config.threads();

        core = EventLoopScheduler.startWithRounds("core", threads.toRoundIntervals(), fatalErrorHandler);
        core.setChildLoopCount(threads.shardLoopCount());
        if (config.roles().contains(NodeRole.GATEWAY)) {
            for (int number = 1; number <= threads.deliveryCount(); number++) {
                deliverySchedulers.add(core.startUpstreamThread("delivery-" + number));
            }
        }
        NodeConfig.Cluster cluster = config.cluster();
        network = new PeerNetwork(
                core,
                credentials.getPeerCredentials(),
                NetworkSettings.createDefault(),
                config.peer().dialAddresses());
        environment = new Environment(config.nodeId(), core, network, disk, metrics);
        node = core.callAndWait(() -> {
            network.registerMetrics(metrics);
            credentials.registerMetrics(metrics);
            // Seeds come first, so that the addresses in the node's stored state replace them.
            cluster.seeds().forEach((nodeId, address) -> network.addPeer(nodeId, address.toString()));
            var roles = NodeRole.toRoles(config.roles());
            return new Node(
                    environment,
                    cluster.id(),
                    roles,
                    config.getSettingSeeds(),
                    config.internal(),
                    List.copyOf(deliverySchedulers));
        });
        bootstrapRoutes = new BootstrapRoutes(core, node::isDiskEmpty, credentials::getClusterSecrets);
    }

    /** Completes if an operator forms a new cluster. The caller must then close this server, and write that plan to its disk. */
    CompletableFuture<GenesisPlan> getAcceptedGenesisPlan() {
        return bootstrapRoutes.getAcceptedPlan();
    }

    /** Opens both listeners and starts the warm-up, which readiness waits for, as it does for {@code heapPrepared}. */
    void startServing(CompletableFuture<Void> heapPrepared) {
        setWarm(false);

        network.listen(config.peer().listen());
        startHttpServer();
        LOGGER.info(
                "Listening on {} for applications and on {} for peers",
                config.http().listen(),
                config.peer().listen());
        if (core.callAndWait(node::isDiskEmpty)) {
            LOGGER.warn(
                    "The data directory is empty, so this node waits to copy its replicas from its peers. A new cluster needs the data that init wrote, or the command bootstrap.");
        }
        Thread.ofPlatform().name("warm-up").daemon().start(() -> core.runGuarded(() -> warmUpProcess(heapPrepared)));
    }

    /** Returns whether an earlier process has used the data directory, or the node joins an existing cluster. */
    boolean isRestart() {
        return !node.isFirstStartOfCluster();
    }

    private void warmUpProcess(CompletableFuture<Void> heapPrepared) {
        if (isRestart() && !core.callAndWait(node::isDiskEmpty) && isWholeClusterStarting()) {
            LOGGER.info("Skipping the warm-up, because no other node is warm");
            warm = true;
            // Until then, nodes that start a little later decide the same, and the backlog has the heap to itself.
            LockSupport.parkNanos(BACKLOG_DURATION.toNanos());
        } else if ((isRestart() || config.warmUpNewCluster())
                && WarmUp.tryWarmUp(config, Path.of(System.getProperty("java.io.tmpdir")))) {
            LOGGER.info("Finished the warm-up");
        }
        heapPrepared.join();
        HeapPages.moveHeapToHugePages();
        setWarm(true);
    }

    /** Calls then wait for this node, and a warm-up would compete with them for its compilers. */
    private boolean isWholeClusterStarting() {
        Controller controller = node.getController();
        long deadlineNanos = System.nanoTime() + WARM_PEER_TIMEOUT.toNanos();
        while (!closing && !core.callAndWait(controller::hasWarmPeer)) {
            if (System.nanoTime() - deadlineNanos >= 0) {
                return core.callAndWait(controller::isOnline);
            }
            LockSupport.parkNanos(WARM_PEER_POLL_INTERVAL.toNanos());
        }
        return false;
    }

    /** Clients send to a cold node only if they have no other. Its warm-up is then no reason to avoid it. */
    private boolean isWarm() {
        return warm || commandLatency.getTotalCount() >= WARM_COMMAND_COUNT;
    }

    private void setWarm(boolean warm) {
        this.warm = warm;
        core.execute(() -> node.getController().setWarmingUp(!warm));
        Gateway gateway = node.getGateway();
        if (gateway != null) {
            gateway.setWarmingUp(!warm);
        }
    }

    /** Stops every thread with no handoff. */
    @Override
    public void close() {
        closing = true;
        deliverySchedulers.forEach(EventLoopScheduler::close);
        core.close();
        disk.close();
        credentials.close();
    }

    /** Hands off what the node leads, closes its sockets, and returns when that has finished or timed out. */
    void handOffAndWait() {
        LOGGER.info("Handing off before stopping");
        var finished = new CompletableFuture<Boolean>();
        core.execute(() -> node.prepareToStop(() -> finished.complete(true)));
        long timeoutMicros = config.internal().controller().stopTimeoutMicros() + HANDOFF_MARGIN_MICROS;
        if (!finished.completeOnTimeout(false, timeoutMicros, MICROSECONDS).join()) {
            LOGGER.warn("Stopping with no handoff, because the core thread is blocked");
        }
        // The JVM's exit takes over 300 ms, during which open sockets would accept requests and answer none.
        CompletableFuture.runAsync(this::close)
                .completeOnTimeout(null, HANDOFF_MARGIN_MICROS, MICROSECONDS)
                .join();
    }

    /** Returns the bound port. */
    int startHttpServer() {
        var tokens = new TokenAuthenticator(
                node.getController().getTokens(),
                () -> Instant.EPOCH.plus(node.getReplication().getClusterTimeMicros(), ChronoUnit.MICROS));
        var access = new AccessControl(
                tokens,
                new Tickets(credentials::getClusterSecrets, tokens),
                new ApplicationQuotas(
                        maxConnections,
                        config.quotas().maxConnections(),
                        config.quotas().maxRequestsPerSecond(),
                        System::nanoTime),
                new TenantSelector(() -> node.getController().getTenants().keySet()));
        var options = new HttpServer.Options(
                credentials.getHttpIdentity(),
                config.http().corsOrigins(),
                config.http().requestTimeout(),
                maxConnections);
        List<EventLoopScheduler> schedulers = deliverySchedulers.isEmpty() ? List.of(core) : deliverySchedulers;
        var server = new HttpServer(options, schedulers, createRouter(access), access);
        Gateway gateway = node.getGateway();
        if (gateway != null) {
            server.setBusyCondition(scheduler -> gateway.getLoop(scheduler).isBusy());
        }
        core.execute(() -> registerMetrics(server));
        return server.listen(config.http().listen());
    }

    private Router createRouter(AccessControl access) {
        var router = new Router();
        Controller controller = node.getController();
        BooleanSupplier canWriteFormat4 = network.getFormats()::canWriteFormat4;
        new CommandRoutes(core, node.getCallRequests(), access.quotas(), commandLatency).register(router);
        new ShardRoutes(core, config.nodeId(), controller, node.getReplication()).register(router);
        Gateway gateway = node.getGateway();
        if (gateway != null) {
            new ConsoleRoutes().register(router);
            new GatewayRoutes(gateway, Objects.requireNonNull(node.getHistory())).register(router);
            new BackupRoutes(node.createBackupSource(config.cluster().id())).register(router);
            new JournalRoutes(core, gateway.getQueries(), node.getCallRequests()).register(router);
        }
        new ClusterRoutes(core, controller.getAdmin(), config.cluster().id(), controller::hasTenants).register(router);
        new SettingsRoutes(core, controller.getAdmin(), controller).register(router);
        new RecoveryRoutes(core, controller.getRecovery()).register(router);
        new TenantRoutes(core, controller.getAdmin(), controller).register(router);
        new TokenRoutes(
                        core,
                        controller.getAdmin(),
                        controller.getTokens(),
                        new TokenRestrictions(access.tokens()::getTime, canWriteFormat4))
                .register(router);
        bootstrapRoutes.register(router);
        new TicketRoutes(access.tickets(), canWriteFormat4).register(router);
        new HealthRoutes(
                        core,
                        () -> isWarm() && node.isReady(),
                        () -> isWarm()
                                && (node.isReadyExceptForRecoveries()
                                        || controller.isReadyExceptForOutages(node.getFeed() == null
                                                || node.getFeed().isAvailable())),
                        controller::isRefusingStreams,
                        () -> controller.getHealth(config.nodeId()) != Health.HEALTHY && !controller.isSlowInDelivery(),
                        () -> node.getGateway() != null && node.getGateway().isSaturated(),
                        () -> controller.getSites().getLocalSite())
                .register(router);
        new MetricsRoute(core, metrics, access.tokens(), controller::hasTenants, config.dataDir()).register(router);
        ApiDocumentRoutes.register(router);
        return router;
    }

    private void registerMetrics(HttpServer server) {
        metrics.registerHistogram(
                "command_latency_seconds",
                "Time until the reply to a command that entered at this node.",
                commandLatency);
        metrics.registerGauge(
                "http_connections", "Open client connections, including streams.", server::getConnectionCount);
        metrics.registerGauge(
                "shard_threads",
                "Threads that run the shards, or 0 while the core thread does.",
                core::getChildThreadCount);
        metrics.registerGauge(
                "pinned_threads", "Event loops that have a CPU of their own.", ThreadPinning::getPinnedLoopCount);
        metrics.registerGauge(
                "round_interval_seconds",
                "The interval of the rounds while the node is busy.",
                () -> core.getRoundIntervalMicros() / 1e6);
        metrics.registerGauge("http_max_connections", "The limit on client connections.", () -> maxConnections);
        metrics.register(Metrics.Type.COUNTER, "scheduler_cycles", "Event loop cycles.", List.of("thread"), samples -> {
            samples.add((double) core.getCycleCount(), core.getName());
            deliverySchedulers.forEach(
                    scheduler -> samples.add((double) scheduler.getCycleCount(), scheduler.getName()));
        });
    }
}
