package io.callswitch.delivery.balance;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.protocol.Problem;
import io.callswitch.runtime.Scheduler;
import java.util.List;

/** The part of {@link StreamBalancer} that runs on one delivery loop. Its methods are called on the core thread. */
final class StreamMover {
    /** After this time, the {@code closing} message must be behind a backlog, which a reset discards. */
    private static final long RESET_DELAY_MICROS = 150_000;

    /** A stream with a high rate often fills its socket, and is still only milliseconds late. */
    private static final double MIN_BLOCKED_LAG_SECONDS = 0.5;

    private final DeliveryLoop loop;
    private volatile List<Sample> samples = List.of();

    /**
     * A stream at the latest tick.
     *
     * @param late whether it has started, and is half a second behind
     * @param blockedTickCount for how many ticks it has been behind its socket
     */
    record Sample(
            EventStream stream,
            long cost,
            long eventRate,
            boolean sending,
            boolean starting,
            boolean late,
            int blockedTickCount) {
        boolean hasHighRate() {
            return eventRate > StreamCost.MAX_MOVABLE_EVENT_RATE;
        }

        void moveTo(String gatewayUrl, Problem problem) {
            stream.getScheduler().execute(() -> {
                stream.getSink().suggestGateway(gatewayUrl);
                stream.closeWithProblem(problem);
            });
        }

        /** Also discards the output that the consumer has not read by then. */
        void shedTo(String gatewayUrl, Problem problem) {
            moveTo(gatewayUrl, problem);
            stream.getScheduler().execute(() -> scheduleReset(stream.getScheduler(), List.of(stream)));
        }
    }

    StreamMover(DeliveryLoop loop) {
        this.loop = loop;
    }

    static List<Sample> listSamples(List<StreamMover> movers) {
        return movers.stream().flatMap(mover -> mover.samples.stream()).toList();
    }

    void requestSample(double feedEventsPerSecond) {
        if (!samples.isEmpty() || loop.getContext().metrics().openStreams.sum() > 0) {
            loop.getScheduler().execute(() -> sampleStreams(feedEventsPerSecond));
        }
    }

    void requestEvacuation(Problem problem) {
        loop.getScheduler().execute(() -> {
            List<EventStream> streams = loop.listStreams();
            loop.closeStreams(problem);
            scheduleReset(loop.getScheduler(), streams);
        });
    }

    private static void scheduleReset(Scheduler scheduler, List<EventStream> streams) {
        scheduler.schedule(
                RESET_DELAY_MICROS,
                () -> streams.forEach(stream -> stream.getSink().resetConnection()));
    }

    private void sampleStreams(double feedEventsPerSecond) {
        long lateOffset = loop.getFanOut().getOffset() - (long) (MIN_BLOCKED_LAG_SECONDS * feedEventsPerSecond);
        samples = loop.listStreams().stream()
                .map(stream -> new Sample(
                        stream,
                        stream.getCost().sampleCost(stream.getScannedOffset(), feedEventsPerSecond),
                        stream.getCost().getEventRate(),
                        stream.isSending(),
                        stream.isStarting(),
                        stream.isStarted() && stream.getScannedOffset() < lateOffset,
                        stream.getCost()
                                .sampleSocket(stream.isBehindSocket() && stream.getScannedOffset() < lateOffset)))
                .toList();
    }
}
