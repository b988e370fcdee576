package io.callswitch.controller;

import io.callswitch.controller.proto.Availability;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.Member;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.Topology;
import io.callswitch.controller.recovery.ClusterRecovery;
import io.callswitch.protocol.ClusterSettings;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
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

/** One node's part in cluster management: its view of the members, and the work that follows from that view. */
public final class Controller implements ClusterView {
    static final Channel<ControllerMessage> CHANNEL = new Channel<>(Channel.Id.CONTROLLER, ControllerMessage.parser());

    private static final Availability HEALTHY =
            Availability.newBuilder().setOnline(true).setReady(true).build();
    private static final long HANDOFF_INTERVAL_MICROS = 10_000;
    /** How often a healthy node that has nothing to move visits all its groups. */
    private static final int IDLE_SCAN_INTERVAL_TICKS = 5;

    /** After this time with no handoff, or since SIGTERM, a node stops serving and hands off all its groups at once. */
    private static final long HANDOFF_TIMEOUT_MICROS = 1_500_000;

    private final Environment environment;
    private final Replication replication;
    private final ControllerSettings settings;
    private final SettingsRegistry clusterSettings;
    private final ControllerReplica replica;
    private final ChangeSubmitter submitter;
    private final ReportCollector collector;
    private final PeerAvailability peers;
    private final NodeSpeed speed;
    private final GroupReconciler reconciler;
    private final MemberMonitor monitor;
    private final ActiveFormat activeFormat;
    private final ClusterAdmin admin;
    private final ClusterRecovery recovery;
    private final TokenRegistry tokens = new TokenRegistry();
    private final List<Runnable> changeListeners = new ArrayList<>();
    private List<ClusterNode> nodes = List.of();
    private Availability availability = Availability.getDefaultInstance();
    private int shardCount;
    private boolean stopping;
    private boolean handingOff;

    /** The other gateways, if this node is one. */
    private List<String> peerGatewayIds = List.of();

