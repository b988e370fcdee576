package io.callswitch.runtime;

import java.util.HashMap;
import java.util.Map;
import java.util.function.Function;

/**
 * A limit that applications share. An application may take more only while it holds less than is free. So one gets half
 * of the limit, each of two gets a third, and a part stays free for the next. A tenant's applications together may hold
 * {@link #TENANT_TO_FREE_RATIO} times what is free, so that no number of them takes another tenant's part.
 *
 * @param <A> identifies an application
 */
public final class SharedBudget<A> {
    private static final int TENANT_TO_FREE_RATIO = 8;

    private final Function<A, String> getTenant;
    private final Map<A, Long> bytesByApplication = new HashMap<>();
    private final Map<String, Long> bytesByTenant = new HashMap<>();
    private long usedBytes;

    /** Creates a budget whose applications have no tenants. */
    public SharedBudget() {
        this(_ -> "");
    }

    /** {@code getTenant} returns the empty string for an application whose tenant has no share of its own. */
    public SharedBudget(Function<A, String> getTenant) {
        this.getTenant = getTenant;
    }

    public boolean hasCapacity(A application, long maxBytes) {
        return getUsedBytes(application) < maxBytes - usedBytes && hasTenantCapacity(application, maxBytes);
    }

    /** Applies only the tenant's share, for a limit that has its own rule for applications. */
    public boolean hasTenantCapacity(A application, long maxBytes) {
        Long tenantBytes = bytesByTenant.isEmpty() ? null : bytesByTenant.get(getTenant.apply(application));
        return tenantBytes == null || tenantBytes / TENANT_TO_FREE_RATIO < maxBytes - usedBytes;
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
        addToEntry(bytesByApplication, application, byteCount);
        String tenant = getTenant.apply(application);
        if (!tenant.isEmpty()) {
            addToEntry(bytesByTenant, tenant, byteCount);
        }
    }

    private static <K> void addToEntry(Map<K, Long> bytesByKey, K key, long byteCount) {
        if (byteCount != 0 && bytesByKey.merge(key, byteCount, Long::sum) == 0) {
            bytesByKey.remove(key);
        }
    }
}
