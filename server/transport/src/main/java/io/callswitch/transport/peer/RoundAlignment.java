package io.callswitch.transport.peer;

import io.callswitch.transport.RoundClock;
import io.callswitch.transport.proto.EchoReply;
import io.callswitch.transport.proto.EchoRequest;
import java.util.NavigableSet;
import java.util.TreeSet;

/** Gives all nodes one {@link RoundClock}. The reference is the connected node with the lowest id, whose echoes give the time. */
final class RoundAlignment {
    private final RoundClock clock;
    private final NavigableSet<String> nodeIds = new TreeSet<>();

    RoundAlignment(RoundClock clock, String localId) {
        this.clock = clock;
        nodeIds.add(localId);
    }

    void addNode(String nodeId) {
        nodeIds.add(nodeId);
        clock.setNodeCount(nodeIds.size());
    }

    void removeNode(String nodeId) {
        nodeIds.remove(nodeId);
        clock.setNodeCount(nodeIds.size());
    }

    boolean isReference(String nodeId) {
        return nodeIds.getFirst().equals(nodeId);
    }

    EchoRequest createRequest() {
        return EchoRequest.newBuilder()
                .setRequestMicros(clock.getMonotonicMicros())
                .build();
    }

    EchoReply answerRequest(EchoRequest request) {
        return EchoReply.newBuilder()
                .setRequestMicros(request.getRequestMicros())
                .setRoundClockMicros(clock.getTimeMicros())
                .build();
    }

    void handleReply(String nodeId, EchoReply reply) {
        if (isReference(nodeId)) {
            clock.addSample(reply.getRoundClockMicros(), clock.getMonotonicMicros() - reply.getRequestMicros());
        }
    }
}
