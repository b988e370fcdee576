package io.callswitch.history;

import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Matching calls, newest first.
 *
 * @param nextCursor the highest position that the search has not examined, or null on the last page
 */
public record CallPage(List<CallSummary> calls, @Nullable CallPosition nextCursor) {
    long countBytes() {
        return calls.stream().mapToLong(CallSummary::countBytes).sum();
    }
}
