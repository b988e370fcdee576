package io.callswitch.shard.trunk;

import io.callswitch.shard.routing.Reply;
import io.callswitch.shard.routing.ShardRequest;
import java.util.function.Consumer;

/** Takes a signal that its loop cannot run to its leg's owner. */
public interface SignalRouter {
    /** Passes the final reply to {@code callback}, on the caller's thread and never from inside this call. */
    void routeSignal(ShardRequest request, Consumer<Reply> callback);
}
