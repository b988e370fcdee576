package io.callswitch.controller;

import io.callswitch.controller.proto.ControllerMessage;
import io.callswitch.controller.proto.NodeReport;
import io.callswitch.controller.proto.RecoveryQuery;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Generations;
import io.callswitch.protocol.Result;
import io.callswitch.replication.GroupRecovery;
import io.callswitch.replication.Replication;
import io.callswitch.replication.proto.GroupSeed;
import io.callswitch.replication.proto.Reservation;
import io.callswitch.replication.proto.StorageReport;
import io.callswitch.runtime.Environment;
import io.callswitch.runtime.Scheduler;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Plans and starts recoveries. It needs no leader of any group, since the controller itself may be the lost one. */
public final class ClusterRecovery {
    private static final Logger LOG = LoggerFactory.getLogger(ClusterRecovery.class);

    private final Scheduler scheduler;
    private final GroupRecovery groups;
    private final ControllerReplica replica;
    private final ReportCollector collector;

    /** What the running recovery asks every node to reserve. */
    private @Nullable Reservation reservation;

    ClusterRecovery(
            Environment environment, Replication replication, ControllerReplica replica, ControllerSettings settings) {
        this.scheduler = environment.scheduler();
        this.groups = replication.getRecovery();
        this.replica = replica;
        this.collector = new ReportCollector(environment, replication, replica, settings, this::createQuery);
    }

    /** Inspects every reachable node. Changes nothing. */
    public void readPlan(Consumer<RecoveryPlan> callback) {
        collector.collectReports(reports -> callback.accept(createPlan(reports)));
    }

    /** Restarts the groups of the plan {@code planId}, unless the plan has changed. Succeeds too if no group is lost. */
    public void executePlan(String planId, Consumer<Result<RecoveryPlan>> callback) {
        collector.collectReports(reports -> {
            RecoveryPlan plan = createPlan(reports);
            int generation = 1
                    + reports.values().stream()
                            .mapToInt(report ->
                                    report.getStorage().getReservation().getGeneration())
                            .max()
                            .orElse(0);
            if (plan.groups().isEmpty()) {
                callback.accept(Result.of(plan));
            } else if (!plan.getId().equals(planId)) {
                callback.accept(describeChangedPlan(planId));
            } else if (reservation != null) {
                callback.accept(Result.ofError(ErrorCode.UNAVAILABLE, "another recovery is starting"));
            } else if (!SwitchMajority.isMajorityReachable(replica.getTopology(), reports::containsKey)) {
                callback.accept(Result.ofError(
                        ErrorCode.INVALID_STATE, "a recovery needs a majority of the switch nodes to be running"));
            } else if (generation > Generations.MAX_GENERATION) {
                callback.accept(Result.ofError(
                        ErrorCode.INVALID_STATE,
                        "the cluster has reached its limit of " + Generations.MAX_GENERATION + " recoveries"));
            } else {
                var requested = Reservation.newBuilder()
                        .setGeneration(generation)
                        .setOwnerId(scheduler.getRandom().nextLong())
                        .build();
                reservation = requested;
                collector.collectReports(votes -> {
                    reservation = null;
                    callback.accept(restartGroups(planId, requested, votes));
                });
            }
        });
    }

    void onReport(String senderId, NodeReport report) {
        collector.onReport(senderId, report);
    }

    void answerQuery(RecoveryQuery query, Consumer<StorageReport> callback) {
        if (query.hasReservation()) {
            groups.reserveGeneration(query.getReservation(), () -> callback.accept(groups.inspectStorage()));
        } else {
            callback.accept(groups.inspectStorage());
        }
    }

    /** Two majorities intersect, so two concurrent recoveries never use one generation with different seeds. */
    private Result<RecoveryPlan> restartGroups(String planId, Reservation requested, Map<String, NodeReport> reports) {
        RecoveryPlan plan = createPlan(reports);
        if (!plan.getId().equals(planId)) {
            return describeChangedPlan(planId);
        }
        Predicate<String> hasReserved = nodeId -> reports.getOrDefault(nodeId, NodeReport.getDefaultInstance())
                .getStorage()
                .getReservation()
                .equals(requested);
        if (!SwitchMajority.isMajorityReachable(replica.getTopology(), hasReserved)) {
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
                        .build())
                .toList());
        return Result.of(plan);
    }

    private RecoveryPlan createPlan(Map<String, NodeReport> reports) {
        return RecoveryPlanner.createPlan(replica.getTopology(), reports);
    }

    private ControllerMessage.Builder createQuery(long queryId) {
        var query = RecoveryQuery.newBuilder().setQueryId(queryId);
        return ControllerMessage.newBuilder()
                .setRecoveryQuery(reservation == null ? query : query.setReservation(reservation));
    }

    private static Result<RecoveryPlan> describeChangedPlan(String planId) {
        return Result.ofError(
                ErrorCode.INVALID_STATE, "plan_id " + planId + " is not the current plan; read the plan again");
    }
}
