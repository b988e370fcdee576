package io.callswitch.delivery.balance;

import io.callswitch.delivery.DeliveryLoop;
import io.callswitch.delivery.stream.EventStream;
import io.callswitch.protocol.Problem;
import java.util.List;

/** The part of {@link StreamBalancer} that runs on one delivery loop. Its methods are called on the core thread. */
final class StreamMover {
    /** After this time, the {@code closing} message must be behind a backlog, which a reset discards. */
    private static final long RESET_DELAY_MICROS = 150_000;

    private final DeliveryLoop loop;

    private volatile long totalCost;
    private volatile List<Candidate> candidates = List.of();

    /** A stream and its latest cost. */
    record Candidate(EventStream stream, long cost) {
        void moveTo(String gatewayUrl, Problem problem) {
            stream.getScheduler().execute(() -> {
                stream.getSink().suggestGateway(gatewayUrl);
                stream.closeWithProblem(problem);
            });
        }
    }

    StreamMover(DeliveryLoop loop) {
        this.loop = loop;
    }

    long getTotalCost() {
        return totalCost;
    }

    List<Candidate> getCandidates() {
        return candidates;
    }

    void requestSample(double feedEventsPerSecond) {
        if (totalCost > 0 || loop.getContext().metrics().openStreams.sum() > 0) {
            loop.getScheduler().execute(() -> sampleCosts(feedEventsPerSecond));
        }
    }

    void requestEvacuation(Problem problem) {
        loop.getScheduler().execute(() -> {
            List<EventStream> streams = loop.listStreams();
            loop.closeStreams(problem);
            loop.getScheduler()
                    .schedule(
                            RESET_DELAY_MICROS,
                            () -> streams.forEach(stream -> stream.getSink().resetConnection()));
        });
    }

    private void sampleCosts(double feedEventsPerSecond) {
        List<Candidate> samples = loop.listStreams().stream()
                .map(stream -> new Candidate(
                        stream, stream.getCost().sampleCost(stream.getScannedOffset(), feedEventsPerSecond)))
                .toList();
        totalCost = samples.stream().mapToLong(Candidate::cost).sum();
        candidates =
                samples.stream().filter(sample -> sample.stream().isSending()).toList();
    }
}
