package io.callswitch.feed.subscription;

import io.callswitch.feed.proto.Operation;
import io.callswitch.feed.proto.SubscriptionState;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.ProblemException;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** The rules by which consumers take and lose a partition. A refused change throws a {@link ProblemException}. */
public final class Assignments {
    private static final int MAX_SUPERSEDED_INSTANCE_COUNT = 4;

    private Assignments() {}

    /**
     * Returns whether a connection, a seek or a deletion has taken a partition from {@code instanceId} since {@code resumedEpoch}. A new
     * subscription has {@code currentEpoch} 0. Any other value below {@code resumedEpoch} means that a recovery has lost that connection.
     */
    public static boolean isResumeSuperseded(String instanceId, long resumedEpoch, String holderId, long currentEpoch) {
        return resumedEpoch > 0 && !instanceId.equals(holderId) && (currentEpoch == 0 || currentEpoch >= resumedEpoch);
    }

    /** Attempt numbers order the connections of one instance exactly. Otherwise the gateway's epoch must be current. */
    static SubscriptionState.Builder connect(SubscriptionState current, Operation.Connect connect) {
        boolean holder = current.getInstanceId().equals(connect.getInstanceId());
        boolean superseded = connect.getConnection().getBalanced()
                ? !holder
                : current.getSupersededInstanceIdsList().contains(connect.getInstanceId())
                        && !(holder && connect.getAdmitsHolder());
        if ((superseded && !connect.getStandby())
                || isResumeSuperseded(
                        connect.getInstanceId(),
                        connect.getResumedEpoch(),
                        current.getInstanceId(),
                        current.getConsumerEpoch())) {
            throw new ProblemException(
                    ErrorCode.CONSUMER_SUPERSEDED,
                    "Another consumer or a seek took subscription '" + current.getName() + "' from instance_id '"
                            + connect.getInstanceId() + "'");
        }
        boolean sameInstance =
                !connect.getInstanceId().isEmpty() && connect.getInstanceId().equals(current.getInstanceId());
        boolean stale = (sameInstance && connect.getAttempt() != current.getAttempt())
                ? connect.getAttempt() < current.getAttempt()
                : connect.getExpectedEpoch() < current.getConsumerEpoch();
        if (stale) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE,
                    "Subscription '" + current.getName() + "' moved to consumer_epoch " + current.getConsumerEpoch()
                            + " while this connection was opening");
        }
        if (connect.hasLastAckMicros() && current.getLastAckMicros() != connect.getLastAckMicros()) {
            throw new ProblemException(
                    ErrorCode.UNAVAILABLE,
                    "The holder of subscription '" + current.getName()
                            + "' acknowledged while this connection was opening");
        }
        if (connect.hasMaxAckedOffset() && current.getAckedOffset() > connect.getMaxAckedOffset()) {
            throw new ProblemException(
                    ErrorCode.CURSOR_CONFLICT,
                    "The cursor of subscription '" + current.getName() + "' moved to offset " + current.getAckedOffset()
                            + " while this connection was opening");
        }
        var changed =
                replaceInstance(current.toBuilder(), connect.getInstanceId()).setAttempt(connect.getAttempt());
        if (connect.getConnection().getBalanced() && !connect.getStandby()) {
            changed.setSuccessorId(current.getSuccessorId());
        }
        return connect.hasConnection() ? changed.setConnection(connect.getConnection()) : changed;
    }

    /** Remembers the previous instance: if it is disconnected now, it gets no {@code superseded} message. */
    static SubscriptionState.Builder replaceInstance(SubscriptionState.Builder state, String instanceId) {
        String previousId = state.getInstanceId();
        if (!previousId.isEmpty() && !previousId.equals(instanceId)) {
            List<String> supersededIds = Stream.concat(
                            Stream.of(previousId), state.getSupersededInstanceIdsList().stream())
                    .filter(id -> !id.equals(instanceId))
                    .limit(MAX_SUPERSEDED_INSTANCE_COUNT)
                    .toList();
            state.clearSupersededInstanceIds().addAllSupersededInstanceIds(supersededIds);
        }
        return state.setInstanceId(instanceId).clearConnection().clearSuccessorId();
    }

    static SubscriptionState.Builder applyReport(SubscriptionState current, Operation.Report report) {
        var changed = current.toBuilder();
        if (!current.hasConnection()
                || current.getConsumerEpoch() != report.getConsumerEpoch()
                || (report.hasLastAckMicros() && report.getLastAckMicros() != current.getLastAckMicros())) {
            return changed;
        }
        return report.hasStatus()
                ? changed.setConnection(current.getConnection().toBuilder().setStatus(report.getStatus()))
                : changed.clearConnection();
    }

    /**
     * Returns whether the holder of {@code partition} has the most partitions, and at least two more than {@code instanceId}.
     * A claimed partition counts for its successor, so each claim reduces the imbalance and the claims end.
     */
    static boolean canClaim(SubscriptionState subscription, SubscriptionState partition, String instanceId) {
        if (!partition.getConnection().getBalanced()
                || !partition.getSuccessorId().isEmpty()) {
            return false;
        }
        Map<String, Integer> counts = new HashMap<>();
        for (SubscriptionState other : Partitions.listPartitions(subscription)) {
            if (!other.getSuccessorId().isEmpty()) {
                counts.merge(other.getSuccessorId(), 1, Integer::sum);
            } else if (other.getConnection().getBalanced()) {
                counts.merge(other.getInstanceId(), 1, Integer::sum);
            }
        }
        int holderCount = counts.getOrDefault(partition.getInstanceId(), 0);
        return holderCount == Collections.max(counts.values()) && holderCount >= counts.getOrDefault(instanceId, 0) + 2;
    }
}
