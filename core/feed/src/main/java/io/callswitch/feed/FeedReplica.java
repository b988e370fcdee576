package io.callswitch.feed;

import com.google.protobuf.ByteString;
import io.callswitch.feed.proto.FeedMessage;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.OperationBatch;
import io.callswitch.feed.proto.SegmentLineage;
import io.callswitch.feed.recovery.OffsetMap;
import io.callswitch.feed.recovery.PublishedEntries;
import io.callswitch.feed.segment.SegmentLog;
import io.callswitch.feed.sequencer.PublicationIntake;
import io.callswitch.feed.store.EventCopier;
import io.callswitch.feed.store.EventStore;
import io.callswitch.feed.subscription.OperationForwarder;
import io.callswitch.protocol.ClusterView;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.ClusterNode;
import io.callswitch.protocol.proto.Role;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.StateMachine;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.runtime.Channel;
import io.callswitch.runtime.DiskBudget;
import io.callswitch.runtime.Environment;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;

/** One node's replica of the feed. It connects the state machine and the event store to the network and the timers. */
public final class FeedReplica implements Feed {
    private static final Channel<FeedMessage> CHANNEL = new Channel<>(Channel.Id.FEED, FeedMessage.parser());
    private static final long STATUS_INTERVAL_MICROS = 100_000;
    private static final long RETENTION_INTERVAL_MICROS = 1_000_000;

    private final Environment environment;
    private final Replication replication;
    private final ClusterView cluster;
    private final FeedListeners listeners = new FeedListeners();
    private final EventStore store;
    private final FeedSpace space;
    private final EventCopier copier;
    private final Availability availability;
    private final FeedStateMachine machine;
    private final FeedHealth health;
    private final PublishedEntries publishedEntries;
    private final ForwardedSubscriptions subscriptions;

    /** Creates the replica, which is unavailable and leaves the disk alone until {@link #createStateMachine}. */
    public FeedReplica(
            Environment environment,
            Replication replication,
            FeedSettings settings,
            ClusterView cluster,
            DiskBudget diskBudget,
            boolean servesSnapshots) {
        this.environment = environment;
        this.replication = replication;
        this.cluster = cluster;
        store = new EventStore(environment, settings, diskBudget, servesSnapshots, this::updateStatus);
        space = new FeedSpace(replication, cluster, diskBudget, store, this::sendMessage);
        copier = new EventCopier(
                environment,
                store,
                this::getPeerIds,
                cluster::hasCurrentSettings,
                replication::isReachable,
                nodeId -> nodeId.equals(replication.getLeaderId(Groups.FEED)),
                this::sendMessage);
        availability = new Availability(environment, settings.leaderlessTimeoutMicros(), listeners);
        var forwarder = new OperationForwarder(
                environment,
                settings.operationTimeoutMicros(),
                this::getAppliedBatchCount,
                operation -> environment.network().getFormats().canWriteFormat4() && hasCompactForm(operation),
                this::sendToLeader);
        machine = new FeedStateMachine(
                environment, replication, settings, cluster, store, space, forwarder, availability, listeners);
        subscriptions = new ForwardedSubscriptions(
                environment, settings, cluster, machine::getState, forwarder, store, availability);
        publishedEntries = new PublishedEntries(replication.getRecovery());
        health = new FeedHealth(environment.scheduler(), machine, cluster, store, space, availability);
        health.registerMetrics(environment.metrics());

        environment.network().registerReceiver(CHANNEL, this::handleMessage);
        environment
                .network()
                .registerReceiver(
                        PublicationIntake.CHANNEL,
                        (senderId, message) -> runIfLeader(leader -> leader.handlePublications(senderId, message)));
        replication.addLeaderListener(groupId -> {
            if (groupId == Groups.FEED) {
                forwarder.sendBatch();
                resetAvailabilityIfIsolated();
            }
        });
        environment.scheduler().scheduleRepeating(STATUS_INTERVAL_MICROS, () -> {
            updateStatus();
            runIfLeader(FeedLeader::transferIfIncomplete);
            runIfLeader(FeedLeader::reconcileShards);
        });
        environment.scheduler().scheduleRepeating(RETENTION_INTERVAL_MICROS, () -> {
            // A new leader must compute its own size cap first.
            updateStatus();
            runIfLeader(FeedLeader::enforceRetention);
            subscriptions.disconnectFailedGateways(nodeId -> machine.getLeader() != null
                    && !nodeId.equals(environment.nodeId())
                    && (!replication.isReachable(nodeId) || space.isUnavailable(nodeId)));
        });
    }

