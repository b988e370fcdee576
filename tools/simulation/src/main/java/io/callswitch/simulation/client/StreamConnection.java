package io.callswitch.simulation.client;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.page.FeedEvent;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.feed.FeedListener;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.testkit.Simulation;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The socket of one event stream: ordered, with a small buffer, and losing what is unread when it closes. */
final class StreamConnection implements StreamSink {
    private static final int BUFFER_MESSAGE_COUNT = 8;
    private static final long MAX_DELAY_MICROS = 2_000;
    private static final long MAX_HALF_OPEN_MICROS = 3_000_000;

    private final Simulation simulation;
    private final long siteDelayMicros;
    private final DeliveryLoop loop;
    private final Listener listener;
    private final Queue<Runnable> unreadMessages = new ArrayDeque<>();
    private @Nullable EventStream stream;
    private long stalledUntilMicros;
    private boolean abandoned;
    private boolean connected = true;

    StreamConnection(
            Simulation simulation, long siteDelayMicros, DeliveryLoop loop, StreamRequest request, Listener listener) {
        this.simulation = simulation;
        this.siteDelayMicros = siteDelayMicros;
        this.loop = loop;
        this.listener = listener;
        loop.getScheduler().execute(() -> stream = loop.openStream(request, this));
    }

    void stallUntil(long timeMicros) {
        stalledUntilMicros = timeMicros;
    }

    /** Stops reading. The gateway sometimes notices that only later. */
    void close() {
        long halfOpenMicros = simulation.getRandom().nextBoolean()
                ? 0
                : simulation.getRandom().nextLong(MAX_HALF_OPEN_MICROS);
        abandoned = true;
        simulation.schedule(halfOpenMicros, () -> {
            connected = false;
            runOnStream(EventStream::close);
        });
    }

    @Override
    public boolean isConnected() {
        return connected;
    }

    @Override
    public boolean isWritable() {
        return unreadMessages.size() < BUFFER_MESSAGE_COUNT;
    }

    @Override
    public void refuseStream(Problem problem) {
        closeWithProblem(problem);
    }

    @Override
    public void sendReady(long consumerEpoch, long afterOffset) {
        sendMessage(() -> listener.onReady(consumerEpoch, afterOffset));
    }

    @Override
    public void sendEvents(List<FeedEvent> events) {
        sendMessage(() -> events.forEach(listener::onEvent));
    }

    @Override
    public void sendHeartbeat(long scannedOffset) {
        sendMessage(() -> listener.onHeartbeat(scannedOffset));
    }

    @Override
    public void sendStandby() {
        sendMessage(listener::onStandby);
    }

    @Override
    public void sendAckRequest(long throughOffset, List<String> callIds) {
        sendMessage(() -> listener.onAckRequested(throughOffset, callIds));
    }

    @Override
    public void sendBarriers(List<String> callIds, long completeOffset) {
        sendMessage(() -> listener.onBarriers(callIds, completeOffset));
    }

    @Override
    public void sendReleaseRequest() {
        sendMessage(listener::onReleaseRequested);
    }

    @Override
    public void closeAsSuperseded(FeedListener.Cause cause) {
        closeWithProblem(new Problem(ErrorCode.CONSUMER_SUPERSEDED, cause.name()));
    }

    @Override
    public void closeWithProblem(Problem problem) {
        sendMessage(() -> listener.onClosed(problem));
    }

    private void sendMessage(Runnable message) {
        if (unreadMessages.isEmpty()) {
            simulation.schedule(
                    siteDelayMicros + simulation.getRandom().nextLong(MAX_DELAY_MICROS), this::readMessages);
        }
        unreadMessages.add(message);
    }

    private void readMessages() {
        if (simulation.getNowMicros() < stalledUntilMicros) {
            simulation.schedule(stalledUntilMicros - simulation.getNowMicros(), this::readMessages);
            return;
        }
        boolean wasFull = !isWritable();
        while (!abandoned && !unreadMessages.isEmpty()) {
            unreadMessages.remove().run();
        }
        if (wasFull && !abandoned) {
            runOnStream(EventStream::onWritable);
        }
    }

    private void runOnStream(Consumer<EventStream> action) {
        loop.getScheduler().execute(() -> {
            if (stream != null) {
                action.accept(stream);
            }
        });
    }

    interface Listener {
        void onReady(long consumerEpoch, long afterOffset);

        void onEvent(FeedEvent event);

        void onHeartbeat(long scannedOffset);

        default void onStandby() {}

        default void onAckRequested(long throughOffset, List<String> callIds) {}

        default void onBarriers(List<String> callIds, long completeOffset) {}

        default void onReleaseRequested() {}

        void onClosed(Problem problem);
    }
}
