package io.callswitch.delivery;

import io.callswitch.delivery.filter.Filters;
import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Tenants;
import io.callswitch.runtime.SharedBudget;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** The counts by which a gateway's loops share its limits, however the streams are spread over them. Thread-safe. */
public final class GatewayLimits {
    private static final long MAX_FILTER_BYTES = 512L << 20;

    /** The objects that hold one value in a request, a matcher and an index, without its text. */
    private static final int FILTER_VALUE_BYTES = 170;

    private static final int FILTER_COPY_COUNT = 4;

    private final SharedBudget<String> filterBudget = new SharedBudget<>(Tenants::getTenant);
    /** Counts each stream as one byte. */
    private final SharedBudget<String> streamBudget = new SharedBudget<>(Tenants::getTenant);

    private final int loopCount;
    private final AtomicInteger activeLoopCount = new AtomicInteger();
    private final Map<String, Integer> startingCountsByApplication = new ConcurrentHashMap<>();

    GatewayLimits(int loopCount) {
        this.loopCount = loopCount;
    }

    /** Returns the number of loops, with or without streams. */
    public int getLoopCount() {
        return loopCount;
    }

    /** Changes the number of loops that have streams. */
    void addActiveLoops(int delta) {
        activeLoopCount.addAndGet(delta);
    }

    /** Returns the number of loops among which a limit of the whole gateway is divided. */
    public int getShareCount() {
        return Math.max(1, activeLoopCount.get());
    }

    /** Changes the number of an application's streams that are connecting or catching up. */
    public void addStartingStreams(String application, int delta) {
        startingCountsByApplication.merge(application, delta, (count, _) -> count + delta == 0 ? null : count + delta);
    }

    /** Charges the memory of a stream's {@code filter}. Returns the action that releases it, or null if {@code application} has used its share. */
    public synchronized @Nullable Runnable reserveFilter(String application, Filter filter) {
        if (!filterBudget.hasCapacity(application, MAX_FILTER_BYTES)) {
            return null;
        }
        long byteCount = Filters.countValues(filter) * FILTER_VALUE_BYTES
                + (long) FILTER_COPY_COUNT * filter.getSerializedSize();
        filterBudget.addBytes(application, byteCount);
        return () -> releaseFilter(application, byteCount);
    }

    /** Counts a new stream, and returns whether its tenant had room for it in its share of {@code maxStreams}. */
    synchronized boolean addStream(String application, int maxStreams) {
        boolean hasCapacity = streamBudget.hasTenantCapacity(application, maxStreams);
        streamBudget.addBytes(application, 1);
        return hasCapacity;
    }

    synchronized void removeStream(String application) {
        streamBudget.addBytes(application, -1);
    }

    private synchronized void releaseFilter(String application, long byteCount) {
        filterBudget.addBytes(application, -byteCount);
    }

    int getStartingStreamCount(String application) {
        return startingCountsByApplication.getOrDefault(application, 0);
    }
}
