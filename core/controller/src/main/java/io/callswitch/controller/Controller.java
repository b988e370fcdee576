package io.callswitch.controller;

import io.callswitch.controller.health.HealthMonitor;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.SettingValue;
import io.callswitch.controller.proto.Topology;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Health;
import io.callswitch.protocol.Sites;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.TenantRecord;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.CycleEndTask;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Network;
import io.callswitch.storage.Storage;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;

/** One node's part in cluster management: its view of the members, and the work that follows from that view. */
public final class Controller implements ClusterView {
    static final Channel<ControllerMessage> CHANNEL = new Channel<>(Channel.Id.CONTROLLER, ControllerMessage.parser());

    private final Environment environment;
    private final Replication replication;
    private final ControllerSettings settings;
    private final SettingsRegistry clusterSettings;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private final PeerAvailability peers;
    private final SiteMonitor sites;
    private final HealthMonitor health;
    private final LocalAvailability local;
    private final MemberMonitor monitor;
    private final ActiveFormat activeFormat;
    private final TrunkRegistry trunks;
    private final TenantRegistry tenants;
    private final ClusterAdmin admin;
    private final TokenLoader tokenLoader;
    private final ClusterRecovery recovery;
    private final TokenRegistry tokens = new TokenRegistry();
    private final List<Runnable> changeListeners = new ArrayList<>();
    private List<ClusterNode> nodes = List.of();
    private int shardCount;

    public Controller(
            Environment environment,
            Storage storage,
            Replication replication,
            ControllerSettings settings,
            ClusterSettings settingSeeds) {
        this.environment = environment;
        this.replication = replication;
        this.settings = settings;
        replica = new ControllerReplica(storage);
        collector = new ReportCollector(
                environment,
                replication,
                replica,
                settings,
                queryId -> ControllerMessage.newBuilder().setReportQueryId(queryId));
        var pauseDetector = new PauseDetector(replication, replica, collector);
        submitter = new ChangeSubmitter(environment, replication, replica, settings, pauseDetector);
        clusterSettings = new SettingsRegistry(settingSeeds, replica, submitter, collector);
        recovery = new ClusterRecovery(
                environment.scheduler(),
                replication,
                replica::getState,
                queryFactory -> new ReportCollector(environment, replication, replica, settings, queryFactory),
                (edit, callback) -> submitter.submitChange(
                        state -> ControllerChange.newBuilder().setTopology(edit.apply(state.getTopology())), callback));
        sites = new SiteMonitor(environment, replication);
        health = new HealthMonitor(
                environment,
                storage,
                settings.tickMicros(),
                replication,
                sites::getMaxRoundTripMicros,
                (nodeId, probe) ->
                        sendMessage(nodeId, ControllerMessage.newBuilder().setHealthProbe(probe)));
        tokenLoader = new TokenLoader(
                environment.nodeId(),
                environment.scheduler(),
                replication,
                replica,
                collector,
                tokens,
                pauseDetector,
                this::requestState);
        peers = new PeerAvailability(environment, replication, settings);
        local = new LocalAvailability(
                environment,
                replication,
                peers,
                health,
                sites,
                tokens,
                settings,
                () -> changeListeners.forEach(Runnable::run));
        monitor = new MemberMonitor(replication, replica, submitter, collector, settings, clusterSettings, sites);
        activeFormat = new ActiveFormat(environment.network().getFormats(), replica, submitter, collector);
        trunks = new TrunkRegistry(environment, replica, submitter);
        tenants = new TenantRegistry(replica);
        admin = new ClusterAdmin(
                environment, replica, submitter, collector, settings, this::getShardCount, ChangePrecondition.NONE);
    }

    /** Connects to the stored peers. Call it before {@link Replication#start}, whose witness check needs them. */
    public void start(NodeActivity activity) {
        activeFormat.start(environment.metrics());
        Topology storedTopology = replica.readStoredState().getTopology();
        shardCount = Topologies.countShards(storedTopology);
        connectPeers(storedTopology);
        CycleEndTask topologyUpdate = new CycleEndTask(environment.scheduler(), this::applyTopology);
        replica.addListener(() -> {
            tokenLoader.onStateChanged();
            shardCount = Topologies.countShards(replica.getTopology());
            topologyUpdate.requestRun();
        });
        environment
                .network()
                .registerReceiver(CHANNEL, (senderId, message) -> handleMessage(senderId, message, activity));
        environment.network().addConnectionListener(new Network.ConnectionListener() {
            @Override
            public void onDisconnected(String peerId) {
                peers.forgetPeer(peerId);
            }
        });
        environment.scheduler().scheduleRepeating(settings.tickMicros(), () -> runTick(activity));
        sites.start();
        environment
                .metrics()
                .registerGauge(
                        "unreachable_nodes",
                        "Cluster members that the node cannot reach.",
                        () -> nodes.stream()
                                .filter(node -> !replication.isReachable(node.getId()))
                                .toList()
                                .size());
    }

