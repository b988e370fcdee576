package io.callswitch.history;

import io.callswitch.protocol.Tenants;
import java.util.EnumMap;
import java.util.Map;

/**
 * A search for the calls that have all {@code values}, and that started in [{@code fromMicros}, {@code toMicros}).
 *
 * @param cursor the {@link CallPage#nextCursor} of the previous page, or {@link #FIRST_PAGE}
 */
public record CallQuery(
        Map<SearchField, String> values,
        long fromMicros,
        long toMicros,
        CallPosition cursor,
        int limit,
        String tenant) {
    public static final CallPosition FIRST_PAGE = new CallPosition(Long.MAX_VALUE, Long.MAX_VALUE);
    public static final long NO_FROM_TIME = Long.MIN_VALUE;
    public static final long NO_TO_TIME = Long.MAX_VALUE;

    /** {@link CallHistory#findCalls} sets the tenant. */
    public CallQuery(Map<SearchField, String> values, long fromMicros, long toMicros, CallPosition cursor, int limit) {
        this(values, fromMicros, toMicros, cursor, limit, Tenants.DEFAULT);
    }

    CallQuery withTenant(String newTenant) {
        return new CallQuery(values, fromMicros, toMicros, cursor, limit, newTenant);
    }

    /** Returns the values whose postings every match has. */
    Map<SearchField, String> getIndexedValues() {
        Map<SearchField, String> indexed = new EnumMap<>(SearchField.class);
        indexed.putAll(values);
        if (!tenant.equals(Tenants.DEFAULT) && !tenant.equals(Tenants.ALL)) {
            indexed.put(SearchField.TENANT, tenant);
        }
        return indexed;
    }

    boolean hasTimeRange() {
        return fromMicros != NO_FROM_TIME || toMicros != NO_TO_TIME;
    }
}
