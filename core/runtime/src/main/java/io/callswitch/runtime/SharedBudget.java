package io.callswitch.runtime;

import java.util.HashMap;
import java.util.Map;

/**
 * A limit that applications share. An application may take more only while it holds less than is free. So one gets half
 * of the limit, each of two gets a third, and a part stays free for the next.
 */
public final class SharedBudget {
    private final Map<String, Long> bytesByApplication = new HashMap<>();
    private long usedBytes;

    public boolean hasCapacity(String application, long maxBytes) {
        return getUsedBytes(application) < maxBytes - usedBytes;
    }

    public long getUsedBytes() {
        return usedBytes;
    }

    public long getUsedBytes(String application) {
        return bytesByApplication.getOrDefault(application, 0L);
    }

    /** A negative {@code byteCount} releases bytes. */
    public void addBytes(String application, long byteCount) {
        usedBytes += byteCount;
        if (byteCount != 0 && bytesByApplication.merge(application, byteCount, Long::sum) == 0) {
            bytesByApplication.remove(application);
        }
    }
}
