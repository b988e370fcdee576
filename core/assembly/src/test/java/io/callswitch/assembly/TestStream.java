package io.callswitch.assembly;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.FeedListener;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.proto.Event;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;

/** Records one event stream. */
final class TestStream implements StreamSink {
    final List<Event> events = new ArrayList<>();
    final List<ErrorCode> errors = new ArrayList<>();
    long consumerEpoch;
    boolean writable = true;

    static TestStream openStream(TestCluster cluster, StreamRequest.Source source, OptionalLong afterOffset) {
        TestStream stream = openStream(cluster, "gateway-1", source, afterOffset);
        cluster.simulation.runFor(3 * TestCluster.SECOND);
        return stream;
    }

    static TestStream openStream(
            TestCluster cluster, String gatewayId, StreamRequest.Source source, OptionalLong afterOffset) {
        var stream = new TestStream();
        DeliveryLoop loop = Objects.requireNonNull(cluster.getNode(gatewayId).getGateway())
                .getLoops()
                .getFirst();
        loop.getScheduler().execute(() -> loop.openStream(new StreamRequest(source, afterOffset), stream));
        return stream;
    }

    static TestStream openAfter(TestCluster cluster, long afterOffset) {
        return openStream(
                cluster, new StreamRequest.Ephemeral(Filter.getDefaultInstance()), OptionalLong.of(afterOffset));
    }

    @Override
    public boolean isConnected() {
        return true;
    }

    @Override
    public boolean isWritable() {
        return writable;
    }

    @Override
    public void refuseStream(Problem problem) {
        errors.add(problem.code());
    }

    @Override
    public void sendReady(long epoch, long afterOffset) {
        consumerEpoch = epoch;
    }

    @Override
    public void sendEvents(List<FeedEvent> batch) {
        batch.forEach(event -> events.add(event.getEvent()));
    }

    @Override
    public void sendHeartbeat(long scannedOffset) {}

    @Override
    public void closeAsSuperseded(FeedListener.Cause cause) {
        errors.add(ErrorCode.CONSUMER_SUPERSEDED);
    }

    @Override
    public void closeWithProblem(Problem problem) {
        errors.add(problem.code());
    }
}
