package io.callswitch.client.model;

import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Calls of the history, newest first.
 *
 * @param nextAfter the argument of {@link CallQuery#withAfter} for the next page, or null on the last one
 * @param rangeCovered false if matching calls may have expired, or if a gateway of release 0.3.0 does not say
 * @param retainedFrom every call that started at or after this time is retained; null if no event is known to have expired
 */
public record CallPage(
        List<CallSummary> calls,
        @Nullable String nextAfter,
        boolean rangeCovered,
        @Nullable Instant retainedFrom) {}
