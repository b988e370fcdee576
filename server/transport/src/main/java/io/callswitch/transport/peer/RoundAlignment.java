package io.callswitch.transport.peer;

import io.callswitch.transport.RoundClock;
import io.callswitch.transport.proto.EchoReply;
import io.callswitch.transport.proto.EchoRequest;
import java.util.HashSet;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;

/**
 * Gives all nodes one {@link RoundClock}. The reference is the connected node with the lowest id, and each other node takes
 * the time and the interval from its echoes. The reference selects the longer interval while most nodes are distant from it.
 */
final class RoundAlignment {
    private static final long DISTANT_ROUND_TRIP_MICROS = 500;

    /** A busy thread lengthens most round trips, so a node is distant only if this many consecutive ones were long. */
    private static final int DISTANT_SAMPLE_COUNT = 30;

    private final RoundClock clock;
    private final String localId;
    private final NavigableSet<String> nodeIds = new TreeSet<>();
    private final Set<String> distantNodeIds = new HashSet<>();
    private long longRoundTripCount;

    RoundAlignment(RoundClock clock, String localId) {
        this.clock = clock;
        this.localId = localId;
        nodeIds.add(localId);
    }

    void addNode(String nodeId) {
        nodeIds.add(nodeId);
    }

    void removeNode(String nodeId) {
        nodeIds.remove(nodeId);
        distantNodeIds.remove(nodeId);
    }

    boolean isReference(String nodeId) {
        return nodeIds.getFirst().equals(nodeId);
    }

    EchoRequest createRequest() {
        return EchoRequest.newBuilder()
                .setRequestMicros(clock.getMonotonicMicros())
                .setDistant(longRoundTripCount >= DISTANT_SAMPLE_COUNT)
                .build();
    }

    EchoReply answerRequest(String nodeId, EchoRequest request) {
        if (request.getDistant()) {
            distantNodeIds.add(nodeId);
        } else {
            distantNodeIds.remove(nodeId);
        }
        if (isReference(localId)) {
            clock.setDistant(2 * distantNodeIds.size() >= nodeIds.size());
        }
        return EchoReply.newBuilder()
                .setRequestMicros(request.getRequestMicros())
                .setRoundClockMicros(clock.getTimeMicros())
                .setDistant(clock.isDistant())
                .build();
    }

    void handleReply(String nodeId, EchoReply reply) {
        if (isReference(nodeId)) {
            long roundTripMicros = clock.getMonotonicMicros() - reply.getRequestMicros();
            longRoundTripCount = roundTripMicros >= DISTANT_ROUND_TRIP_MICROS ? longRoundTripCount + 1 : 0;
            clock.addSample(reply.getRoundClockMicros(), roundTripMicros);
            clock.setDistant(reply.getDistant());
        }
    }
}
