package io.callswitch.shard.routing;

import io.callswitch.shard.ShardSettings;

/**
 * This node's unanswered requests at one owner node. The owner counts as overloaded once most of its replies have been
 * late in each window of an interval. A stall has no replies and so no windows, and then ends with timely ones.
 */
final class OwnerQueue {
    private static final int WINDOWS_PER_INTERVAL = 3;

    final String nodeId;

    private final ShardSettings.Overload settings;
    private int requestCount;
    private long windowStartMicros;
    private int windowReplyCount;
    private int windowLateCount;
    private int lateWindowCount;
    private double repliesPerMicrosecond;
    private long overloadedUntilMicros = Long.MIN_VALUE;

    OwnerQueue(String nodeId, ShardSettings.Overload settings) {
        this.nodeId = nodeId;
        this.settings = settings;
    }

    void addRequest() {
        requestCount++;
    }

    void removeRequest() {
        requestCount--;
    }

    /** Removes an answered request. */
    void completeRequest(long sentAtMicros, long nowMicros) {
        removeRequest();
        if (windowReplyCount++ == 0) {
            windowStartMicros = nowMicros;
        }
        if (nowMicros - sentAtMicros >= settings.maxDelayMicros()) {
            windowLateCount++;
        }
        if (nowMicros - windowStartMicros >= settings.intervalMicros() / WINDOWS_PER_INTERVAL) {
            closeWindow(nowMicros);
        }
    }

    /** Returns whether the owner is overloaded and, at its recent rate, has over {@code maxDelayMicros} of requests. */
    boolean refusesRequest(long maxDelayMicros, long nowMicros) {
        if (nowMicros >= overloadedUntilMicros
                || requestCount < Math.max(settings.minQueuedCount(), repliesPerMicrosecond * maxDelayMicros)) {
            return false;
        }
        overloadedUntilMicros = nowMicros + settings.intervalMicros();
        return true;
    }

    private void closeWindow(long nowMicros) {
        repliesPerMicrosecond = (double) windowReplyCount / (nowMicros - windowStartMicros);
        lateWindowCount = 2 * windowLateCount > windowReplyCount ? lateWindowCount + 1 : 0;
        if (lateWindowCount >= WINDOWS_PER_INTERVAL) {
            overloadedUntilMicros = nowMicros + settings.intervalMicros();
        }
        windowReplyCount = 0;
        windowLateCount = 0;
    }
}