    /** Returns the state machine of the group {@link Groups#FEED}. */
    public StateMachine createStateMachine(ReplicatedLog log) {
        machine.attachLog(log);
        return machine;
    }

    /** Adds the last entry of each shard that this replica holds to {@code report}. */
    public void reportPublishedEntries(StorageReport.Builder report) {
        publishedEntries.writeReport(report, machine.getState().getSequencer().listPositions());
    }

    /** Returns the conditions that an operator should act on, one line each. */
    public List<String> getWarnings() {
        return health.getWarnings();
    }

    @Override
    public void addListener(FeedListener listener) {
        listeners.addListener(listener);
    }

    @Override
    public boolean isAvailable() {
        return availability.isAvailable();
    }

    @Override
    public void setGatewaysOverloaded(boolean overloaded) {
        availability.setOverloaded(overloaded);
    }

    @Override
    public long getEndOffset() {
        return machine.getState().getEndOffset();
    }

    @Override
    public long getFloorOffset() {
        return machine.getState().getFloorOffset();
    }

    @Override
    public long getBackfillEndOffset() {
        return store.isBackfilling() ? getOffsets().toPublic(store.getBackfillEndOffset()) : 0;
    }

    /** Returns whether this replica is available, and can serve every retained event. */
    public boolean hasAllEvents() {
        return isAvailable() && !store.isBackfilling();
    }

    @Override
    public long translateOffset(long offset) {
        return getOffsets().translateOffset(offset);
    }

    @Override
    public boolean isOffsetLost(long offset) {
        return getOffsets().toStored(translateOffset(offset)) < 0;
    }

    @Override
    public void readEndOffset(Consumer<Result<Long>> callback) {
        subscriptions.readLinearizably(this::getEndOffset, callback);
    }

    @Override
    public void readEvents(long afterOffset, int maxBytes, Consumer<Result<EventBatch>> callback) {
        OffsetMap offsets = getOffsets();
        if (admitRead(afterOffset, callback)) {
            store.getQueries()
                    .readEvents(
                            offsets.toStored(afterOffset),
                            maxBytes,
                            result -> callback.accept(result.map(offsets::toPublicBatch)));
        }
    }

    @Override
    public void readBatches(long afterOffset, int maxBytes, Consumer<Result<List<EventBatch>>> callback) {
        OffsetMap offsets = getOffsets();
        if (admitRead(afterOffset, callback)) {
            store.getQueries()
                    .readBatches(
                            offsets.toStored(afterOffset),
                            maxBytes,
                            result -> callback.accept(result.map(batches ->
                                    batches.stream().map(offsets::toPublicBatch).toList())));
        }
    }

    @Override
    public void findUnrelatedOffset(Set<String> callIds, long afterOffset, Consumer<Result<Long>> callback) {
        OffsetMap offsets = getOffsets();
        if (admitRead(afterOffset, callback)) {
            store.getQueries()
                    .findUnrelatedOffset(
                            callIds,
                            offsets.toStored(afterOffset),
                            result -> callback.accept(result.map(offsets::toPublic)));
        }
    }

