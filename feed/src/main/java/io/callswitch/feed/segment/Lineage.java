package io.callswitch.feed.segment;

import io.callswitch.feed.Descendants;
import io.callswitch.feed.proto.EventKeys;
import io.callswitch.feed.proto.Filter;
import io.callswitch.feed.proto.LineageState;
import io.callswitch.feed.proto.LineageState.Edge;
import io.callswitch.protocol.proto.EventType;
import io.callswitch.protocol.proto.RelatedCall;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** The joins and splits of one segment, and the ancestry of the calls that were live when it began. */
final class Lineage {
    private final List<Edge> edges;
    private final Set<String> liveTargetCallIds;

    Lineage(LineageState state) {
        edges = new ArrayList<>(state.getEdgesList());
        liveTargetCallIds = new LinkedHashSet<>(state.getLiveTargetCallIdsList());
    }

    /** One pass finds every descendant, because an edge follows the edges that created its sources. */
    static Descendants findDescendants(List<Edge> edges, Filter filter) {
        Set<String> interactionIds = new HashSet<>(filter.getInteractionIdsList());
        Set<String> ofCallIds = new LinkedHashSet<>(filter.getCallIdsList());
        Set<String> ofInteractionIds = new LinkedHashSet<>();
        for (Edge edge : edges) {
            if (!Collections.disjoint(ofCallIds, edge.getSourceCallIdsList())) {
                ofCallIds.addAll(edge.getTargetCallIdsList());
            }
            if (!Collections.disjoint(interactionIds, edge.getSourceInteractionIdsList())
                    || !Collections.disjoint(ofInteractionIds, edge.getSourceCallIdsList())) {
                ofInteractionIds.addAll(edge.getTargetCallIdsList());
            }
        }
        return new Descendants(ofCallIds, ofInteractionIds);
    }

    void applyEvent(EventKeys event) {
        if (event.getType() == EventType.CALL_ENDED) {
            liveTargetCallIds.remove(event.getCallId());
        } else if (event.getType() == EventType.CALL_JOINED || event.getType() == EventType.CALL_SPLIT) {
            var edge = Edge.newBuilder();
            for (RelatedCall source : event.getSourcesList()) {
                edge.addSourceCallIds(source.getCallId()).addSourceInteractionIds(source.getInteractionId());
                liveTargetCallIds.remove(source.getCallId());
            }
            for (RelatedCall target : event.getTargetsList()) {
                edge.addTargetCallIds(target.getCallId());
                liveTargetCallIds.add(target.getCallId());
            }
            edges.add(edge.build());
        }
    }

    List<Edge> getEdges() {
        return Collections.unmodifiableList(edges);
    }

    /** Returns the state for the next segment: only the edges that lead to a live call. */
    LineageState copyLiveAncestry() {
        Set<String> requiredCallIds = new HashSet<>(liveTargetCallIds);
        List<Edge> requiredEdges = new ArrayList<>();
        for (Edge edge : edges.reversed()) {
            if (!Collections.disjoint(requiredCallIds, edge.getTargetCallIdsList())) {
                requiredEdges.add(edge);
                requiredCallIds.addAll(edge.getSourceCallIdsList());
            }
        }
        return LineageState.newBuilder()
                .addAllEdges(requiredEdges.reversed())
                .addAllLiveTargetCallIds(liveTargetCallIds)
                .build();
    }
}
