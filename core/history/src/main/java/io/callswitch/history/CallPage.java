package io.callswitch.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matching calls, newest first.
 *
 * @param nextCursor the highest position that the search has not examined, or null on the last page
 * @param retainedFromMicros every call that started at or after this time is retained, or 0 if no event has expired
 * @param rangeCovered whether the query's time range starts no earlier than that
 */
public record CallPage(
        List<CallSummary> calls, @Nullable CallPosition nextCursor, long retainedFromMicros, boolean rangeCovered) {
    long countBytes() {
        return calls.stream().mapToLong(CallSummary::countBytes).sum();
    }
}
