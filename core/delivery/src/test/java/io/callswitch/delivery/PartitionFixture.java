package io.callswitch.delivery;

import static io.callswitch.delivery.TestGateway.KEY;
import static org.assertj.core.api.Assertions.assertThat;

import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.ConsumerIdentity;
import io.callswitch.feed.Partitioning;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Result;
import io.callswitch.protocol.proto.Event;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.List;
import java.util.Map;

/** A gateway with a subscription of three partitions. The call {@code cK-N} is in partition K. */
abstract class PartitionFixture {
    static final Partitioning CAUSAL = new Partitioning(3, /* causal= */ true);
    static final Partitioning CALL_ORDER = new Partitioning(3, /* causal= */ false);
    static final Filter HOLDS = Filter.newBuilder().addTypes("leg.held").build();

    TestGateway node = new TestGateway();

    List<String> listStatuses() {
        return node.feed.findLocal(KEY).partitions().stream()
                .map(partition ->
                        partition.holder().connection().getStatus().toString().strip())
                .toList();
    }

    void acknowledgeCalls(RecordingSink stream, Map<String, Long> sequences) {
        assertThat(node.acknowledge(KEY.withPartition(0), new Acknowledgment.OfCalls(stream.consumerEpoch, sequences)))
                .isInstanceOf(Result.Success.class);
    }

    RecordingSink connect(int partition) {
        return node.connectPartition(partition, new ConsumerIdentity("", 0));
    }

    List<RecordingSink> connectAll() {
        return List.of(connect(0), connect(1), connect(2));
    }

    void acknowledge(List<RecordingSink> streams, int partition, long offset) {
        assertThat(node.acknowledge(
                        KEY.withPartition(partition),
                        new Acknowledgment.ThroughOffset(streams.get(partition).consumerEpoch, offset)))
                .isInstanceOf(Result.Success.class);
    }

    void publishJoin(String addressedId, String otherId, String targetId) {
        publishEvent(TestEvents.createJoin(createCall(addressedId), createCall(otherId), createCall(targetId)));
    }

    void publishEvent(Event event) {
        node.runOnCore(() -> node.feed.appendEvents(List.of(event)));
    }

    static RelatedCall createCall(String callId) {
        return TestEvents.createCall(callId, "sales");
    }
}
