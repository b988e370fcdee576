package io.callswitch.feed.segment;

import io.callswitch.calls.LiveCalls;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.protocol.proto.Event;
import java.util.List;

/** What the stored events produce: the live calls and their lineage. Each segment begins with a checkpoint of it. */
final class Projection {
    private static final int FORMAT_VERSION = 1;

    private final LiveCalls liveCalls = new LiveCalls();
    private Lineage lineage = new Lineage(LineageState.getDefaultInstance());

    static Projection restore(Checkpoint checkpoint) {
        if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("The segment that begins at offset " + checkpoint.getFirstOffset()
                    + " has format version " + checkpoint.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        var projection = new Projection();
        projection.liveCalls.restoreSnapshot(checkpoint.getLiveCalls());
        projection.lineage = new Lineage(checkpoint.getLineage());
        return projection;
    }

    void applyEvent(Event event) {
        // A call is unknown after its first event only if that event was lost on every replica.
        if (event.getSequence() <= 1 || liveCalls.findCall(event.getCallId()) != null) {
            liveCalls.applyEvent(event);
        }
        lineage.applyEvent(event);
    }

    List<LiveCall> copyLiveCalls() {
        return liveCalls.copyCalls();
    }

    List<LineageState.Edge> getLineageEdges() {
        return lineage.getEdges();
    }

    /** Forgets the lineage of the calls that have ended, and returns the checkpoint of the next segment. */
    Checkpoint startSegment(long firstOffset) {
        LineageState ancestry = lineage.copyLiveAncestry();
        lineage = new Lineage(ancestry);
        return Checkpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setFirstOffset(firstOffset)
                .setLiveCalls(liveCalls.captureSnapshot().get())
                .setLineage(ancestry)
                .build();
    }
}