    /** Creates the state machine of the controller group. */
    public StateMachine createStateMachine() {
        return replica.createStateMachine();
    }

    /** Returns the replicated state as this node has applied it. */
    public ControllerState getState() {
        return replica.getState();
    }

    public ClusterAdmin getAdmin() {
        return admin;
    }

    public ClusterRecovery getRecovery() {
        return recovery;
    }

    public TokenRegistry getTokens() {
        return tokens;
    }

    /** Returns whether the node holds every replica that is placed on it, and each has caught up. */
    public boolean isReady() {
        return local.getAvailability().getReady();
    }

    /**
     * Returns whether the node would be ready but for groups that lack a majority. No other node can serve those either, so this
     * one must keep its traffic for the remaining groups. {@code feedAvailable} is true on a node with no feed replica.
     */
    public boolean isReadyExceptForOutages(boolean feedAvailable) {
        ReplicatedLog feedLog = replication.getLog(Groups.FEED);
        return tokens.isLoaded()
                && isOnline()
                && replication.getLogs().stream().anyMatch(ReplicatedLog::isIsolated)
                && replication.isReady(ReplicatedLog::isIsolated)
                && (feedAvailable || (feedLog != null && feedLog.isIsolated()));
    }

    /** Like {@link #isReady}, but the node's replica of the feed may still await its promotion. */
    public boolean isReadyExceptForFeed() {
        return tokens.isLoaded() && replication.isReady(log -> log.getGroupId() == Groups.FEED);
    }

    /** Returns whether consumers belong on other gateways.  */
    public boolean isRefusingStreams() {
        return local.isRefusingStreams();
    }

    /** While {@code warmingUp}, the node leads only the groups that it wins by an election or that their leaders must give up. */
    public void setWarmingUp(boolean warmingUp) {
        local.setWarmingUp(warmingUp);
    }

    /** Returns whether another voter or gateway has recently announced that its warm-up is over. */
    public boolean hasWarmPeer() {
        return peers.hasWarmPeer();
    }

    /** Drains the node until its process ends, without storing that in the controller's state. */
    public void startStopping() {
        local.startStopping();
    }

    /** Returns whether the node leads a group that another node could take over. */
    public boolean hasTransferableLeadership() {
        return local.hasTransferableLeadership();
    }

    @Override
    public int getShardCount() {
        return shardCount;
    }

    @Override
    public ClusterSettings getSettings() {
        return clusterSettings.getSettings();
    }

    @Override
    public boolean hasCurrentSettings() {
        return clusterSettings.isSeeded() && hasCurrentState();
    }

    /** Returns whether the node has caught up with the controller's leader. */
    public boolean hasCurrentState() {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        return log != null && log.isCaughtUp();
    }

    /** Returns the replicated settings, and this node's explicit seeds for those that have no value yet. */
    public List<SettingValue> encodeSettings() {
        return SettingsRegistry.mergeValues(
                clusterSettings.encodeLocalSeeds(), getState().getSettingsList());
    }

    @Override
    public List<ClusterNode> getNodes() {
        return nodes;
    }

    @Override
    public Set<String> getTrunkNames() {
        return trunks.getNames();
    }

    @Override
    public Map<String, String> getTenantsByTrunk() {
        return trunks.getTenantsByName();
    }

    @Override
    public Map<String, TenantRecord> getTenants() {
        return tenants.getRecordsById();
    }

    @Override
    public boolean hasTenants() {
        return tenants.hasOtherTenants();
    }

    @Override
    public Sites getSites() {
        return sites.getSites();
    }

    @Override
    public boolean isOnline() {
        return local.getAvailability().getOnline();
    }

    @Override
    public boolean isDraining() {
        return local.getAvailability().getDraining();
    }

    @Override
    public boolean isHandingOff() {
        return local.isHandingOff();
    }

    @Override
    public Health getHealth(String nodeId) {
        return peers.getHealth(nodeId);
    }

    @Override
    public boolean isSlowInDelivery() {
        return health.isSlowInDelivery();
    }

