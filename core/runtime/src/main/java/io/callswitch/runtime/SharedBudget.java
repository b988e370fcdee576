package io.callswitch.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * A limit that applications share. An application may take more only while it holds less than is free. So one gets half
 * of the limit, each of two gets a third, and a part stays free for the next.
 *
 * @param <A> identifies an application
 */
public final class SharedBudget<A> {
    private final Map<A, Long> bytesByApplication = new HashMap<>();
    private long usedBytes;

    public boolean hasCapacity(A application, long maxBytes) {
        return getUsedBytes(application) < maxBytes - usedBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getUsedBytes(A application) {
        return bytesByApplication.getOrDefault(application, 0L);
    }

    /** A negative {@code byteCount} releases bytes. */
    public void addBytes(A application, long byteCount) {
        usedBytes += byteCount;
        if (byteCount != 0 && bytesByApplication.merge(application, byteCount, Long::sum) == 0) {
            bytesByApplication.remove(application);
        }
    }
}
