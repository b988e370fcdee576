package io.callswitch.delivery;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;

/** The counts by which a gateway's loops share its limits, however the streams are spread over them. Thread-safe. */
final class GatewayLimits {
    private final AtomicInteger activeLoopCount = new AtomicInteger();
    private final Map<String, Integer> startingCountsByApplication = new ConcurrentHashMap<>();

    /** Changes the number of loops that have streams. */
    void addActiveLoops(int delta) {
        activeLoopCount.addAndGet(delta);
    }

    /** Returns the number of loops among which a limit of the whole gateway is divided. */
    int getShareCount() {
        return Math.max(1, activeLoopCount.get());
    }

    /** Changes the number of an application's streams that are connecting or catching up. */
    void addStartingStreams(String application, int delta) {
        startingCountsByApplication.merge(application, delta, (count, _) -> count + delta == 0 ? null : count + delta);
    }

    int getStartingStreamCount(String application) {
        return startingCountsByApplication.getOrDefault(application, 0);
    }
}
