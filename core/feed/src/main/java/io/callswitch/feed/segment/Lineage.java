package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.codec.CallKeys;
import io.callswitch.feed.codec.EventHeader;
import io.callswitch.feed.codec.WireRelatedCall;
import io.callswitch.feed.proto.Checkpoint;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.SegmentLineage;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** The joins and splits of one segment, the ancestry of the calls that were live when it began, and the highest time of any event so far. */
final class Lineage {
    private static final int FORMAT_VERSION = 3;

    private final LongOpenHashSet liveTargetKeys;
    private final EstimatedCalls estimatedCalls;
    private LineageState inheritedState;
    private PackedEdges segmentEdges = new PackedEdges();

    private long maxTimeMicros;
    private long lostOffset;

    Lineage() {
        this(LineageState.getDefaultInstance(), 0);
    }

    private Lineage(LineageState state, long maxTimeMicros) {
        this.maxTimeMicros = maxTimeMicros;
        inheritedState = state;
        estimatedCalls = new EstimatedCalls(state);
        liveTargetKeys = PackedEdges.decodeEdges(state).findInheritedLiveKeys();
        state.getLiveTargetCallIdsList().forEach(callId -> liveTargetKeys.add(CallKeys.toCallKey(callId)));
    }

    static Lineage restoreLineage(Checkpoint checkpoint) {
        if (checkpoint.getFormatVersion() != FORMAT_VERSION) {
            throw new IllegalStateException("The segment that begins at offset " + checkpoint.getFirstOffset()
                    + " has format version " + checkpoint.getFormatVersion() + ", expected " + FORMAT_VERSION);
        }
        var lineage = new Lineage(checkpoint.getLineage(), checkpoint.getMaxTimeMicros());
        lineage.lostOffset = checkpoint.getLostLineageOffset();
        return lineage;
    }

    /** Returns the lineage after events through {@code lostOffset} that no replica holds. */
    static Lineage createAfterLoss(long lostOffset) {
        var lineage = new Lineage();
        lineage.lostOffset = lostOffset;
        return lineage;
    }

    /** Returns the offset through which joins and splits are lost, or 0. */
    long getLostOffset() {
        return lostOffset;
    }

    /** Returns what a segment's {@code state} holds before {@code nextEdge}, a join or split, or all of it if that is null. */
    static Lineage restoreBefore(SegmentLineage state, @Nullable EventHeader nextEdge) {
        var boundary = new PackedEdges();
        if (nextEdge != null) {
            boundary.addEdge(nextEdge.readSources(), nextEdge.readTargets());
        }
        return new Lineage(
                LineageState.newBuilder()
                        .setPackedEdges(
                                PackedEdges.decodeEdges(state.getLineage()).encodeEdgesBefore(boundary))
                        .build(),
                state.getMaxTimeMicros());
    }

    static Descendants findDescendants(LineageState state, Filter filter) {
        PackedEdges edges = PackedEdges.decodeEdges(state);
        Set<String> ofCallIds = edges.findSuccessors(filter.getCallIdsList(), List.of());
        ofCallIds.addAll(filter.getCallIdsList());
        ofCallIds.addAll(EstimatedCalls.findSuccessors(state, filter.getCallIdsList(), List.of()));
        Set<String> ofInteractionIds = edges.findSuccessors(List.of(), filter.getInteractionIdsList());
        ofInteractionIds.addAll(EstimatedCalls.findSuccessors(state, List.of(), filter.getInteractionIdsList()));
        return new Descendants(ofCallIds, ofInteractionIds);
    }

    void recordTime(long timeMicros) {
        maxTimeMicros = Math.max(maxTimeMicros, timeMicros);
    }

    void endAllCalls() {
        liveTargetKeys.clear();
    }

    void applyHangup(EventHeader hangup) {
        if (liveTargetKeys.contains(hangup.getCallKey()) && hangup.hasEstimatedBill()) {
            estimatedCalls.addCall(hangup.getCallKey(), maxTimeMicros);
        }
    }

    void applyEnd(long callKey) {
        liveTargetKeys.remove(callKey);
    }

    /** Applies a join or a split, and returns its sources. */
    List<WireRelatedCall> applyEdge(EventHeader event) {
        List<WireRelatedCall> sources = event.readSources();
        List<WireRelatedCall> targets = event.readTargets();
        sources.forEach(source -> liveTargetKeys.remove(source.getCallKey()));
        targets.forEach(target -> liveTargetKeys.add(target.getCallKey()));
        segmentEdges.addEdge(sources, targets);
        return sources;
    }

    LineageState captureEdges() {
        return inheritedState.toBuilder().mergeFrom(captureSegmentEdges()).build();
    }

    LineageState captureSegmentEdges() {
        return LineageState.newBuilder()
                .setSegmentEdges(segmentEdges.encodeEdges())
                .build();
    }

    /** Drops the edges that lead to no live call, and returns the first record of the segment at {@code firstOffset}. */
    Checkpoint startSegment(long firstOffset) {
        LineageState previous = captureEdges();
        var next = LineageState.newBuilder()
                .setPackedEdges(PackedEdges.decodeEdges(previous).encodeRequiredEdges(liveTargetKeys));
        estimatedCalls.writeCalls(previous, maxTimeMicros, next);
        inheritedState = next.build();
        segmentEdges = new PackedEdges();
        return Checkpoint.newBuilder()
                .setFormatVersion(FORMAT_VERSION)
                .setFirstOffset(firstOffset)
                .setLineage(inheritedState)
                .setMaxTimeMicros(maxTimeMicros)
                .setLostLineageOffset(lostOffset)
                .build();
    }
}
