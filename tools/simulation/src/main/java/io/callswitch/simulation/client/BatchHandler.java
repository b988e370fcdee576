package io.callswitch.simulation.client;

import io.callswitch.checker.ConsumerRecorder;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.subscription.Acknowledgment;
import java.util.ArrayList;
import java.util.List;

/** Processes all received events in offset order, and acknowledges each batch. */
final class BatchHandler implements PartitionHandler {
    private final ConsumerSubscription subscription;
    private final ConsumerRecorder recorder;
    private final List<FeedEvent> batch = new ArrayList<>();

    BatchHandler(ConsumerSubscription subscription, ConsumerRecorder recorder) {
        this.subscription = subscription;
        this.recorder = recorder;
    }

    @Override
    public boolean delaysCalls() {
        return false;
    }

    @Override
    public void recordConnection(long consumerEpoch, long afterOffset) {
        recorder.recordConnection(consumerEpoch, afterOffset);
    }

    @Override
    public void addEvent(FeedEvent event) {
        batch.add(event);
    }

    @Override
    public void processEvents(long consumerEpoch, long position) {
        batch.forEach(event -> recorder.recordEvent(event.getJson()));
        batch.clear();
        recorder.recordProgress(position);
        subscription.sendAcknowledgment(recorder, new Acknowledgment.ThroughOffset(consumerEpoch, position), () -> {});
    }

    @Override
    public void dropEvents() {
        batch.clear();
    }
}
