package io.callswitch.delivery;

import io.callswitch.protocol.ErrorCode;
import io.callswitch.protocol.Problem;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;

/**
 * Closes half of the streams that keep waiting for a loop's catch-up. After an outage every consumer connects to the
 * first gateway that returns. Each loop sheds in proportion to its waiting streams, so their numbers even out with no
 * coordination between gateways.
 */
final class StreamShedder {
    static final long INTERVAL_MICROS = 3_000_000;

    private static final int MIN_WAITING_STREAMS = 8;

    /** Bounds the cost of the reconnects when every gateway is behind. */
    private static final int MAX_CLOSED_STREAMS = 64;

    private static final Problem OVERLOADED =
            new Problem(ErrorCode.OVERLOADED, "Many streams are catching up on this gateway. Connect to another one.");

    private final Collection<EventStream> streams;
    private Set<EventStream> previouslyWaiting = Set.of();

    StreamShedder(Collection<EventStream> streams) {
        this.streams = streams;
    }

    void shedStreams() {
        List<EventStream> waiting = streams.stream()
                .filter(stream -> stream.isCatchingUp() && stream.hasInstanceId())
                .toList();
        List<EventStream> candidates =
                waiting.stream().filter(previouslyWaiting::contains).toList();
        previouslyWaiting = new HashSet<>(waiting);
        if (candidates.size() >= MIN_WAITING_STREAMS) {
            candidates
                    .subList(0, Math.min(candidates.size() / 2, MAX_CLOSED_STREAMS))
                    .forEach(stream -> stream.closeWithProblem(OVERLOADED));
        }
    }
}