    private <T> boolean admitRead(long afterOffset, Consumer<Result<T>> callback) {
        if (isAvailable() && afterOffset < getFloorOffset()) {
            callback.accept(new Result.Failure<>(SegmentLog.describeExpiry(afterOffset, getFloorOffset())));
            return false;
        }
        return availability.admitRequest(callback);
    }

    @Override
    public void readJournal(String callId, long afterSequence, int maxEvents, Consumer<Result<JournalPage>> callback) {
        if (availability.admitRequest(callback)) {
            OffsetMap offsets = getOffsets();
            String heldTenant = machine.getState().getSequencer().findTenantOfHeldCall(callId);
            store.getQueries().readJournal(callId, afterSequence, maxEvents, result -> {
                if (heldTenant != null
                        && result instanceof Result.Failure<JournalPage>(var problem)
                        && problem.code() == ErrorCode.CALL_NOT_FOUND) {
                    callback.accept(Result.of(new JournalPage(
                            List.of(), /* hasMore= */ false, /* truncated= */ false, List.of(), heldTenant)));
                } else {
                    callback.accept(result.map(offsets::toPublicPage));
                }
            });
        }
    }

    @Override
    public void readDescendants(Filter filter, long afterOffset, Consumer<Result<Descendants>> callback) {
        if (availability.admitRequest(callback)) {
            store.getQueries().readDescendants(filter, getOffsets().toStored(afterOffset), callback);
        }
    }

    @Override
    public void readLiveCalls(Filter filter, Consumer<Result<LiveCallsSnapshot>> callback) {
        if (availability.admitRequest(callback)) {
            OffsetMap offsets = getOffsets();
            store.getQueries().readLiveCalls(filter, result -> callback.accept(result.map(offsets::toPublicSnapshot)));
        }
    }

    @Override
    public Subscriptions getSubscriptions() {
        return subscriptions;
    }

    /** Reads every live call for a backup. Unlike {@link #readLiveCalls}, it causes no further work afterwards. */
    public void readAllLiveCallsOnce(Consumer<Result<LiveCallsSnapshot>> callback) {
        if (availability.admitRequest(callback)) {
            OffsetMap offsets = getOffsets();
            store.getQueries().readAllLiveCallsOnce(result -> callback.accept(result.map(offsets::toPublicSnapshot)));
        }
    }

    /** Reads the joins and splits of the segment that holds the first retained event, for a backup. */
    public void readFloorLineage(Consumer<Result<SegmentLineage>> callback) {
        readExpiredTime(result -> {
            switch (result) {
                case Result.Success<ExpiredTime>(var time) ->
                    store.getQueries()
                            .readLineage(
                                    getOffsets().toStored(getFloorOffset()),
                                    read -> callback.accept(read.map(lineage -> lineage.toBuilder()
                                            .setMaxTimeMicros(time.complete() ? time.maxMicros() : 0)
                                            .build())));
                case Result.Failure<ExpiredTime>(var problem) -> callback.accept(new Result.Failure<>(problem));
            }
        });
    }

    /** Reads the highest time of the events that have expired by now. */
    public void readExpiredTime(Consumer<Result<ExpiredTime>> callback) {
        if (availability.admitRequest(callback)) {
            store.getQueries().scanExpiredTimes(getOffsets().toStored(getFloorOffset()), result -> {
                if (result instanceof Result.Success<Optional<ExpiredTime>>(var time) && time.isEmpty()) {
                    readExpiredTime(callback);
                } else {
                    callback.accept(result.map(Optional::orElseThrow));
                }
            });
        }
    }

    /** Captures the {@code FeedSnapshot} at the end offset. Any thread may encode it. */
    public Supplier<ByteString> captureSnapshot() {
        return machine.getState().captureSnapshot();
    }

    /** Estimates the time of the last expired event from its age, for an {@link ExpiredTime} that is not complete. */
    public long estimateExpiredTimeMicros() {
        return replication.getClusterTimeMicros() - machine.getState().getMinExpiredAgeMicros();
    }

