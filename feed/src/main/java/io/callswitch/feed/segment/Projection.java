package io.callswitch.feed.segment;

import com.google.protobuf.ByteString;
import io.callswitch.calls.proto.LiveCall;
import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.EventKeys;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import java.util.List;

/** What the stored events produce: the live calls and their lineage. Each segment begins with a checkpoint of it. */
final class Projection {
    private static final int FORMAT_VERSION = 1;

    private final EncodedCalls liveCalls = new EncodedCalls();
    private Lineage lineage = new Lineage(LineageState.getDefaultInstance());

    static Projection restore(Checkpoint checkpoint) {
        if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("The segment that begins at offset " + checkpoint.getFirstOffset()
                    + " has format version " + checkpoint.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        var projection = new Projection();
        projection.liveCalls.restoreCalls(checkpoint.getLiveCalls());
        projection.lineage = new Lineage(checkpoint.getLineage());
        return projection;
    }

    void applyEvent(EventKeys keys, ByteString encoded) {
        liveCalls.applyEvent(keys, encoded);
        lineage.applyEvent(keys);
    }

    List<LiveCall> findLiveCalls(Filter filter, Descendants descendants) {
        return liveCalls.findCandidates(filter, descendants);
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
                .setLiveCalls(liveCalls.encodeCalls())
                .setLineage(ancestry)
                .build();
    }
}
