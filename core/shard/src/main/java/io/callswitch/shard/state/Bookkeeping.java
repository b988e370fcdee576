package io.callswitch.shard.state;

import io.callswitch.shard.proto.Cleanup;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What waits for a shard's next entry, whatever that entry's action.
 *
 * @param publishedIndex the feed's progress, or 0 if it has not advanced
 * @param releasedLegKeys the legs whose trunks have acknowledged their release
 * @param finishedTransactions the joins whose other source is superseded
 * @param cleanup the other fields of the entry's {@link Cleanup}
 */
@SuppressWarnings("ArrayRecordComponent") // Instances are never compared.
public record Bookkeeping(
        long publishedIndex,
        long[] releasedLegKeys,
        List<TransactionId> finishedTransactions,
        @Nullable Cleanup cleanup) {}
