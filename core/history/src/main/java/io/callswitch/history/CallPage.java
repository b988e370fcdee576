package io.callswitch.history;

import java.util.List;

/**
 * Matching calls, newest first.
 *
 * @param nextCursor the highest start offset that the search has not examined, or 0 on the last page
 */
public record CallPage(List<CallSummary> calls, long nextCursor) {
    long countBytes() {
        return calls.stream().mapToLong(CallSummary::countBytes).sum();
    }
}
