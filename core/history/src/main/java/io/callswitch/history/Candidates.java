package io.callswitch.history;

import it.unimi.dsi.fastutil.longs.LongList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The calls that may match a query, newest first. Only their events show which do.
 *
 * @param nextCursor as in {@link CallPage}
 */
record Candidates(List<Call> calls, @Nullable CallPosition nextCursor) implements CandidateScan.Outcome {
    /** {@code eventOffsets} ascend, and are retained. */
    record Call(CallMatcher matcher, LongList eventOffsets) {}
}
