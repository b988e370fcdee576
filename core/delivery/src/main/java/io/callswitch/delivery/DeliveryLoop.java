package io.callswitch.delivery;

import io.callswitch.delivery.fanout.FanOut;
import io.callswitch.delivery.page.RecentPages;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.delivery.stream.StreamOpener;
import io.callswitch.delivery.stream.StreamRegistry;
import io.callswitch.delivery.stream.StreamRequest;
import io.callswitch.delivery.stream.StreamSink;
import io.callswitch.delivery.subscription.Acknowledger;
import io.callswitch.delivery.subscription.Acknowledgment;
import io.callswitch.feed.Subscription;
import io.callswitch.feed.SubscriptionKey;
import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import io.callswitch.protocol.Result;
import io.callswitch.runtime.Scheduler;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;

/** The streams of one delivery thread. Every method but {@link #getScheduler} and {@link #isBusy} must be called on that thread. */
public final class DeliveryLoop {
    private static final int DRAIN_STEP_COUNT = 40;
    private static final long DRAIN_STEP_MICROS = 20_000;

    /** A further stream would delay the live ones, which are already late, and another gateway may have room for it. */
    private static final long MAX_ADMISSION_DELAY_MICROS = 200_000;

    private final LoopContext context;
    private final StreamRegistry registry;
    private final FanOut fanOut;
    private final Acknowledger acknowledger;
    private final ReadThrottle readThrottle;
    private final Set<EventStream> streams = new LinkedHashSet<>();

    DeliveryLoop(LoopContext context, StreamRegistry registry, RecentPages recentPages) {
        this.context = context;
        this.registry = registry;
        fanOut = new FanOut(context, recentPages);
        acknowledger = new Acknowledger(context, fanOut);
        readThrottle = new ReadThrottle(context.scheduler());
    }

    public Scheduler getScheduler() {
        return context.scheduler();
    }

    /** Starts opening a stream. {@code sink} learns the outcome, possibly before this method returns. */
    public EventStream openStream(StreamRequest request, StreamSink sink) {
        var stream = new EventStream(this, request, sink);
        if (streams.isEmpty()) {
            setActive(true);
        }
        streams.add(stream);
        fanOut.addOpeningStreams(1);
        String application = request.source().application();
        context.limits().addStartingStreams(application, 1);
        context.metrics().openStreams.increment();
        DeliverySettings settings = context.settings();
        boolean isWithinTenantShare = context.limits().addStream(application, settings.maxStreams());
        if (context.metrics().openStreams.sum() > settings.maxStreams()) {
            refuseAdmission(stream, "This gateway is at its limit of %d streams.".formatted(settings.maxStreams()));
        } else if (!isWithinTenantShare) {
            refuseAdmission(
                    stream,
                    "The tenant of application \"%s\" has its share of this gateway's %d streams."
                            .formatted(application, settings.maxStreams()));
        } else if (context.limits().getStartingStreamCount(application) > settings.maxStartingStreams()) {
            refuseAdmission(
                    stream,
                    "Application \"%s\" is at this gateway's limit of %d streams that are connecting or catching up."
                            .formatted(application, settings.maxStartingStreams()));
        } else if (fanOut.getDelayMicros() > MAX_ADMISSION_DELAY_MICROS && !registry.arePeersSaturated()) {
            refuseAdmission(stream, "This gateway is %d ms behind the feed.".formatted(fanOut.getDelayMicros() / 1000));
        } else {
            new StreamOpener(this, registry, stream, request, sink).start();
        }
        return stream;
    }

    /** Saves an acknowledgment, wherever the subscription's stream runs. {@code callback} runs on this loop. A sender should pass the same one each time, so that only its latest offset is kept. */
    public void acknowledge(
            SubscriptionKey key, Acknowledgment acknowledgment, Consumer<Result<Subscription>> callback) {
        acknowledger.acknowledge(key, acknowledgment, callback);
    }

    public String getGatewayUrl() {
        return registry.getGatewayUrl();
    }

    public ReadThrottle getReadThrottle() {
        return readThrottle;
    }

    /** Returns whether the loop has so much to send that new connections should use another loop. Thread-safe. */
    public boolean isBusy() {
        return fanOut.isBusy();
    }

    public LoopContext getContext() {
        return context;
    }

    public FanOut getFanOut() {
        return fanOut;
    }

    public void removeStream(EventStream stream, StreamRequest request) {
        streams.remove(stream);
        if (streams.isEmpty()) {
            setActive(false);
        }
        context.metrics().openStreams.decrement();
        context.limits().removeStream(request.source().application());
        if (request.source() instanceof StreamRequest.Durable durable) {
            unregisterStream(durable.key(), stream);
        }
    }

    public void unregisterStream(SubscriptionKey key, EventStream stream) {
        boolean closedByConsumer = stream.isClosedByConsumer();
        context.feedClient().core().execute(() -> registry.removeStream(key, stream, closedByConsumer));
    }

    public List<EventStream> listStreams() {
        return List.copyOf(streams);
    }

    public void closeStreams(Problem problem) {
        listStreams().forEach(stream -> stream.closeWithProblem(problem));
    }

    /** Spreads the closes over time, so that few consumers reconnect and catch up together. The others stay live. */
    void drainStreams(Problem problem) {
        closeNextStreams(listStreams().iterator(), Math.ceilDiv(streams.size(), DRAIN_STEP_COUNT), problem);
    }

    private void closeNextStreams(Iterator<EventStream> remaining, int countPerStep, Problem problem) {
        for (int count = 0; count < countPerStep && remaining.hasNext(); count++) {
            remaining.next().closeWithProblem(problem);
        }
        if (remaining.hasNext()) {
            getScheduler().schedule(DRAIN_STEP_MICROS, () -> closeNextStreams(remaining, countPerStep, problem));
        }
    }

    private void setActive(boolean active) {
        context.limits().addActiveLoops(active ? 1 : -1);
        fanOut.setHasStreams(active);
    }

    private void refuseAdmission(EventStream stream, String detail) {
        context.metrics().admissionRefusals.increment();
        stream.closeWithProblem(new Problem(ErrorCode.OVERLOADED, detail));
    }
}
