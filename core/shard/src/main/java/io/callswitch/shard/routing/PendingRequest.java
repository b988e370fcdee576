package io.callswitch.shard.routing;

import io.callswitch.shard.proto.Reply;
import io.callswitch.shard.proto.Request;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A request that its origin has not answered yet. */
final class PendingRequest {
    private static final int OVERHEAD_BYTES = 512;

    final Consumer<Reply> callback;
    final long startMicros;
    final int sizeBytes;
    Request request;

    /** The node that has the latest attempt, or null while the request is held. */
    @Nullable
    String nodeId;

    long resendAtMicros;

    /** The number of attempts that are not known to have had no effect. Only at 0 may the request be refused. */
    int uncertainAttemptCount;

    PendingRequest(Request request, Consumer<Reply> callback, long startMicros) {
        this.request = request;
        this.callback = callback;
        this.startMicros = startMicros;
        this.sizeBytes = request.getSerializedSize() + OVERHEAD_BYTES;
    }

    boolean mayHaveEffect() {
        return uncertainAttemptCount > 0 && request.getActionCase() != Request.ActionCase.ACTION_NOT_SET;
    }
}
