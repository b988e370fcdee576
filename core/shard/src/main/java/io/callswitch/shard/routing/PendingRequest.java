package io.callswitch.shard.routing;

import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that its origin has not answered yet. */
final class PendingRequest {
    final long number;

    final Consumer<Reply> callback;
    final long startMicros;
    final int applicationKey;
    final int budgetKey;
    final int sizeBytes;
    ShardRequest request;

    /** The node that has the latest attempt, or null while the request is held. */
    @Nullable
    String nodeId;

    long resendAtMicros;

    /** The number of attempts that are not known to have had no effect. Only at 0 may the request be refused. */
    int uncertainAttemptCount;

    PendingRequest(long number, int applicationKey, ShardRequest request, Consumer<Reply> callback, long startMicros) {
        this.number = number;
        this.applicationKey = applicationKey;
        this.budgetKey = RequestIds.selectBudgetKey(request.getTenant(), applicationKey);
        this.request = request;
        this.callback = callback;
        this.startMicros = startMicros;
        this.sizeBytes = request.estimateSizeBytes();
    }

    boolean mayHaveEffect() {
        return uncertainAttemptCount > 0 && (request.hasCommand() || request.hasSignal());
    }
}