    public OffsetMap getOffsets() {
        return machine.getState().getOffsets();
    }

    private void handleMessage(String senderId, FeedMessage message) {
        if (getOffsets().wouldCopySupersededEvents(message)) {
            return;
        }
        switch (message.getContentCase()) {
            case OPERATION_BATCH -> runIfLeader(leader -> leader.handleOperations(message.getOperationBatch()));
            case COPY_REQUEST ->
                store.readCopy(
                        message.getCopyRequest(),
                        reply -> sendMessage(
                                senderId,
                                FeedMessage.newBuilder().setCopyReply(reply).build()));
            case COPY_REPLY -> copier.handleReply(senderId, message.getCopyReply());
            case SPACE_REPORT -> {
                space.handleReport(senderId, message.getSpaceReport());
                runIfLeader(_ -> space.sendLimit(senderId, getOffsets().toStored(getFloorOffset())));
            }
            case SPACE_LIMIT -> {
                if (message.getGeneration() == getOffsets().getGeneration().number()) {
                    space.handleLimit(
                            message.getSpaceLimit(),
                            getOffsets().toStored(getFloorOffset()),
                            getOffsets().toStored(getEndOffset()),
                            machine.getLeader() != null);
                }
            }
            case CONTENT_NOT_SET -> {}
        }
    }

    private void updateStatus() {
        ReplicatedLog log = machine.getLog();
        if (log != null) {
            space.onTick(log, !isAvailable());
            resetAvailabilityIfIsolated();
            availability.update(
                    log.isCaughtUp() || (store.hasBackfilled() && log.hasAppliedBacklog()),
                    log.isApplyingBacklog() ? log.getAppliedIndex() : 0,
                    !getOffsets().needsBase(log.getTerm()) && machine.canAcceptEntries(),
                    store.isComplete() && (!store.lacksOldestEvents() || store.isBackfilling()));
            machine.onProposalsResumed();
            copier.copyMissingEvents();
        }
    }

    private void resetAvailabilityIfIsolated() {
        ReplicatedLog log = machine.getLog();
        if (log != null && log.isIsolated()) {
            availability.onIsolated();
        }
    }

    private void runIfLeader(Consumer<FeedLeader> action) {
        FeedLeader leader = machine.getLeader();
        if (leader != null) {
            action.accept(leader);
        }
    }

    private boolean hasCompactForm(Operation operation) {
        return machine.getState().getSubscriptionTable().hasCompactForm(operation);
    }

    private long getAppliedBatchCount() {
        return machine.getState().getBatchCount(environment.nodeId());
    }

    /** Returns every node that may hold events. The log's members are too few after an old snapshot or a recovery. */
    private List<String> getPeerIds() {
        ReplicatedLog log = machine.getLog();
        return log == null
                ? List.of()
                : Stream.of(
                                log.getMembers().stream().map(ReplicatedLog.MemberStatus::nodeId),
                                Optional.ofNullable(replication.getLeaderId(Groups.FEED)).stream(),
                                cluster.getNodes().stream()
                                        .filter(node -> node.getRolesList().contains(Role.GATEWAY)
                                                || node.getRolesList().contains(Role.SEQUENCER))
                                        .map(ClusterNode::getId))
                        .flatMap(nodeIds -> nodeIds)
                        .filter(nodeId -> !nodeId.equals(environment.nodeId()))
                        .distinct()
                        .toList();
    }

    private void sendToLeader(OperationBatch batch) {
        String leaderId = replication.getLeaderId(Groups.FEED);
        if (leaderId != null) {
            sendMessage(
                    leaderId, FeedMessage.newBuilder().setOperationBatch(batch).build());
        }
    }

    private void sendMessage(String nodeId, FeedMessage message) {
        environment
                .network()
                .send(
                        nodeId,
                        CHANNEL,
                        message.toBuilder()
                                .setGeneration(getOffsets().getGeneration().number())
                                .build());
    }
}