    @Override
    public void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    private void handleMessage(String senderId, ControllerMessage message, NodeActivity activity) {
        boolean changesCluster = message.hasChange()
                || message.hasState()
                || message.getRecoveryQuery().hasReservation()
                || message.getRecoveryQuery().getMovedStorageIdsCount() > 0;
        if (changesCluster && !nodes.isEmpty() && Topologies.findMember(replica.getTopology(), senderId) == null) {
            return;
        }
        switch (message.getContentCase()) {
            case CHANGE -> submitter.proposeChange(message.getChange());
            case TOKEN_CHANGE -> submitter.mergeTokenChange(senderId, message.getTokenChange());
            case AVAILABILITY -> peers.onAvailability(senderId, message.getAvailability());
            case HEALTH_PROBE -> health.handleProbe(senderId, message.getHealthProbe());
            case REPORT_QUERY_ID -> sendReport(senderId, createReport(message.getReportQueryId(), activity));
            case RECOVERY_QUERY ->
                recovery.answerQuery(
                        message.getRecoveryQuery(),
                        storage -> sendReport(
                                senderId,
                                createReport(message.getRecoveryQuery().getQueryId(), activity)
                                        .setStorage(storage)));
            case REPORT -> {
                collector.onReport(senderId, message.getReport());
                recovery.onReport(senderId, message.getReport());
            }
            case STATE_QUERY -> {
                if (Topologies.findMember(replica.getTopology(), senderId) != null) {
                    sendMessage(senderId, ControllerMessage.newBuilder().setState(replica.getState()));
                }
            }
            case STATE -> replica.publishPeerState(message.getState());
            case CONTENT_NOT_SET -> {}
        }
    }

    private NodeReport.Builder createReport(long queryId, NodeActivity activity) {
        return NodeReports.describeGroups(replication.getLogs(), replica.getTopology())
                .setQueryId(queryId)
                .setStateVersion(replica.getState().getVersion())
                .setAvailability(local.getAvailability().toBuilder().setReady(isReady() && activity.isFeedAvailable()))
                .putAllSuccessorIds(local.listRecentHandoffs())
                .addAllReleases(ReportedReleases.encodeReleases(
                        environment.nodeId(), environment.network().getFormats()))
                .addAllSiteDependencies(sites.listDependencies())
                .addAllSettingSeeds(clusterSettings.encodeLocalSeeds())
                .addAllTrunks(activity.listTrunks())
                .setCallCount(activity.getCallCount())
                .setRecoveringShardCount(activity.getRecoveringShardCount())
                .setConsumerCount(activity.getConsumerCount())
                .setFeedDiskLow(activity.lacksDiskSpaceForEvents())
                .setShardDiskLow(activity.lacksDiskSpaceForShards())
                .setFeedOffset(activity.getFeedOffset())
                .addAllWarnings(health.getWarnings())
                .addAllWarnings(recovery.getWarnings())
                .addAllWarnings(clusterSettings.getWarnings())
                .addAllWarnings(activity.getWarnings());
    }

    private void requestState(String receiverId) {
        sendMessage(receiverId, ControllerMessage.newBuilder().setStateQuery(true));
    }

    private void sendReport(String receiverId, NodeReport.Builder report) {
        sendMessage(receiverId, ControllerMessage.newBuilder().setReport(report));
    }

    private void sendMessage(String receiverId, ControllerMessage.Builder message) {
        environment.network().send(receiverId, CHANNEL, message.build());
    }

    private void applyTopology() {
        Topology topology = replica.getTopology();
        for (ClusterNode node : nodes) {
            if (Topologies.findMember(topology, node.getId()) == null
                    && !node.getId().equals(environment.nodeId())) {
                environment.network().removePeer(node.getId());
            }
        }
        nodes = topology.getMembersList().stream().map(Member::getNode).toList();
        sites.setTopology(topology);
        connectPeers(topology);
        tokenLoader.updateRegistry(environment.scheduler().getMonotonicMicros(), isOnline());
        local.setTopology(topology);
        changeListeners.forEach(Runnable::run);
    }

    private void connectPeers(Topology topology) {
        for (Member member : topology.getMembersList()) {
            if (!Topologies.getId(member).equals(environment.nodeId())) {
                environment
                        .network()
                        .addPeer(Topologies.getId(member), member.getNode().getPeerAddress());
            }
        }
        replication.setClusterNodes(
                topology.getMembersList().stream().map(Topologies::getId).toList());
    }

    private void runTick(NodeActivity activity) {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        if (replication.getRecovery().isStarted() && replica.getState().getVersion() == 0) {
            // The controller's replica is closed, but the other groups and the recovery API need the members and
            // tokens.
            replica.publishStoredState();
        }
        tokenLoader.updateRegistry(nowMicros, isOnline());
        sites.onTick(nowMicros);
        health.onTick(activity, isReady(), nowMicros);
        local.setDiskLow(activity.lacksDiskSpaceForShards());
        local.setOtherGatewaysSaturated(activity.areOtherGatewaysSaturated());
        local.updateAvailability();
        submitter.onTick(nowMicros);
        collector.onTick(nowMicros);
        recovery.onTick(nowMicros);
        monitor.onTick(nowMicros, isOnline());
        if (hasCurrentState()) {
            trunks.addConnectedTrunks(activity, nodes.size());
        }
        if (environment.nodeId().equals(replication.getLeaderId(Groups.CONTROLLER))) {
            clusterSettings.seedMissingValues(replication::isReachable);
            activeFormat.raiseIfSupported(nowMicros);
        }
    }
}
