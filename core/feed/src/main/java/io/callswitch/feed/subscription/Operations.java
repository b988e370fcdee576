package io.callswitch.feed.subscription;

import io.callswitch.feed.ConnectCondition;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.feed.proto.ConnectionState;
import io.callswitch.feed.proto.ConnectionStatus;
import io.callswitch.feed.proto.Operation;
import org.jspecify.annotations.Nullable;

/** Converts the arguments of {@link io.callswitch.feed.Subscriptions} to and from log operations. */
public final class Operations {
    private Operations() {}

    public static Operation.Builder setKey(Operation.Builder operation, SubscriptionKey key) {
        if (key.partition() != SubscriptionKey.NO_PARTITION) {
            operation.setPartition(key.partition());
        }
        return operation.setApplication(key.application()).setName(key.name());
    }

    public static SubscriptionKey getKey(Operation operation) {
        return new SubscriptionKey(
                operation.getApplication(),
                operation.getName(),
                operation.hasPartition() ? operation.getPartition() : SubscriptionKey.NO_PARTITION);
    }

    public static Operation.Connect.Builder createConnect(
            ConsumerIdentity consumer, String gatewayId, long expectedEpoch) {
        return Operation.Connect.newBuilder()
                .setExpectedEpoch(expectedEpoch)
                .setInstanceId(consumer.instanceId())
                .setAttempt(consumer.attempt())
                .setStandby(consumer.standby())
                .setConnection(ConnectionState.newBuilder()
                        .setGatewayId(gatewayId)
                        .setClientAddress(consumer.address())
                        .setBalanced(consumer.balanced()));
    }

    public static Operation.Connect.Builder setCondition(
            Operation.Connect.Builder connect, ConnectCondition condition) {
        condition.lastAckMicros().ifPresent(connect::setLastAckMicros);
        return connect.setMaxAckedOffset(condition.maxCursor());
    }

    public static Operation.Report.Builder createSilenceReport(Subscription partition) {
        var report = createReport(partition.consumerEpoch(), null);
        ConnectionState connection = partition.holder().connection();
        return connection != null && connection.getBalanced()
                ? report.setLastAckMicros(partition.holder().lastAckMicros())
                : report;
    }

    public static Operation.Report.Builder createReport(long consumerEpoch, @Nullable ConnectionStatus status) {
        var report = Operation.Report.newBuilder().setConsumerEpoch(consumerEpoch);
        return status == null ? report : report.setStatus(status);
    }
}
