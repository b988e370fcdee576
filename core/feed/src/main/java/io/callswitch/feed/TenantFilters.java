package io.callswitch.feed;

import io.callswitch.feed.proto.Filter;
import io.callswitch.protocol.Tenants;

/** Gives a client's filter its tenant. Streams, subscriptions and snapshots do this where they take the filter, so no route can omit it. */
public final class TenantFilters {
    private TenantFilters() {}

    /** Returns {@code filter} with the tenant of the qualified {@code application}. */
    public static Filter restrictFilter(String application, Filter filter) {
        String tenant = Tenants.getTenant(application);
        return filter.getTenant().equals(tenant)
                ? filter
                : filter.toBuilder().setTenant(tenant).build();
    }
}
