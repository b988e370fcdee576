package io.callswitch.controller.recovery;

import io.callswitch.controller.LostSites;
import io.callswitch.controller.ReportCollector;
import io.callswitch.controller.SwitchMajority;
import io.callswitch.controller.proto.ControllerChange;
import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.ControllerState;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.RecoveryQuery;
import io.callswitch.controller.proto.Topology;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Groups;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.recovery.Generation;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.ReplicatedLog;
import io.callswitch.replication.Replication;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.runtime.Scheduler;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans and starts recoveries. It needs no leader of any group, since the controller itself may be the lost one. */
public final class ClusterRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRecovery.class);
    private static final long FEED_READ_TIMEOUT_MICROS = 3_000_000;
    private static final long POLL_INTERVAL_MICROS = 100_000;

    private final Scheduler scheduler;
    private final GroupRecovery groups;
    private final Replication replication;
    private final Supplier<ControllerState> state;
    private final ReportCollector collector;
    private final BiConsumer<UnaryOperator<Topology>, Consumer<Result<Long>>> topologyChanger;
    private Consumer<StorageReport.Builder> feedReporter = _ -> {};

    /** What the running recovery asks every node to reserve. */
    private @Nullable Reservation reservation;

    /** The copies that the running confirmation opens. */
    private List<Long> movedStorageIds = List.of();

    public ClusterRecovery(
            Scheduler scheduler,
            Replication replication,
            Supplier<ControllerState> state,
            Function<LongFunction<ControllerMessage.Builder>, ReportCollector> collectorFactory,
            BiConsumer<UnaryOperator<Topology>, Consumer<Result<Long>>> topologyChanger) {
        this.topologyChanger = topologyChanger;
        this.scheduler = scheduler;
        this.replication = replication;
        this.groups = replication.getRecovery();
        this.state = state;
        this.collector = collectorFactory.apply(this::createQuery);
        collector.setAdditionalNodeIds(groups::listReachablePeerIds);
    }

    /** Sets the function with which the node's replica of the feed completes each report. */
    public void setFeedReporter(Consumer<StorageReport.Builder> reporter) {
        feedReporter = reporter;
    }

    /** Returns the lowest version that the controller's state may have in the generation of {@code log}. */
    public static long getFirstVersion(ReplicatedLog log) {
        return Generation.ofTerm(log.getTerm()).getFirstTerm();
    }

    /** Inspects every reachable node, and changes nothing. A {@code forced} plan also has the groups that seem intact. */
    public void readPlan(boolean forced, Consumer<RecoveryPlan> callback) {
        readPlan(forced, LostSites.NONE, callback);
    }

    public void readPlan(boolean forced, LostSites lostSites, Consumer<RecoveryPlan> callback) {
        collectReports(lostSites, members -> callback.accept(members.createPlan(forced)));
    }

    /** Recovers the groups of the plan {@code planId}, unless the plan has changed. Succeeds too if every group is known to be intact. */
    public void executePlan(String planId, boolean forced, Consumer<Result<RecoveryPlan>> callback) {
        executePlan(planId, forced, LostSites.NONE, callback);
    }

    /** Also starts the removal of {@code lostSites}. That needs the recovered controller, so after a crash a plan may have no other step. */
    public void executePlan(
            String planId, boolean forced, LostSites lostSites, Consumer<Result<RecoveryPlan>> callback) {
        recoverGroups(planId, forced, lostSites, result -> {
            if (result instanceof Result.Success<RecoveryPlan>(RecoveryPlan plan)
                    && !plan.removedNodeIds().isEmpty()) {
                topologyChanger.accept(lostSites::startRemoval, removal -> callback.accept(removal.map(_ -> plan)));
            } else {
                callback.accept(result);
            }
        });
    }

    private void recoverGroups(
            String planId, boolean forced, LostSites lostSites, Consumer<Result<RecoveryPlan>> callback) {
        collectReports(lostSites, members -> {
            Map<String, NodeReport> reports = members.reports();
            RecoveryPlan plan = members.createPlan(forced);
            var lastGeneration = new Generation(reports.values().stream()
                    .mapToInt(report -> report.getStorage().getReservation().getGeneration())
                    .max()
                    .orElse(0));
            if (!plan.getId().equals(planId)) {
                callback.accept(describeChangedPlan(planId));
            } else if (plan.groups().isEmpty()) {
                callback.accept(
                        plan.warnings().isEmpty()
                                ? Result.of(plan)
                                : Result.ofError(
                                        ErrorCode.INVALID_STATE,
                                        "nothing was recovered: "
                                                + plan.warnings().getFirst()));
            } else if (reservation != null) {
                callback.accept(Result.ofError(ErrorCode.UNAVAILABLE, "another recovery is starting"));
            } else if (!SwitchMajority.isMajorityReachable(members.topology(), reports::containsKey)) {
                callback.accept(Result.ofError(
                        ErrorCode.INVALID_STATE, "a recovery needs a majority of the switch nodes to be running"));
            } else if (!lastGeneration.hasNext()) {
                callback.accept(Result.ofError(
                        ErrorCode.INVALID_STATE,
                        "the cluster has reached its limit of " + Generation.MAX_RECOVERY_COUNT + " recoveries"));
            } else {
                var requested = Reservation.newBuilder()
                        .setGeneration(lastGeneration.getNext().number())
                        .setOwnerId(scheduler.getRandom().nextLong())
                        .build();
                reservation = requested;
                collectReports(lostSites, votes -> {
                    reservation = null;
                    callback.accept(seedGroups(planId, votes.createPlan(forced), requested, votes));
                });
            }
        });
    }

    /** Opens the copied data directories as they are, and passes the ids of their nodes. No data is discarded. */
    public void confirmMove(Consumer<Result<List<String>>> callback) {
        collectReports(LostSites.NONE, members -> {
            Map<String, NodeReport> reports = members.reports();
            List<String> copiedNodeIds = RecoveryPlanner.findNodeIds(reports, StorageReport::getUnconfirmedCopy);
            List<String> outdatedNodeIds =
                    members.createPlan(/* forced= */ false).outdatedNodeIds();
            List<String> readingNodeIds = RecoveryPlanner.findNodeIds(reports, StorageReport::getReadingFeed);
            List<String> unresponsiveNodeIds = RecoveryPlanner.findUnresponsiveNodeIds(members.topology(), reports);
            if (members.blocker() != null) {
                callback.accept(Result.ofError(ErrorCode.INVALID_STATE, members.blocker()));
            } else if (!outdatedNodeIds.isEmpty()) {
                callback.accept(Result.ofError(
                        ErrorCode.INVALID_STATE,
                        "another node has seen a later state of " + String.join(", ", outdatedNodeIds)
                                + ", so the copies need a recovery"));
            } else if (!copiedNodeIds.isEmpty() && !unresponsiveNodeIds.isEmpty()) {
                callback.accept(
                        Result.ofError(
                                ErrorCode.INVALID_STATE,
                                String.join(", ", unresponsiveNodeIds)
                                        + " did not answer, and may have seen a later state of a copy; start every node first"));
            } else if (!readingNodeIds.isEmpty()) {
                callback.accept(Result.ofError(
                        ErrorCode.UNAVAILABLE,
                        String.join(", ", readingNodeIds)
                                + " did not finish reading the feed's log; repeat the request"));
            } else if (!movedStorageIds.isEmpty()) {
                callback.accept(Result.ofError(ErrorCode.UNAVAILABLE, "another move is being confirmed"));
            } else {
                movedStorageIds = reports.values().stream()
                        .map(NodeReport::getStorage)
                        .filter(StorageReport::getUnconfirmedCopy)
                        .map(StorageReport::getStorageId)
                        .toList();
                collector.collectReports(answers -> {
                    movedStorageIds = List.of();
                    callback.accept(Result.of(
                            RecoveryPlanner.findNodeIds(answers, storage -> !storage.getUnconfirmedCopy()).stream()
                                    .filter(copiedNodeIds::contains)
                                    .toList()));
                });
            }
        });
    }

    /** Returns the conditions of this node that an operator should act on. */
    public List<String> getWarnings() {
        return groups.isWaitingAsCopy()
                ? List.of(
                        "A node keeps its replicas closed, because its data directory is a copy or was rolled back. Run 'callswitch recover'.")
                : List.of();
    }

    public void onTick(long nowMicros) {
        collector.onTick(nowMicros);
        proposeRecoveredState();
    }

    public void onReport(String senderId, NodeReport report) {
        collector.onReport(senderId, report);
    }

    public void answerQuery(RecoveryQuery query, Consumer<StorageReport> callback) {
        if (query.getMovedStorageIdsList().contains(groups.inspectStorage().getStorageId())) {
            groups.confirmMove();
        }
        if (query.hasReservation()) {
            groups.reserveGeneration(query.getReservation(), () -> callback.accept(createStorageReport()));
        } else {
            callback.accept(createStorageReport());
        }
    }

    private StorageReport createStorageReport() {
        StorageReport.Builder report = groups.inspectStorage().toBuilder()
                .setTopology(state.get().getTopology().toByteString());
        feedReporter.accept(report);
        return report.build();
    }

    /** Two majorities intersect, so two concurrent recoveries never use one generation with different seeds. */
    private Result<RecoveryPlan> seedGroups(
            String planId, RecoveryPlan plan, Reservation requested, MemberReports members) {
        if (!plan.getId().equals(planId)) {
            return describeChangedPlan(planId);
        }
        Predicate<String> hasReserved = nodeId -> members.reports()
                .getOrDefault(nodeId, NodeReport.getDefaultInstance())
                .getStorage()
                .getReservation()
                .equals(requested);
        if (!SwitchMajority.isMajorityReachable(members.topology(), hasReserved)) {
            return Result.ofError(
                    ErrorCode.UNAVAILABLE,
                    "no majority of the switch nodes reserved generation " + requested.getGeneration());
        }
        LOG.warn("Recovering {} groups in generation {}", plan.groups().size(), requested.getGeneration());
        groups.seedGroups(plan.groups().stream()
                .map(group -> GroupSeed.newBuilder()
                        .setGroupId(group.groupId())
                        .setGeneration(requested.getGeneration())
                        .setStorageId(group.seedStorageId())
                        .setCommitIndex(group.commitIndex())
                        .setCause(group.cause())
                        .build())
                .toList());
        return Result.of(plan);
    }

    /** Nodes keep the state with the highest version, so a recovered state must outrank every state that was lost. */
    private void proposeRecoveredState() {
        ReplicatedLog log = replication.getLog(Groups.CONTROLLER);
        if (log != null && state.get().getVersion() < getFirstVersion(log) && log.canPropose()) {
            log.propose(ControllerChange.newBuilder()
                    .setRecoveredState(state.get().toBuilder().setVersion(getFirstVersion(log)))
                    .build()
                    .toByteString());
        }
    }

    private void collectReports(LostSites lostSites, Consumer<MemberReports> callback) {
        collectCompleteReports(
                scheduler.getMonotonicMicros() + FEED_READ_TIMEOUT_MICROS,
                members -> callback.accept(members.removeSites(lostSites)));
    }

    private void collectCompleteReports(long deadlineMicros, Consumer<MemberReports> callback) {
        collector.collectReports(answers -> {
            MemberReports members = MemberReports.selectNewest(state.get(), answers);
            if (RecoveryPlanner.findNodeIds(members.reports(), StorageReport::getReadingFeed)
                            .isEmpty()
                    || scheduler.getMonotonicMicros() >= deadlineMicros) {
                callback.accept(members);
            } else {
                scheduler.schedule(POLL_INTERVAL_MICROS, () -> collectCompleteReports(deadlineMicros, callback));
            }
        });
    }

    private ControllerMessage.Builder createQuery(long queryId) {
        var query = RecoveryQuery.newBuilder().setQueryId(queryId).addAllMovedStorageIds(movedStorageIds);
        return ControllerMessage.newBuilder()
                .setRecoveryQuery(reservation == null ? query : query.setReservation(reservation));
    }

    private static Result<RecoveryPlan> describeChangedPlan(String planId) {
        return Result.ofError(
                ErrorCode.INVALID_STATE, "plan_id " + planId + " is not the current plan; read the plan again");
    }
}
