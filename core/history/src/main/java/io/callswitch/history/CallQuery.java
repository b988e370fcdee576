package io.callswitch.history;

import java.util.Map;

/**
 * A search for the calls that have all {@code values}, and that started in [{@code fromMicros}, {@code toMicros}).
 *
 * @param cursor the {@link CallPage#nextCursor} of the previous page, or {@link #FIRST_PAGE}
 */
public record CallQuery(
        Map<SearchField, String> values, long fromMicros, long toMicros, CallPosition cursor, int limit) {
    public static final CallPosition FIRST_PAGE = new CallPosition(Long.MAX_VALUE, Long.MAX_VALUE);
    public static final long NO_FROM_TIME = Long.MIN_VALUE;
    public static final long NO_TO_TIME = Long.MAX_VALUE;

    boolean hasTimeRange() {
        return fromMicros != NO_FROM_TIME || toMicros != NO_TO_TIME;
    }
}
