package io.callswitch.controller;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;

/** Finds the nodes of other sites whose links keep failing. Each return of a leadership to one would cost another election. */
final class FlapDetector {
    /** A node flaps once it has become unreachable twice within this time, and until it has not for as long. */
    private static final long WINDOW_MICROS = 15_000_000;

    /** A node that is unreachable for this long is in an outage, and the other sites must balance their load without it. */
    private static final long OUTAGE_MICROS = 60_000_000;

    private final Map<String, Link> linksByNodeId = new HashMap<>();

    private static final class Link {
        boolean reachable;
        long lastFailureMicros = Long.MIN_VALUE;
        boolean flapping;
        boolean recentlyLost;
    }

    void onTick(List<String> nodeIds, Predicate<String> isReachable, long nowMicros) {
        for (String nodeId : nodeIds) {
            Link link = linksByNodeId.computeIfAbsent(nodeId, _ -> new Link());
            boolean failedRecently = link.lastFailureMicros > nowMicros - WINDOW_MICROS;
            boolean reachable = isReachable.test(nodeId);
            if (link.reachable && !reachable) {
                link.flapping = failedRecently;
                link.lastFailureMicros = nowMicros;
            } else {
                link.flapping &= failedRecently;
            }
            link.reachable = reachable;
            link.recentlyLost = !reachable && link.lastFailureMicros > nowMicros - OUTAGE_MICROS;
        }
    }

    /** Returns whether the node flaps, or is unreachable and has been for less than {@link #OUTAGE_MICROS}. */
    boolean isUnstable(String nodeId) {
        Link link = linksByNodeId.get(nodeId);
        return link != null && (link.flapping || link.recentlyLost);
    }
}