    private boolean refusingStreams;
    private long nextGroupScanMicros = Long.MIN_VALUE;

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
        submitter = new ChangeSubmitter(environment, replication, replica, settings);
        collector = new ReportCollector(
                environment,
                replication,
                replica,
                settings,
                queryId -> ControllerMessage.newBuilder().setReportQueryId(queryId));
        clusterSettings = new SettingsRegistry(settingSeeds, replica, submitter, collector);
        recovery = new ClusterRecovery(
                environment.scheduler(),
                replication,
                replica::getState,
                queryFactory -> new ReportCollector(environment, replication, replica, settings, queryFactory));
        speed = new NodeSpeed(storage, replication, settings.tickMicros());
        peers = new PeerAvailability(environment, replication, settings);
        reconciler = new GroupReconciler(environment.nodeId(), replication, peers, settings);
        monitor = new MemberMonitor(replication, replica, submitter, collector, settings, clusterSettings);
        activeFormat = new ActiveFormat(environment.network().getFormats(), replica, submitter, collector);
        admin = new ClusterAdmin(environment, replica, submitter, collector, settings, this::getShardCount);
    }

    /** Connects to the stored peers. Call it before {@link Replication#start}, whose witness check needs them. */
    public void start(NodeActivity activity) {
        activeFormat.start(environment.metrics());
        Topology storedTopology = replica.readStoredState().getTopology();
        shardCount = Topologies.countShards(storedTopology);
        connectPeers(storedTopology);
        CycleEndTask topologyUpdate = new CycleEndTask(environment.scheduler(), this::applyTopology);
        replica.addListener(() -> {
            tokens.setTokens(replica.getState().getTokensList());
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
        environment.scheduler().scheduleRepeating(settings.tickMicros(), this::runTick);
        environment
                .metrics()
                .registerGauge(
                        "node_online",
                        "1 if the node reaches a majority of the switch nodes.",
                        () -> isOnline() ? 1 : 0);
        environment
                .metrics()
                .registerGauge("node_draining", "1 if the node is drained or stopping.", () -> isDraining() ? 1 : 0);
        environment
                .metrics()
                .registerGauge(
                        "node_slow",
                        "1 if the node avoids leadership after slow syncs or commits.",
                        () -> isSlow() ? 1 : 0);
        environment
                .metrics()
                .registerGauge("node_ready", "1 if every replica of the node has caught up.", () -> isReady() ? 1 : 0);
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
        return availability.getReady();
    }

    /** Returns whether consumers belong on other gateways. A slow disk makes this node's copy of the feed lag. */
    public boolean isRefusingStreams() {
        return refusingStreams;
    }

    /** Drains the node until its process ends, without storing that in the controller's state. */
    public void startStopping() {
        stopping = true;
        runTick();
    }

    /** Returns whether the node leads a group that another node could take over. */
    public boolean hasTransferableLeadership() {
        return reconciler.hasTransferableLeadership();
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
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        return clusterSettings.isSeeded() && log != null && log.isCaughtUp();
    }

    @Override
    public List<ClusterNode> getNodes() {
        return nodes;
    }

    @Override
    public boolean isOnline() {
        return availability.getOnline();
    }

    @Override
    public boolean isDraining() {
        return availability.getDraining();
    }

    @Override
    public boolean isHandingOff() {
        return handingOff;
    }

    @Override
    public void addChangeListener(Runnable listener) {
        changeListeners.add(listener);
    }

    private boolean isSlow() {
        return availability.getSlowDisk() || PeerAvailability.isSlowLeader(availability);
    }

    private void handleMessage(String senderId, ControllerMessage message, NodeActivity activity) {
        switch (message.getContentCase()) {
            case CHANGE -> submitter.proposeChange(message.getChange());
            case AVAILABILITY -> peers.onAvailability(senderId, message.getAvailability());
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
            case CONTENT_NOT_SET -> {}
        }
    }

    private NodeReport.Builder createReport(long queryId, NodeActivity activity) {
        return NodeReports.describeGroups(replication.getLogs(), replica.getTopology())
                .setQueryId(queryId)
                .setStateVersion(replica.getState().getVersion())
                .setAvailability(availability)
                .addAllReleases(ReportedReleases.encodeReleases(
                        environment.nodeId(), environment.network().getFormats()))
                .addAllSettingSeeds(clusterSettings.encodeLocalSeeds())
                .setCallCount(activity.getCallCount())
                .setRecoveringShardCount(activity.getRecoveringShardCount())
                .setConsumerCount(activity.getConsumerCount())
                .setFeedOffset(activity.getFeedOffset())
                .addAllWarnings(recovery.getWarnings())
                .addAllWarnings(clusterSettings.getWarnings())
                .addAllWarnings(activity.getWarnings());
    }

    private void sendReport(String receiverId, NodeReport.Builder report) {
        environment
                .network()
                .send(
                        receiverId,
                        CHANNEL,
                        ControllerMessage.newBuilder().setReport(report).build());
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
        List<String> gatewayIds = nodes.stream()
                .filter(node -> node.getRolesList().contains(Role.GATEWAY))
                .map(ClusterNode::getId)
                .toList();
        peerGatewayIds = gatewayIds.contains(environment.nodeId())
                ? gatewayIds.stream()
                        .filter(id -> !id.equals(environment.nodeId()))
                        .toList()
                : List.of();
        connectPeers(topology);
        reconciler.setTopology(topology);
        nextGroupScanMicros = Long.MIN_VALUE;
        updateAvailability(environment.scheduler().getMonotonicMicros());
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

    private void runTick() {
        long nowMicros = environment.scheduler().getMonotonicMicros();
        if (replication.getRecovery().isWaitingAsCopy() && replica.getState().getVersion() == 0) {
            // The recovery API needs the members and tokens.
            replica.publishStoredState();
        }
        speed.onTick(nowMicros);
        updateAvailability(nowMicros);
        submitter.onTick(nowMicros);
        collector.onTick(nowMicros);
        recovery.onTick(nowMicros);
        monitor.onTick(nowMicros, isOnline());
        if (environment.nodeId().equals(replication.getLeaderId(Groups.CONTROLLER))) {
            clusterSettings.seedMissingValues(replication::isReachable);
            activeFormat.raiseIfSupported(nowMicros);
        }
    }

    private void updateAvailability(long nowMicros) {
        Topology topology = replica.getTopology();
        Availability previous = availability;
        boolean skipsGroupScan = nowMicros < nextGroupScanMicros;
        availability = Availability.newBuilder()
                .setDraining(stopping || (!nodes.isEmpty() && Topologies.isDrained(topology, environment.nodeId())))
                .setSlowDisk(speed.isDiskSlow(nowMicros))
                .setCommitSpeed(speed.getCommitSpeed(nowMicros))
                .setFeedUnreachable(replication.getLeaderId(Groups.FEED) == null)
                .setOnline(SwitchMajority.isMajorityReachable(topology, replication::isReachable))
                .setReady(
                        skipsGroupScan || (!nodes.isEmpty() && replication.isReady() && reconciler.hasPlacedReplicas()))
                .build();
        if (isDraining() && !previous.getDraining() && !handingOff) {
            handingOff = true;
            scheduleHandoff(nowMicros + HANDOFF_TIMEOUT_MICROS, reconciler.countLedGroups());
        }
        boolean refusedStreams = refusingStreams;
        refusingStreams = isDraining()
                || (availability.getSlowDisk()
                        && peerGatewayIds.stream()
                                .anyMatch(id -> peers.isPeerStable(id) && peers.canPeerServe(id, Groups.FEED)));
        if (!availability.equals(previous) || refusingStreams != refusedStreams) {
            replication.setAvoidLeadership(isDraining() || isSlow());
            changeListeners.forEach(Runnable::run);
        }
        peers.announceAvailability(availability, peerGatewayIds, nowMicros);
        if (!skipsGroupScan || !availability.equals(HEALTHY)) {
            boolean moving = reconciler.reconcileGroups(availability, handingOff, nowMicros);
            int delayTicks = moving || !availability.equals(HEALTHY) ? 0 : IDLE_SCAN_INTERVAL_TICKS;
            nextGroupScanMicros = nowMicros + delayTicks * settings.tickMicros();
        }
    }

    private void scheduleHandoff(long deadlineMicros, int minLedCount) {
        environment.scheduler().schedule(HANDOFF_INTERVAL_MICROS, () -> {
            long nowMicros = environment.scheduler().getMonotonicMicros();
            handingOff = isDraining() && nowMicros < deadlineMicros && hasTransferableLeadership();
            if (handingOff) {
                int ledCount = reconciler.countLedGroups();
                boolean extended = ledCount < minLedCount && !stopping;
                scheduleHandoff(
                        extended ? nowMicros + HANDOFF_TIMEOUT_MICROS : deadlineMicros,
                        Math.min(ledCount, minLedCount));
            } else {
                changeListeners.forEach(Runnable::run);
            }
            reconciler.reconcileGroups(availability, handingOff, nowMicros);
        });
    }
}
